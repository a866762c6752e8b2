#include "node/fencing/alone_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/members/records/alone_rules.h"
#include "core/runtime/racers.h"
#include "core/runtime/ready.h"
#include "mirror/sites/known_sites.h"
#include "mirror/wire/own_settings.h"
#include "node/requests/bound_settings.h"

namespace harbor {
namespace {

// Safety rests on none of these.
constexpr Duration kPollInterval = 1s;
// With the two that make a peer late, as long as a silent heir keeps its pact.
constexpr int kLatePollsToEndPact = 8;
// Each change has every log commit, so a peer that barely keeps up must cause few.
constexpr int kCurrentPollsToEnd = 3;

struct GetLogProgress {
  static constexpr std::string_view kMethod = "node.log_progress";
  using Reply = std::vector<LogProgress>;

  std::vector<LogId> logs;
  HARBOR_FIELDS(logs);
};

// Yields the primary's word that some log of the cluster has bound, if that names a witness.
struct GetWordWithWitness {
  static constexpr std::string_view kMethod = "mirror.word_with_witness";
  using Reply = std::optional<Ruling>;

  ClusterId of{};
  HARBOR_FIELDS(of);
};

std::vector<LogProgress> ProgressOf(LogRouter& router, std::span<const LogId> logs) {
  std::vector<LogProgress> all;
  for (const LogId id : logs) {
    const std::shared_ptr<ServedLog> log = router.Find(id);
    if (!log) continue;
    const Settings& bound = log->settings();
    LogProgress& progress = all.emplace_back(id, bound.generation, bound.version, log->committed());
    for (const Peer& peer : bound.peers) {
      if (const auto position = log->Watermark(peer.name))
        progress.watermarks[peer.name] = *position;
    }
  }
  return all;
}

Task<std::vector<LogProgress>> PollLogs(Cluster& cluster) {
  std::map<NodeId, GetLogProgress> by_owner;
  for (uint32_t log = 0; log < cluster.view().log_count(); ++log) {
    by_owner[cluster.view().OwnerOf(LogId{log}).node].logs.push_back(LogId{log});
  }
  Gather<std::vector<LogProgress>> answers;
  for (const auto& [owner, request] : by_owner) {
    answers.Add(0, cluster.Call(owner, request, {.timeout = kPollInterval}));
  }
  std::vector<LogProgress> all;
  while (auto answer = co_await answers.Next()) {
    if (answer->result.ok()) std::ranges::move(*answer->result, std::back_inserter(all));
  }
  co_return all;
}

Task<std::optional<Ruling>> WordWithWitness(Cluster& cluster, ClusterId meant) {
  if (cluster.settings().id != meant) Fail(Fault::kRefused, "another cluster has its name");
  const Settings bound = co_await BoundBySomeLog(cluster);
  co_return bound.witness&& bound.awaited ? std::optional(bound.awaited->ruled) : std::nullopt;
}

IsReceiver ReceiversOf(Cluster& cluster) {
  return [&cluster](std::string_view peer) { return cluster.network().IsReceiver(peer); };
}

// What was found out under `own` may not hold under any later settings.
Task<bool> ChangeIfStill(Cluster& cluster, Settings own, std::function<void(Settings&)> change) {
  bool is_same = false;
  co_await NoteInOwnSettings(cluster, [&](Settings& settings) {
    is_same = settings.generation == own.generation && settings.version == own.version;
    if (is_same) change(settings);
  });
  co_return is_same;
}

Task<> SetAlone(Cluster& cluster, Settings own, Added<TimeAlone> alone, std::string_view deed) {
  const auto set = [alone](Settings& settings) { settings.alone = alone; };
  if (co_await ChangeIfStill(cluster, std::move(own), set)) spdlog::warn("this cluster {}", deed);
}

Task<bool> HaveAllLogsBound(Cluster& cluster, uint32_t generation, uint64_t version) {
  const std::vector<LogProgress> logs = co_await PollLogs(cluster);
  co_return logs.size() == cluster.view().log_count() &&
      std::ranges::all_of(logs, [&](const LogProgress& log) {
        return std::pair(log.generation, log.version) >= std::pair(generation, version);
      });
}

Task<> NoteIfAware(Cluster& cluster, Settings own, Peer peer) {
  const std::optional<Ruling> word =
      co_await AskAnyNode(cluster, peer, GetWordWithWitness{peer.id}, kPactCall.timeout);
  if (!own.awaited || word != own.awaited->ruled) co_return;
  if (!co_await HaveAllLogsBound(cluster, word->generation, word->version)) co_return;
  co_await ChangeIfStill(cluster, std::move(own),
                         [name = peer.name](Settings& settings) { NoteAware(settings, name); });
}

}  // namespace

AloneKeeper::AloneKeeper(Cluster& cluster, RpcServer& server, LogRouter& logs, PactKeeper& pacts)
    : cluster_(cluster), pacts_(pacts) {
  server.Handle<GetLogProgress>(
      [&logs](const GetLogProgress& request) { return Ready(ProgressOf(logs, request.logs)); });
  server.Handle<GetWordWithWitness>(
      [&cluster](GetWordWithWitness request) { return WordWithWitness(cluster, request.of); });
  scope_.Spawn(Run());
}

bool AloneKeeper::IsOnDuty() {
  const Settings& own = cluster_.settings();
  if (!own.witness || !own.role.Is<roles::Primary>()) return false;
  const std::pair edition(own.generation, own.version);
  if (std::exchange(looked_at_, edition) != edition) has_user_ = HasUserThatMayBeAlone(own);
  return (has_user_ || own.alone) && IsInCharge(cluster_);
}

Task<> AloneKeeper::Run() {
  for (;; co_await cluster_.changed().Wait()) {
    if (IsOnDuty()) co_await FirstOf(KeepStepping(), KeepFindingAwarePeers(), UntilOffDuty());
  }
}

Task<> AloneKeeper::UntilOffDuty() {
  while (IsOnDuty()) {
    co_await cluster_.changed().Wait();
  }
}

Task<> AloneKeeper::KeepFindingAwarePeers() {
  for (;; co_await Sleep(kPollInterval)) {
    const Settings own = cluster_.settings();
    Gather<void> asked;
    for (const Peer& peer : own.peers) {
      const bool is_due = !IsAware(own, peer.name) && !cluster_.network().IsReceiver(peer.name);
      if (is_due && peer.id != ClusterId{}) asked.Add(0, NoteIfAware(cluster_, own, peer));
    }
    while (co_await asked.Next()) {
    }
  }
}

Task<> AloneKeeper::KeepStepping() {
  Charge charge;
  for (;; co_await Sleep(kPollInterval)) {
    charge.peers.Add(co_await PollLogs(cluster_));
    // What fails is tried again in the next step.
    if (IsOnDuty()) std::ignore = co_await Try(Step(charge, cluster_.settings()));
  }
}

Task<> AloneKeeper::Step(Charge& charge, Settings own) {
  std::vector<std::string> awaited;
  for (const Peer& peer : own.peers) {
    const bool counts = Awaits(own, peer.name) && !cluster_.network().IsReceiver(peer.name);
    if (counts) awaited.push_back(peer.name);
  }
  const auto are_current = [&](uint32_t generation, uint64_t version) {
    return !awaited.empty() && std::ranges::all_of(awaited, [&](const std::string& peer) {
      return charge.peers.IsCurrent(peer, cluster_.view().log_count(), generation, version);
    });
  };
  // A third site that is down must not cost a sound heir its pact.
  const std::string& heir = own.witness->HeirOf(own.name);
  const bool heir_decides = (!own.alone || own.pact) && std::ranges::count(awaited, heir) > 0;
  const auto is_late = [&](const std::string& peer) {
    return (!heir_decides || peer == heir) && charge.peers.IsLate(peer);
  };
  charge.late = awaited.empty() || std::ranges::any_of(awaited, is_late) ? charge.late + 1 : 0;
  charge.current = are_current(0, 0) ? charge.current + 1 : 0;

  if (own.alone && !own.alone->is_ending) {
    if (has_user_ && charge.current < kCurrentPollsToEnd) co_return;
    co_await SetAlone(cluster_, own, TimeAlone{own.alone->began_ms, true},
                      "no longer answers users alone");
  } else if (own.alone && are_current(own.generation, own.version)) {
    co_await SetAlone(cluster_, own, {}, "has shipped all that it answered alone");
  } else if (!has_user_ || charge.late == 0 || cluster_.lease().presumed()) {
    co_return;
  } else if (MayBeginAlone(own, ReceiversOf(cluster_))) {
    const WallMs began_ms = own.alone ? own.alone->began_ms : cluster_.clock().Civil();
    co_await SetAlone(cluster_, own, TimeAlone{began_ms}, "answers some confirming users alone");
  } else if (own.pact && charge.late >= kLatePollsToEndPact &&
             AreAllAware(own, ReceiversOf(cluster_))) {
    // An heir that takes no entries may still renew leases.
    co_await pacts_.Leave();
  }
}

}  // namespace harbor
