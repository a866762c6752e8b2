// The commands on ranges of a sorted set: by rank, by score, or by member.

#include <cmath>

#include "front/resp/commands/scores.h"

namespace harbor::resp {
namespace {

using enum ScanOrder;

// kChosen is for ZRANGE and ZRANGESTORE, whose arguments say which.
enum class By : uint8_t { kChosen, kRank, kScore, kMember };

ScoreLimit ScoreLimitArg(BytesView text) {
  const bool excluded = text.starts_with('(');
  const std::string number(text.substr(excluded));
  char* end = nullptr;
  const double score = strtod(number.c_str(), &end);
  if (*end != '\0' || std::isnan(score)) Reject("ERR min or max is not a float");
  return {score, excluded};
}

// The first member on the far side of a limit, or nothing if there is none.
std::optional<Bytes> MemberLimitArg(BytesView text, bool is_max) {
  if (text == "+") return std::nullopt;
  if (text == "-") return Bytes();
  if (!text.starts_with('(') && !text.starts_with('[')) {
    Reject("ERR min or max not valid string range item");
  }
  return Bytes(text.substr(1)).append(text.starts_with('[') == is_max, '\0');
}

// The two ends of a range, as a command gives them.
class Limits {
 public:
  Limits(By by, BytesView low, BytesView high) : by_(by) {
    if (by == By::kRank) {
      start_ = IntegerArg(low);
      stop_ = IntegerArg(high);
    } else if (by == By::kScore) {
      scores_ = SortedSet::ByScore(ScoreLimitArg(low), ScoreLimitArg(high));
    } else {
      from_ = MemberLimitArg(low, /*is_max=*/false);
      to_ = MemberLimitArg(high, /*is_max=*/true);
    }
  }

  // The first `count` members of a stretch.
  struct Selection {
    SortedSet::Stretch stretch;
    uint64_t count = UINT64_MAX;
  };

  Selection In(const SortedSet& set, ScanOrder order) const {
    if (by_ == By::kScore) return {scores_};
    if (by_ == By::kMember)
      return from_ ? Selection{set.ByMember(*from_, to_)} : Selection{.count = 0};
    const Ranks ranks = RanksBetween(start_, stop_, set.size());
    return {set.AfterRank(order, ranks.first), ranks.count};
  }

