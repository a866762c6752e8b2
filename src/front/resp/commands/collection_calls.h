#pragma once

// What the commands on lists, sets, sorted sets and streams share. Bad arguments throw Redis's
// Rejections.

#include "front/resp/jobs/values.h"
#include "log/collections/collection.h"

namespace harbor::resp {

// Throws a Rejection if the key has another type.
template <class Kind>
Kind Open(const Call& call, BytesView key) {
  return Kind(call.data, key, call.Get(key, Kind::kType));
}
template <class Kind>
Kind Open(const Call& call) {
  return Open<Kind>(call, call.args[1]);
}

// Whether a command that has waited passes over this key, since it has another type by now.
bool HasTurnedAway(const Call& call, BytesView key, KeyType type);

// The first of these keys that exists.
template <class Kind>
std::optional<Kind> OpenFirst(const Call& call, Args keys) {
  for (const BytesView key : keys) {
    if (HasTurnedAway(call, key, Kind::kType)) continue;
    if (Kind collection = Open<Kind>(call, key); collection.exists()) return collection;
  }
  return std::nullopt;
}

// For a blocking command that has found nothing: has it tried again when one of the keys changes,
// or else answers nil. In a transaction or a script it never waits.
void WaitOrReplyNil(const Call& call, Args keys, KeyType type, Duration timeout,
                    std::optional<BytesView> group = {});
Duration SecondsToWait(BytesView text);
Duration MillisecondsToWait(BytesView text);

// `error` is for any other text.
int64_t IntegerAtLeast(int64_t least, BytesView text, std::string_view error);
inline uint64_t CountArg(BytesView text) {
  return IntegerAtLeast(0, text, "value is out of range, must be positive");
}
// One whose sign can be changed.
int64_t SignedCountArg(BytesView text);
BytesView NewMember(BytesView member);

// Some of a collection's members, by their ranks.
struct Ranks {
  uint64_t first = 0;
  uint64_t count = 0;
};
// From `start` to `stop`, both included. Negative ones count from the end.
Ranks RanksBetween(int64_t start, int64_t stop, uint64_t size);

// The arguments of LMPOP and ZMPOP, from the count of keys on.
struct MultiPop {
  Args keys;
  ScanOrder end{};
  uint64_t count = 1;
};
MultiPop ParseMultiPop(Args words, std::string_view first_end, std::string_view last_end);
ScanOrder EndArg(BytesView word, std::string_view first_end, std::string_view last_end);

// For Command::Keys: the keys that follow their count, or none if that is wrong.
template <size_t kCountAt>
Args KeysAfterCount(Args args) {
  const auto count = static_cast<uint64_t>(ParseInteger(args[kCountAt]).value_or(0));
  return count < args.size() - kCountAt ? args.subspan(kCountAt + 1, count) : Args();
}

// Counts what a command gathers in memory as if it were part of its reply.
class Gathering {
 public:
  explicit Gathering(const Call& call) : reply_(call.reply) {}

  // Throws if there is no room for so many more members, of this size each.
  void Add(size_t bytes, uint64_t members = 1);

 private:
  Reply& reply_;
  uint64_t bytes_ = 0;
};

// What SRANDMEMBER and ZRANDMEMBER draw from a collection of this size.
struct Drawing {
  Drawing(int64_t asked, uint64_t size);

  bool may_repeat;
  uint64_t count;
};

// For Command::foresee: each argument from `kFirst` on, at steps of `kStep`, names a member.
template <MemberKind kMember, size_t kFirst = 2, size_t kStep = 1>
void ForeseeMembers(Args args, std::vector<ReadHint>& hints) {
  for (size_t i = kFirst; i < args.size(); i += kStep) {
    hints.push_back({.key = args[1], .field = args[i], .member = kMember});
  }
}

inline Command Foreseeing(decltype(Command::foresee) foresee, Command command) {
  command.foresee = foresee;
  return command;
}

// It writes, after a scan from the start of its keys.
inline Command Scanning(Command command) {
  command.scans = true;
  return command;
}

inline Command Waiting(
    Command command, decltype(Command::may_block) may_block = [](Args) { return true; }) {
  command.may_block = may_block;
  return command;
}

}  // namespace harbor::resp
