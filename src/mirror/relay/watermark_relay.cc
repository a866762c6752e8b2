#include "mirror/relay/watermark_relay.h"

#include <algorithm>

#include "cluster/members/placement/landing_streams.h"

namespace harbor {

const Member* RelayAmong(const View& view, std::span<const LogId> streams, NodeId owner) {
  for (const LogId stream : streams) {
    const Member* lander = view.Find(view.OwnerOf(stream).node);
    if (lander != nullptr && lander->id() != owner && lander->Alive()) return lander;
  }
  return nullptr;
}

void WatermarkRelay::Serve(RpcServer& server) {
  server.Handle<CopyReceipts>([this](CopyReceipts receipts) { return Hear(std::move(receipts)); });
  server.Handle<EndRelaying>([this](EndRelaying request) { return End(request); });
}

Task<Empty> WatermarkRelay::Hear(CopyReceipts receipts) {
  const Settings& settings = cluster_.settings();
  const auto peer = std::ranges::find(settings.peers, receipts.from, &Peer::id);
  if (receipts.to != settings.id || peer == settings.peers.end()) {
    Fail(Fault::kRefused, "this is not the peer meant");
  }
  receipts.signer.RequireSpeaksFor(peer->name);
  // Until then it cannot tell a base's age.
  if (!cluster_.clock().agreed()) co_return {};
  const Instant now = Now();
  const WallMs steady_ms = cluster_.clock().Steady();
  for (const LandedRange& range : receipts.ranges) {
    if (Raw(range.log) < cluster_.view().log_count()) table_.Hear(peer->id, range, now, steady_ms);
  }
  moved_.Notify();
  co_return {};
}

Task<Empty> WatermarkRelay::End(EndRelaying request) {
  table_.End({request.log, request.peer}, Now());
  co_return {};
}

// Only the present landers are told of a loss.
bool WatermarkRelay::MayAnswer() const {
  const View& view = cluster_.view();
  const auto is_own = [&](LogId stream) { return view.OwnerOf(stream).node == cluster_.self(); };
  return view.settings.TakesWrites() && !cluster_.lease().HasLapsed() &&
         std::ranges::any_of(ExistingStreams(view), is_own);
}

std::optional<RelayedWatermark> WatermarkRelay::Known(LogId log, const Peer& peer) const {
  const auto known = table_.Find({log, peer.id}, cluster_.settings().version, Now());
  if (!known) return std::nullopt;
  return RelayedWatermark{log, peer.name, known->position,
                          std::chrono::ceil<std::chrono::milliseconds>(known->lag_at_most).count()};
}

std::optional<RelayedWatermark> WatermarkRelay::Find(LogId log, std::string_view peer) const {
  const Peer* entry = cluster_.settings().FindPeer(peer);
  std::optional<RelayedWatermark> known = entry != nullptr ? Known(log, *entry) : std::nullopt;
  return known && MayAnswer() ? known : std::nullopt;
}

const Member* WatermarkRelay::RelayOf(LogId log) const {
  const View& view = cluster_.view();
  if (!view.settings.TakesWrites()) return nullptr;
  const NodeId owner = view.OwnerOf(log).node;
  return RelayAmong(view, StreamsOfNode(view, owner), owner);
}

std::vector<RelayedWatermark> WatermarkRelay::All() {
  const std::vector<RelayTable::Key> keys = table_.Sweep(Now());
  std::vector<RelayedWatermark> all;
  if (keys.empty() || !MayAnswer()) return all;
  const std::vector<Peer>& peers = cluster_.settings().peers;
  for (const auto& [log, id] : keys) {
    const auto peer = std::ranges::find(peers, id, &Peer::id);
    if (peer == peers.end()) continue;
    if (auto known = Known(log, *peer)) all.push_back(std::move(*known));
  }
  return all;
}

}  // namespace harbor
