#pragma once

#include <functional>

#include "cli/progress.h"
#include "cluster/view.h"
#include "config/config.h"
#include "system/asio_loop.h"
#include "system/tls_credentials.h"

namespace harbor {

// The loop of the harbor command, which all Admins share.
AsioLoop& MainLoop();

// An operator's connection to one cluster. A verb's work is a coroutine, given to Run.
class Admin {
 public:
  // Reads the file and the operator's certificate. Contacts nothing.
  explicit Admin(const std::string& config_path);
  ~Admin();

  const Config& config() const { return config_; }
  AsioLoop& loop() { return MainLoop(); }
  Network& network() { return *network_; }
  MetaStore& meta() { return *meta_; }

  // Empty before the first Refresh. CallOwner, CallLogs and CallNodes refresh it as they need.
  const View& view() const { return view_; }
  // Reads the view from etcd. Throws kUnavailable if no node has created the cluster yet.
  Task<> Refresh();

  // Runs the loop until `task` ends.
  template <class T>
  T Run(Task<T> task) {
    return MainLoop().Run(std::move(task));
  }

  // Calls the owner of `request.log`. While the log has no owner that answers, tries again for
  // `patience`, so the request must be safe to repeat. `options.timeout` bounds each try.
  template <class Request>
  Task<typename Request::Reply> CallOwner(Request request, CallOptions options = {},
                                          Duration patience = kPatience) {
    const Bytes reply =
        co_await SendToOwner(request.log, Request::kMethod, Pack(request), options, patience);
    co_return Unpack<typename Request::Reply>(reply);
  }

  // CallOwner for every log, with `request.log` filled in. Yields the outcomes by log number.
  template <class Request>
  Task<std::vector<Result<typename Request::Reply>>> CallLogs(std::string label, Request request,
                                                              CallOptions options = {},
                                                              Duration patience = kPatience) {
    co_await Refresh();
    const auto call = [&](size_t log) {
      request.log = static_cast<LogId>(log);
      return CallOwner(request, options, patience);
    };
    co_return co_await ForEach<typename Request::Reply>(label, view_.settings.logs, call);
  }

  // Calls every member that is not evicted, once. Yields the outcomes by node name.
  template <class Request>
  Task<std::map<std::string, Result<typename Request::Reply>>> CallNodes(std::string label,
                                                                         Request request,
                                                                         CallOptions options = {}) {
    co_await Refresh();
    std::vector<Member> members;
    for (const auto& [id, member] : view_.members) {
      if (member.duty != Duty::kEvicted) members.push_back(member);
    }
    const auto call = [&](size_t i) {
      return network_->Call(members[i].address, request, options);
    };
    auto outcomes = co_await ForEach<typename Request::Reply>(label, members.size(), call);
    std::map<std::string, Result<typename Request::Reply>> by_name;
    for (size_t i = 0; i < members.size(); ++i) {
      by_name.emplace(members[i].name, std::move(outcomes[i]));
    }
    co_return by_name;
  }

  // Runs start(0) to start(count - 1), `parallel` at a time, showing progress under `label` unless
  // it is empty. Yields the outcomes in order.
  template <class T>
  static Task<std::vector<Result<ValueOf<T>>>> ForEach(std::string label, size_t count,
                                                       std::function<Task<T>(size_t)> start,
                                                       size_t parallel = kParallel) {
    Progress progress(std::move(label));
    std::vector<Result<ValueOf<T>>> outcomes(count, Error(Fault::kUnavailable, "not started"));
    Gather<T> running;
    size_t started = 0;
    for (size_t done = 0; done < count; ++done) {
      progress.Show(done, count);
      for (; started < count && running.pending() < parallel; ++started) {
        running.Add(started, start(started));
      }
      auto finished = co_await running.Next();
      outcomes[finished->tag] = std::move(finished->result);
    }
    co_return outcomes;
  }

  static constexpr Duration kPatience = 30s;
  static constexpr size_t kParallel = 128;

 private:
  Task<Bytes> SendToOwner(LogId log, std::string_view method, Bytes body, CallOptions options,
                          Duration patience);
  Task<> RefreshUnlessReadSince(Instant since);

  Config config_;
  TlsCredentials credentials_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<MetaStore> meta_;
  View view_;
  Instant view_read_at_ = Instant::min();
  Mutex refreshing_;
};

}  // namespace harbor
