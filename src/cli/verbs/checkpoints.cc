#include "cli/verbs/checkpoints.h"

#include "cluster/members/placement/landing_streams.h"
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

}  // namespace

Task<std::vector<Result<Empty>>> CheckpointLogs(Admin& admin) {
  co_await admin.Refresh();
  Scope publisher;
  if (admin.view().settings.TakesEntries()) {
    publisher.Spawn(KeepPublishingCompleteness(admin));
  }
  co_return co_await admin.CallLogs("checkpoint", CheckpointLog{}, kLongCall);
}

Task<std::vector<Result<Empty>>> CheckpointStreams(Admin& admin) {
  std::vector<LogId> streams = LogsAndStreams(admin.view());
  std::erase_if(streams, std::not_fn(IsLandingStream));
  const auto trim = [&](size_t i) { return admin.CallOwner(CheckpointLog{streams[i]}, kLongCall); };
  co_return co_await Admin::ForEach<Empty>("checkpoint", streams.size(), trim);
}

}  // namespace harbor
