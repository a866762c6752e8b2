#include "mirror/relay/relay_feed.h"

#include <set>

#include "cluster/members/placement/landing_streams.h"
#include "log/commit/stream_sender.h"
#include "mirror/relay/watermark_relay.h"

namespace harbor {
namespace {

// Between the bases of a busy log. A relay that has missed a receipt is held up for this long.
constexpr Duration kBaseInterval = 100ms;
// Less than a peer that has lost data waits for its source to take note.
constexpr CallOptions kEndCall{Priority::kCommit, 500ms};

Task<> AwaitAll(std::vector<Task<Empty>> calls) {
  for (Task<Empty>& call : calls) {
    std::ignore = co_await Try(std::move(call));
  }
}

}  // namespace

Task<> EndRelayingOf(Cluster& cluster, LogId log, ClusterId peer) {
  const View& view = cluster.view();
  std::set<NodeId> landers;
  if (view.settings.TakesWrites() && view.settings.level >= FormatLevel::kContinuity) {
    for (const LogId stream : ExistingStreams(view)) {
      landers.insert(view.OwnerOf(stream).node);
    }
  }
  std::vector<Task<Empty>> calls;
  calls.reserve(landers.size());
  for (const NodeId lander : landers) {
    calls.push_back(cluster.Call(lander, EndRelaying{log, peer}, kEndCall));
  }
  return AwaitAll(std::move(calls));
}

Added<RelayBase> RelayFeed::BaseFor(FormatLevel sink_level, int64_t lag_ms) {
  if (Now() < due_at_) return {};
  Cluster& cluster = open_log_.context.cluster;
  const Settings& bound = open_log_.state().settings;
  const StreamSender* sender = open_log_.context.node->sender;
  const std::optional<Position> watermark = open_log_.watermarks().Of(peer_.name);
  if (!watermark || sender == nullptr || !bound.TakesWrites() ||
      std::min(bound.level, sink_level) < FormatLevel::kContinuity ||
      !open_log_.WatermarksAreOfThisEra() || open_log_.IsOutranked()) {
    return {};
  }
  const Member* relay = RelayAmong(cluster.view(), sender->wanted(), cluster.self());
  if (relay == nullptr) return {};
  due_at_ = Now() + kBaseInterval;
  relayed_until_ = Now() + kRelayLapse;
  return RelayBase{*watermark, cluster.clock().Steady() - lag_ms, bound.version,
                   relay->link_address};
}

void RelayFeed::NoteMove(const WatermarkMove& move) {
  using enum WatermarkMove::Kind;
  if (move.kind == kRaise || Now() >= relayed_until_) return;
  // An heir clears a watermark that it never had while it waits for a newer answer.
  const std::optional<Position> before = open_log_.watermarks().Of(peer_.name);
  const bool falls = before && (move.kind == kClear || move.position < *before);
  if (!falls && move.kind != kWithdraw) return;
  relayed_until_ = {};
  std::ignore = EndRelayingOf(open_log_.context.cluster, open_log_.id(), peer_.id);
}

}  // namespace harbor
