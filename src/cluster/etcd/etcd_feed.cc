#include "cluster/etcd/etcd_feed.h"

#include <algorithm>

#include "cluster/etcd/etcd_json.h"
#include "core/runtime/backoff.h"
#include "core/runtime/promise.h"

namespace harbor {
namespace {

constexpr Duration kWaitLimit = 5s;
// Harbor has etcd report progress every second. Without that, an idle watch just reconnects.
constexpr Duration kUsualSilence = 2s;
constexpr Duration kRetryPause = 200ms;
constexpr Duration kLongestRetryPause = 400ms;
// In a longer gap etcd could have been wiped and filled again, to beyond the revision we know.
constexpr Duration kLongestGap = 10s;

}  // namespace

EtcdFeed::EtcdFeed(EtcdGateway& gateway, std::string prefix, Revision since, Duration rest)
    : gateway_(gateway), prefix_(std::move(prefix)), start_(since), rest_(rest), through_(since) {
  scope_.Spawn(Follow());
}

Task<std::optional<MetaStore::Changes>> EtcdFeed::ChangesAfter(Revision since) {
  last_asked_ = Now();
  const Instant deadline = last_asked_ + kWaitLimit;
  while (!ended_ && last_change_ <= since) {
    if (co_await changed_.Wait(deadline)) continue;
    if (problem_) throw Error(*problem_);
    break;
  }
  if (ended_) co_return std::nullopt;
  co_return Between(since, through_);
}

MetaStore::Changes EtcdFeed::Between(Revision since, Revision through) const {
  MetaStore::Changes changes{std::max(since, through)};
  for (const auto& [key, record] : records_) {
    if (record.revision > since && record.revision <= through) changes.records.push_back(record);
  }
  return changes;
}

void EtcdFeed::End() {
  scope_.Cancel();
  ended_ = true;
  changed_.Notify();
}

bool EtcdFeed::Abandoned() const { return Now() - last_asked_ > 2 * kWaitLimit; }

Task<> EtcdFeed::Follow() {
  Backoff backoff(kRetryPause, kLongestRetryPause);
  for (size_t failures = 1; !Abandoned(); ++failures) {
    const size_t member = member_ = gateway_.member();
    stream_start_ = through_;
    const Result<> result = co_await Try(FirstOf(Stream(member), FailIfLeftBehind()));
    if (result.ok()) break;
    problem_ = gateway_.GiveUpOn(member, result.error());
    if (failures % gateway_.members() == 0) co_await backoff.Wait();
  }
  ended_ = true;
  changed_.Notify();
}

Task<> EtcdFeed::FailIfLeftBehind() {
  const std::string request = etcd_json::TransactionRequest({});
  for (Revision due = 0;;) {
    co_await Sleep(kUsualSilence + gateway_.patience() + rest_);
    if (through_ < due)
      Fail(Fault::kTimeout, "its watch stays at revision {} of {}", through_, due);
    auto reply = co_await Try(gateway_.Post(EtcdGateway::Kind::kRead, "/v3/kv/txn", request));
    if (reply.ok()) due = etcd_json::ParseOutcome({}, *reply).revision;
  }
}

Task<> EtcdFeed::Stream(size_t member) {
  using Kind = etcd_json::WatchMessage::Kind;
  const std::unique_ptr<HttpConnection> connection = gateway_.ConnectForStream(member);
  co_await connection->AwaitSecured(Now() + gateway_.patience());
  connection->Post("/v3/watch", etcd_json::WatchRequest(prefix_, through_));
  while (!Abandoned()) {
    const Bytes line = co_await connection->AwaitLine(kUsualSilence + gateway_.patience());
    auto message = etcd_json::ParseWatchMessage(line);
    if (message.kind == Kind::kCompacted) co_return;
    if (message.kind == Kind::kCreated) {
      if (message.revision < through_ || Now() - last_heard_ > kLongestGap) co_return;
      problem_.reset();
    }
    last_heard_ = Now();
    if (message.kind == Kind::kProgress) through_ = std::max(through_, message.revision);
    // A change out of its order is a replay, is damaged, or was passed by a report of progress.
    const auto is_misplaced = [&](const MetaStore::Record& record) {
      return record.revision <= through_ || record.revision > message.revision;
    };
    if (std::ranges::any_of(message.records, is_misplaced)) co_return;
    // One message has all the changes of a revision.
    for (MetaStore::Record& record : message.records) {
      last_change_ = record.revision;
      through_ = std::max(through_, record.revision);
      records_[record.key] = record;
      changed_.Notify();
    }
  }
}

}  // namespace harbor
