// Unions, intersections and differences of sorted sets.

#include <cmath>
#include <list>
#include <ranges>
#include <unordered_map>

#include "front/resp/commands/scores.h"
#include "log/collections/member_set.h"

namespace harbor::resp {
namespace {

enum class Operation : uint8_t { kUnion, kIntersection, kDifference };
enum class Outcome : uint8_t { kReply, kStore, kCount };
enum class Aggregate : uint8_t { kSum, kMin, kMax };

// A sorted set, or a set whose scores are all 1.
class Operand {
 public:
  Operand(const Call& call, BytesView key) {
    if (call.data.Get(key).type == KeyType::kSet) {
      plain_.emplace(Open<MemberSet>(call, key));
    } else {
      sorted_.emplace(Open<SortedSet>(call, key));
    }
  }

  uint64_t size() const { return plain_ ? plain_->size() : sorted_->size(); }

  std::optional<double> WeightedScoreOf(BytesView member) const {
    if (plain_) return plain_->Has(member) ? std::optional(weight) : std::nullopt;
    const std::optional<double> score = sorted_->ScoreOf(member);
    return score ? std::optional(Weighted(*score)) : std::nullopt;
  }

  void VisitWeighted(const SortedSet::ScoreVisitor& visit) const {
    if (plain_) return plain_->Visit([&](BytesView member) { return visit(member, weight); });
    sorted_->Visit({}, ScanOrder::kAscending,
                   [&](BytesView member, double score) { return visit(member, Weighted(score)); });
  }

  double weight = 1;

 private:
  double Weighted(double score) const { return std::isnan(score * weight) ? 0 : score * weight; }

  std::optional<MemberSet> plain_;
  std::optional<SortedSet> sorted_;
};

struct Request {
  std::list<Operand> operands;
  Aggregate aggregate = Aggregate::kSum;
  bool with_scores = false;
  int64_t limit = 0;

