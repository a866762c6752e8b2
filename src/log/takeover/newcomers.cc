#include "log/takeover/newcomers.h"

#include "core/runtime/backoff.h"

namespace harbor {
namespace {

constexpr Duration kHoldFor = 10s;
constexpr Duration kFirstPause = 200ms;
constexpr Duration kLongestPause = 2s;

Task<> UntilOwnerChanges(Cluster& cluster, LogId log) {
  const Epoch epoch = cluster.view().OwnerOf(log).epoch;
  while (cluster.view().OwnerOf(log).epoch == epoch) {
    co_await cluster.changed().Wait();
  }
}

// Returns once the present owner has vetted the copies, or there are none.
Task<> ReportToOwner(Cluster& cluster, const BlockStore& store, LogId log, bool& is_done) {
  for (Backoff backoff(kFirstPause, kLongestPause);; co_await backoff.Wait()) {
    const NodeId owner = cluster.view().OwnerOf(log).node;
    const Member* member = cluster.view().Find(owner);
    const ReportDirectories request{log, cluster.self(), store.Directories(log)};
    if (request.list.copies.empty()) break;
    if (member == nullptr || !member->Alive()) continue;
    if ((co_await Try(cluster.Call(owner, request, {.timeout = kHoldFor}))).ok()) break;
  }
  is_done = true;
}

Task<> ReportLog(Cluster& cluster, const BlockStore& store, LogId log) {
  for (bool is_done = false; !is_done;) {
    co_await FirstOf(ReportToOwner(cluster, store, log, is_done), UntilOwnerChanges(cluster, log));
  }
}

}  // namespace

Task<> ReportToOwners(Cluster& cluster, BlockStore& store) {
  Scope logs;
  for (const LogId log : store.Logs()) {
    if (!store.Directories(log).copies.empty()) logs.Spawn(ReportLog(cluster, store, log));
  }
  co_await SleepUntil(kNever);
}

NewcomerDesk::NewcomerDesk(Cluster& cluster, RpcServer& server) : cluster_(cluster) {
  server.Handle<ReportDirectories>([this](auto request) { return Hear(std::move(request)); });
}

Task<Empty> NewcomerDesk::Hear(ReportDirectories request) {
  const Instant expires = Now() + kHoldFor;
  // The owner needs its address. And it marks a restored etcd before it registers.
  while (!cluster_.StillRuns(request.node, request.list.incarnation)) {
    if (!co_await cluster_.changed().Wait(expires)) Fail(Fault::kUnavailable, "it is not up yet");
  }
  DropExpired();
  const LogId log = request.log;
  const Future<Empty> answer =
      reports_[log].emplace_back(std::move(request), Now() + kHoldFor).answer.future();
  arrived_.Notify();
  co_return co_await answer.Get();
}

void NewcomerDesk::DropExpired() {
  for (auto& [log, reports] : reports_) {
    while (!reports.empty() && reports.front().expires <= Now()) {
      reports.pop_front();
    }
  }
  std::erase_if(reports_, [](const auto& one) { return one.second.empty(); });
}

Task<NewcomerDesk::Report> NewcomerDesk::Next(LogId log) {
  for (DropExpired(); !reports_.contains(log); DropExpired()) {
    co_await arrived_.Wait();
  }
  std::deque<Report>& reports = reports_.at(log);
  Report first = std::move(reports.front());
  reports.pop_front();
  if (reports.empty()) reports_.erase(log);
  co_return first;
}

}  // namespace harbor
