#include "cli/verbs/readiness.h"

#include <set>

#include "cli/operate/witness.h"
#include "cli/verbs/admin.h"
#include "cluster/members/placement/landing_streams.h"
#include "node/messages/status_messages.h"

namespace harbor {
namespace {

constexpr Duration kPoll = 50ms;
// Each look reads the whole view, and asks every node.
constexpr Duration kPollPerProcess = 1ms;
constexpr Duration kBaseLimit = 2min;
constexpr Duration kLimitPerProcess = 1s;
constexpr Duration kMirrorGrace = 10s;

// What is awaited, or empty.
struct Missing {
  std::string for_serving;
  std::string for_mirroring;
};

class Wait {
 public:
  explicit Wait(const LocalPair& pair)
      : pair_(pair), deadline_(Now() + kBaseLimit + kLimitPerProcess * pair.processes().size()) {}

  Task<> Pause(std::string missing) {
    for (const LocalPair::Process& process : pair_.processes()) {
      if (process.started_here) pair_.RequireRunning(process);
    }
    if (Now() > deadline_) Fail(Fault::kTimeout, "gave up waiting for {}", missing);
    progress_.Show(missing);
    co_await Sleep(std::max<Duration>(kPoll, kPollPerProcess * pair_.processes().size()));
  }

 private:
  const LocalPair& pair_;
  const Instant deadline_;
  Progress progress_{"waiting"};
};

Task<View> AwaitView(Admin& admin, Wait& wait) {
  for (;;) {
    Result<View> view = co_await Try(ReadView(admin.meta()));
    if (view.ok()) co_return std::move(*view);
    co_await wait.Pause(
        fmt::format("the etcd of {} ({})", admin.config().name(), view.error().what()));
  }
}

std::string MissingForMirroring(const Settings& settings, const LogStatus& log) {
  for (const Peer& peer : settings.peers) {
    const auto found = log.peers.find(peer.name);
    const PeerStatus status = found != log.peers.end() ? found->second : PeerStatus{};
    // A standby that has answered but holds no entry yet could not be promoted.
    const bool reached = status.watermark.value_or(0) > 0;
    if (!settings.TakesWrites() || peer.paused || reached) continue;
    return fmt::format("log {} to reach {} {}", Raw(log.id), peer.name, status.problem);
  }
  return "";
}

Task<Missing> Survey(Admin& admin) {
  const std::string& cluster = admin.config().name();
  auto held = co_await Try(admin.site().HeldLogs());
  if (!held.ok()) co_return Missing{fmt::format("{} ({})", cluster, held.error().what())};

  const Settings& settings = admin.view().settings;
  Missing missing;
  std::set<LogId> open;
  std::string problem;
  for (const LogStatus& log : *held) {
    if (!log.problem.empty()) problem = fmt::format(" ({})", log.problem);
    if (IsLandingStream(log.id)) continue;  // It is not among those counted, and ships nothing.
    if (!log.open || admin.view().OwnerOf(log.id).epoch != log.epoch) continue;
    open.insert(log.id);
    if (settings.TakesWrites() && !log.writable) {
      missing.for_mirroring = fmt::format("log {} to take writes{}", Raw(log.id), problem);
    }
    if (missing.for_mirroring.empty()) missing.for_mirroring = MissingForMirroring(settings, log);
  }
  if (open.size() < admin.view().log_count()) {
    missing.for_serving =
        fmt::format("{} logs of {}{}", admin.view().log_count() - open.size(), cluster, problem);
  }
  co_return missing;
}

Task<std::string> AwaitLogs(Admin& admin, Wait& wait, std::optional<Duration> mirror_grace) {
  std::optional<Instant> serving_since;
  for (;;) {
    const Missing missing = co_await Survey(admin);
    if (!missing.for_serving.empty()) {
      co_await wait.Pause(missing.for_serving);
      continue;
    }
    serving_since = serving_since.value_or(Now());
    const bool grace_over = mirror_grace && Now() >= *serving_since + *mirror_grace;
    if (missing.for_mirroring.empty() || grace_over) co_return missing.for_mirroring;
    co_await wait.Pause(missing.for_mirroring);
  }
}

Task<> AwaitFence(Admin& admin, Wait& wait) {
  std::vector<Member> nodes;
  for (const auto& [id, member] : admin.view().members) {
    nodes.push_back(member);
  }
  for (std::string obstacle;; co_await wait.Pause("a pact with the witness: " + obstacle)) {
    for (auto& status : co_await admin.site().CallEach(nodes, GetNodeStatus{})) {
      if (!status.ok() || !status->fence || !status->fence->obstacle) continue;
      obstacle = *status->fence->obstacle;
      if (obstacle.empty()) co_return;
    }
  }
}

}  // namespace

std::vector<std::string> AwaitEtcd(const LocalPair& pair) {
  std::vector<std::string> evicted;
  for (const Config* config : {&pair.configs().primary, &pair.configs().dr}) {
    Admin admin(config->path);
    Wait wait(pair);
    for (const auto& [id, member] : admin.Run(AwaitView(admin, wait)).members) {
      if (member.duty == Duty::kEvicted) evicted.push_back(member.name);
    }
  }
  return evicted;
}

std::string AwaitServing(const LocalPair& pair, std::span<const std::string> nodes, bool fresh) {
  Admin dr(pair.configs().dr.path);
  Admin primary(pair.configs().primary.path);
  Wait wait(pair);
  for (const std::string& name : nodes) {
    while (!pair.IsServing(pair.Find(name))) {
      MainLoop().Run(wait.Pause(name + " to take clients"));
    }
  }

  std::optional<Duration> grace;
  if (!fresh) grace = pair.Link()->cut != 0 ? 0s : kMirrorGrace;
  const std::string in_dr = dr.Run(AwaitLogs(dr, wait, grace));
  const std::string in_primary = primary.Run(AwaitLogs(primary, wait, grace));
  return in_primary.empty() ? in_dr : in_primary;
}

void AddAndAwaitWitness(const LocalPair& pair) {
  Admin primary(pair.configs().primary.path);
  const WitnessEntry witness = pair.LocalWitness();
  primary.Run(SetWitness(primary.site(), {witness.name, witness.address}));
  Wait wait(pair);
  primary.Run(AwaitFence(primary, wait));
}

}  // namespace harbor
