#include <nlohmann/json.hpp>

#include "cli/verbs/admin.h"
#include "cli/verbs/verb.h"
#include "cluster/members/placement/landing_streams.h"
#include "node/messages/log_messages.h"
#include "node/time/completeness.h"

namespace harbor {
namespace {

// A checkpoint may compact all that a log holds.
constexpr CallOptions kLongCall = {.timeout = 6h};
constexpr Duration kPublishInterval = 250ms;

// A standby's log trims only once all the others have passed it, which nodes publish too seldom.
Task<> KeepPublishingCompleteness(Admin& admin) {
  while (true) {
    co_await Sleep(kPublishInterval);
    const bool refreshed = (co_await Try(admin.Refresh())).ok();
    if (!refreshed || !admin.view().settings.TakesEntries()) continue;
    Cluster cluster(admin.network(), admin.meta(), {}, admin.view());
    // After a failure logs merely keep more.
    std::ignore = co_await Try(PublishCompletenessOnce(cluster));
  }
}

Task<std::vector<Result<Empty>>> CheckpointLogs(Admin& admin) {
  co_await admin.Refresh();
  Scope publisher;
  if (admin.view().settings.TakesEntries()) {
    publisher.Spawn(KeepPublishingCompleteness(admin));
  }
  co_return co_await admin.CallLogs("checkpoint", CheckpointLog{}, kLongCall);
}

// After the logs, which then need nothing that has landed.
Task<std::vector<Result<Empty>>> CheckpointStreams(Admin& admin) {
  std::vector<LogId> streams = LogsAndStreams(admin.view());
  std::erase_if(streams, std::not_fn(IsLandingStream));
  const auto trim = [&](size_t i) { return admin.CallOwner(CheckpointLog{streams[i]}, kLongCall); };
  co_return co_await Admin::ForEach<Empty>("checkpoint", streams.size(), trim);
}

class Checkpoint : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
  }

  int Run() override {
    Admin admin(path_);
    const auto outcomes = admin.Run(CheckpointLogs(admin));
    std::vector<std::string> errors;
    for (const auto& outcome : outcomes) {
      if (!outcome.ok()) errors.emplace_back(outcome.error().what());
    }

    const size_t done = outcomes.size() - errors.size();
    if (errors.empty()) {
      for (const auto& outcome : admin.Run(CheckpointStreams(admin))) {
        if (!outcome.ok()) errors.emplace_back(outcome.error().what());
      }
    }
    if (json_) {
      const nlohmann::json report = {
          {"logs", outcomes.size()}, {"checkpointed", done}, {"errors", errors}};
      fmt::print("{}\n", report.dump());
    } else {
      for (const std::string& error : errors) {
        fmt::print(stderr, "{}\n", error);
      }
      fmt::print("Checkpointed {} of {} logs.\n", done, outcomes.size());
    }
    return errors.empty() ? kExitSuccess : kExitFailure;
  }

 private:
  std::string path_;
  bool json_ = false;
};

const RegisterVerb<Checkpoint> kCheckpoint(
    {.name = "checkpoint",
     .summary = "Flush every log, and free the space that no peer, promotion or history needs",
     .example = "harbor checkpoint -c demo/dr.toml"});

}  // namespace
}  // namespace harbor
