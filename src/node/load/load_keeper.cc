#include "node/load/load_keeper.h"

#include <spdlog/spdlog.h>

#include "core/runtime/for_each.h"

namespace harbor {
namespace {

constexpr Duration kShortestRound = 2s;
constexpr Duration kRoundForEachNode = 10ms;
// The first round makes a connection to each node, and the keeper has logs to serve too.
constexpr size_t kAskedAtOnce = 4;
constexpr CallOptions kOptions{.timeout = 1s};

}  // namespace

LoadKeeper::LoadKeeper(Cluster& cluster, RpcServer& server) : cluster_(cluster) {
  server.Handle<PrimaryLoad>([this](PrimaryLoad load) { return Hear(std::move(load)); });
  scope_.Spawn(Run());
}

NodeId LoadKeeper::Keeper() const {
  if (cluster_.settings().level < FormatLevel::kContinuity) return {};
  for (const auto& [id, member] : cluster_.view().members) {
    if (member.Fit()) return id;
  }
  return {};
}

Task<> LoadKeeper::Run() {
  while (true) {
    co_await Sleep(std::max<Duration>(kShortestRound,
                                      kRoundForEachNode * std::ssize(cluster_.view().members)));
    if (Keeper() != cluster_.self()) {
      tenure_.reset();
      continue;
    }
    // A standby's rates are not those of a primary.
    const bool takes_writes = cluster_.settings().TakesWrites();
    if (!tenure_ || tenure_->takes_writes != takes_writes) {
      if (!tenure_) tenure_ = Tenure{};
      tenure_->survey.ForgetRates();
      tenure_->takes_writes = takes_writes;
      tenure_->pacing = {};
      tenure_->told.reset();
    }
    co_await AskNodes();
    // The old map stands until the next round.
    std::ignore = co_await Try(Publish());
  }
}

Task<> LoadKeeper::AskNodes() {
  std::vector<NodeId> nodes;
  for (const auto& [id, member] : cluster_.view().members) {
    if (member.Alive()) nodes.push_back(id);
  }
  co_await ForEach<void>(nodes.size(), kAskedAtOnce, [&](size_t i) { return Ask(nodes[i]); });
}

Task<> LoadKeeper::Ask(NodeId node) {
  const LoadReading reading = co_await cluster_.Call(node, GetLoad{}, kOptions);
  tenure_->survey.Note(node, reading, Now());
}

Task<> LoadKeeper::Publish() {
  const View& view = cluster_.view();
  const LoadSurvey& survey = tenure_->survey;
  const std::optional<PrimaryLoad> load =
      tenure_->takes_writes ? survey.OwnLoad(view) : tenure_->told;
  if (load && cluster_.settings().TakesWrites()) TellStandbys(*load);
  const LoadMap published = LoadMapOf(view);
  const LoadMap map = tenure_->pacing.Choose(
      view, published, survey.Draw(view, published, load),
      [&](LogId log) { return survey.DataBytesOf(log); }, Now());
  if (map == published || Keeper() != cluster_.self()) co_return;
  const std::string key(kLoadMapKey);
  const auto outcome = co_await cluster_.Commit(
      {.expect = {{key, view.RevisionOf(key)}}, .put = {{key, PackMeta(map)}}, .get = {key}});
  const std::optional<Forecast> forecast = ForecastLoad(view, map);
  if (!outcome.applied || !forecast || forecast->moves.empty()) co_return;
  spdlog::info(
      "by the new load map, the busiest machine is {}% busy as a primary, and {} logs move",
      forecast->busiest_percent, forecast->moves.size());
}

void LoadKeeper::TellStandbys(const PrimaryLoad& load) {
  ++round_;
  for (const Peer& peer : cluster_.settings().peers) {
    if (peer.addresses.empty() || cluster_.network().IsReceiver(peer.name)) continue;
    // A call is sent at once. If it is lost, the next goes to another address.
    const Address& address = peer.addresses[round_ % peer.addresses.size()];
    std::ignore = cluster_.network().Call(PeerAt(peer.name, address), load, kOptions);
  }
}

Task<Empty> LoadKeeper::Hear(PrimaryLoad load) {
  if (tenure_) {
    tenure_->told = std::move(load);
  } else if (Keeper() != NodeId{} && !std::exchange(load.is_passed_on, true)) {
    std::ignore = cluster_.Call(Keeper(), load, kOptions);
  }
  co_return {};
}

}  // namespace harbor
