#include "front/resp/commands/collection_calls.h"

#include <cmath>

#include "front/resp/jobs/blocking.h"

namespace harbor::resp {
namespace {

// A string, a score and a place in a table.
constexpr size_t kBytesPerGathered = 64;
// More than any reply holds, and few enough that no product overflows.
constexpr uint64_t kMostGathered = uint64_t{1} << 32;
// A longer wait is for ever.
constexpr int64_t kLongestWaitMs = int64_t{100} * 365 * 24 * 3600 * 1000;

Duration WaitOf(long double ms) {
  if (ms < 0) Reject("ERR timeout is negative");
  if (ms >= 0x1p63L - kLongestWaitMs) Reject("ERR timeout is out of range");
  return ms > kLongestWaitMs ? 0ms : 1ms * static_cast<int64_t>(ms);
}

}  // namespace

bool HasTurnedAway(const Call& call, BytesView key, KeyType type) {
  return call.blocking != nullptr && call.blocking->again && call.data.Get(key).type != type;
}

void WaitOrReplyNil(const Call& call, Args keys, KeyType type, Duration timeout,
                    std::optional<BytesView> group) {
  if (call.blocking == nullptr || call.blocking->timed_out) return call.reply.NilArray();
  call.blocking->wish = {type, {keys.begin(), keys.end()}, timeout, std::optional<Bytes>(group)};
}

Duration SecondsToWait(BytesView text) {
  const std::optional<long double> seconds = ParseFloat(text);
  if (!seconds) Reject("ERR timeout is not a float or out of range");
  return WaitOf(std::ceil(*seconds * 1000));
}

Duration MillisecondsToWait(BytesView text) {
  return WaitOf(IntegerAtLeast(INT64_MIN, text, "timeout is not an integer or out of range"));
}

int64_t IntegerAtLeast(int64_t least, BytesView text, std::string_view error) {
  const std::optional<int64_t> number = ParseInteger(text);
  if (!number || *number < least) Reject("ERR {}", error);
  return *number;
}

int64_t SignedCountArg(BytesView text) {
  const int64_t count = IntegerArg(text);
  if (count == INT64_MIN) {
    Reject("ERR value is out of range, value must between {} and {}", -INT64_MAX, INT64_MAX);
  }
  return count;
}

BytesView NewMember(BytesView member) {
  if (member.size() > kMaxMemberBytes) {
    throw Abort(fmt::format("ERR member exceeds the limit of {} bytes", kMaxMemberBytes));
  }
  return member;
}

Ranks RanksBetween(int64_t start, int64_t stop, uint64_t size) {
  const auto length = static_cast<int64_t>(size);
  start = start < 0 ? std::max<int64_t>(start + length, 0) : start;
  stop = stop < 0 ? stop + length : std::min(stop, length - 1);
  if (start > stop) return {};
  return {static_cast<uint64_t>(start), static_cast<uint64_t>(stop - start + 1)};
}

ScanOrder EndArg(BytesView word, std::string_view first_end, std::string_view last_end) {
  if (!Is(word, first_end) && !Is(word, last_end)) RejectSyntax();
  return Is(word, first_end) ? ScanOrder::kAscending : ScanOrder::kDescending;
}

MultiPop ParseMultiPop(Args words, std::string_view first_end, std::string_view last_end) {
  const uint64_t keys = IntegerAtLeast(1, words[0], "numkeys should be greater than 0");
  if (keys + 1 >= words.size()) RejectSyntax();
  MultiPop pop{words.subspan(1, keys), EndArg(words[keys + 1], first_end, last_end)};
  const Args rest = words.subspan(keys + 2);
  if (rest.empty()) return pop;
  if (rest.size() < 2 || !Is(rest[0], "count")) RejectSyntax();
  pop.count = IntegerAtLeast(1, rest[1], "count should be greater than 0");
  if (rest.size() > 2) RejectSyntax();
  return pop;
}

void Gathering::Add(size_t bytes, uint64_t members) {
  bytes_ += (kBytesPerGathered + bytes) * std::min(members, kMostGathered);
  reply_.Reserve(bytes_);
}

Drawing::Drawing(int64_t asked, uint64_t size)
    : may_repeat(asked < 0),
      count(may_repeat && size > 0 ? -asked : std::min<uint64_t>(asked, size)) {}

}  // namespace harbor::resp
