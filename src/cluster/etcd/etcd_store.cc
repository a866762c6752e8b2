#include "cluster/etcd/etcd_store.h"

#include <spdlog/spdlog.h>

#include "cluster/etcd/checked_feed.h"
#include "cluster/etcd/etcd_cross_check.h"
#include "cluster/etcd/etcd_index_check.h"
#include "cluster/etcd/etcd_json.h"
#include "cluster/etcd/past_reader.h"
#include "core/runtime/future.h"

namespace harbor {

using Kind = EtcdGateway::Kind;

namespace {

Task<MetaStore::Outcome> Transact(EtcdGateway& etcd, const MetaStore::Transaction& transaction,
                                  size_t* answered_by = nullptr) {
  const Kind kind = transaction.put.empty() ? Kind::kRead : Kind::kWrite;
  const Bytes response = co_await etcd.Post(
      kind, "/v3/kv/txn", etcd_json::TransactionRequest(transaction), answered_by);
  co_return etcd_json::ParseOutcome(transaction, response);
}

Task<MetaStore::Changes> ReadKeys(EtcdGateway& etcd, std::vector<std::string> keys) {
  MetaStore::Outcome outcome = co_await Transact(etcd, {.get = std::move(keys)});
  co_return MetaStore::Changes{outcome.revision, std::move(outcome.got)};
}

// To check a write of that revision. An answer that shows the write is not of the past, so this
// need not pass through etcd's log.
Task<MetaStore::Changes> ReadKeysAfterWrite(EtcdGateway& etcd, std::vector<std::string> keys,
                                            MetaStore::Revision written) {
  const Bytes response =
      co_await etcd.Post(Kind::kRead, "/v3/kv/txn", etcd_json::PlainReadRequest(keys));
  MetaStore::Outcome outcome = etcd_json::ParseOutcome({.get = keys}, response);
  if (outcome.revision < written) co_return co_await ReadKeys(etcd, std::move(keys));
  co_return MetaStore::Changes{outcome.revision, std::move(outcome.got)};
}

Task<MetaStore::Changes> ReadRange(EtcdGateway& etcd, std::string prefix,
                                   size_t* answered_by = nullptr) {
  co_return etcd_json::ParseRange(co_await etcd.Post(Kind::kLargeRead, "/v3/kv/range",
                                                     etcd_json::RangeRequest(prefix), answered_by));
}

Task<MetaStore::Changes> ReadChanges(EtcdGateway& etcd, std::string prefix,
                                     MetaStore::Revision since) {
  co_return etcd_json::ParseRange(
      co_await etcd.Post(Kind::kRead, "/v3/kv/range", etcd_json::ChangesRequest(prefix, since)));
}

// A member publishes its client URLs before it serves, and `harbor etcd` marks them at each start.
Task<std::string> AskForRun(EtcdGateway& member) {
  co_return etcd_json::ParseOwnClientUrls(
      co_await member.Post(Kind::kRead, "/v3/cluster/member/list", "{}"));
}

// One of the records that it puts shows whether another member has decided alike.
void GetOnePut(MetaStore::Transaction& transaction) {
  const auto is_got = [&](const auto& put) {
    return std::ranges::count(transaction.get, put.first) > 0;
  };
  if (transaction.put.empty() || std::ranges::any_of(transaction.put, is_got)) return;
  const auto size = [](const auto& put) { return put.second.size(); };
  transaction.get.push_back(std::ranges::min_element(transaction.put, {}, size)->first);
}

}  // namespace

EtcdStore::EtcdStore(AsioLoop& loop, TlsCredentials& credentials,
                     std::vector<std::string> endpoints)
    : gateway_(std::make_unique<EtcdGateway>(loop, credentials, std::move(endpoints))),
      cross_check_(std::make_unique<EtcdCrossCheck>(*gateway_, members_)) {
  for (size_t member = 0; member < gateway_->members(); ++member) {
    members_.push_back(std::make_unique<EtcdGateway>(*gateway_, member));
    pasts_.push_back(std::make_unique<PastReader>(*members_.back()));
  }
  if (members_.size() == 1) index_check_ = std::make_unique<EtcdIndexCheck>(*members_.front());
}

EtcdStore::~EtcdStore() = default;

Task<MetaStore::Outcome> EtcdStore::CommitStored(Transaction transaction) {
  if (index_check_) co_return co_await index_check_->Commit(*gateway_, std::move(transaction));
  const size_t gets = transaction.get.size();
  GetOnePut(transaction);
  for (size_t tries = 1;; ++tries) {
    size_t member = 0;
    Outcome outcome = co_await Transact(*gateway_, transaction, &member);
    const Changes answer{outcome.revision, outcome.got};
    const auto read = [&](EtcdGateway& other) {
      return outcome.applied && !transaction.put.empty()
                 ? ReadKeysAfterWrite(other, transaction.get, outcome.revision)
                 : ReadKeys(other, transaction.get);
    };
    if (answer.records.empty() || !co_await cross_check_->Refutes(member, answer, read)) {
      outcome.got.resize(gets);
      co_return outcome;
    }
    const Error error = Distrust(member);
    if (!transaction.put.empty() || tries == members_.size()) throw error;
  }
}

Error EtcdStore::Distrust(size_t member) {
  const Error error = gateway_->GiveUpOn(
      member, Error(Fault::kUnreachable, "the other members contradict its answer"));
  spdlog::warn("{}", error.what());
  // Its watches may have left changes out, so everything is read again.
  for (const auto& [prefix, feed] : feeds_) {
    if (feed) feed->first().End();
  }
  return error;
}

Task<MetaStore::Changes> EtcdStore::WatchStored(std::string prefix, Revision since) {
  if (since != 0) {
    std::shared_ptr<CheckedFeed>& current = feeds_[prefix];
    if (!current || !current->first().Covers(since)) {
      current = std::make_shared<CheckedFeed>(*gateway_, prefix, since);
    }
    const std::shared_ptr<CheckedFeed> feed = current;
    if (auto changes = co_await AwaitChanges(*feed, prefix, since)) co_return std::move(*changes);
    // The ended feed stays until the read succeeds, so that a failed read is tried again.
    Changes all = co_await ReadAll(prefix);
    if (current == feed) current.reset();
    co_return all;
  }
  co_return co_await ReadAll(prefix);
}

Task<std::optional<MetaStore::Changes>> EtcdStore::AwaitChanges(CheckedFeed& feed,
                                                                std::string prefix,
                                                                Revision since) {
  if (members_.size() > 1) {
    const size_t second = cross_check_->SecondTo(feed.first().member());
    feed.AlsoWatch(*members_[second], second, since);
  }
  std::optional<Changes> changes = co_await feed.first().ChangesAfter(since);
  if (!changes) co_return std::nullopt;
  if (index_check_) {
    co_await index_check_->MarkDamaged(changes->records, changes->through);
    co_return changes;
  }
  const size_t member = feed.first().member();
  if (!changes->records.empty()) {
    auto agreed = co_await feed.AwaitAgreement(since, Now() + cross_check_->UsualWait());
    if (agreed) co_return agreed;
  }
  // For this, etcd reads every key under the prefix.
  const auto read = [&](EtcdGateway& other) { return ReadChanges(other, prefix, since); };
  if (!co_await cross_check_->Refutes(member, *changes, read)) co_return changes;
  Distrust(member);
  co_return std::nullopt;
}

// A feed that nobody awaits may be of lost contents.
void EtcdStore::StartAfresh(const std::string& prefix) {
  const auto idle = feeds_.find(prefix);
  if (idle != feeds_.end() && idle->second.use_count() == 1) idle->second->first().End();
}

void EtcdStore::SwitchMember() { gateway_->UseNextMember(); }

std::vector<Task<std::string>> EtcdStore::AskEachForItsRun() {
  std::vector<Task<std::string>> questions;
  for (const auto& member : members_) {
    questions.push_back(AskForRun(*member));
  }
  return questions;
}

Task<StoreHealth> EtcdStore::AskEachMember(Instant deadline) {
  // The question goes through etcd's log, so a member whose disk hangs does not answer it.
  Gather<Bytes> asking;
  for (size_t member = 0; member < members_.size(); ++member) {
    asking.Add(member, members_[member]->Post(Kind::kWrite, "/v3/maintenance/alarm", "{}"));
  }
  StoreHealth health{.silent = gateway_->addresses()};
  while (auto answer = co_await asking.Next(deadline)) {
    if (!answer->result.ok()) continue;
    std::erase(health.silent, gateway_->addresses()[answer->tag]);
    health.alarms.merge(etcd_json::ParseAlarms(*answer->result));
  }
  co_return health;
}

std::vector<std::string> EtcdStore::MemberNames() const { return gateway_->addresses(); }

Task<std::vector<MetaStore::Record>> EtcdStore::ReadMember(size_t member, std::string prefix,
                                                           Revision at) {
  Changes read = co_await pasts_.at(member)->Read(std::move(prefix), at);
  if (read.through < at) Fail(Fault::kUnreachable, "etcd answered from the past");
  if (index_check_) co_await index_check_->MarkDamaged(read.records, at);
  co_return std::move(read.records);
}

Task<MetaStore::Changes> EtcdStore::ReadAll(std::string prefix) {
  const auto read = [&](EtcdGateway& other) { return ReadRange(other, prefix); };
  for (size_t tries = 1;; ++tries) {
    size_t member = 0;
    Changes all = co_await ReadRange(*gateway_, prefix, &member);
    if (index_check_) co_await index_check_->MarkDamaged(all.records, all.through);
    if (!co_await cross_check_->Refutes(member, all, read)) co_return all;
    const Error error = Distrust(member);
    if (tries == members_.size()) throw error;
  }
}

}  // namespace harbor
