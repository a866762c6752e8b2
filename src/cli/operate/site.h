#pragma once

#include "cluster/members/records/callee.h"
#include "core/erasure/stripe_keys.h"
#include "core/runtime/for_each.h"
#include "node/messages/log_messages.h"
#include "node/messages/status_messages.h"

namespace harbor {

// An operator's way into one cluster.
class Site {
 public:
  static constexpr Duration kPatience = 30s;
  static constexpr size_t kParallel = 128;

  Site(std::string name, Network& network, MetaStore& meta, FormatLevel ceiling = BuildCeiling())
      : name_(std::move(name)), network_(network), meta_(meta), ceiling_(ceiling) {}

  const std::string& name() const { return name_; }
  Network& network() { return network_; }
  MetaStore& meta() { return meta_; }
  FormatLevel ceiling() const { return ceiling_; }  // Of the operator's command.
  // Only commands that read directories themselves need the cluster's keys.
  const StripeKeys& keys() const { return keys_; }
  void SetKeys(StripeKeys keys) { keys_ = std::move(keys); }
  // Empty before the first Refresh. Calls refresh it as they need.
  const View& view() const { return view_; }
  const Settings& settings() const { return view_.settings; }

  // Reads the view from etcd. Throws kUnavailable if no node has created the cluster yet, and
  // kRefused if its level is above the ceiling or below the floor.
  Task<> Refresh();
  // Refreshes, and asks the nodes whether etcd is from a backup. Waits for one to answer, and
  // throws kUnavailable if none does.
  Task<bool> IsEtcdOld();
  // The same, for a command that will change something. Throws kRefused if etcd is from a backup.
  Task<> RefreshToChange();
  // UpdateSettings, and then Refresh. A role is changed through RoleChange instead.
  Task<Settings> Update(std::function<void(Settings&)> change);
  // The view takes in the records that the transaction gets. Throws kCorrupt for a damaged one,
  // and kRefused for settings that have gone back.
  Task<MetaStore::Outcome> Commit(MetaStore::Transaction transaction);

  // Calls the owner of `request.log`. While the log has no owner that answers, tries again for
  // `patience`, so the request must be safe to repeat. `options.timeout` bounds each try.
  template <class Request>
  Task<typename Request::Reply> CallOwner(Request request, CallOptions options = {},
                                          Duration patience = kPatience) {
    const LogId log = request.log;
    return CallOwnerOf(log, std::move(request), options, patience);
  }
  // The same, for a request that names its log in another way.
  template <class Request>
  Task<typename Request::Reply> CallOwnerOf(LogId log, Request request, CallOptions options = {},
                                            Duration patience = kPatience) {
    const Bytes reply =
        co_await SendToOwner(log, Request::kMethod, Pack(request), options, patience);
    co_return Unpack<typename Request::Reply>(reply);
  }

  // Calls each of `nodes` once, and yields the outcomes in the same order. They must be of
  // `cluster`, which by default is the view's, and if 0 is any.
  template <class Request, class Reply = typename Request::Reply>
  Task<std::vector<Result<Reply>>> CallEach(const std::vector<Member>& nodes, Request request,
                                            std::optional<ClusterId> cluster = {}) {
    const auto call = [&](size_t i) {
      return network_.Call(CalleeFor(cluster.value_or(settings().id), nodes[i]), request);
    };
    co_return co_await ForEach<Reply>(nodes.size(), kParallel, call);
  }

  enum class Held : uint8_t { kWithoutBranches, kWithBranches };
  // Refreshes the view, and yields the logs that nodes hold, open or not. Leaves out nodes
  // that are evicted or do not answer.
  Task<std::vector<LogStatus>> HeldLogs(Held which = Held::kWithoutBranches);

  // Runs `work` for every log, and yields the values by log number, or throws the first error.
  template <class T>
  Task<std::vector<ValueOf<T>>> ForEachLog(std::function<Task<T>(LogId)> work,
                                           size_t parallel = kParallel) {
    const auto start = [&work](size_t log) { return work(static_cast<LogId>(log)); };
    std::vector<ValueOf<T>> values;
    for (auto& outcome : co_await ForEach<T>(view().log_count(), parallel, start)) {
      values.push_back(std::move(*outcome));
    }
    co_return values;
  }

  // The log, once it has bound this version of the settings or a later one. Throws kRefused if it
  // has settings that etcd lacks.
  Task<LogDescription> Describe(LogId log, uint64_t version, Duration patience = kPatience);
  // Every log, once it has bound the settings in the view.
  Task<std::vector<LogDescription>> DescribeLogs(Duration patience = kPatience);
  // Throws kInvalid if the view has no such log.
  void RequireLog(LogId log) const;

 private:
  Task<Bytes> SendToOwner(LogId log, std::string_view method, Bytes body, CallOptions options,
                          Duration patience);
  Task<> RefreshUnlessReadSince(Instant since);
  Task<> UntilOwnerChanges(LogId log, Epoch epoch);

  std::string name_;
  Network& network_;
  MetaStore& meta_;
  FormatLevel ceiling_;
  StripeKeys keys_;
  View view_;
  Instant view_read_at_ = Instant::min();
  Mutex refreshing_;
};

// The latest era that any of these logs has seen.
uint64_t LatestEra(std::span<const LogDescription> logs);
// Whether two clusters' logs began in the same cluster.
bool Related(std::span<const LogDescription> ours, std::span<const LogDescription> theirs);

}  // namespace harbor
