#pragma once

#include <functional>

#include "cli/operate/site.h"
#include "cli/verbs/progress.h"
#include "core/system/asio_loop.h"
#include "core/system/tls_credentials.h"
#include "front/config/config.h"

namespace harbor {

// The loop of the harbor command, which all Admins share.
AsioLoop& MainLoop();
// Finishes its work, which needs static and thread-local data that the exit would destroy first.
void EndMainLoop();

// An operator's connection to one cluster. A verb's work is a coroutine, given to Run.
class Admin {
 public:
  // Reads the file and the operator's certificate, and looks up its hosts. Not from within the
  // loop.
  explicit Admin(const std::string& config_path);
  ~Admin();

  const Config& config() const { return config_; }
  AsioLoop& loop() { return MainLoop(); }
  Network& network() { return *network_; }
  MetaStore& meta() { return *meta_; }

  // Empty before the first Refresh. CallOwner and CallLogs refresh it as they need.
  const View& view() const { return site_.view(); }
  Task<> Refresh() { return site_.Refresh(); }
  Site& site() { return site_; }

  // Runs the loop until `task` ends.
  template <class T>
  T Run(Task<T> task) {
    return MainLoop().Run(std::move(task));
  }

  // As Site::CallOwner.
  template <class Request>
  Task<typename Request::Reply> CallOwner(Request request, CallOptions options = {},
                                          Duration patience = kPatience) {
    return site_.CallOwner(std::move(request), options, patience);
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
    co_return co_await ForEach<typename Request::Reply>(label, view().log_count(), call);
  }

  // Runs start(0) to start(count - 1), `parallel` at a time, showing progress under `label` unless
  // it is empty. Yields the outcomes in order.
  template <class T>
  static Task<std::vector<Result<ValueOf<T>>>> ForEach(std::string label, size_t count,
                                                       std::function<Task<T>(size_t)> start,
                                                       size_t parallel = kParallel) {
    Progress progress(std::move(label));
    const auto show = [&](size_t done) { progress.Show(done, count); };
    co_return co_await harbor::ForEach<T>(count, parallel, std::move(start), show);
  }

  static constexpr Duration kPatience = Site::kPatience;
  static constexpr size_t kParallel = Site::kParallel;

 private:
  Config config_;
  TlsCredentials credentials_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<MetaStore> meta_;
  Site site_;
};

}  // namespace harbor
