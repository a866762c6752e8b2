#include "mirror/log_mirror.h"

#include <algorithm>

#include "mirror/loss/recollection.h"
#include "mirror/sites/awaited_word.h"
#include "mirror/sites/peer_addresses.h"
#include "mirror/sites/reign_ages.h"
#include "mirror/wire/own_settings.h"

namespace harbor {

LogMirror::LogMirror(OpenLog& open_log, PeerLinks& links, const MirrorOptions& options)
    : open_log_(open_log), links_(links), options_(options), sink_(open_log) {
  scope_.Spawn(FollowPeers());
  scope_.Spawn(RecordWhatIsKept());
  scope_.Spawn(SeeArrearsThrough(open_log, links, sink_.lacks()));
  if (open_log.id() == LogId{}) {
    scope_.Spawn(KeepTellingWhereabouts(open_log));
    scope_.Spawn(KeepSpreadingWord(open_log));
    scope_.Spawn(KeepComparingAges(open_log));
  }
  scope_.Spawn(HeedLateWitnesses(open_log, links, sink_.lacks(), [this] {
    std::vector<Peer> forked;
    for (const auto& [name, shipper] : shippers_) {
      if (shipper->status().obstacle == Obstacle::kFork) forked.push_back(shipper->peer());
    }
    return forked;
  }));
  open_log.landed.is_relayed = [this] {
    return std::ranges::any_of(shippers_, [](const auto& one) { return one.second->streaming(); });
  };
}

LogMirror::~LogMirror() { open_log_.landed.is_relayed = nullptr; }

void LogMirror::StartShipper(const Peer& peer) {
  shippers_[peer.name] = std::make_unique<Shipper>(open_log_, peer, links_.To(peer), options_);
}

void LogMirror::RestartShipper(const std::string& peer) {
  if (const auto stopped = shippers_.extract(peer)) StartShipper(stopped.mapped()->peer());
}

void LogMirror::Forget(const std::string& peer) {
  if (const Peer* entry = open_log_.state().settings.FindPeer(peer)) {
    std::ignore = EndRelayingOf(open_log_.context.cluster, open_log_.id(), entry->id);
  }
  open_log_.MoveWatermark(peer, WatermarkMove::Clear());
  RestartShipper(peer);
}

void LogMirror::NoteLossAt(ClusterId peer) {
  for (const Peer& entry : open_log_.state().settings.peers) {
    if (entry.id != peer) continue;
    open_log_.MoveWatermark(entry.name, WatermarkMove::Withdraw());
    RestartShipper(entry.name);
  }
}

Task<> LogMirror::StoreWatermarks() {
  Gather<Done> stored;
  for (const auto& [name, shipper] : shippers_) {
    stored.Add(0, shipper->StoreWatermark().Get());
  }
  while (co_await stored.Next()) {
  }
}

Task<> LogMirror::FollowPeers() {
  while (true) {
    const Settings& settings = open_log_.state().settings;
    if (!open_log_.WatermarksAreOfThisEra()) {
      shippers_.clear();
      open_log_.ForgetWatermarks();
    }
    for (auto shipper = shippers_.begin(); shipper != shippers_.end();) {
      const Peer* peer = settings.FindPeer(shipper->first);
      const ClusterId was = shipper->second->peer().id;
      if (peer == nullptr || (was != ClusterId{} && was != peer->id)) {
        open_log_.MoveWatermark(shipper->first, WatermarkMove::Clear());
        open_log_.peer_filters.erase(shipper->first);
      }
      shipper = shipper->second->IsOutdated() ? shippers_.erase(shipper) : std::next(shipper);
    }
    for (const Peer& peer : settings.peers) {
      if (!shippers_.contains(peer.name)) StartShipper(peer);
    }
    const uint64_t version = settings.version;
    while (open_log_.state().settings.version == version) {
      co_await open_log_.directory->changed().Wait();
    }
  }
}

// So that, if a log is ever emptied, no source with a narrower filter fills it first.
Task<> LogMirror::RecordWhatIsKept() {
  Cluster& cluster = open_log_.context.cluster;
  while (true) {
    const DirectoryState& state = open_log_.state();
    const auto is_news = [held = state.origin.filter,
                          demotions = state.settings.demotions](const Settings& settings) {
      // A `rejoin` since this log last looked has set it anew.
      if (!settings.TakesEntries() || settings.demotions != demotions) return false;
      return !settings.kept || (held.Covers(*settings.kept) && !settings.kept->Covers(held));
    };
    if (state.history.terms.empty() || !is_news(cluster.settings())) {
      co_await open_log_.directory->changed().Wait();
      continue;
    }
    const auto record = [is_news, held = state.origin.filter](Settings& settings) {
      if (is_news(settings)) settings.kept = held;
    };
    std::ignore = co_await Try(ChangeOwnSettings(cluster, record));
    co_await Sleep(1s);
  }
}

std::map<std::string, PeerStatus> LogMirror::status() const {
  std::map<std::string, PeerStatus> peers;
  for (const auto& [name, shipper] : shippers_) {
    peers[name] = shipper->status();
  }
  return peers;
}

SeedStanding LogMirror::SeedStandingAt(const std::string& peer) const {
  const auto shipper = shippers_.find(peer);
  return shipper != shippers_.end() ? shipper->second->seed_standing() : SeedStanding::kUnknown;
}

Task<> LogMirror::AwaitShipped() {
  const auto served = open_log_.served();
  const auto is_behind = [&](const auto& one) {
    return one.second->streaming() && served->Watermark(one.first) < served->committed();
  };
  while (std::ranges::any_of(shippers_, is_behind)) {
    co_await served->watermark_moved().Wait();
  }
}

Duration LogMirror::active_lag() const {
  Duration worst = sink_.lag();
  for (const auto& [name, shipper] : shippers_) {
    worst = std::max(worst, shipper->active_lag());
  }
  return worst;
}

}  // namespace harbor
