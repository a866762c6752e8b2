#include "node/loss_watch.h"

#include "core/runtime/ticks.h"
#include "log/directory/loss.h"

namespace harbor {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kLongestRescue = 10s;

}  // namespace

LossWatch::LossWatch(OpenLog& open_log) : open_log_(open_log) {
  scope_.Spawn(WatchForSuspects());
  scope_.Spawn(WatchForLosses());
}

Task<> LossWatch::WatchForSuspects() {
  while (true) {
    co_await open_log_.repair->endangered().Wait(NextTick(kCheckInterval));
    open_log_.landed.SuspectLoss(!UnlessFading(open_log_.repair->SuspectExtents()).empty());
  }
}

Task<> LossWatch::WatchForLosses() {
  LogContext& context = open_log_.context;
  while (true) {
    co_await SleepUntil(NextTick(kCheckInterval));
    if (!context.has_lost && !FindLost().empty()) {
      // Lost entries may still be in memory, and in a checkpoint they would be safe.
      (void)co_await Try(FirstOf(open_log_.trimmer.CheckpointNow(), Pause(kLongestRescue)));
    }
    NoteLostExtents(context, open_log_.state(), FindLost());
  }
}

// A log that works on will soon drop its fading extents.
std::vector<CopyId> LossWatch::UnlessFading(std::vector<CopyId> lost) const {
  const auto fades = [this](const CopyId& extent) { return open_log_.catalog.Fading(extent); };
  if (open_log_.applier.problem().empty() && std::ranges::all_of(lost, fades)) lost.clear();
  return lost;
}

}  // namespace harbor
