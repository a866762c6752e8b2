#include "node/clock_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/base/checksum.h"
#include "core/runtime/ticks.h"

namespace harbor {
namespace {

using Basis = ClockReading::Basis;

constexpr Duration kRound = 1s;
constexpr int64_t kSlewPerRoundMs = 10;
constexpr Duration kRetry = 50ms;
// A slower answer says too little about the time.
constexpr Duration kAnswerLimit = 800ms;
constexpr size_t kVotes = 5;
constexpr size_t kAskedAtStart = 8;
// In a larger cluster they stand for all, since ids are checksums.
constexpr size_t kAskedAtBoot = 32;
constexpr Duration kBootRetry = 200ms;
// How long a step must last: if another site has that date already, and otherwise.
constexpr Duration kWitnessedStepWait = 2s;
constexpr Duration kStepWait = 30s;

constexpr const char* kFile = "clock";
constexpr uint8_t kAnchorVersion = 1;
constexpr int64_t kAnchorSlackMs = 100;

struct Anchor {
  std::string boot;
  ClusterId cluster{};
  int64_t over_monotonic_ms = 0;
  uint32_t checksum = 0;
  WallMs booted_ms = 0;
  TimeBase base;

  // A file that ends before `booted_ms` or `base` has the same sum as one with 0 there.
  uint32_t Checksum() const {
    uint32_t sum = Crc32c(Pack(std::tuple(boot, cluster, over_monotonic_ms, uint32_t{0})));
    if (booted_ms != 0) sum ^= Crc32c(Pack(booted_ms));
    if (base.taken_ms != 0) sum ^= Crc32c(Pack(base));
    return sum;
  }
  HARBOR_FIELDS(boot, cluster, over_monotonic_ms, checksum, booted_ms, base);
};

// Of two in the middle, the nearer to `present`: half of the votes move nothing.
int64_t Median(std::vector<int64_t> votes, int64_t present) {
  std::ranges::sort(votes);
  return std::clamp(present, votes[(votes.size() - 1) / 2], votes[votes.size() / 2]);
}

std::vector<int64_t> SteadyVotes(const std::vector<ClockReading>& poll, Basis basis) {
  std::vector<int64_t> votes;
  for (const ClockReading& reading : poll) {
    if (reading.basis == basis) votes.push_back(reading.steady_ms);
  }
  return votes;
}

WallMs LatestBoot(const std::vector<ClockReading>& poll, Basis basis) {
  WallMs booted_ms = 0;
  for (const ClockReading& reading : poll) {
    if (reading.basis == basis) booted_ms = std::max(booted_ms, reading.booted_ms);
  }
  return booted_ms;
}

// Of the nodes that have this time, one with the latest base.
const ClockReading& LatestAt(const std::vector<ClockReading>& poll, int64_t steady_ms) {
  const auto rank = [steady_ms](const ClockReading& reading) {
    return std::tuple(ClocksAgree(reading.steady_ms, steady_ms), reading.base.generation,
                      reading.base.revision);
  };
  return *std::ranges::max_element(poll, {}, rank);
}

std::vector<int64_t> MachineVotes(const std::vector<ClockReading>& poll) {
  std::vector<int64_t> votes;
  std::ranges::transform(poll, std::back_inserter(votes), &ClockReading::machine_ms);
  return votes;
}

bool HasOnlyMachines(const std::vector<ClockReading>& poll) {
  return std::ranges::all_of(poll, [](auto& reading) { return reading.basis == Basis::kMachine; });
}

// Most members have booted, and written by their new time, while a few were out of reach and kept
// the old one. Logs can bear that step only in this direction, as the boot that it was.
void DropSuperseded(std::vector<ClockReading>& poll) {
  const auto rank = [](const ClockReading& reading) {
    return std::tuple(reading.basis, reading.base.generation, reading.base.revision);
  };
  std::erase_if(poll, [latest = std::ranges::max(poll, {}, rank)](const ClockReading& other) {
    return other.basis == latest.basis && other.base.IsBefore(latest.base) &&
           !other.base.IsSameAs(latest.base);
  });
}

}  // namespace

ClockKeeper::ClockKeeper(Cluster& cluster, RpcServer& server, std::shared_ptr<Disk> disk,
                         std::string boot)
    : cluster_(cluster), clock_(cluster.clock()), disk_(std::move(disk)), boot_(std::move(boot)) {
  Move(0, Basis::kMachine);
  scope_.Spawn(Run(server));
}

void ClockKeeper::Move(int64_t ms, Basis basis) {
  basis_ = basis;
  clock_.Set(clock_.Steady() + ms, basis == Basis::kAgreement);
}

Task<> ClockKeeper::Run(RpcServer& server) {
  // Without the file, the node merely knows less.
  std::ignore = co_await Try(Recall());
  server.Handle<ReadClock>([this](ReadClock) { return Answer(); });
  co_await Agree();
  while (true) {
    // A restart must not end the trial.
    if (!clock_.OnTrial()) scope_.Spawn(Remember());
    co_await SleepUntil(NextTick(kRound));
    const int64_t machine_ms = WallNow() - clock_.Steady();
    Poll poll = co_await AskOthers(kVotes - 1);
    // The others may have answered just before a step of all clocks.
    if (!ClocksAgree(machine_ms, poll.back().machine_ms)) poll = co_await AskOthers(kVotes - 1);
    Slew(std::move(poll));
    std::ignore = co_await Try(ConsiderStep());
  }
}

Task<> ClockKeeper::Agree() {
  while (true) {
    Poll poll = co_await AskOthers(kAskedAtStart, /*hurry=*/true);
    // A cluster that is being founded has no past to misjudge.
    const bool seems_booted = has_past_ && IsEnough(poll) && HasOnlyMachines(poll);
    if (seems_booted && poll.size() < Voters()) poll = co_await AskOthers(kAskedAtBoot);
    const bool may_boot = !has_past_ || (seems_booted && IsMajority(poll));
    Adopt(std::move(poll), may_boot);
    if (clock_.agreed()) co_return;
    co_await Sleep(seems_booted ? kBootRetry : kRetry);
  }
}

size_t ClockKeeper::Voters() const {
  return std::ranges::count_if(cluster_.view().members, [](const auto& member) {
    return member.second.duty != Duty::kEvicted;
  });
}

// Fewer nodes than a stripe's width cannot write, so waiting for so many delays nothing.
bool ClockKeeper::IsEnough(const Poll& poll) const {
  return poll.size() >= std::min<size_t>(cluster_.settings().code.width(), kVotes);
}

bool ClockKeeper::IsMajority(const Poll& poll) const {
  const size_t alive = std::ranges::count_if(
      cluster_.view().members, [](const auto& member) { return member.second.Alive(); });
  return 2 * poll.size() > std::min(Voters(), kAskedAtBoot + 1) && 2 * alive > Voters();
}

Task<> ClockKeeper::Recall() {
  const Bytes bytes =
      co_await Blocking([disk = disk_] { return disk->OpenToRead(kFile)->Read(0, kKiB); });
  const auto anchor = UnpackVersioned<Anchor>(kAnchorVersion, "the clock file", bytes);
  if (anchor.checksum != anchor.Checksum() || anchor.boot != boot_ ||
      anchor.cluster != cluster_.settings().id) {
    co_return;
  }
  remembered_ms_ = anchor.over_monotonic_ms;
  clock_.SetBooted(anchor.booted_ms);
  clock_.SetBase(anchor.base);
  Move(MonotonicMs() + anchor.over_monotonic_ms - clock_.Steady(), Basis::kEarlierRun);
}

// The file is of no use after a loss of power, so it is not synced.
Task<> ClockKeeper::Remember() {
  Anchor anchor{boot_, cluster_.settings().id, clock_.Steady() - MonotonicMs()};
  if (remembered_ms_ && std::abs(*remembered_ms_ - anchor.over_monotonic_ms) < kAnchorSlackMs) {
    co_return;
  }
  remembered_ms_ = anchor.over_monotonic_ms;
  anchor.booted_ms = clock_.booted_ms();
  anchor.base = clock_.base();
  anchor.checksum = anchor.Checksum();
  const auto written =
      co_await Try(Blocking([disk = disk_, bytes = PackVersioned(kAnchorVersion, anchor)] {
        disk->Remove(kFile);
        disk->Open(kFile, /*create=*/true)->Write(0, bytes);
      }));
  if (!written.ok()) remembered_ms_.reset();
}

Task<ClockReading> ClockKeeper::Answer() const {
  co_return ClockReading{basis_,           clock_.Steady(), WallNow(), clock_.booted_ms(),
                         clock_.OnTrial(), clock_.base()};
}

// The other node read its clocks at some moment of the call. If that allows them to be the same as
// this node's, they are taken to be.
Task<ClockReading> ClockKeeper::Ask(NodeId node) {
  const WallMs sent = clock_.Steady();
  const ClockReading read =
      co_await cluster_.Call(node, ReadClock{}, {Priority::kCommit, kAnswerLimit});
  const WallMs now = clock_.Steady();
  if (now - sent > kAnswerLimit / 1ms) Fail(Fault::kTimeout, "this node was paused");
  const auto nearest = [&](int64_t own, WallMs other) {
    return std::clamp(own, other - std::max(now, sent), other - sent);
  };
  co_return ClockReading{read.basis,
                         nearest(0, read.steady_ms),
                         nearest(WallNow() - now, read.machine_ms),
                         read.booted_ms,
                         read.on_trial,
                         read.base};
}

// Asks the next nodes in id order, as the detector does, so that few connections are added.
Task<ClockKeeper::Poll> ClockKeeper::AskOthers(size_t count, bool hurry) {
  Gather<ClockReading> asking;
  const auto& members = cluster_.view().members;
  auto next = members.upper_bound(cluster_.self());
  for (size_t i = 0; i < members.size() && asking.pending() < count; ++i, ++next) {
    if (next == members.end()) next = members.begin();
    if (next->first != cluster_.self() && next->second.Alive()) asking.Add(0, Ask(next->first));
  }
  Poll poll;
  Instant deadline = kNever;
  while (auto answer = co_await asking.Next(deadline)) {
    if (!answer->result.ok()) continue;
    poll.push_back(*answer->result);
    // A silent node must not hold up one that is starting.
    if (hurry && poll.size() == 2) deadline = Now() + kRetry;
  }
  poll.push_back({basis_, 0, WallNow() - clock_.Steady(), clock_.booted_ms(), clock_.OnTrial(),
                  clock_.base()});
  co_return poll;
}

void ClockKeeper::Adopt(Poll poll, bool may_boot) {
  const bool enough = IsEnough(poll);
  DropSuperseded(poll);
  if (const auto running = SteadyVotes(poll, Basis::kAgreement); !running.empty()) {
    Move(Median(running, 0), Basis::kAgreement);
    clock_.SetBooted(LatestBoot(poll, Basis::kAgreement));
    TakeBase(LatestAt(poll, Median(running, 0)).base);
  } else if (const auto earlier = SteadyVotes(poll, Basis::kEarlierRun); !earlier.empty()) {
    Move(Median(earlier, 0), enough ? Basis::kAgreement : Basis::kEarlierRun);
    clock_.SetBooted(LatestBoot(poll, Basis::kEarlierRun));
    TakeBase(LatestAt(poll, Median(earlier, 0)).base);
  } else {
    // In a tie, the earlier: a time that is too late would expire keys.
    const int64_t machines = Median(MachineVotes(poll), std::numeric_limits<int64_t>::min());
    Move(machines - cluster_.settings().clock_steps_ms,
         enough && may_boot ? Basis::kAgreement : Basis::kMachine);
    if (!clock_.agreed() || !has_past_) return;
    const View& view = cluster_.view();
    clock_.SetBooted(clock_.Steady());
    TakeBase({clock_.Steady(), view.settings.generation, view.LastRevision()});
  }
}

void ClockKeeper::TakeBase(TimeBase base) {
  if (!clock_.base().IsSameAs(base)) remembered_ms_.reset();
  clock_.SetBase(base);
}

void ClockKeeper::Slew(Poll poll) {
  const int64_t steps = cluster_.settings().clock_steps_ms;
  const int64_t machines = Median(MachineVotes(poll), steps);
  DropSuperseded(poll);
  const int64_t others = Median(SteadyVotes(poll, Basis::kAgreement), 0);
  int64_t move = std::clamp(ClocksAgree(machines, steps) ? machines - steps : others,
                            -kSlewPerRoundMs, kSlewPerRoundMs);
  if (!ClocksAgree(others, 0)) {
    // As after the machine was suspended.
    spdlog::warn("this node's time is {} ms from the cluster's, and jumps to it", others);
    move = others;
    // Nothing has confirmed that time yet, so this node's logs must doubt the gap too.
    const auto is_unconfirmed = [others](const ClockReading& reading) {
      return reading.on_trial && ClocksAgree(reading.steady_ms, others);
    };
    clock_.SetBooted(std::ranges::any_of(poll, is_unconfirmed) ? clock_.Steady() + move
                                                               : LatestAt(poll, others).booted_ms);
  }
  TakeBase(LatestAt(poll, others).base);
  if (move != 0) Move(move, Basis::kAgreement);
  clock_.SetMachinesAhead(machines - move);
}

// One node decides for all, and tells them through the settings.
Task<> ClockKeeper::ConsiderStep() {
  const auto last_seen = std::exchange(step_, std::nullopt);
  const View& view = cluster_.view();
  if (const SiteTime own = clock_.Read(); ClocksAgree(own.machines_ms, own.civil_ms)) co_return;
  // Going back needs the settings to stand still.
  if (view.OwnerOf(LogId{0}).node != cluster_.self() || view.settings.IsFrozen()) {
    co_return;
  }
  const std::vector<int64_t> votes = MachineVotes(co_await AskOthers(view.members.size()));
  const int64_t steps = Median(votes, view.settings.clock_steps_ms);
  const size_t in_favour = std::ranges::count_if(votes, std::bind_front(ClocksAgree, steps));
  if (2 * in_favour <= Voters() || ClocksAgree(steps, view.settings.clock_steps_ms)) co_return;

  const bool goes_on = last_seen && ClocksAgree(last_seen->first, steps);
  step_ = {steps, goes_on ? last_seen->second : Now()};
  const std::optional<SiteTime> peer = clock_.Peer();
  if (peer && ClocksAgree(peer->machines_ms, clock_.Civil())) co_return;
  const WallMs date = clock_.Steady() + steps;
  const bool witnessed =
      peer && ClocksAgree(peer->machines_ms, date) && ClocksAgree(peer->civil_ms, date);
  if (Now() - step_->second < (witnessed ? kWitnessedStepWait : kStepWait)) co_return;
  spdlog::warn("most machines' clocks have stepped by {} ms; the cluster's date follows them",
               steps - view.settings.clock_steps_ms);
  co_await UpdateSettings(cluster_.meta(),
                          [steps](Settings& settings) { settings.clock_steps_ms = steps; });
}

}  // namespace harbor
