// The commands on members of a sorted set, and its pops.

#include <cmath>
#include <random>

#include "front/resp/commands/scores.h"

namespace harbor::resp {
namespace {

constexpr ScanOrder kMin = ScanOrder::kAscending;
constexpr ScanOrder kMax = ScanOrder::kDescending;

void ReplyScore(Reply& reply, std::optional<double> score) {
  score ? reply.Double(ScoreText(*score)) : reply.Nil();
}

struct AddOptions {
  bool only_new = false;
  bool only_old = false;
  bool only_higher = false;
  bool only_lower = false;
  bool counts_changed = false;
  bool increments = false;
  Args pairs;
};

AddOptions TakeAddOptions(Args args) {
  constexpr std::pair<std::string_view, bool AddOptions::*> kFlags[] = {
      {"nx", &AddOptions::only_new},       {"xx", &AddOptions::only_old},
      {"gt", &AddOptions::only_higher},    {"lt", &AddOptions::only_lower},
      {"ch", &AddOptions::counts_changed}, {"incr", &AddOptions::increments}};
  AddOptions options{.pairs = args.subspan(2)};
  for (Args& rest = options.pairs; !rest.empty(); rest = rest.subspan(1)) {
    const auto* flag =
        std::ranges::find_if(kFlags, [&](auto& one) { return Is(rest[0], one.first); });
    if (flag == std::end(kFlags)) break;
    options.*flag->second = true;
  }
  return options;
}

void Check(const AddOptions& options) {
  if (options.pairs.empty() || options.pairs.size() % 2 != 0) RejectSyntax();
  if (options.only_new && options.only_old) {
    Reject("ERR XX and NX options at the same time are not compatible");
  }
  if (options.only_new + options.only_higher + options.only_lower > 1) {
    Reject("ERR GT, LT, and/or NX options at the same time are not compatible");
  }
  if (options.increments && options.pairs.size() > 2) {
    Reject("ERR INCR option supports a single increment-element pair");
  }
}

template <bool kIncrements>
void ZAdd(const Call& call) {
  AddOptions options = TakeAddOptions(call.args);
  options.increments |= kIncrements;
  Check(options);
  std::vector<double> scores;
  for (size_t i = 0; i < options.pairs.size(); i += 2) {
    scores.push_back(ScoreArg(options.pairs[i]));
  }
  auto set = Open<SortedSet>(call);
  int64_t count = 0;
  std::optional<double> last_score;
  for (size_t i = 0; i < scores.size(); ++i) {
    const BytesView member = NewMember(options.pairs[2 * i + 1]);
    const std::optional<double> old = set.ScoreOf(member);
    if (old ? options.only_new : options.only_old) continue;
    const double score = scores[i] + (options.increments ? old.value_or(0) : 0);
    if (std::isnan(score)) Reject("ERR resulting score is not a number (NaN)");
    if (old && ((options.only_higher && score <= *old) || (options.only_lower && score >= *old))) {
      continue;
    }
    set.Set(member, old, score);
    count += !old || (options.counts_changed && old != score);
    last_score = score;
  }
  set.Save();
  options.increments ? ReplyScore(call.reply, last_score) : call.reply.Integer(count);
}

void ZRem(const Call& call) {
  auto set = Open<SortedSet>(call);
  const uint64_t before = set.size();
  for (const BytesView member : call.args.subspan(2)) {
    if (const std::optional<double> score = set.ScoreOf(member)) set.Remove(member, *score);
  }
  set.Save();
  call.reply.Integer(before - set.size());
}

void ZCard(const Call& call) { call.reply.Integer(Open<SortedSet>(call).size()); }
void ZScore(const Call& call) {
  ReplyScore(call.reply, Open<SortedSet>(call).ScoreOf(call.args[2]));
}

void ZMScore(const Call& call) {
  const auto set = Open<SortedSet>(call);
  call.reply.Array(call.args.size() - 2);
  for (const BytesView member : call.args.subspan(2)) {
    ReplyScore(call.reply, set.ScoreOf(member));
  }
}

template <ScanOrder kOrder>
void ZRank(const Call& call) {
  const auto set = Open<SortedSet>(call);
  const std::optional<double> score = set.ScoreOf(call.args[2]);
  score ? call.reply.Integer(set.Rank(call.args[2], *score, kOrder)) : call.reply.Nil();
}

void ZRandMember(const Call& call) {
  if (call.args.size() == 2) {
    const auto set = Open<SortedSet>(call);
    if (!set.exists()) return call.reply.Nil();
    return set.Draw(1, false, [&](BytesView member, double) { call.reply.Bulk(member); });
  }
  const int64_t asked = SignedCountArg(call.args[2]);
  const bool with_scores = call.args.size() > 3;
  if (call.args.size() > 4 || (with_scores && !Is(call.args[3], "withscores"))) RejectSyntax();
  if (with_scores && std::abs(asked) > INT64_MAX / 2) Reject("ERR value is out of range");
  const auto set = Open<SortedSet>(call);
  const Drawing drawing(asked, set.size());
  Gathering(call).Add(0, drawing.count);
  Gathering gathering(call);
  std::vector<ScoredMember> drawn;
  set.Draw(drawing.count, drawing.may_repeat, [&](BytesView member, double score) {
    gathering.Add(member.size());
    drawn.push_back({Bytes(member), score});
  });
  std::ranges::shuffle(drawn, ThreadGenerator());
  MemberList list(call.reply, with_scores);
  for (const auto& [member, score] : drawn) {
    list.Add(member, score);
  }
  list.End();
}

// Writes each member and its score, as an array of two if they are `paired`. There are so many.
void PopAndReply(const Call& call, SortedSet& set, ScanOrder end, uint64_t count, bool paired) {
  const uint64_t popped = set.Remove({}, end, count, [&](BytesView member, double score) {
    if (paired) call.reply.Array(2);
    call.reply.Bulk(member);
    ReplyScore(call.reply, score);
  });
  if (popped != count) Fail(Fault::kCorrupt, "a sorted set has fewer members than it counts");
  set.Save();
}

template <ScanOrder kEnd>
void ZPop(const Call& call) {
  if (call.args.size() > 3) RejectSyntax();
  const bool counted = call.args.size() == 3;
  const uint64_t most = counted ? CountArg(call.args[2]) : 1;
  auto set = Open<SortedSet>(call);
  const uint64_t count = std::min(most, set.size());
  const bool paired = counted && call.reply.protocol() == Protocol::kResp3;
  call.reply.Array(paired ? count : 2 * count);
  PopAndReply(call, set, kEnd, count, paired);
}

template <ScanOrder kEnd>
void BZPop(const Call& call) {
  const Duration timeout = SecondsToWait(call.args.back());
  const Args keys = call.args.subspan(1, call.args.size() - 2);
  std::optional<SortedSet> set = OpenFirst<SortedSet>(call, keys);
  if (!set) return WaitOrReplyNil(call, keys, SortedSet::kType, timeout);
  call.reply.Array(3);
  call.reply.Bulk(set->key());
  PopAndReply(call, *set, kEnd, 1, /*paired=*/false);
}

// False if all of the keys are empty.
bool PopFirst(const Call& call, const MultiPop& pop) {
  std::optional<SortedSet> set = OpenFirst<SortedSet>(call, pop.keys);
  if (!set) return false;
  const uint64_t count = std::min(pop.count, set->size());
  call.reply.Array(2);
  call.reply.Bulk(set->key());
  call.reply.Array(count);
  PopAndReply(call, *set, pop.end, count, /*paired=*/true);
  return true;
}

void ZMPop(const Call& call) {
  if (!PopFirst(call, ParseMultiPop(call.args.subspan(1), "min", "max"))) call.reply.NilArray();
}

void BZMPop(const Call& call) {
  const MultiPop pop = ParseMultiPop(call.args.subspan(2), "min", "max");
  const Duration timeout = SecondsToWait(call.args[1]);
  if (!PopFirst(call, pop)) WaitOrReplyNil(call, pop.keys, SortedSet::kType, timeout);
}

void ForeseeAdded(Args args, std::vector<ReadHint>& hints) {
  const Args pairs = TakeAddOptions(args).pairs;
  for (size_t i = 1; i < pairs.size(); i += 2) {
    hints.push_back({.key = args[1], .field = pairs[i], .member = MemberKind::kScore});
  }
}

}  // namespace

Commands SortedSetCommands() {
  using enum Access;
  constexpr std::string_view kMembers = "key member [member ...]";
  constexpr std::string_view kWait = "key [key ...] timeout";
  constexpr auto kNamed = ForeseeMembers<MemberKind::kScore>;
  return {
      {"zcard", "key", 2, kReadOnly, kOneKey, ZCard},
      Foreseeing(kNamed, {"zscore", "key member", 3, kReadOnly, kOneKey, ZScore}),
      Foreseeing(kNamed, {"zmscore", kMembers, -3, kReadOnly, kOneKey, ZMScore}),
      Foreseeing(kNamed, {"zrank", "key member", 3, kReadOnly, kOneKey, ZRank<kMin>}),
      Foreseeing(kNamed, {"zrevrank", "key member", 3, kReadOnly, kOneKey, ZRank<kMax>}),
      {"zrandmember", "key [count [WITHSCORES]]", -2, kReadOnly, kOneKey, ZRandMember},
      Foreseeing(ForeseeAdded,
                 {"zadd", "key [NX|XX] [GT|LT] [CH] [INCR] score member [score member ...]", -4,
                  kReadWrite, kOneKey, ZAdd<false>}),
      Foreseeing(ForeseeAdded,
                 {"zincrby", "key amount member", 4, kReadWrite, kOneKey, ZAdd<true>}),
      Foreseeing(kNamed, {"zrem", kMembers, -3, kReadWrite, kOneKey, ZRem}),
      Scanning({"zpopmin", "key [count]", -2, kReadWrite, kOneKey, ZPop<kMin>}),
      Scanning({"zpopmax", "key [count]", -2, kReadWrite, kOneKey, ZPop<kMax>}),
      Scanning({"zmpop", "numkeys key [key ...] MIN|MAX [COUNT count]", -4, kReadWrite,
                KeysFoundBy(KeysAfterCount<1>), ZMPop}),
      Waiting(Scanning({"bzpopmin", kWait, -3, kReadWrite, kAllButLast, BZPop<kMin>})),
      Waiting(Scanning({"bzpopmax", kWait, -3, kReadWrite, kAllButLast, BZPop<kMax>})),
      Waiting(Scanning({"bzmpop", "timeout numkeys key [key ...] MIN|MAX [COUNT count]", -5,
                        kReadWrite, KeysFoundBy(KeysAfterCount<2>), BZMPop})),
  };
}

}  // namespace harbor::resp
