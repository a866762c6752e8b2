#include "node/log_host.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/landing_streams.h"
#include "mirror/recollection.h"
#include "partition/heir_warming.h"

namespace harbor {
namespace {

// Logs are spread only once no node has come or gone for this long.
constexpr Duration kSettleTime = 1s;
// So that the first nodes of a site to start do not try to adopt everything.
constexpr size_t kMaxOpening = 16;
constexpr Duration kHandOverWait = 3s;
constexpr Duration kPrepareWait = 1s;
// For a source to hear of the heir and connect to it, which takes three round trips.
constexpr Duration kSourceNotice = 200ms;

// Changes when a node comes, goes or restarts.
uint64_t FingerprintOfMembers(const View& view) {
  uint64_t sum = 0;
  for (const auto& [id, member] : view.members) {
    if (member.TakesWork()) sum += Raw(member.incarnation);
  }
  return sum;
}

std::vector<NodeId> HoldersToRecover(const Partition& partition) {
  std::vector<Extent> extents = partition.directory->extents();
  for (const std::optional<Extent>& extent : {partition.state().open, partition.state().spare}) {
    if (extent) extents.push_back(*extent);
  }
  std::vector<NodeId> nodes;
  for (const Extent& extent : extents) {
    std::ranges::transform(extent.holders, std::back_inserter(nodes), &Holder::node);
  }
  return nodes;
}

LogStatus StatusOf(LogHost::OpenLog& open) {
  const Partition& partition = open.partition;
  const DirectoryState& state = partition.state();
  const Applied end = partition.log.end();
  const Term& term = state.history.TimesAt(end.position);
  LogStatus status{.open = true,
                   .writable = partition.tenure.writable,
                   .problem = partition.applier.problem(),
                   .role = state.settings.role,
                   .settings_version = state.settings.version,
                   .era = partition.era(),
                   .first = partition.log.first(),
                   .last = end.position,
                   .applied = partition.applier.applied(),
                   .last_time_ms = end.time_ms - term.AheadOfDate(),
                   .seeding = !partition.whole(),
                   .source = state.origin.name,
                   .log_bytes = partition.log.stored_bytes(),
                   .peers = open.mirror.status(),
                   .health = partition.repair->health(),
                   .bytes_received = open.mirror.sink().bytes_received()};
  status.last_steady_ms = end.time_ms - term.lead_ms;
  status.stalled_ms = open.stalls.stalled_for() / 1ms;
  if (state.settings.role == Role::kStandby && end.position > 0) {
    status.staleness_ms = partition.executor.clock().StalenessMs();
  }
  return status;
}

LogStatus StatusOf(const Lander& lander) {
  return {.open = true,
          .writable = lander.tenure.writable,
          .first = lander.state().trimmed.position + 1,
          .last = lander.writer->end().position,
          .health = lander.repair->health()};
}

}  // namespace

LogHost::OpenLog::OpenLog(Tenure& tenure, TakenOver taken, LogHost& host)
    : partition(tenure, std::move(taken), host.engines_, host.repairer_),
      mirror(partition, host.links_, host.options_.mirror) {}

Task<> LogHost::Run() {
  Scope logs;
  logs.Spawn(ForwardViewChanges());
  uint64_t members = 0;
  Instant settled_at{};
  while (true) {
    if (std::exchange(members, FingerprintOfMembers(view())) != FingerprintOfMembers(view())) {
      settled_at = Now() + kSettleTime;
    }
    const bool settled = Now() >= settled_at;
    Reconcile(logs, settled);
    share_->logs = std::max<size_t>(held_.size(), 1);
    co_await changed_.Wait(settled ? kNever : settled_at);
    // Changes come in bursts, and planning looks at every node and log.
    co_await Sleep(Duration(20 * view().members.size()));
  }
}

Task<> LogHost::ForwardViewChanges() {
  while (true) {
    co_await cluster_.changed().Wait();
    changed_.Notify();
  }
}

void LogHost::Reconcile(Scope& logs, bool balance) {
  if (!view().Find(self())->Alive()) return;
  size_t opening = std::ranges::count_if(held_, [](const auto& held) {
    const std::optional<Tenure>& tenure = held.second.tenure;
    return !held.second.open && !held.second.lander && (!tenure || tenure->problem.empty());
  });
  const auto adopt = [&](LogId log) {
    if (held_.contains(log)) return;
    // The logs that are opening may be waiting for this stream.
    if (IsLandingStream(log) || opening++ < kMaxOpening) logs.Spawn(Hold(log));
  };
  for (const LogId log : LogsAndStreams(view())) {
    if (view().OwnerOf(log).node == self()) adopt(log);
  }
  // A few empty nodes in an etcd that was lost must not pass for a new cluster.
  const size_t founders = std::max(view().settings.code.width(), options_.listed_nodes / 2 + 1);
  const bool can_create = balance && view().members.size() >= founders;
  std::vector<Move> moves = PlanStreamMoves(view(), options_.partition.landing);
  std::ranges::copy(PlanMoves(view(), balance), std::back_inserter(moves));
  for (const Move& move : moves) {
    if (move.from == NodeId{} && move.to == self()) {
      if (can_create || view().OwnerOf(move.log).node != NodeId{}) adopt(move.log);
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
  changed_.Notify();
  if (ended.ok() || ended.Is(Fault::kNotOwner)) co_return;
  // Such as for an unknown format, which trying again soon will not mend.
  const bool refused = ended.Is(Fault::kRefused) && held.tenure;
  if (held.tenure) {
    spdlog::log(refused ? spdlog::level::err : spdlog::level::info, "log {} closed: {}", Raw(log),
                ended.error().what());
    held.tenure->problem = ended.error().what();
  }
  const bool lost_race = ended.Is(Fault::kFenced) || (ended.Is(Fault::kRefused) && !held.tenure);
  co_await Sleep(refused ? 5s : lost_race ? 20ms : 300ms);
}

Task<> LogHost::ClaimAndServe(LogId log, Held& held) {
  if (!IsLandingStream(log)) co_await founding_.Pass(log);
  Claim claim = co_await Claim::Win(cluster_, log);
  Tenure& tenure = held.tenure.emplace(cluster_, options_.partition, std::move(claim));
  tenure.node = share_;
  co_await FirstOf(Serve(held), UntilClosed(tenure), HandOver(held));
  held.Close();
  co_await tenure.claim.HandTo(held.heir);
  spdlog::info("log {} handed to {}", Raw(log), cluster_.NameOf(held.heir));
}

Task<> LogHost::Serve(Held& held) {
  Tenure& tenure = *held.tenure;
  const Instant start = Now();
  const LogId log = tenure.claim.log();
  if (IsLandingStream(log)) {
    held.lander = co_await Lander::Open(tenure, repairer_);
  } else {
    const AskPeers ask_peers = std::bind_front(AskPeersAbout, std::ref(cluster_), log);
    held.open = std::make_unique<OpenLog>(tenure, co_await TakeOver(tenure, ask_peers), *this);
  }
  spdlog::info("log {} open at position {} in epoch {} after {} ms{}", Raw(log),
               held.open ? held.open->partition.log.last() : held.lander->writer->end().position,
               Raw(tenure.claim.epoch()), (Now() - start) / 1ms,
               tenure.writable ? "" : ", for reads only");
  changed_.Notify();
  if (!tenure.closed) co_await tenure.closing.Wait();
  throw Error(*tenure.closed);
}

Task<> LogHost::UntilClosed(Tenure& tenure) {
  while (view().OwnerOf(tenure.claim.log()).epoch <= tenure.claim.epoch()) {
    co_await cluster_.changed().Wait();
  }
  Fail(Fault::kFenced, "another node has claimed it");
}

// Returns once the log may be closed with no write left in doubt, or has had its time to get there.
Task<> LogHost::HandOver(Held& held) {
  while (held.heir == NodeId{}) {
    co_await changed_.Wait();
  }
  if (!held.open) co_return;
  Partition& partition = held.open->partition;
  co_await WarmHeir(cluster_, partition.id(), *partition.directory, held.heir);
  const Member* heir = view().Find(held.heir);
  const bool has_source = heir != nullptr && partition.state().settings.role == Role::kStandby;
  if (has_source) held.open->mirror.sink().NameHeir(heir->link_address);
  const Instant source_ready = Now() + (has_source ? kSourceNotice : Duration{});
  // With little left to replay, the heir serves sooner.
  if (partition.tenure.writable && partition.log.BytesAfter(partition.applier.flushed()) > kMiB) {
    const auto flushed = co_await Try(FirstOf(partition.applier.Flush(), Pause(kHandOverWait)));
  }
  // A new node has no connections yet, and would spend most of its takeover on handshakes.
  const PrepareToInherit request{partition.id(), HoldersToRecover(partition)};
  const auto prepared = co_await Try(cluster_.Call(held.heir, request, {.timeout = kPrepareWait}));
  co_await SleepUntil(source_ready);
  co_await FirstOf(partition.Quiesce(), Pause(kHandOverWait));
}

Task<> LogHost::ConnectToSinks(LogId log) {
  const Instant give_up = Now() + kPrepareWait / 2;
  Gather<> peers;
  for (const Peer& peer : view().settings.peers) {
    peers.Add(0, links_.To(peer).ConnectToSink(peer, log));
  }
  while (co_await peers.Next(give_up)) {
  }
}

std::shared_ptr<ServedLog> LogHost::Find(LogId log) {
  const auto held = held_.find(log);
  if (held == held_.end() || !held->second.open) return nullptr;
  const Partition& partition = held->second.open->partition;
  return partition.tenure.closed || partition.executor.stopped() ? nullptr : partition.served();
}

LogHost::OpenLog& LogHost::Get(LogId log) {
  if (Find(log) == nullptr) FailNotOpen(log);
  return *held_.at(log).open;
}

Lander& LogHost::GetLander(LogId stream) {
  const auto held = held_.find(stream);
  if (held == held_.end() || !held->second.lander) FailNotOpen(stream);
  return *held->second.lander;
}

void LogHost::FailNotOpen(LogId log) const {
  const auto held = held_.find(log);
  if (held != held_.end() && held->second.tenure && !held->second.tenure->problem.empty()) {
    Fail(Fault::kNotOwner, "log {} is not open: {}", Raw(log), held->second.tenure->problem);
  }
  Fail(Fault::kNotOwner, "log {} is not open on this node", Raw(log));
}

Position LogHost::Accept(const AcceptLoss& request) {
  const auto held = held_.find(request.log);
  if (held != held_.end() && held->second.tenure && held->second.tenure->has_lost) {
    Tenure& tenure = *held->second.tenure;
    if (tenure.claim.epoch() != request.epoch)
      Fail(Fault::kRefused, "it has moved; run this again");
    if (tenure.accepted_loss >= request.loss) throw Error(Fault::kRefused, tenure.problem);
    tenure.accepted_loss = request.loss;
    tenure.has_lost = false;
  }
  if (IsLandingStream(request.log)) return GetLander(request.log).writer->end().position;
  return Get(request.log).partition.log.last();
}

Task<> LogHost::WaitIfOpening(LogId log) {
  const Instant give_up = Now() + 1s;
  const auto is_open = [&] { return Find(log) || (held_.contains(log) && held_.at(log).lander); };
  while (!is_open() && view().OwnerOf(log).node == self() && Now() < give_up) {
    co_await changed_.Wait(give_up);
  }
}

std::vector<LogStatus> LogHost::StatusWhere(bool of_streams) const {
  std::vector<LogStatus> logs;
  for (const auto& [id, held] : held_) {
    if (!held.tenure || IsLandingStream(id) != of_streams) continue;
    LogStatus status;
    if (held.open) status = StatusOf(*held.open);
    if (held.lander) status = StatusOf(*held.lander);
    status.id = id;
    status.epoch = held.tenure->claim.epoch();
    if (!held.tenure->problem.empty()) status.problem = held.tenure->problem;
    status.awaited = held.tenure->awaited;
    status.has_lost = held.tenure->has_lost;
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
