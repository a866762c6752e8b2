#include "mirror/source/ship_decision.h"

#include "cluster/members/records/levels.h"

namespace harbor {
namespace {

ShipDecision Wait(ShipProblem problem) { return {.problem = std::move(problem)}; }

ShipDecision Refuse(Obstacle obstacle, std::string_view why, ShipDecision decision = {}) {
  decision.error = Error(Fault::kRefused, std::string(why));
  decision.error_obstacle = obstacle;
  return decision;
}

std::optional<ShipDecision> BlockedBySettings(const Peer& peer, const SourceFacts& source,
                                              const SinkState& sink) {
  if (peer.paused) return Wait({"shipping is paused"});
  if (!sink.takes_entries) return Wait({source.sink_is_behind ? "the peer is not a standby" : ""});
  if (sink.level < source.level) {
    return Wait({DescribeLowerLevel(peer.name, sink.level, source.level), Obstacle::kLowerLevel});
  }
  return std::nullopt;
}

std::optional<ShipDecision> BlockedBySeed(const SourceFacts& source, const SinkState& sink) {
  if ((source.sink_needs_seed && sink.last > 0) || source.seed_fit == SeedFit::kNever) {
    return Refuse(Obstacle::kNeedsSeed,
                  "the peer cannot follow on from what it holds, and needs a new seed");
  }
  if (source.seed_fit == SeedFit::kFits) return std::nullopt;
  return ShipDecision{.error =
                          Error(Fault::kUnavailable, "the peer's seed is newer than this copy")};
}

// The decision has no filter if none will do.
ShipDecision ChooseFilter(const Peer& peer, const Filter& held, const SinkState& sink) {
  const Filter& offered = peer.filter.Covers(held) ? held : peer.filter;
  const Filter& wanted = sink.last == 0 ? offered : sink.filter;
  if (!held.Covers(wanted)) {
    return Refuse(Obstacle::kNeedsSeed,
                  "the peer's copy has keys that this one lacks, and needs a new seed");
  }
  ShipDecision decision{.filter = wanted};
  if (!wanted.Covers(offered) || !offered.Covers(wanted)) {
    decision.problem = {"the peer's copy keeps its old filter, and needs a new seed to change it",
                        wanted.Covers(offered) ? Obstacle::kNeedsSeed : Obstacle::kTooNarrow};
  }
  return decision;
}

}  // namespace

ShipDecision DecideShipping(const Peer& peer, const SourceFacts& source, const SinkState& sink) {
  if (auto blocked = BlockedBySettings(peer, source, sink)) return *blocked;
  if (auto blocked = BlockedBySeed(source, sink)) return *blocked;
  ShipDecision decision = ChooseFilter(peer, source.filter, sink);
  // An empty relay has no reign, and nothing to offer yet.
  if (!decision.filter || !source.standing) return decision;

  const ReignStanding standing = *source.standing;
  if (standing == ReignStanding::kForeign) {
    return Refuse(Obstacle::kFork, RefusalFor(standing), std::move(decision));
  }
  if (standing == ReignStanding::kToBeJoined && !source.asked_to_join) {
    decision.next = ShipState::kProbing;
  } else if (standing != ReignStanding::kFollowed) {
    // A relay that is catching up will have entries of the later reign soon.
    if (!source.takes_entries) decision.problem = {std::string(RefusalFor(standing))};
  } else if (sink.lacks_room) {
    decision.error = DisksAreFull();
  } else {
    const bool seeds = sink.seed.copying || source.sink_needs_seed;
    decision.next = seeds ? ShipState::kSeeding : ShipState::kStreaming;
  }
  return decision;
}

}  // namespace harbor
