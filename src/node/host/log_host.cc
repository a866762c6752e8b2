#include "node/host/log_host.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "cluster/members/placement/health.h"
#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/placement/move_pacing.h"
#include "cluster/members/placement/proposed_owners.h"
#include "cluster/members/site/founders.h"
#include "log/directory/heir_warming.h"
#include "log/format/past_states.h"
#include "log/format/step_back.h"
#include "log/landing/voiding.h"
#include "log/owner/filling.h"
#include "log/owner/lending.h"
#include "mirror/loss/loss_notice.h"
#include "mirror/loss/may_lack.h"
#include "mirror/sites/following.h"
#include "node/host/busy_watch.h"
#include "node/host/heir_feed.h"

namespace harbor {
namespace {

// Logs are spread only once no node has come or gone for this long.
constexpr Duration kSettleTime = 1s;
// So that the first nodes of a site to start do not try to adopt everything.
constexpr size_t kMaxOpening = 16;
// Heirs of more logs than this are likelier to be waiting for etcd than to need stand-ins.
constexpr int64_t kClaimsInATurn = 512;
constexpr Duration kHandOverWait = 3s;
constexpr Duration kClaimPause = 300ms;
constexpr Duration kHeirCheckTime = 2s;
constexpr Duration kLongestStop = 2s;
constexpr Duration kLastCommitWait = 200ms;
constexpr Duration kPrepareWait = 1s;
constexpr Duration kLongestFarewell = 300ms;
// For a source to hear of the heir and connect to it, which takes three round trips.
constexpr Duration kSourceNotice = 200ms;
// A peer's question is held so long while a takeover makes headway, which keeps the peer waiting.
constexpr Duration kRecallHold = 1s;
constexpr Duration kLongestHeadway = 10s;

// A large site's last nodes may join seconds after the rest, which would then hand many logs over.
Duration SettleTime(const View& view, size_t listed) {
  if (view.members.size() >= listed) return kSettleTime;
  return std::clamp<Duration>(25ms * static_cast<int64_t>(listed), kSettleTime, 20s);
}

// Changes when a node comes, goes, restarts, or becomes fit or unfit to own logs.
uint64_t FingerprintOfMembers(const View& view) {
  uint64_t sum = 0;
  for (const auto& [id, member] : view.members) {
    if (member.TakesWork()) sum += Raw(member.incarnation) + (member.Fit() ? 1 : 0);
  }
  return sum;
}

std::vector<NodeId> HoldersToRecover(const OpenLog& open_log) {
  std::vector<Extent> extents = open_log.directory->extents();
  for (const std::optional<Extent>& extent : {open_log.state().open, open_log.state().spare}) {
    if (extent) extents.push_back(*extent);
  }
  std::vector<NodeId> nodes;
  for (const Extent& extent : extents) {
    std::ranges::transform(extent.holders, std::back_inserter(nodes), &Holder::node);
  }
  return nodes;
}

Task<Recollection> AskAndNoteSilence(RecallDesk& desk, bool& source_is_silent, LogId log,
                                     const DirectoryState& state, Position last) {
  const Recollection known = co_await desk.Ask(log, state, last);
  source_is_silent = known.possible == kOwesUnknown;
  co_return known;
}

// To the landers, and to a source that would otherwise keep its watermark until its next call.
Task<> MakeLossesKnown(LogContext& context) {
  Scope notices;
  co_await VoidGrantsWhileLost(context, [&] {
    const Settings& settings = context.cluster.settings();
    const LogId log = context.claim.log();
    if (Raw(log) < context.cluster.view().log_count() && settings.TakesEntries()) {
      notices.Spawn(GiveNoticeOfLoss(context.cluster, log));
    }
  });
}

// Fails unless the node could claim the log, and has noted that it may be named.
Task<> ProposeHeir(LogContext& context, NodeId node) {
  const LogId log = context.claim.log();
  const Epoch next{Raw(context.claim.epoch()) + 1};
  co_await context.cluster.Call(node, CheckHeir{log, next}, {.timeout = kHeirCheckTime});
  NoteProposedOwner(context.cluster, log, node, next);
}

bool IsStuck(const OpenLog& open_log) { return open_log.writer && open_log.writer->stuck(); }

// To close a log sooner would leave a slow commit's outcome unknown. The executor gives up a stuck
// one.
Task<> OutlastWrites(const Executor& executor) {
  co_await Sleep(kHandOverWait);
  while (executor.HasWritesUnderWay()) {
    co_await Sleep(kLastCommitWait);
  }
}

Added<std::string> WhyForceIsNeeded(const OpenLog& open_log) {
  if (!open_log.whole()) return {};
  const Settings& own = open_log.context.cluster.settings();
  const std::string why = WhyMayLack(
      own, own.awaited,
      {open_log.id(), open_log.state().history, open_log.entries.last(), ReignOf(open_log),
       GoalToMeet(open_log), open_log.arrears.lack().value_or(KnownLack{})});
  return why.empty() ? Added<std::string>{} : Added<std::string>{why};
}

LogStatus StatusOf(LogHost::Hosted& open) {
  const OpenLog& open_log = open.open_log;
  const DirectoryState& state = open_log.state();
  const Applied end = open_log.entries.end();
  const Term& term = state.history.TimesAt(end.position);
  LogStatus status{.open = true,
                   .writable = open_log.context.writable(),
                   .problem = open_log.applier.problem(),
                   .role = state.settings.role.shown(),
                   .settings_version = state.settings.version,
                   .era = open_log.era(),
                   .first = open_log.entries.first(),
                   .last = end.position,
                   .applied = open_log.applier.applied(),
                   .last_time_ms = term.DateOf(end.time_ms),
                   .seeding = !open_log.whole(),
                   .source = state.origin.name,
                   .log_bytes = open_log.entries.stored_bytes(),
                   .peers = open.mirror.status(),
                   .health = open_log.repair->health(),
                   .bytes_received = open.mirror.sink().bytes_received()};
  status.last_steady_ms = end.time_ms - term.lead_ms;
  status.ruler = term.ruler;
  const Position first = open_log.entries.first();
  status.past = UsageOfPast(state, first <= end.position ? open_log.entries.TimeOf(first) : 0);
  status.ruler_since = RulerSince(state.history, end.position);
  if (!state.checkpoints.empty()) {
    status.last_break =
        LastBreakIn(state.history, state.checkpoints.front().high.position, end.position);
  }
  if (state.settings.TakesWrites()) status.open_gaps = open_log.executor.clock().Unmeasured();
  status.prefixes = state.origin.filter.prefixes;
  status.unreadable = !open_log.applier.problem().empty();
  if (status.problem.empty() && open_log.IsInArrears()) {
    status.problem = "it puts reads off until it has caught up with its source after a restart";
  }
  status.backlog_ms = open_log.applier.backlog() / 1ms;
  status.stalled_ms = open.stalls.stalled_for() / 1ms;
  if (state.settings.TakesEntries() && end.position > 0) {
    status.staleness_ms = open_log.executor.clock().StalenessMs();
    status.may_lack = WhyForceIsNeeded(open_log);
  }
  return status;
}

LogStatus StatusOf(const Lander& lander) {
  return {.open = true,
          .writable = lander.context.writable(),
          .first = lander.state().trimmed.position + 1,
          .last = lander.stored_end().position,
          .health = lander.repair->health()};
}

}  // namespace

LogHost::Hosted::Hosted(LogContext& context, TakenOver taken, LogHost& host)
    : open_log(context, std::move(taken), host.engines_, host.repairer_),
      mirror(open_log, host.links_, host.options_.mirror) {
  if (context.writable()) open_log.scope.Spawn(ReleasePinsOfBranches(open_log));
  if (context.writable() && !IsBranchLog(open_log.id()))
    open_log.scope.Spawn(KeepHeirWarm(open_log));
}

Task<> LogHost::Run() {
  Scope logs;
  logs.Spawn(ForwardViewChanges());
  if (share_->sender != nullptr) {
    logs.Spawn(sender_.Run());
    logs.Spawn(KeepBusyFlag(cluster_, options_.busy_bytes_per_second,
                            [this] { return sender_.raw_bytes(); }));
  }
  logs.Spawn(AskPeersWhileFounding(cluster_, links_));
  uint64_t members = 0;
  Instant settled_at{};
  while (true) {
    if (std::exchange(members, FingerprintOfMembers(view())) != FingerprintOfMembers(view())) {
      settled_at = Now() + SettleTime(view(), options_.listed_nodes.size());
    }
    const bool settled = Now() >= settled_at;
    Reconcile(logs, settled);
    share_->logs = std::max<size_t>(held_.size(), 1);
    const Instant look_again = ownerless_since_.empty() ? kNever : Now() + 1s;
    co_await changed_.Wait(settled ? look_again : settled_at);
    // Changes come in bursts, and planning looks at every node and log.
    co_await Sleep(Duration(20 * std::max(view().members.size(), ownerless_since_.size())));
  }
}

Task<> LogHost::ForwardViewChanges() {
  while (true) {
    co_await cluster_.changed().Wait();
    changed_.Notify();
  }
}

void LogHost::Reconcile(Scope& logs, bool balance) {
  if (!view().Find(self())->Alive() || stopped_) return;
  size_t opening = std::ranges::count_if(held_, [](const auto& held) {
    const std::optional<LogContext>& context = held.second.context;
    return !held.second.open && !held.second.lander && (!context || !context->standing.IsHeldUp());
  });
  const auto adopt = [&](LogId log) {
    if (held_.contains(log)) return;
    // The logs that are opening may be waiting for this stream.
    if (IsLandingStream(log) || opening++ < kMaxOpening) logs.Spawn(Hold(log));
  };
  for (const LogId log : AllLogs(view())) {
    if (view().OwnerOf(log).node == self()) adopt(log);
  }
  const bool can_create = balance && view().members.size() >= view().settings.code.width() &&
                          !view().settings.role.Is<roles::Founding>() &&
                          AbsentFounders(view(), options_.listed_nodes).empty();
  const bool lands = (view().settings.TakesEntries() && options_.open_log.landing) ||
                     (view().settings.TakesWrites() && options_.open_log.landing_bytes > 0);
  std::vector<Move> moves = PlanStreamMoves(view(), lands);
  if (moves.empty() && balance) moves = PlanStreamSpread(view());
  std::ranges::copy(MovesToBegin(view(), PlanMoves(view(), balance)), std::back_inserter(moves));
  std::ranges::copy(PlanBranchMoves(view(), balance), std::back_inserter(moves));
  const FitOwners fit(view());
  const Instant now = Now();
  const int64_t slowdown = 1 + std::ssize(moves) / kClaimsInATurn;
  auto were_ownerless = std::exchange(ownerless_since_, {});
  // Claims that were begun under an earlier plan count against this node's share until they end.
  auto unplanned = std::ranges::count_if(moves, [&](const Move& move) {
    return move.from == NodeId{} && move.to != self() && !IsLandingStream(move.log) &&
           held_.contains(move.log) && !held_.at(move.log).context;
  });
  for (const Move& move : moves) {
    if (move.from == NodeId{}) {
      if (!can_create && view().OwnerOf(move.log).node == NodeId{}) continue;
      const Instant since = were_ownerless.try_emplace(move.log, now).first->second;
      ownerless_since_[move.log] = since;
      const bool is_new = move.to == self() && !held_.contains(move.log);
      if (is_new && !IsLandingStream(move.log) && unplanned-- > 0) continue;
      // The heir may be cut off from etcd, and then it cannot even say so.
      const Duration waited = (now - since) / slowdown;
      if (move.to == self() || StandIns(fit, move).IsTurnOf(self(), waited)) adopt(move.log);
    } else if (const auto held = held_.find(move.log); move.from == self() && held != held_.end()) {
      // The plan shifts as other logs land, but the first heir may have begun to prepare.
      const Member* heir = view().Find(held->second.heir);
      if (heir != nullptr && heir->TakesWork()) continue;
      held->second.heir = move.to;
      changed_.Notify();
    }
  }
}

Task<> LogHost::Hold(LogId log) {
  struct Release {
    LogHost& host;
    LogId log;
    ~Release() {
      host.held_.erase(log);
      host.changed_.Notify();
    }
  };
  Held& held = held_[log];
  const Release release{*this, log};
  const Result<> ended = co_await Try(ClaimAndServe(log, held));
  held.Close();
  held.recording_ends = false;
  changed_.Notify();
  if (ended.ok() || ended.Is(Fault::kNotOwner)) co_return;
  // Such as for an unknown format, which trying again soon will not mend.
  const bool refused = ended.Is(Fault::kRefused) && held.context;
  if (held.context) {
    spdlog::log(refused ? spdlog::level::err : spdlog::level::info, "log {} closed: {}", Raw(log),
                ended.error().what());
    held.context->Close(ended.error());
    held.context->standing.BecomeFailed(ended.error().what());
  }
  const bool lost_race = ended.Is(Fault::kFenced) || (ended.Is(Fault::kRefused) && !held.context);
  co_await Sleep(refused ? 5s : lost_race ? 20ms : PauseAfterFailing(log));
}

Duration LogHost::PauseAfterFailing(LogId log) {
  // A log with an owner in name is claimed when that node starts, as all may be doing.
  const size_t rivals =
      ownerless_since_.contains(log) ? ownerless_since_.size() : view().log_count();
  return retries_.try_emplace(log, BackoffAmong(rivals, kClaimPause)).first->second.Next();
}

Task<> LogHost::ClaimAndServe(LogId log, Held& held) {
  const Instant start = Now();
  Claim claim = co_await Claim::Win(cluster_, log);
  LogContext& context = held.context.emplace(cluster_, options_.open_log, std::move(claim), share_);
  context.steps.Add("claim", Now() - start);
  consents_.PassOn(context);
  Result<> served = co_await Try(FirstOf(Serve(held), UntilClaimedAnew(context), HandOver(held),
                                         UntilStopped(held), MakeLossesKnown(context)));
  // The nodes that it lacks may be those of a site that is stopping.
  if (served.Is(Fault::kUnavailable) && context.standing.Is<Standing::Establishing>()) {
    co_await RecordEnds(held);
  }
  *served;
  const bool is_stopping = stopped_ || view().Find(self())->stopping;
  if (held.lander && is_stopping && !context.LacksNodes()) {
    co_await FirstOf(held.lander->Quiesce(), Pause(stopped_ ? kLastCommitWait : kHandOverWait));
  }
  if (held.store() != nullptr) held.store()->repair->DeleteReleased();
  // The heir may be about to stop too, or hear too few holders to find the ends.
  if (is_stopping || stopped_ || context.LacksNodes()) co_await RecordEnds(held);
  if (stopped_) co_return;
  if (!held.open || !held.open->open_log.state().settings.TakesWrites()) held.Close();
  // The plan replaces an heir that has stopped taking work since it was asked.
  const NodeId heir = held.heir;
  if (!IsProposedOwner(cluster_, log, heir)) co_await ProposeHeir(context, heir);
  co_await context.claim.HandTo(heir);
  spdlog::info("log {} handed to {}", Raw(log), cluster_.NameOf(heir));
  if (!held.open) co_return;
  // Its last entries are committed, so they need not wait for the heir to ship them.
  co_await FirstOf(held.open->mirror.AwaitShipped(), Pause(kLongestFarewell));
}

Task<> LogHost::Serve(Held& held) {
  LogContext& context = *held.context;
  const Instant start = Now();
  const LogId log = context.claim.log();
  if (IsLandingStream(log)) {
    const auto found = std::make_shared<FoundPieces>(context);
    held.found = found;
    changed_.Notify();
    held.lander = co_await Lander::Open(context, repairer_, *found);
  } else {
    if (const Settings own = view().settings.OfLog(log); own.TakesWrites()) {
      for (const Peer& peer : own.peers) {
        links_.To(peer).ProbeEarly(log);
      }
    }
    bool source_is_silent = false;
    const AskPeers ask_peers =
        std::bind_front(AskAndNoteSilence, std::ref(recalls_), std::ref(source_is_silent), log);
    TakenOver taken = co_await TakeOver(context, ask_peers);
    if (IsBranchLog(log)) {
      co_await FirstOf(ForkIfNew(context, *taken.directory), context.UntilClosed());
    }
    held.open = std::make_unique<Hosted>(context, std::move(taken), *this);
    OpenLog& open_log = held.open->open_log;
    if (source_is_silent) open_log.arrears.NoteSilence(open_log.entries.last());
  }
  consents_.Forget(log);
  retries_.erase(log);
  spdlog::info("log {} open at position {} in epoch {} after {} ms{} ({})", Raw(log),
               held.open ? held.open->open_log.entries.last() : held.lander->stored_end().position,
               Raw(context.claim.epoch()), (Now() - start) / 1ms,
               context.writable() ? "" : ", for reads only", context.steps.Describe());
  changed_.Notify();
  co_await context.UntilClosed();
}

Task<> LogHost::UntilClaimedAnew(LogContext& context) {
  while (view().OwnerOf(context.claim.log()).epoch <= context.claim.epoch()) {
    if (view().settings.branches.HasEnded(context.claim.log())) {
      Fail(Fault::kNotOwner, "its branch has been dropped");
    }
    co_await cluster_.changed().Wait();
  }
  Fail(Fault::kFenced, "another node has claimed it");
}

// Returns once the log has an heir that could claim it. A log that is handed to any other node has
// a live owner in etcd, so nobody would step in.
Task<> LogHost::AwaitHeir(Held& held) {
  const auto can_claim = [&held](NodeId node) { return Try(ProposeHeir(*held.context, node)); };
  while (true) {
    while (held.heir == NodeId{}) {
      co_await changed_.Wait();
    }
    // An heir could not commit either, and its takeover might wait where this owner serves reads.
    while (held.open && IsStuck(held.open->open_log) && view().Find(self())->TakesWork()) {
      co_await Sleep(500ms);
    }
    NodeId heir = held.heir;
    bool found = (co_await can_claim(heir)).ok();
    // A move that only evens out the load is not worth making to another node.
    if (const FitOwners fit(view()); !found && !fit.MayKeep(*view().Find(self()))) {
      const StandIns line(fit, {held.context->claim.log(), self(), heir});
      for (size_t place = 0; !found && place < line.size(); ++place) {
        heir = line[place];
        found = (co_await can_claim(heir)).ok();
      }
    }
    if (found) {
      held.heir = heir;
      co_return;
    }
    held.heir = {};
    co_await Sleep(kHeirCheckTime);
    changed_.Notify();
  }
}

// Returns once the log may be closed with no write left in doubt that would otherwise be certain.
Task<> LogHost::HandOver(Held& held) {
  while (true) {
    co_await AwaitHeir(held);
    if (!held.open) co_return;
    co_await PrepareHeir(held);
    // Slow nodes are often shunned a moment apart, and the log would have to move again.
    const FitOwners fit(view());
    const Member* heir = view().Find(held.heir);
    if (fit.nodes().empty() || fit.MayKeep(*view().Find(self()))) break;
    if (heir != nullptr && fit.MayKeep(*heir)) break;
    held.heir = {};
    changed_.Notify();
  }
  co_await FirstOf(Quiesce(held), OutlastWrites(held.open->open_log.executor));
}

// Does what can be done while the log is still served.
Task<> LogHost::PrepareHeir(Held& held) {
  OpenLog& open_log = held.open->open_log;
  co_await WarmHeir(cluster_, open_log.id(), *open_log.directory, held.heir);
  const Member* heir = view().Find(held.heir);
  const bool has_source = heir != nullptr && open_log.state().settings.TakesEntries();
  if (has_source) held.open->mirror.sink().NameHeir(heir->link_address);
  const Instant source_ready = Now() + (has_source ? kSourceNotice : Duration{});
  // With little left to replay, the heir serves sooner.
  if (open_log.context.writable() &&
      open_log.entries.BytesAfter(open_log.applier.flushed()) > kMiB) {
    const auto flushed = co_await Try(FirstOf(open_log.applier.Flush(), Pause(kHandOverWait)));
  }
  open_log.landed.PrepareToLeave();
  // A new node has no connections yet, and would spend most of its takeover on handshakes.
  const PrepareToInherit request{open_log.id(), HoldersToRecover(open_log)};
  const auto prepared = co_await Try(cluster_.Call(held.heir, request, {.timeout = kPrepareWait}));
  co_await SleepUntil(source_ready);
  co_await FirstOf(held.open->mirror.StoreWatermarks(), Pause(kLastCommitWait));
}

Task<> LogHost::Quiesce(Held& held) {
  co_await held.open->open_log.Quiesce();
  held.quiet = true;
}

Task<> LogHost::UntilStopped(Held& held) {
  while (!stopped_) {
    co_await changed_.Wait();
  }
  while (!held.open && !held.lander) {
    const bool is_held_up = !co_await changed_.WaitFor(kLastCommitWait);
    if (is_held_up && EndsOfUnfinishedTakeover(*held.context)) co_return;
  }
  if (held.open) co_await FirstOf(Quiesce(held), Pause(kLastCommitWait));
}

Task<> LogHost::RecordEnds(Held& held) {
  LogStore* store = held.store();
  std::optional<Pointer> pointer =
      store != nullptr ? store->Freeze() : EndsOfUnfinishedTakeover(*held.context);
  // A standby stores landed entries without the turn.
  if (!held.quiet || !held.open->open_log.state().settings.TakesWrites()) held.Close();
  if (!pointer) co_return;
  held.recording_ends = true;
  co_await FirstOf(held.context->claim.MovePointer(PackMeta(*pointer)), Pause(kLongestStop));
}

Task<> LogHost::Stop() {
  stopped_ = true;
  changed_.Notify();
  const auto is_busy = [](const auto& entry) {
    const Held& held = entry.second;
    return held.open || held.lander || held.recording_ends || !held.context ||
           !held.context->standing.IsHeldUp();
  };
  const Instant give_up = Now() + kLongestStop;
  while (std::ranges::any_of(held_, is_busy) && Now() < give_up) {
    co_await changed_.Wait(give_up);
  }
}

Task<> LogHost::ConnectToSinks(LogId log) {
  const Instant give_up = Now() + kPrepareWait / 2;
  Gather<> peers;
  for (const Peer& peer : view().settings.OfLog(log).peers) {
    peers.Add(0, links_.To(peer).ConnectToSink(peer, log));
  }
  while (co_await peers.Next(give_up)) {
  }
}

std::shared_ptr<ServedLog> LogHost::Find(LogId log) {
  const auto held = held_.find(log);
  if (held == held_.end() || !held->second.open) return nullptr;
  const OpenLog& open_log = held->second.open->open_log;
  return open_log.context.closed() || open_log.executor.stopped() ? nullptr : open_log.served();
}

std::optional<LogRouter::Wait> LogHost::WaitOf(LogId log) const {
  const auto held = held_.find(log);
  if (held == held_.end() || !held->second.context) return std::nullopt;
  const Standing& standing = held->second.context->standing;
  if (!standing.Is<Standing::Searching>() || !standing.IsHeldUp()) return std::nullopt;
  return Wait{held->second.since, standing.Describe()};
}

LogHost::Hosted& LogHost::Get(LogId log) {
  if (Find(log) == nullptr) FailNotOpen(log);
  return *held_.at(log).open;
}

bool LogHost::HasLost(LogId log) const {
  const auto held = held_.find(log);
  return held != held_.end() && held->second.context && held->second.context->standing.HasLost();
}

bool LogHost::AwaitsLostStream(LogId log) const {
  const auto held = held_.find(log);
  if (held == held_.end() || !held->second.context) return false;
  const auto* search = held->second.context->standing.As<Standing::Searching>();
  return search != nullptr && search->stream_has_lost;
}

Lander& LogHost::GetLander(LogId stream) {
  const auto held = held_.find(stream);
  if (held == held_.end() || !held->second.lander) FailNotOpen(stream);
  return *held->second.lander;
}

Task<Appended> LogHost::Append(AppendPieces request) {
  Lander& lander = GetLander(request.stream);
  co_return co_await lander.Append(std::move(request));
}

Task<Collected> LogHost::Answer(Collect request) {
  // The asker may hear of this node's claim before the takeover has begun here.
  const auto is_claiming = [&] {
    if (view().OwnerOf(request.stream).node != self()) return false;
    const auto one = held_.find(request.stream);
    return one == held_.end() || (!one->second.lander && one->second.found.expired());
  };
  const Instant give_up = Now() + kClaimPause;
  while (request.stores_all && is_claiming() && Now() < give_up) {
    co_await changed_.Wait(give_up);
  }
  const auto held = held_.find(request.stream);
  if (request.stores_all && held != held_.end() && !held->second.found.expired()) {
    const Future<Collected> early = held->second.found.lock()->Answer(request);
    if (auto answer = co_await early.Outcome(); answer.ok()) co_return std::move(*answer);
  }
  co_await WaitIfOpening(request.stream);
  if (HasLost(request.stream) && !held_.at(request.stream).lander) {
    FailNotOpen(request.stream, Fault::kCorrupt);
  }
  co_return co_await GetLander(request.stream).Answer(request).Get();
}

Task<Recalled> LogHost::Answer(Recall request) {
  const LogId log = request.route.log;
  const auto is_opening = [&] {
    const auto found = held_.find(log);
    if (found == held_.end()) return false;
    const Held& held = found->second;
    return !held.open && held.context && !held.context->standing.IsHeldUp() &&
           Now() < held.since + kLongestHeadway;
  };
  for (const Instant give_up = Now() + kRecallHold; is_opening() && Now() < give_up;) {
    if (auto early = recalls_.AnswerEarly(request)) co_return std::move(*early);
    co_await changed_.WaitFor(kRecallHold / 10);
  }
  Hosted& open = Get(log);
  const bool has_other_source = open.mirror.sink().HasOtherSource(request.route.from);
  co_return co_await Start(open.open_log.scope,
                           AnswerRecall(open.open_log, std::move(request), has_other_source))
      .Get();
}

void LogHost::FailNotOpen(LogId log, Fault fault) const {
  const auto held = held_.find(log);
  if (held != held_.end() && held->second.context && held->second.context->standing.IsHeldUp()) {
    Fail(fault, "log {} is not open: {}", Raw(log), held->second.context->standing.Describe());
  }
  Fail(fault, "log {} is not open on this node", Raw(log));
}

Position LogHost::Accept(const AcceptLoss& request) {
  const auto held = held_.find(request.log);
  if (held != held_.end() && held->second.context && held->second.context->standing.HasLost()) {
    consents_.Consider(request, *held->second.context);
  }
  if (IsLandingStream(request.log)) return GetLander(request.log).stored_end().position;
  OpenLog& open_log = Get(request.log).open_log;
  const Applier& applier = open_log.applier;
  const bool replays = applier.applied() < open_log.state().SealedEnd().position;
  if (open_log.whole() && (replays || !applier.problem().empty())) {
    Fail(Fault::kNotOwner, "log {} cannot be read yet. {}", Raw(request.log), applier.problem());
  }
  open_log.context.SetConsent({});
  return open_log.entries.last();
}

Task<> LogHost::WaitIfOpening(LogId log) {
  const Instant give_up = Now() + 1s;
  const auto is_open = [&] { return Find(log) || (held_.contains(log) && held_.at(log).lander); };
  const auto is_stale = [&] {
    return held_.contains(log) && held_.at(log).context &&
           held_.at(log).context->standing.Is<Standing::Stale>();
  };
  while (!is_open() && !is_stale() && view().OwnerOf(log).node == self() && Now() < give_up) {
    co_await changed_.Wait(give_up);
  }
}

std::vector<LogStatus> LogHost::StatusWhere(bool (*is_wanted)(LogId)) const {
  std::vector<LogStatus> logs;
  for (const auto& [id, held] : held_) {
    if (!held.context || !is_wanted(id)) continue;
    LogStatus status;
    if (held.open) status = StatusOf(*held.open);
    if (held.lander) status = StatusOf(*held.lander);
    status.id = id;
    status.epoch = held.context->claim.epoch();
    const Standing& standing = held.context->standing;
    if (standing.IsHeldUp()) status.problem = standing.Describe();
    if (const auto* searching = standing.As<Standing::Searching>())
      status.awaited = searching->nodes;
    status.has_lost = standing.HasLost();
    status.remedy = standing.remedy();
    if (const Loss* loss = standing.loss())
      status.keeps_keys = loss->kind == Loss::Kind::kRebuildable;
    logs.push_back(std::move(status));
  }
  return logs;
}

Duration LogHost::active_lag() const {
  Duration worst{};
  for (const auto& [id, held] : held_) {
    if (held.open) worst = std::max(worst, held.open->mirror.active_lag());
    if (held.lander) worst = std::max(worst, held.lander->lag());
  }
  return worst;
}

}  // namespace harbor
