#include "server/allocator.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>

#include "base/error.h"
#include "base/types.h"

// Programs without jemalloc, such as those with a sanitizer, leave it null.
#pragma weak mallctl

namespace harbor {
namespace {

// How long freed pages are kept for reuse.
constexpr ssize_t kKeepSmallMs = 1000;
constexpr ssize_t kKeepLargeMs = 3000;
// A smaller node can free more between two looks at its size than it has to spare.
constexpr size_t kLeastLimitToKeep = 256 * kMiB;

template <class T>
void Set(const std::string& name, T value) {
  HARBOR_CHECK(mallctl(name.c_str(), nullptr, nullptr, &value, sizeof value) == 0);
}

size_t Get(const std::string& name) {
  size_t value = 0;
  size_t size = sizeof value;
  HARBOR_CHECK(mallctl(name.c_str(), &value, &size, nullptr, 0) == 0);
  return value;
}

// The one that all threads share for large blocks.
unsigned LargeArena() {
  Bytes large;
  large.reserve(kMaxValueBytes);
  char* block = large.data();
  unsigned arena = 0;
  size_t size = sizeof arena;
  HARBOR_CHECK(mallctl("arenas.lookup", &arena, &size, static_cast<void*>(&block), sizeof block) ==
               0);
  return arena;
}

}  // namespace

bool TuneAllocator(size_t limit) {
  if (mallctl == nullptr) return false;
  const bool keeps = limit >= kLeastLimitToKeep;
  // Each thread has an arena, and by itself one gives pages back only while it is in use.
  Set("arenas.dirty_decay_ms", keeps ? kKeepSmallMs : 0);
  Set("arena.0.dirty_decay_ms", keeps ? kKeepSmallMs : 0);
  // Otherwise the loop's free buffers are given back at once whenever they add up to 8 MiB.
  Set("arena.0.oversize_threshold", size_t{SIZE_MAX});
  Set("max_background_threads", size_t{1});
  Set("background_thread", true);

  // A large value is copied many times. On fresh pages, the faults cost more than the copies.
  const unsigned large = LargeArena();
  Set(fmt::format("arena.{}.oversize_threshold", large), size_t{SIZE_MAX});
  Set(fmt::format("arena.{}.dirty_decay_ms", large), keeps ? kKeepLargeMs : 0);
  return true;
}

size_t KeptBytes() {
  Set("epoch", uint64_t{1});  // Brings the figures up to date.
  return Get(fmt::format("stats.arenas.{}.pdirty", MALLCTL_ARENAS_ALL)) * Get("arenas.page");
}

void ReturnFreedPages() {
  const std::string purge = fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL);
  HARBOR_CHECK(mallctl(purge.c_str(), nullptr, nullptr, nullptr, 0) == 0);
}

}  // namespace harbor
