#include "log/takeover/inheritance.h"

#include <spdlog/spdlog.h>

#include "cluster/members/placement/landing_streams.h"
#include "log/directory/loss.h"
#include "log/directory/salvage.h"
#include "log/format/owed.h"
#include "log/takeover/decision.h"
#include "log/takeover/landed_tail.h"

namespace harbor {
namespace {

constexpr Duration kLookAgainInterval = 2s;

// The furthest that anything within reach knows the log to have come.
Task<Recollection> Recall(const Searched& search, const StreamsWord& streams,
                          const AskPeers& ask_peers) {
  const Inheritance& found = search.found;
  Recollection best{"etcd", found.pointer->committed};
  if (found.state.committed > best.committed) best = {"its directory", found.state.committed};
  if (streams.committed > best.committed) best = {"a landing stream", streams.committed};
  // A peer may have forgotten what a log that is going back has already given up.
  if ((search.vouched && streams.vouched) || !ask_peers || found.state.rewind_to) co_return best;
  const Recollection peer = co_await ask_peers(found.state, found.end());
  best.possible = peer.possible;
  co_return peer.committed > 0 && peer.committed >= best.committed ? peer : best;
}

// The peer that knows of a loss may be gone at the next look, or for the next owner.
Task<> RaiseMark(Claim& claim, Position committed) {
  auto pointer = UnpackMeta<Pointer>(claim.pointer());
  if (committed <= pointer.committed) co_return;
  pointer.committed = committed;
  co_await claim.MovePointer(PackMeta(pointer));
}

// Of the entries in its own extents.
Position LastToKeep(const DirectoryState& state) {
  return std::min(state.SealedEnd().position, state.rewind_to.value_or(UINT64_MAX));
}

// The tables may hold entries that are lost, so the state is built again from a checkpoint. Yields
// where the log will end.
Position CutBack(Inheritance& found) {
  DirectoryState& state = found.state;
  const Position kept = LastToKeep(state);
  state.rewind_to = kept;
  state.grant = {};
  if (kept == 0 || kept < state.SealedEnd().position) found.landed.clear();
  return found.landed.empty() ? kept : found.end();
}

// Without the sealed extents that an operator has given up. Yields false if too little is left.
bool GoOnWithout(const LogContext& context, Inheritance& found) {
  std::vector<CopyId> lost = context.consent().extents;
  // This one has just been read.
  if (!found.last_stripes.empty() && !found.state.segments.empty()) {
    std::erase(lost, found.state.segments.back().extent);
  }
  if (lost.empty()) return true;
  if (context.consent().loss == AcceptedLoss::kWholeLog) return false;
  if (IsLandingStream(context.claim.log())) {
    DropLostRecords(found.state, lost);
    return true;
  }
  const std::optional<Salvage> salvage = PlanSalvage(found.state, lost);
  if (!salvage) return false;
  ApplySalvage(found.state, *salvage, lost);
  if (found.state.rewind_to) found.landed.clear();
  return true;
}

// With the takeover's first commit, since no later takeover will ask the source again.
void NoteArrears(Inheritance& found, Position possible) {
  if (possible > found.end()) RaiseOwed(found.state, possible);
}

struct Look {
  Inheritance found;
  StreamsWord streams;
  Recollection known;
  Evidence evidence;
  bool vouched = false;
};

Task<Look> LookFurther(LogContext& context, Intent intent, const AskPeers& ask_peers,
                       Searched search) {
  Look look{.vouched = search.vouched};
  const bool is_own = search.found.state.grant.is_own();
  if (is_own) look.streams = co_await CollectLanded(context, intent, search.found);
  if (search.has_directory) look.known = co_await Recall(search, look.streams, ask_peers);
  // Only now, since a source may still be landing entries.
  if (!is_own) {
    const StreamsWord streams = co_await CollectLanded(context, intent, search.found);
    if (search.vouched && !streams.vouched) {
      look.known = co_await Recall(search, streams, ask_peers);
      co_await CollectLanded(context, intent, search.found);
    }
  }
  context.steps.Note("streams");
  look.found = std::move(search.found);
  NoteArrears(look.found, look.known.possible);
  if (IsLandingStream(context.claim.log())) {
    Mishaps& mishaps = look.found.state.mishaps;
    mishaps = mishaps.With(UnpackMeta<Pointer>(context.claim.pointer()).mishaps);
    if (!search.vouched) mishaps.doubted_in = context.claim.epoch();
  }

  Evidence& evidence = look.evidence;
  evidence.has_directory = search.has_directory;
  evidence.lacks_stripe = search.gave_up || look.streams.lost;
  evidence.end = look.found.end();
  evidence.mark = look.known.committed;
  evidence.bears_given_up = search.has_directory && GoOnWithout(context, look.found);
  const DirectoryState& state = look.found.state;
  evidence.has_checkpoint =
      !state.checkpoints.empty() && state.checkpoints.front().high.position <= LastToKeep(state);
  co_return look;
}

bool IsVouchedThroughout(const Look& look) {
  // These stand in for the streams' word, and may be of an owner that was in doubt of it.
  const Pointer::Ends& ends = *look.found.pointer->ends;
  return look.vouched && look.streams.vouched && !ends.grant_is_spent && !ends.landed;
}

Loss LossOfEnd(const Look& look) {
  const Evidence& evidence = look.evidence;
  if (look.streams.lost && evidence.end >= evidence.mark) {
    return {Loss::Kind::kLanded, evidence.end, 0, std::to_string(Raw(*look.streams.lost))};
  }
  return {Loss::Kind::kEnd, evidence.end, evidence.mark, look.known.cluster};
}

// A stream's code needs so few blocks that these may have a stripe which restarted holders lack.
std::vector<NodeId> SilentHoldersOfStream(const LogContext& context, const Look& look) {
  if (look.vouched || !IsLandingStream(context.claim.log())) return {};
  std::set<NodeId> silent;
  for (const Holder& holder : look.found.copies) {
    const Member* member = context.cluster.view().Find(holder.node);
    if (member != nullptr && !member->up && member->duty != Duty::kEvicted) {
      silent.insert(holder.node);
    }
  }
  return {silent.begin(), silent.end()};
}

// Unless silent nodes may have what it lacks. Returns when it is time to look again.
Task<> StandAsLost(LogContext& context, LossGate& gate, const Look& look, Loss loss) {
  if (!gate.MayReport()) {
    co_await gate.UntilOpen();
    co_return;
  }
  if (std::vector<NodeId> silent = SilentHoldersOfStream(context, look); !silent.empty()) {
    NoteAwaitedHolders(context, std::move(silent));
  } else {
    NoteLoss(context, std::move(loss));
  }
  co_await context.AwaitConsent(Now() + kLookAgainInterval);
}

}  // namespace

Task<Inheritance> Inherit(LogContext& context, Intent intent, AskPeers ask_peers, LossGate& gate,
                          Lineage* ancestors) {
  if (context.claim.pointer().empty()) co_return {};
  const auto log = Raw(context.claim.log());
  while (true) {
    Searched search = co_await SearchExtents(context, intent, gate);
    if (ancestors != nullptr) *ancestors = search.found.state.ancestors;
    Look look = co_await LookFurther(context, intent, ask_peers, std::move(search));
    const Evidence& evidence = look.evidence;
    const Decision decision = Decide(Examine(evidence), context.consent().loss);
    if (!Waits(decision)) context.standing.Become(Standing::Searching{});
    switch (decision) {
      case Decision::kKeep:
        look.found.is_unbroken = IsVouchedThroughout(look);
        co_return std::move(look.found);
      case Decision::kCutBack: {
        const Position end = CutBack(look.found);
        spdlog::warn("log {} ends at {}, as an operator agreed", log, end);
        co_return std::move(look.found);
      }
      case Decision::kEmpty:
        spdlog::warn("log {} starts again empty, as an operator agreed", log);
        co_return {};
      case Decision::kAskForTail:
        if (look.known.certain > evidence.end)
          co_await RaiseMark(context.claim, look.known.certain);
        // It may have come while etcd was asked.
        if (context.consent()) continue;
        co_await StandAsLost(context, gate, look, LossOfEnd(look));
        break;
      default:
        HARBOR_CHECK(decision == Decision::kAskForAll);
        co_await StandAsLost(context, gate, look, {Loss::Kind::kNearlyAll});
    }
  }
}

}  // namespace harbor
