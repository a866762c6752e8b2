#include "front/resp/commands/scores.h"

#include <cmath>

namespace harbor::resp {

double ScoreArg(BytesView text, std::string_view error) {
  // Most scores are whole, and those are read several times as fast.
  if (const std::optional<int64_t> whole = ParseInteger(text)) return static_cast<double>(*whole);
  const std::optional<long double> wide = ParseFloat(text);
  // Rounding that again could give a neighbour of the nearest double.
  const double score = wide ? strtod(std::string(text).c_str(), nullptr) : 0;
  if (!wide || std::isinf(score) != std::isinf(*wide) || (score == 0) != (*wide == 0)) {
    Reject("ERR {}", error);
  }
  return score;
}

void MemberList::Add(BytesView member, double score) {
  const bool paired = with_scores_ && reply_.protocol() == Protocol::kResp3;
  if (paired) reply_.Array(2);
  reply_.Bulk(member);
  if (with_scores_) reply_.Double(ScoreText(score));
  items_ += with_scores_ && !paired ? 2 : 1;
}

void StoreSortedSet(const Call& call, const MovedRows& members) {
  call.data.Delete(call.args[1]);
  SortedSet result(call.data, call.args[1], {});
  for (const auto& [member, score] : members.rows()) {
    result.Set(member, std::nullopt, DecodeScore(score));
  }
  result.Save();
  call.reply.Integer(result.size());
}

}  // namespace harbor::resp
