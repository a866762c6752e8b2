#include "cluster/etcd/etcd_cross_check.h"

#include <algorithm>

#include "cluster/etcd/etcd_json.h"
#include "cluster/members/records/record_check.h"
#include "core/runtime/future.h"

namespace harbor {
namespace {

using Changes = MetaStore::Changes;
using Record = MetaStore::Record;

constexpr Duration kAskAnotherAfter = 200ms;
// For a third member, once the second has contradicted the first.
constexpr Duration kPatience = 1s;

bool FailsItsSeal(const Record& stored) {
  return OpenRecord(stored, stored.revision).check == MetaStore::Check::kFailed;
}

// Damage that a seal shows is CheckedStore's to mend.
bool AreAlike(const Record& one, const Record& other) {
  return one.revision == other.revision &&
         (one.value == other.value || FailsItsSeal(one) || FailsItsSeal(other));
}

// The second member's records that are unlike the first's.
std::vector<Record> Differences(const Changes& first, const Changes& second) {
  std::vector<Record> differences;
  std::optional<bool> has_damage;
  for (auto& [key, held] : CopiesByKey({first, second})) {
    if (AreAlike(held.copies[0], held.copies[1])) continue;
    // A damaged name makes one record vanish, and another appear.
    if (held.copies[0].revision == 0 || held.copies[1].revision == 0) {
      if (!has_damage) {
        has_damage = std::ranges::any_of(first.records, FailsItsSeal) ||
                     std::ranges::any_of(second.records, FailsItsSeal);
      }
      if (*has_damage) continue;
    }
    differences.push_back(std::move(held.copies[1]));
  }
  return differences;
}

Task<bool> HasHeld(EtcdGateway& member, Record record) {
  auto response =
      co_await Try(member.Post(EtcdGateway::Kind::kRead, "/v3/kv/range",
                               etcd_json::PastRangeRequest(record.key, record.revision)));
  // It has never come so far.
  if (response.Is(Fault::kInvalid)) co_return false;
  const Changes held = etcd_json::ParseRange(*response);
  co_return held.records.size() == 1 && AreAlike(held.records[0], record);
}

}  // namespace

Task<bool> EtcdCrossCheck::BearsOut(size_t other, size_t member, const Changes& answer,
                                    const Read& read) {
  const std::vector<Record> differences = Differences(answer, co_await read(*members_[other]));
  if (differences.empty()) co_return true;
  const Record earliest = std::ranges::min(differences, {}, &Record::revision);
  if (earliest.revision <= answer.through) co_return false;
  // Either they have changed since, or the member has missed a change and counts behind.
  co_return co_await HasHeld(*members_[member], earliest);
}

// If the first was slow too, asking a third would only add to their load.
Duration EtcdCrossCheck::UsualWait() const {
  return std::clamp(4 * first_.delay(), kAskAnotherAfter, first_.patience() / 2);
}

Task<bool> EtcdCrossCheck::Refutes(size_t member, const Changes& answer, Read read) {
  std::deque<size_t> unasked;
  for (size_t i = 0; i < members_.size(); ++i) {
    const size_t other = (preferred_ + i) % members_.size();
    if (other != member) unasked.push_back(other);
  }
  Gather<bool> opinions;
  bool is_contradicted = false;
  std::optional<Error> silence;
  Instant give_up = kNever;
  const Duration usual_wait = UsualWait();
  while (Now() < give_up && (!unasked.empty() || opinions.pending() > 0)) {
    if (!unasked.empty()) {
      opinions.Add(unasked.front(), BearsOut(unasked.front(), member, answer, read));
      unasked.pop_front();
    }
    auto opinion = co_await opinions.Next(unasked.empty() ? give_up : Now() + usual_wait);
    if (!opinion) continue;
    if (!opinion->result.ok()) {
      silence = opinion->result.error();
      continue;
    }
    if (*opinion->result) {
      preferred_ = opinion->tag;
      co_return false;
    }
    is_contradicted = true;
    give_up = std::min(give_up, Now() + kPatience);
  }
  if (silence && !is_contradicted) {
    Fail(Fault::kUnreachable, "no second member of etcd bears the first out: {}", silence->what());
  }
  co_return is_contradicted;
}

}  // namespace harbor
