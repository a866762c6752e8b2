#include "front/server/allocator.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>

#include "core/base/error.h"
#include "core/base/types.h"

// Programs without jemalloc, such as those with a sanitizer, leave it null.
#pragma weak mallctl

// Threads share one arena, so that each reuses what the others have freed. With one for each, a
// node holds the sum of their peaks. Small blocks still come from each thread's own cache.
// That cache is trimmed after each MiB allocated. The default, 64 KiB, is four TLS buffers.
// It keeps few of each of the larger sizes: by default those of 50 threads held 21 MiB.
const char* malloc_conf =
    "narenas:1,tcache_gc_incr_bytes:1048576,"
    "tcache_nslots_large:4,tcache_nslots_small_min:4,lg_tcache_nslots_mul:0";

namespace harbor {
namespace {

// Freed pages are kept for reuse from one flush to the next. On fresh pages the faults cost more
// than a copy does, and commits wait behind them.
constexpr ssize_t kKeepMs = 30'000;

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

// Blocks of 8 MiB or more have an arena of their own.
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

bool TuneAllocator() {
  if (mallctl == nullptr) return false;
  for (const unsigned arena : {0U, LargeArena()}) {
    Set(fmt::format("arena.{}.dirty_decay_ms", arena), kKeepMs);
    // Otherwise free buffers are given back at once whenever they add up to 8 MiB.
    Set(fmt::format("arena.{}.oversize_threshold", arena), size_t{SIZE_MAX});
  }
  // By itself an arena gives pages back only while it is in use.
  Set("max_background_threads", size_t{1});
  Set("background_thread", true);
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
