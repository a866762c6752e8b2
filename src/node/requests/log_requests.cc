#include "node/requests/log_requests.h"

#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/placement/placement.h"
#include "cluster/members/placement/proposed_owners.h"
#include "cluster/members/upkeep/detector.h"
#include "core/runtime/racers.h"
#include "log/commit/relayed_collect.h"
#include "log/directory/heir_warming.h"
#include "log/owner/filling.h"
#include "log/owner/lending.h"
#include "mirror/loss/loss_notice.h"
#include "mirror/loss/recollection.h"
#include "mirror/sink/peer_landing.h"
#include "mirror/sites/awaited_word.h"
#include "mirror/sites/catch_up.h"
#include "mirror/sites/peer_addresses.h"
#include "mirror/sites/reign_ages.h"
#include "mirror/wire/admission.h"
#include "node/health/damage_marks.h"
#include "node/requests/backup_requests.h"
#include "node/requests/guarded_writes.h"
#include "node/requests/key_changes.h"
#include "node/requests/key_requests.h"
#include "node/requests/past_requests.h"
#include "node/requests/peer_reach.h"
#include "node/requests/promotion_requests.h"
#include "node/requests/row_listing.h"

namespace harbor {
namespace {

// Beyond this a log is stuck, and its own checkpoint says so.
constexpr Duration kLongestStreamTrim = 15s;

Task<Location> OnLocate(Cluster& cluster, Locate request) {
  const View& view = cluster.view();
  const Instant give_up = Now() + 1ms * request.wait_ms;
  while (view.OwnerOf(request.log).epoch <= request.past && Now() < give_up) {
    co_await cluster.changed().Wait(give_up);
  }
  // A node that is marked down may be cut off, with a stale view.
  if (!view.Find(cluster.self())->Alive()) Fail(Fault::kUnavailable, "the peer's node is cut off");
  const Owner owner = view.OwnerOf(request.log);
  const Member* member = view.Find(owner.node);
  co_return Location{.name = view.settings.name,
                     .id = view.settings.id,
                     .logs = view.settings.logs,
                     .owner = member != nullptr && member->Alive() ? member->link_address : "",
                     .epoch = owner.epoch,
                     .others = SomeLinkAddresses(view, cluster.self())};
}

Task<Empty> OnPrepareToInherit(Cluster& cluster, LogHost& host, PrepareToInherit request) {
  Gather<Pong> pings;
  const auto connect = [&](std::span<const NodeId> nodes, Priority priority) {
    for (const NodeId node : nodes) {
      if (cluster.Healthy(node)) pings.Add(0, cluster.Call(node, Ping{}, {priority}));
    }
  };
  connect(request.holders, Priority::kCommit);
  connect(request.holders, Priority::kRead);
  // Where the first open extent and its spare will go.
  const std::vector<NodeId> nearest = PlaceNearSelf(cluster);
  connect(nearest, Priority::kCommit);
  connect(PlaceNearSelf(cluster, nearest), Priority::kCommit);
  co_await host.ConnectToSinks(request.log);
  while (co_await pings.Next()) {
  }
  co_return {};
}

Task<Empty> OnCheckHeir(Cluster& cluster, CheckHeir request) {
  co_await cluster.Commit({.get = {SettingsKey()}});
  if (request.log && request.epoch) {
    NoteProposedOwner(cluster, *request.log, cluster.self(), *request.epoch);
  }
  co_return {};
}

void CheckRoute(const LogHost& host, const Route& route) {
  const ClusterId own = host.view().settings.id;
  if (route.to != own || route.from == own) Fail(Fault::kRefused, "this is not the peer meant");
  if (IsBranchLog(route.log)) Fail(Fault::kRefused, "a branch has no peers");
}

Sink& SinkFor(LogHost& host, const Route& route) {
  CheckRoute(host, route);
  if (host.HasLost(route.log) && !host.Find(route.log)) {
    throw DamageAtPeer("it has lost committed data");
  }
  if (host.AwaitsLostStream(route.log)) throw DamageAtPeer("entries that had landed may be lost");
  return host.Get(route.log).mirror.sink();
}

LogId Addressee(const auto& request) { return request.route.log; }
LogId Addressee(const Land& request) { return request.stream; }

// Answers here, or passes the request on to the log's owner if it asks for that.
template <class Request, class Reply = typename Request::Reply>
void HandleAtOwner(RpcServer& server, Cluster& cluster, LogHost& host,
                   Task<Reply> (*answer)(LogHost&, Request)) {
  server.Handle<Request>([&cluster, &host, answer](Request request) {
    const NodeId owner = cluster.view().OwnerOf(Addressee(request)).node;
    if (!std::exchange(request.route.pass_on, false) || owner == cluster.self()) {
      return answer(host, std::move(request));
    }
    CheckRoute(host, request.route);
    return cluster.Call(owner, request, {Priority::kCommit});
  });
}

Task<SinkState> OnProbe(LogHost& host, Probe request) {
  co_await host.WaitIfOpening(request.route.log);
  Sink& sink = SinkFor(host, request.route);
  co_return co_await sink.Answer(std::move(request)).Get();
}

template <class Request>
Task<typename Request::Reply> OnCheckIn(LogHost& host, Request request) {
  co_await host.WaitIfOpening(request.route.log);
  co_return SinkFor(host, request.route).Answer(request);
}

Task<Landed> OnLand(LogHost& host, Land request) {
  CheckRoute(host, request.route);
  Lander& lander = host.GetLander(request.stream);
  co_return co_await LandFromPeer(lander, host.copier(), std::move(request));
}

Task<Empty> OnVoidGrants(LogHost& host, VoidGrants request) {
  host.GetLander(request.stream).Void(request.lost);
  co_return {};
}

Task<Empty> OnRemind(LogHost& host, Remind request) {
  host.Get(request.log).open_log.landed.Remind(request.stream);
  co_return {};
}

Task<Empty> OnForgetWatermark(LogHost& host, ForgetWatermark request) {
  host.Get(request.log).mirror.Forget(request.peer);
  co_return {};
}

Task<SeedStanding> OnGetSeedStanding(LogHost& host, GetSeedStanding request) {
  co_return host.Get(request.log).mirror.SeedStandingAt(request.peer);
}

Task<Empty> OnLossNotice(Cluster& cluster, LogHost& host, LossNotice notice) {
  CheckRoute(host, notice.route);
  for (const Peer& peer : host.view().settings.peers) {
    if (peer.id == notice.route.from) notice.route.RequireFrom(peer.name);
  }
  // First, since the log may not be open here yet.
  Task<> relays_told = EndRelayingOf(cluster, notice.route.log, notice.route.from);
  host.Get(notice.route.log).mirror.NoteLossAt(notice.route.from);
  co_await std::move(relays_told);
  co_return {};
}

Task<Recalled> OnRecall(LogHost& host, Recall request) {
  CheckRoute(host, request.route);
  co_return co_await host.Answer(std::move(request));
}

Task<Empty> OnOfferEvidence(LogHost& host, OfferEvidence offer) {
  CheckRoute(host, offer.route);
  OpenLog& open_log = host.Get(offer.route.log).open_log;
  co_return co_await Start(open_log.scope, WeighEvidence(open_log, std::move(offer))).Get();
}

Task<Position> OnAcceptLoss(Cluster& cluster, LogHost& host, AcceptLoss request) {
  const bool is_shipped = Raw(request.log) < cluster.view().log_count();
  if (is_shipped && cluster.settings().TakesEntries() && host.HasLost(request.log)) {
    co_await GiveNoticeOfLoss(cluster, request.log);
  }
  co_return host.Accept(request);
}

template <class Request>
Task<typename Request::Reply> ToSink(LogHost& host, Request request) {
  Sink& sink = SinkFor(host, request.route);
  return sink.Take(std::move(request)).Get();
}

// For work that would wait until nodes return.
Task<> FailOnceShortOfNodes(const LogContext& context) {
  while (!context.LacksNodes()) {
    co_await Sleep(1s);
  }
  Fail(Fault::kUnavailable, "too few nodes are up to write a stripe");
}

Task<Empty> FlushAndTrim(OpenLog& open_log, CheckpointLog /*request*/) {
  // A commit must not be cancelled, so the work itself goes on.
  co_await FirstOf(Finish(Start(open_log.scope, open_log.Checkpoint()).Get()),
                   FailOnceShortOfNodes(open_log.context));
  co_return {};
}

// A stream trims itself once the logs have stored what it holds, but never its open extent.
Task<Empty> TrimStream(Lander& lander) {
  lander.context.RequireWritable();
  const Position end = lander.writer->end().position;
  const Instant give_up = Now() + kLongestStreamTrim;
  co_await FirstOf(lander.writer->Seal(), Pause(kLongestStreamTrim));
  while (lander.state().trimmed.position < end && Now() < give_up) {
    co_await lander.directory->changed().Wait(give_up);
  }
  co_await lander.repair->CollectGarbage();
  co_return {};
}

Task<ScrubReport> OnScrub(LogHost& host, ScrubLog request) {
  co_await host.WaitIfOpening(request.log);
  const auto scrub = [](auto& log) { return Start(log.scope, log.repair->Scrub()).Get(); };
  co_return co_await (IsLandingStream(request.log) ? scrub(host.GetLander(request.log))
                                                   : scrub(host.Get(request.log).open_log));
}

Task<bool> CheckMarked(LogStore& log, CheckMarkedExtent request) {
  const std::optional<Extent> extent = log.state().extents.Find(request.extent);
  if (!extent) co_return false;
  if (std::ranges::count(extent->holders, request.node, &Holder::node) == 0) co_return false;
  co_await log.repair->Check(*extent);
  co_return true;
}

Task<bool> OnCheckMarked(LogHost& host, CheckMarkedExtent request) {
  const LogId id = request.extent.log;
  co_await host.WaitIfOpening(id);
  const auto check = [&](auto& log) { return Start(log.scope, CheckMarked(log, request)).Get(); };
  co_return co_await (IsLandingStream(id) ? check(host.GetLander(id))
                                          : check(host.Get(id).open_log));
}

// The last position of the lost extent that had this one, if it is in one.
std::optional<Position> EndOfLoss(const OpenLog& open_log, Position position) {
  for (const Segment& segment : open_log.state().segments) {
    const bool has_it = segment.first <= position && position <= segment.last;
    if (has_it && std::ranges::count(open_log.context.standing.LostExtents(), segment.extent) > 0) {
      return segment.last;
    }
  }
  return std::nullopt;
}

Task<EntryPage> ReadEntries(OpenLog& open_log, ReadLogEntries request) {
  co_await open_log.ConfirmLast();
  const History& history = open_log.state().history;
  if (const Position read = request.from - 1;
      request.follows != TermId{} &&
      (read > open_log.entries.last() || !history.Has(read, request.follows))) {
    Fail(Fault::kRefused, "it has gone back, and no longer has the entry that was read at {}",
         read);
  }
  EntryPage reply{.first = request.from == 0 ? open_log.entries.first() : request.from};
  // So that a follower which has only waited at the end also learns if that is dropped.
  if (request.from > 1 && request.from - 1 == open_log.entries.last()) {
    reply.last_term = history.IdAt(request.from - 1);
  }
  while (true) {
    auto runs = co_await Try(open_log.entries.Read(reply.first, kMiB, Priority::kRead));
    const bool may_skip = request.skips_lost && runs.Is(Fault::kUnavailable);
    if (const auto last = may_skip ? EndOfLoss(open_log, reply.first) : std::nullopt) {
      reply.first = *last + 1;
      continue;
    }
    const UnsureKeys& unsure = open_log.context.unsure;
    const Position last = runs->empty() ? open_log.entries.last() : runs->back()->last;
    reply.history = history.Part(std::min(reply.first, last), last);
    const Position shown = request.sure_only ? unsure.SureThrough(last) : last;
    for (RunPtr run : *runs) {
      if (run->first > shown) {
        if (reply.entries.empty()) unsure.RequireNone();
        break;
      }
      run = Slice(run, run->first, shown);
      reply.entries += run->entries;
      reply.last_term = history.IdAt(run->last);
    }
    co_return reply;
  }
}

Task<LogDescription> Describe(OpenLog& open_log, DescribeLog request) {
  while (open_log.state().settings.version < request.settings_version) {
    open_log.context.RequireWritable();
    if (!co_await open_log.directory->changed().WaitFor(5s) && open_log.context.LacksNodes()) {
      Fail(Fault::kUnavailable, "too few nodes are up to record the cluster's settings");
    }
  }
  co_await open_log.ConfirmLast();
  const DirectoryState& state = open_log.state();
  const bool whole = open_log.whole();
  LogDescription description{.settings = state.settings,
                             .history = state.history,
                             .origin = state.origin,
                             .first = open_log.entries.first(),
                             .end = open_log.entries.end(),
                             .whole = whole,
                             .writable = open_log.context.writable(),
                             .earliest_rewind = whole ? state.checkpoints.front().high.position : 0,
                             .widening = state.widening,
                             .seed = state.seed,
                             .date_ms = open_log.context.cluster.clock().Civil(),
                             .catch_up = GoalToMeet(open_log),
                             .time = open_log.context.cluster.clock().Read()};
  if (const auto age_ms = open_log.executor.clock().StalenessMs())
    description.staleness_ms = *age_ms;
  if (open_log.arrears.Remain(open_log.entries.last())) description.has_arrears = true;
  co_return description;
}

Task<Position> FindPosition(OpenLog& open_log, FindPositionBefore request) {
  co_await open_log.ConfirmLast();
  co_return co_await open_log.entries.LastBefore(request.time_ms);
}

Task<uint32_t> Bound(OpenLog& open_log, BoundGaps request) {
  // Until then the log cannot tell that there was an outage.
  co_await open_log.context.cluster.clock().AwaitAgreed();
  if (!open_log.executor.Beat()) Fail(Fault::kRefused, "log {} takes no writes", Raw(request.log));
  LogClock& clock = open_log.executor.clock();
  const uint32_t bounded = clock.Bound(request.last, request.at_most_ms);
  while (bounded > 0 && clock.AwaitsEntryWithBound()) {
    if (!co_await open_log.entries.grew().WaitFor(5s)) {
      Fail(Fault::kUnavailable,
           "log {} cannot commit, and may record the bound later; see 'harbor status'",
           Raw(request.log));
    }
  }
  co_return bounded;
}

Task<Empty> Rewind(OpenLog& open_log, RewindLog request) {
  if (open_log.state().settings.role.cut_ms() != 0 && request.last < open_log.entries.last()) {
    co_await GiveNoticeOfLoss(open_log.context.cluster, open_log.id(), open_log.state().origin);
  }
  co_await open_log.Rewind(request.last, request.settings_version);
  co_return {};
}

template <class Request, class Reply = typename Request::Reply>
Task<Reply> InLog(LogHost& host, Task<Reply> (*work)(OpenLog&, Request), Request request) {
  co_await host.WaitIfOpening(request.log);
  OpenLog& open_log = host.Get(request.log).open_log;
  co_return co_await Start(open_log.scope, work(open_log, std::move(request))).Get();
}

template <class Request, class Reply = typename Request::Reply>
void HandleInLog(RpcServer& server, LogHost& host, Task<Reply> (*work)(OpenLog&, Request)) {
  server.Handle<Request>(
      [&host, work](Request request) { return InLog(host, work, std::move(request)); });
}

Task<Empty> OnCheckpoint(LogHost& host, CheckpointLog request) {
  if (!IsLandingStream(request.log)) co_return co_await InLog(host, FlushAndTrim, request);
  co_await host.WaitIfOpening(request.log);
  Lander& lander = host.GetLander(request.log);
  co_return co_await Start(lander.scope, TrimStream(lander)).Get();
}

template <class Request>
void HandleComparison(RpcServer& server, LogHost& host) {
  server.Handle<Request>([&host](Request request) {
    Comparisons& comparisons = host.Get(request.log).comparisons;
    return Start(comparisons.scope(), comparisons.Answer(std::move(request))).Get();
  });
}

}  // namespace

void ServeLogRequests(RpcServer& server, Cluster& cluster, LogHost& host) {
  server.Handle<Locate>([&cluster](Locate request) { return OnLocate(cluster, request); });
  host.relay().Serve(server);
  ServeWhereabouts(server, cluster);
  ServeWords(server, cluster);
  ServeAges(server, cluster);
  server.Handle<WarmTables>([&cluster, &host](WarmTables request) {
    return OnWarmTables(cluster, host.engines(), std::move(request));
  });
  server.Handle<WarmEntries>(
      [&host](WarmEntries entries) { return host.share().warm_tails->Add(std::move(entries)); });
  server.Handle<PrepareToInherit>([&cluster, &host](PrepareToInherit request) {
    return OnPrepareToInherit(cluster, host, std::move(request));
  });
  server.Handle<CheckHeir>([&cluster](CheckHeir request) { return OnCheckHeir(cluster, request); });
  HandleAtOwner(server, cluster, host, OnProbe);
  HandleAtOwner(server, cluster, host, ToSink<Batch>);
  server.Handle<SeedRows>([&host](SeedRows request) { return ToSink(host, std::move(request)); });
  server.Handle<GetSeedStanding>(
      [&host](GetSeedStanding request) { return OnGetSeedStanding(host, std::move(request)); });
  server.Handle<ForgetWatermark>(
      [&host](ForgetWatermark request) { return OnForgetWatermark(host, std::move(request)); });
  server.Handle<Recall>([&host](Recall request) { return OnRecall(host, std::move(request)); });
  server.Handle<OfferEvidence>(
      [&host](OfferEvidence offer) { return OnOfferEvidence(host, std::move(offer)); });
  server.Handle<AcceptLoss>(
      [&cluster, &host](AcceptLoss request) { return OnAcceptLoss(cluster, host, request); });
  server.Handle<LossNotice>(
      [&cluster, &host](LossNotice notice) { return OnLossNotice(cluster, host, notice); });
  server.Handle<CheckIn>([&host](CheckIn request) { return OnCheckIn(host, std::move(request)); });
  server.Handle<CheckInForGrant>(
      [&host](CheckInForGrant request) { return OnCheckIn(host, std::move(request)); });
  HandleAtOwner<Land>(server, cluster, host, OnLand);
  server.Handle<AppendPieces>(
      [&host](AppendPieces request) { return host.Append(std::move(request)); });
  server.Handle<Collect>([&host](Collect request) { return host.Answer(std::move(request)); });
  server.Handle<RelayedCollect>(
      [&cluster](RelayedCollect request) { return PassToLander(cluster, std::move(request)); });
  server.Handle<VoidGrants>([&host](VoidGrants request) { return OnVoidGrants(host, request); });
  server.Handle<Remind>([&host](Remind request) { return OnRemind(host, request); });
  server.Handle<ScrubLog>([&host](ScrubLog request) { return OnScrub(host, request); });
  server.Handle<CheckMarkedExtent>(
      [&host](CheckMarkedExtent request) { return OnCheckMarked(host, request); });
  server.Handle<CheckpointLog>(
      [&host](CheckpointLog request) { return OnCheckpoint(host, request); });
  HandleInLog(server, host, ReadEntries);
  HandleInLog(server, host, Describe);
  HandleInLog(server, host, FindPosition);
  HandleInLog(server, host, Bound);
  HandleInLog(server, host, Rewind);
  HandleInLog(server, host, ListRowsOf);
  HandleInLog(server, host, PinToLend);
  HandleInLog(server, host, SayIfHistoryIsSpent);
  HandleInLog(server, host, LendFiles);
  HandleInLog(server, host, LendEntries);
  HandleInLog(server, host, LocateLent);
  HandleInLog(server, host, Fill);
  HandleInLog(server, host, AnswerCutLog);
  HandleInLog(server, host, AnswerPastRows);
  HandleInLog(server, host, AnswerPastEffects);
  HandleInLog(server, host, AnswerReadBase);
  HandleInLog(server, host, AnswerReadNewEntries);
  HandleInLog(server, host, AnswerMoveHold);
  HandleInLog(server, host, AnswerReadHolds);
  HandleInLog(server, host, AnswerWriteKeyParts);
  HandleInLog(server, host, AnswerReadKeyDigests);
  HandleInLog(server, host, ListChangesOf);
  HandleInLog(server, host, AnswerKeyParts);
  HandleInLog(server, host, AnswerKeyNames);
  HandleInLog(server, host, AnswerKeyStates);
  HandleInLog(server, host, AnswerRestoreParts);
  HandleInLog(server, host, AnswerReplayWrites);
  server.Handle<ReachPeer>(
      [&cluster](ReachPeer request) { return OnReachPeer(cluster, std::move(request)); });
  ServePromotionRequests(server, cluster, host);
  HandleComparison<PinState>(server, host);
  HandleComparison<HashRanges>(server, host);
  HandleComparison<HashRows>(server, host);
}

}  // namespace harbor