  double Join(double one, double other) const {
    if (aggregate == Aggregate::kSum) return std::isnan(one + other) ? 0 : one + other;
    return aggregate == Aggregate::kMin ? std::min(one, other) : std::max(one, other);
  }
};

Aggregate AggregateArg(BytesView word) {
  if (Is(word, "sum")) return Aggregate::kSum;
  return EndArg(word, "min", "max") == ScanOrder::kAscending ? Aggregate::kMin : Aggregate::kMax;
}

Request Parse(const Call& call, Operation operation, Outcome outcome) {
  Args words = call.args.subspan(outcome == Outcome::kStore ? 2 : 1);
  const int64_t keys = IntegerArg(words[0]);
  if (keys < 1) Reject("ERR at least 1 input key is needed for '{}' command", Lower(call.args[0]));
  if (keys >= std::ssize(words)) RejectSyntax();
  Gathering(call).Add(sizeof(Operand), keys);
  Request request;
  for (const BytesView key : words.subspan(1, keys)) {
    request.operands.emplace_back(call, key);
  }
  words = words.subspan(1 + keys);
  const bool joins = operation != Operation::kDifference && outcome != Outcome::kCount;
  for (size_t i = 0; i < words.size(); ++i) {
    if (joins && i + keys < words.size() && Is(words[i], "weights")) {
      for (Operand& operand : request.operands) {
        operand.weight = ScoreArg(words[++i], "weight value is not a float");
      }
    } else if (joins && i + 1 < words.size() && Is(words[i], "aggregate")) {
      request.aggregate = AggregateArg(words[++i]);
    } else if (outcome == Outcome::kReply && Is(words[i], "withscores")) {
      request.with_scores = true;
    } else if (outcome == Outcome::kCount && i + 1 < words.size() && Is(words[i], "limit")) {
      request.limit = IntegerAtLeast(0, words[++i], "LIMIT can't be negative");
    } else {
      RejectSyntax();
    }
  }
  return request;
}

void VisitUnion(const Call& call, const Request& request, const SortedSet::ScoreVisitor& visit) {
  Gathering gathering(call);
  std::unordered_map<Bytes, double> scores;
  for (const Operand& operand : request.operands) {
    operand.VisitWeighted([&](BytesView member, double score) {
      const auto [place, is_new] = scores.try_emplace(Bytes(member), score);
      is_new ? gathering.Add(member.size())
             : void(place->second = request.Join(place->second, score));
      return true;
    });
  }
  for (const auto& [member, score] : scores) {
    visit(member, score);
  }
}

// Visits each member of the result once, in no useful order.
void Combine(const Call& call, Request& request, Operation operation,
             const SortedSet::ScoreVisitor& visit) {
  auto& operands = request.operands;
  const bool subtracts = operation == Operation::kDifference;
  if (subtracts) {
    operands.remove_if(
        [&](const Operand& one) { return one.size() == 0 && &one != &operands.front(); });
  } else {
    // Redis adds the scores in this order too, which decides how a sum is rounded.
    operands.sort(
        [](const Operand& one, const Operand& other) { return one.size() < other.size(); });
  }
  if (operation == Operation::kUnion) return VisitUnion(call, request, visit);
  operands.front().VisitWeighted([&](BytesView member, double score) {
    for (const Operand& operand : operands | std::views::drop(1)) {
      const std::optional<double> other = operand.WeightedScoreOf(member);
      if (other.has_value() == subtracts) return true;
      if (other) score = request.Join(score, *other);
    }
    return visit(member, score);
  });
}

template <Operation kOperation>
void ReplyCombined(const Call& call) {
  Request request = Parse(call, kOperation, Outcome::kReply);
  Gathering gathering(call);
  std::vector<ScoredMember> members;
  Combine(call, request, kOperation, [&](BytesView member, double score) {
    gathering.Add(member.size());
    members.push_back({Bytes(member), score});
    return true;
  });
  std::ranges::sort(members, {},
                    [](const ScoredMember& one) { return std::tie(one.score, one.member); });
  MemberList list(call.reply, request.with_scores);
  for (const auto& [member, score] : members) {
    list.Add(member, score);
  }
  list.End();
}

template <Operation kOperation>
void StoreCombined(const Call& call) {
  Request request = Parse(call, kOperation, Outcome::kStore);
  MovedRows members;
  Combine(call, request, kOperation, [&](BytesView member, double score) {
    members.Add(member, EncodeScore(score));
    return true;
  });
  StoreSortedSet(call, members);
}

void ZInterCard(const Call& call) {
  Request request = Parse(call, Operation::kIntersection, Outcome::kCount);
  int64_t count = 0;
  Combine(call, request, Operation::kIntersection,
          [&](BytesView, double) { return ++count != request.limit; });
  call.reply.Integer(count);
}

}  // namespace

Commands SortedUnionCommands() {
  using enum Access;
  using enum Operation;
  constexpr std::string_view kJoin =
      "numkeys key [key ...] [WEIGHTS weight ...] [AGGREGATE SUM|MIN|MAX] [WITHSCORES]";
  constexpr std::string_view kStore =
      "destination numkeys key [key ...] [WEIGHTS weight ...] [AGGREGATE SUM|MIN|MAX]";
  constexpr Command::Keys kRead = KeysFoundBy(KeysAfterCount<1>);
  constexpr Command::Keys kStored = KeysFoundBy(KeysAfterCount<2>, kOneKey);
  return {
      {"zunion", kJoin, -3, kReadOnly, kRead, ReplyCombined<kUnion>},
      {"zinter", kJoin, -3, kReadOnly, kRead, ReplyCombined<kIntersection>},
      {"zdiff", "numkeys key [key ...] [WITHSCORES]", -3, kReadOnly, kRead,
       ReplyCombined<kDifference>},
      {"zintercard", "numkeys key [key ...] [LIMIT limit]", -3, kReadOnly, kRead, ZInterCard},
      Scanning({"zunionstore", kStore, -4, kReadWrite, kStored, StoreCombined<kUnion>}),
      Scanning({"zinterstore", kStore, -4, kReadWrite, kStored, StoreCombined<kIntersection>}),
      Scanning({"zdiffstore", "destination numkeys key [key ...]", -4, kReadWrite, kStored,
                StoreCombined<kDifference>}),
  };
}

}  // namespace harbor::resp
