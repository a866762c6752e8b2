#include "cluster/etcd/etcd_index_check.h"

#include <numeric>

#include "cluster/members/records/record_check.h"
#include "core/base/checksum.h"

namespace harbor {
namespace {

using KeyAt = EtcdIndexCheck::KeyAt;
using Record = MetaStore::Record;

constexpr auto kRead = EtcdGateway::Kind::kRead;
constexpr MetaStore::Revision kPresent = 0;
constexpr size_t kClaimsAtOnce = 512;
constexpr size_t kReadsPerClaim = 3;

// Yields the present revision. Throws kInvalid if `at` is not kept.
Task<MetaStore::Revision> ReadAt(EtcdGateway& member, MetaStore::Revision at) {
  const Bytes response =
      co_await member.Post(kRead, "/v3/kv/range", etcd_json::PastRangeRequest("?", at));
  co_return etcd_json::ParseRange(response).through;
}

Task<MetaStore::Revision> FindOldestKept(EtcdGateway& member, MetaStore::Revision kept) {
  for (MetaStore::Revision gone = 0; gone + 1 < kept;) {
    const MetaStore::Revision middle = std::midpoint(gone, kept);
    const auto read = co_await Try(ReadAt(member, middle));
    if (!read.ok() && !read.Is(Fault::kInvalid)) throw Error(read.error());
    (read.ok() ? kept : gone) = middle;
  }
  co_return kept;
}

Task<MetaStore::Outcome> Send(EtcdGateway& etcd, const MetaStore::Transaction& transaction,
                              const etcd_json::ChangeCounts& counts) {
  const auto kind = transaction.put.empty() ? kRead : EtcdGateway::Kind::kWrite;
  const Bytes response =
      co_await etcd.Post(kind, "/v3/kv/txn", etcd_json::TransactionRequest(transaction, counts));
  co_return etcd_json::ParseOutcome(transaction, response);
}

bool ShowsOtherRevision(const std::vector<Record>& got, const std::vector<KeyAt>& expected) {
  const auto differ = [](const Record& record, const KeyAt& one) {
    return record.key == one.first && record.revision != one.second;
  };
  return std::ranges::find_first_of(got, expected, differ) != got.end();
}

}  // namespace

Task<> EtcdIndexCheck::MarkDamaged(std::vector<Record>& stored, Revision at) {
  const auto print = [](const Record& one) { return std::pair(one.revision, Crc32c(one.value)); };
  std::vector<KeyAt> claims;
  for (const Record& record : stored) {
    if (record.revision > 0 && record.revision <= at && sound_[record.key] != print(record)) {
      claims.emplace_back(record.key, record.revision);
    }
  }
  const std::set<KeyAt> damaged = co_await FindFalse(std::move(claims), at);
  for (Record& record : stored) {
    if (record.revision > at || damaged.contains({record.key, record.revision}) ||
        ContradictsMemory(record)) {
      record.check = MetaStore::Check::kFailed;
      marked_.emplace(record.key, record.revision);
    } else {
      sound_[record.key] = print(record);
    }
  }
}

Task<MetaStore::Outcome> EtcdIndexCheck::Commit(EtcdGateway& etcd,
                                                MetaStore::Transaction transaction) {
  const etcd_json::ChangeCounts counts = co_await CountChanges(transaction.expect);
  MetaStore::Outcome outcome = co_await Send(etcd, transaction, counts);
  if (!outcome.applied && !ShowsOtherRevision(outcome.got, transaction.expect)) {
    // A revision may be false. Or a count is damaged, or of contents that etcd has lost.
    for (const auto& [key, changes] : counts) {
      heads_.erase(key);
    }
    const etcd_json::ChangeCounts present = co_await CountChanges(transaction.expect);
    if (present != counts) outcome = co_await Send(etcd, transaction, present);
  }
  if (outcome.applied) NoteWritten(transaction, outcome.revision);
  co_await MarkDamaged(outcome.got, outcome.revision);
  co_return outcome;
}

std::optional<int64_t> EtcdIndexCheck::ChangesThrough(const KeyAt& record) const {
  if (record.second == 0) return 0;
  const auto head = heads_.find(record.first);
  if (head == heads_.end() || head->second.revision != record.second) return std::nullopt;
  return head->second.changes;
}

Task<etcd_json::ChangeCounts> EtcdIndexCheck::CountChanges(const std::vector<KeyAt>& expected) {
  etcd_json::ChangeCounts counts;
  std::vector<KeyAt> unknown;
  const auto count = [&](const KeyAt& one) {
    const std::optional<int64_t> changes = ChangesThrough(one);
    if (changes) counts.emplace_back(one.first, *changes);
    return changes.has_value();
  };
  for (const KeyAt& one : expected) {
    if (one.second != 0 && !marked_.contains(one) && !count(one)) unknown.push_back(one);
  }
  std::set<KeyAt> damaged = co_await FindFalse(unknown, kPresent);
  damaged.merge(co_await FindContradicted(unknown));
  if (!damaged.empty()) throw Error(Fault::kUnreachable, DescribeDamage(damaged.begin()->first));
  std::ranges::for_each(unknown, count);
  std::ranges::sort(counts);
  co_return counts;
}

bool EtcdIndexCheck::ContradictsMemory(const Record& record) const {
  const auto known = sound_.find(record.key);
  return record.revision <= oldest_kept_ && known != sound_.end() &&
         known->second.first == record.revision && known->second.second != Crc32c(record.value);
}

Task<std::set<KeyAt>> EtcdIndexCheck::FindContradicted(std::vector<KeyAt> claims) {
  std::set<KeyAt> damaged;
  for (const auto& [key, revision] : claims) {
    if (revision > oldest_kept_ || !sound_.contains(key)) continue;
    const MetaStore::Outcome read = co_await Send(member_, {.get = {key}}, {});
    if (read.got.at(0).revision != revision || !ContradictsMemory(read.got.at(0))) continue;
    damaged.emplace(key, revision);
    heads_.erase(key);
  }
  co_return damaged;
}

void EtcdIndexCheck::NoteWritten(const MetaStore::Transaction& transaction, Revision revision) {
  const std::map<std::string, Revision> expected(transaction.expect.begin(),
                                                 transaction.expect.end());
  for (const auto& [key, value] : transaction.put) {
    sound_[key] = {revision, Crc32c(value)};
    const auto was = expected.find(key);
    const auto changes = was == expected.end() ? std::nullopt : ChangesThrough(*was);
    if (changes) heads_[key] = {revision, *changes + 1};
  }
}

Task<std::set<KeyAt>> EtcdIndexCheck::FindFalse(std::vector<KeyAt> claims, Revision at) {
  auto found = co_await Try(AskIndex(claims, at));
  if (found.Is(Fault::kInvalid) || !found->empty()) {
    // It may have compacted more since the last look, or have been founded anew.
    const Revision present = co_await ReadAt(member_, kPresent);
    oldest_kept_ = co_await FindOldestKept(member_, present);
    std::erase_if(claims, [present](const KeyAt& claim) { return claim.second > present; });
    found = co_await Try(AskIndex(claims, at));
  }
  if (found.Is(Fault::kInvalid)) throw Error(Fault::kUnreachable, found.error().what());
  co_return std::move(*found);
}

Task<std::set<KeyAt>> EtcdIndexCheck::AskIndex(std::span<const KeyAt> claims, Revision at) {
  const Revision oldest = oldest_kept_;
  std::set<KeyAt> damaged;
  while (!claims.empty()) {
    const auto batch = claims.first(std::min(claims.size(), kClaimsAtOnce));
    claims = claims.subspan(batch.size());
    std::vector<KeyAt> reads;
    for (const auto& [key, revision] : batch) {
      reads.emplace_back(key, at);
      reads.emplace_back(key, std::max(revision, oldest));
      reads.emplace_back(key, std::max(revision - 1, oldest));
    }
    const std::vector<etcd_json::Head> heads = etcd_json::ParseHeads(
        reads.size(), co_await member_.Post(kRead, "/v3/kv/txn", etcd_json::HeadsRequest(reads)));
    for (size_t i = 0; i < batch.size(); ++i) {
      const Revision claimed = batch[i].second;
      const auto& [now, then, before] = std::tie(
          heads[kReadsPerClaim * i], heads[kReadsPerClaim * i + 1], heads[kReadsPerClaim * i + 2]);
      const bool changed_later = then.changes != now.changes;
      const bool changed_earlier = claimed > oldest && before.changes == now.changes;
      if (now.revision != claimed) continue;
      if (changed_later || changed_earlier) {
        damaged.insert(batch[i]);
      } else {
        heads_[batch[i].first] = now;
      }
    }
  }
  co_return damaged;
}

}  // namespace harbor
