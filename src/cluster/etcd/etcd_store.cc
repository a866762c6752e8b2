#include "cluster/etcd/etcd_store.h"

#include "cluster/etcd/etcd_feed.h"
#include "cluster/etcd/etcd_json.h"
#include "core/runtime/future.h"

namespace harbor {

using Kind = EtcdGateway::Kind;

EtcdStore::EtcdStore(AsioLoop& loop, TlsCredentials& credentials,
                     std::vector<std::string> endpoints)
    : gateway_(std::make_unique<EtcdGateway>(loop, credentials, std::move(endpoints))) {
  for (const std::string& address : gateway_->addresses()) {
    members_.push_back(std::make_unique<EtcdGateway>(loop, credentials, std::vector{address}));
  }
}

EtcdStore::~EtcdStore() = default;

Task<MetaStore::Outcome> EtcdStore::CommitStored(Transaction transaction) {
  const Kind kind = transaction.put.empty() ? Kind::kRead : Kind::kWrite;
  const Bytes response =
      co_await gateway_->Post(kind, "/v3/kv/txn", etcd_json::TransactionRequest(transaction));
  co_return etcd_json::ParseOutcome(transaction, response);
}

Task<MetaStore::Changes> EtcdStore::WatchStored(std::string prefix, Revision since) {
  if (since != 0) {
    std::shared_ptr<EtcdFeed>& current = feeds_[prefix];
    if (!current || !current->Covers(since)) {
      current = std::make_shared<EtcdFeed>(*gateway_, prefix, since);
    }
    const std::shared_ptr<EtcdFeed> feed = current;
    std::optional<Changes> changes = co_await feed->ChangesAfter(since);
    if (changes) co_return std::move(*changes);
    // The ended feed stays until the read succeeds, so that a failed read is tried again.
    Changes all = co_await ReadAll(prefix);
    if (current == feed) current.reset();
    co_return all;
  }
  co_return co_await ReadAll(prefix);
}

void EtcdStore::SwitchMember() { gateway_->UseNextMember(); }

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
  const Bytes response = co_await members_.at(member)->Post(
      Kind::kLargeRead, "/v3/kv/range", etcd_json::PastRangeRequest(prefix, at));
  Changes read = etcd_json::ParseRange(response);
  if (read.through < at) Fail(Fault::kUnreachable, "etcd answered from the past");
  co_return std::move(read.records);
}

Task<MetaStore::Changes> EtcdStore::ReadAll(std::string prefix) {
  co_return etcd_json::ParseRange(
      co_await gateway_->Post(Kind::kLargeRead, "/v3/kv/range", etcd_json::RangeRequest(prefix)));
}

}  // namespace harbor
