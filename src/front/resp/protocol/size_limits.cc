#include "front/resp/protocol/size_limits.h"

#include <algorithm>
#include <bit>

#include "front/resp/protocol/reply.h"
#include "log/state/transaction.h"

namespace harbor::resp {
namespace {

constexpr size_t kMemoryForAnySize = 1 * kGiB;
// A member of a set or a sorted set takes two rows.
constexpr uint64_t kMostGrowthOfCopy = 4;
constexpr uint64_t kLeastReadPerEffect = 2;

// Each effect of a copy repeats the new key, which may be far longer than the old.
uint64_t RoomForCopy(BytesView effects, ReadSizes read) {
  uint64_t room = kMostGrowthOfCopy * read.total;
  for (uint64_t left = read.total / kLeastReadPerEffect; left > 0; --left) {
    const std::optional<Effect> effect = TakeEffect(effects);
    if (!effect) break;
    room += effect->key.size();
  }
  return room;
}

std::string Describe(size_t bytes, size_t most, std::string_view what) {
  const bool is_whole = bytes % kMiB == 0;
  return fmt::format("{} {} for {}{}", bytes / (is_whole ? kMiB : kKiB), is_whole ? "MiB" : "KiB",
                     what, bytes < most ? " with this node's storage.memory" : "");
}

}  // namespace

SizeLimits SizeLimits::ForMemory(size_t memory_bytes) {
  if (memory_bytes >= kMemoryForAnySize) return {};
  const size_t step = std::bit_floor(memory_bytes);
  return {.value = step / 128,
          .entry = step / 64,
          .request = std::min(SizeLimits().request, step / 32 * 5),
          .reply = step / 8};
}

SizeLimits SizeLimits::After(ReadSizes read) const {
  return read.longest > value ? SizeLimits() : *this;
}

std::string SizeLimits::DescribeValue() const { return Describe(value, kMaxValueBytes, "a value"); }

std::string SizeLimits::DescribeEntry() const {
  return Describe(entry, kMaxEntryBytes, "an entry");
}

void SizeLimits::Check(BytesView effects, ReadSizes read) const {
  // The log itself keeps to the formats' limits.
  if (After(read).entry == kMaxEntryBytes || effects.size() <= value) return;
  const bool is_too_long = effects.size() > entry + RoomForCopy(effects, read);
  while (const std::optional<Effect> effect = TakeEffect(effects)) {
    if (!TraitsOf(effect->kind).Has(KindTraits::kGrows)) continue;
    if (effect->value.size() > value) {
      throw Abort("ERR a value is over the limit of " + DescribeValue());
    }
    if (is_too_long) {
      throw Abort("ERR the changes of one command or transaction are over the limit of " +
                  DescribeEntry());
    }
  }
}

}  // namespace harbor::resp