 private:
  By by_;
  int64_t start_ = 0;
  int64_t stop_ = 0;
  SortedSet::Stretch scores_;
  std::optional<Bytes> from_;
  std::optional<Bytes> to_;
};

struct RangeOptions {
  By by{};
  ScanOrder order{};
  bool with_scores = false;
  int64_t offset = 0;
  int64_t limit = -1;
};

RangeOptions ParseOptions(Args words, RangeOptions options, bool stores) {
  const bool chooses = options.by == By::kChosen;
  for (size_t i = 0; i < words.size(); ++i) {
    if (!stores && Is(words[i], "withscores")) {
      options.with_scores = true;
    } else if (Is(words[i], "limit") && i + 2 < words.size()) {
      options.offset = IntegerArg(words[++i]);
      options.limit = IntegerArg(words[++i]);
    } else if (chooses && options.order == kAscending && Is(words[i], "rev")) {
      options.order = kDescending;
    } else if (options.by == By::kChosen && Is(words[i], "bylex")) {
      options.by = By::kMember;
    } else if (options.by == By::kChosen && Is(words[i], "byscore")) {
      options.by = By::kScore;
    } else {
      RejectSyntax();
    }
  }
  if (options.by == By::kChosen) options.by = By::kRank;
  if (options.by == By::kRank && options.limit != -1) {
    Reject("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX");
  }
  if (options.by == By::kMember && options.with_scores) {
    Reject("ERR syntax error, WITHSCORES not supported in combination with BYLEX");
  }
  if (options.by == By::kRank) options.offset = 0;
  return options;
}

// `words` are the key and its two limits. Throws any Rejection before it visits.
void VisitRange(const Call& call, Args words, const RangeOptions& options,
                const std::function<void(BytesView member, double score)>& visit) {
  const bool high_first = options.order == kDescending && options.by != By::kRank;
  const Limits limits(options.by, words[1 + high_first], words[2 - high_first]);
  const auto set = Open<SortedSet>(call, words[0]);
  auto [stretch, wanted] = limits.In(set, options.order);
  wanted = std::min(wanted, static_cast<uint64_t>(options.limit));
  if (wanted == 0 || options.offset < 0) return;
  int64_t skipped = 0;
  set.Visit(stretch, options.order, [&](BytesView member, double score) {
    if (skipped++ < options.offset) return true;
    visit(member, score);
    return --wanted > 0;
  });
}

template <By kBy, ScanOrder kOrder = kAscending>
void ZRange(const Call& call) {
  const RangeOptions options = ParseOptions(call.args.subspan(4), {kBy, kOrder}, /*stores=*/false);
  MemberList list(call.reply, options.with_scores);
  VisitRange(call, call.args.subspan(1), options, std::bind_front(&MemberList::Add, &list));
  list.End();
}

void ZRangeStore(const Call& call) {
  MovedRows members;
  VisitRange(call, call.args.subspan(2), ParseOptions(call.args.subspan(5), {}, /*stores=*/true),
             [&](BytesView member, double score) { members.Add(member, EncodeScore(score)); });
  StoreSortedSet(call, members);
}

template <By kBy>
void ZCount(const Call& call) {
  const Limits limits(kBy, call.args[2], call.args[3]);
  const auto set = Open<SortedSet>(call);
  const auto [stretch, most] = limits.In(set, kAscending);
  call.reply.Integer(most == 0 ? 0 : set.Count(stretch));
}

template <By kBy>
void ZRemRange(const Call& call) {
  const Limits limits(kBy, call.args[2], call.args[3]);
  auto set = Open<SortedSet>(call);
  const auto [stretch, most] = limits.In(set, kAscending);
  call.reply.Integer(set.Remove(stretch, kAscending, most));
  set.Save();
}

}  // namespace

Commands SortedRangeCommands() {
  using enum Access;
  using enum By;
  return {
      {"zrange", "key start stop [BYSCORE|BYLEX] [REV] [LIMIT offset count] [WITHSCORES]", -4,
       kReadOnly, kOneKey, ZRange<kChosen>},
      {"zrevrange", "key start stop [WITHSCORES]", -4, kReadOnly, kOneKey,
       ZRange<kRank, kDescending>},
      {"zrangebyscore", "key min max [WITHSCORES] [LIMIT offset count]", -4, kReadOnly, kOneKey,
       ZRange<kScore>},
      {"zrevrangebyscore", "key max min [WITHSCORES] [LIMIT offset count]", -4, kReadOnly, kOneKey,
       ZRange<kScore, kDescending>},
      {"zrangebylex", "key min max [LIMIT offset count]", -4, kReadOnly, kOneKey, ZRange<kMember>},
      {"zrevrangebylex", "key max min [LIMIT offset count]", -4, kReadOnly, kOneKey,
       ZRange<kMember, kDescending>},
      {"zcount", "key min max", 4, kReadOnly, kOneKey, ZCount<kScore>},
      {"zlexcount", "key min max", 4, kReadOnly, kOneKey, ZCount<kMember>},
      Scanning({"zrangestore",
                "destination key start stop [BYSCORE|BYLEX] [REV] [LIMIT offset count]", -5,
                kReadWrite, kTwoKeys, ZRangeStore}),
      Scanning({"zremrangebyrank", "key start stop", 4, kReadWrite, kOneKey, ZRemRange<kRank>}),
      Scanning({"zremrangebyscore", "key min max", 4, kReadWrite, kOneKey, ZRemRange<kScore>}),
      Scanning({"zremrangebylex", "key min max", 4, kReadWrite, kOneKey, ZRemRange<kMember>}),
  };
}

}  // namespace harbor::resp
