#include "node/time/clock_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/members/placement/domains.h"
#include "cluster/members/records/tree_shape.h"
#include "core/base/checksum.h"
#include "core/runtime/stages.h"
#include "core/runtime/ticks.h"

namespace harbor {
namespace {

using Basis = ClockReading::Basis;

constexpr Duration kRound = 1s;
constexpr Duration kRetry = 50ms;
// A slower answer says too little about the time.
constexpr Duration kAnswerLimit = 800ms;
constexpr Duration kRounding = 2us;
constexpr size_t kVotes = 5;
constexpr size_t kAskedAtStart = 8;
// In a larger cluster they stand for all, since ids are checksums.
constexpr size_t kAskedAtBoot = 32;
constexpr Duration kBootRetry = 200ms;
// How long a step must last: if another site has that date already, and otherwise.
constexpr Duration kWitnessedStepWait = 2s;
constexpr Duration kStepWait = 30s;

// Each level adds a round trip to the error, so the tree is flat.
constexpr NodeTreeShape kTree{.roots = 1, .fanout = 64};
// If its parent is silent, a node tries those after it.
constexpr size_t kParentsTried = 8;
// A node whose error is larger asks again at once, since its writes would wait.
constexpr Duration kSmallError = 2ms;
constexpr int kTriesPerRound = 3;
// A new ruler costs each log a term, so a node that has lost its parents waits so long for them.
constexpr Duration kHandover = 5s;
// A gap costs far more, so one that cannot be the ruler waits this long for any that can.
constexpr Duration kDeference = 30s;
constexpr Duration kRememberInterval = 10s;

// The latest steady clock that the site began. Nodes that start together would otherwise each begin
// one. That would be safe, but every change of clock leaves a gap in the logs.
struct Founding {
  TimeBase base;
  NodeId node{};
  Incarnation incarnation{};
  HARBOR_FIELDS(base, node, incarnation);
};

constexpr const char* kFile = "clock";
constexpr uint8_t kAnchorVersion = 1;
// A recalled fix claims this error, so that it gives way.
constexpr Duration kRecalledError = 101ms;

struct Anchor {
  std::string boot;
  ClusterId cluster{};
  int64_t over_monotonic_ms = 0;
  uint32_t checksum = 0;
  WallMs booted_ms = 0;  // Only 0.3.0 wrote it.
  TimeBase base;
  RulerChart chart;  // Releases before 0.4.0 wrote none.

  // A file of an earlier release, which ends sooner, has the same sum as one with 0 there.
  uint32_t Checksum() const {
    uint32_t sum = Crc32c(Pack(std::tuple(boot, cluster, over_monotonic_ms, uint32_t{0})));
    if (booted_ms != 0) sum ^= Crc32c(Pack(booted_ms));
    if (base.taken_ms != 0) {
      sum ^= Crc32c(Pack(std::tuple(base.taken_ms, base.generation, base.revision)));
    }
    if (base.id != 0) sum ^= Crc32c(Pack(base.id));
    if (chart.ruler != RulerId{}) sum ^= Crc32c(Pack(chart));
    return sum;
  }
  HARBOR_FIELDS(boot, cluster, over_monotonic_ms, checksum, booted_ms, base, chart);
};

size_t CountMachines(const View& view, bool (*counts)(const Member&)) {
  MachineCount machines;
  for (const auto& [id, member] : view.members) {
    if (counts(member)) machines.Add(member);
  }
  return machines.count();
}

Duration OverMonotonic(WallMs now_ms) { return 1ms * now_ms - Now().time_since_epoch(); }

uint64_t NewClockId() { return Random() | 1; }

// The steady time that makes the date this far ahead of the present steady time.
SteadyFix FixByMachines(const ClusterClock& clock, int64_t machines_ms, int64_t steps_ms) {
  const Duration steady = 1ms * (clock.Steady() + machines_ms - steps_ms);
  return {.over_monotonic = steady - Now().time_since_epoch(), .at = Now()};
}

bool AreClose(const SteadyFix& one, const SteadyFix& other) {
  return ClocksAgree((one.over_monotonic - other.over_monotonic) / 1ms, 0);
}

}  // namespace

ClockKeeper::ClockKeeper(Cluster& cluster, RpcServer& server, std::shared_ptr<Disk> disk,
                         std::string boot, std::function<bool()> is_synchronized)
    : cluster_(cluster),
      clock_(cluster.clock()),
      disk_(std::move(disk)),
      boot_(std::move(boot)),
      ntp_(disk_, boot_, std::move(is_synchronized)) {
  // No lead is valid under this base.
  Take({.base = {.id = NewClockId()}, .fix = FixByMachines(clock_, 0, 0)}, Basis::kMachine);
  scope_.Spawn(Run(server));
}

void ClockKeeper::Take(const Sample& sample, Basis basis) {
  const RulerId ruler = clock_.chart().ruler;
  if (basis == Basis::kMachine || !clock_.base().IsSameAs(sample.base) ||
      !AreClose(sample.fix, clock_.fix())) {
    remembered_.reset();
    clock_.chart() = sample.chart;
  } else if (sample.fix.ruler != RulerId{}) {
    VouchedChart().Follow(sample.chart);
  }
  basis_ = basis;
  holder_ = sample.holder;
  clock_.Set(sample.base, sample.fix, basis == Basis::kAgreement);
  // Logs are about to name the new ruler, so a restart should not forget it.
  if (basis == Basis::kAgreement && clock_.chart().ruler != ruler) {
    remembered_.reset();
    scope_.Spawn(Remember());
  }
}

// A ruler is sure of its own time, even if it has just woken.
RulerChart& ClockKeeper::VouchedChart() {
  if (IsRuler()) clock_.chart().Rule(clock_.ruler(), clock_.fix().over_monotonic, Now());
  return clock_.chart();
}

// Nodes that were out of reach while the others booted have an earlier clock, which gives way.
ClockKeeper::Poll ClockKeeper::OfBestClock(Poll poll) {
  const Sample best = std::ranges::max(poll, {}, [](const Sample& sample) {
    return std::tuple(sample.basis, sample.base.generation, sample.base.revision, sample.base.id);
  });
  std::erase_if(poll, [&best](const Sample& other) {
    return other.basis != best.basis || !other.base.IsSameAs(best.base);
  });
  return poll;
}

// At most. It is measured against the ruler's lower bound, which a slow answer does not move.
int64_t ClockKeeper::MachineAheadMs(const Sample& sample) const {
  return std::chrono::ceil<std::chrono::milliseconds>(sample.machine - bounds().least()) / 1ms;
}

void ClockKeeper::NoteMachines(const Poll& poll) {
  const int64_t most_ms = MostMachines(poll, clock_.DateLeadMs());
  clock_.SetMachinesAhead({most_ms - bounds().width() / 1ms, most_ms});
  NoteNtp(poll);
}

// Half of the votes can keep MostMachines where it was.
void ClockKeeper::NoteNtp(const Poll& poll) {
  const size_t awaiting = std::ranges::count_if(poll, &Sample::awaits_ntp);
  clock_.SetAwaitsNtp(2 * awaiting >= poll.size());
}

// Of two in the middle, the nearer to `in_a_tie`: half of the votes move nothing.
int64_t ClockKeeper::MostMachines(const Poll& poll, int64_t in_a_tie) const {
  std::vector<int64_t> votes;
  std::ranges::transform(poll, std::back_inserter(votes),
                         std::bind_front(&ClockKeeper::MachineAheadMs, this));
  std::ranges::sort(votes);
  return std::clamp(in_a_tie, votes[(votes.size() - 1) / 2], votes[votes.size() / 2]);
}

// By steady time. Of two in the middle, the nearer to this node's.
ClockKeeper::Sample ClockKeeper::Middle(Poll poll) const {
  std::ranges::sort(poll, {}, [](const Sample& sample) { return sample.fix.over_monotonic; });
  return std::ranges::min(poll[(poll.size() - 1) / 2], poll[poll.size() / 2], {},
                          [own = clock_.fix().over_monotonic](const Sample& sample) {
                            return std::chrono::abs(sample.fix.over_monotonic - own);
                          });
}

Task<> ClockKeeper::Run(RpcServer& server) {
  // Without the file, the node merely knows less.
  std::ignore = co_await Try(Recall());
  co_await ntp_.Recall();
  server.Handle<ReadClock>([this](ReadClock) { return Answer(); });
  co_await Agree();
  scope_.Spawn(KeepInStep());
  while (true) {
    scope_.Spawn(Remember());
    scope_.Spawn(ntp_.Remember());
    NoteStage("clock_error", clock_.Error());
    co_await SleepUntil(NextTick(kRound));
    CheckAgainst(co_await AskOthers(kVotes - 1));
    std::ignore = co_await Try(ConsiderStep());
  }
}

Task<> ClockKeeper::Agree() {
  const auto has_only_machines = [](const Poll& poll) {
    return std::ranges::all_of(poll, [](auto& sample) { return sample.basis == Basis::kMachine; });
  };
  while (true) {
    Poll poll = co_await AskOthers(kAskedAtStart, /*hurry=*/true);
    // A cluster that is being founded has no past to misjudge.
    const bool seems_booted = has_past_ && IsEnough(poll) && has_only_machines(poll);
    if (seems_booted && poll.size() < Voters()) poll = co_await AskOthers(kAskedAtBoot);
    const bool enough = IsEnough(poll);
    NoteNtp(poll);
    if (has_only_machines(poll)) {
      const int64_t machines_ms = MostMachines(poll, std::numeric_limits<int64_t>::min());
      Take({.base = clock_.base(),
            .fix = FixByMachines(clock_, machines_ms, cluster_.settings().clock_steps_ms)},
           Basis::kMachine);
      if (enough && (!has_past_ || (seems_booted && IsMajority(poll)))) {
        std::ignore = co_await Try(Found());
      }
    } else {
      const Sample best = Middle(OfBestClock(poll));
      Take(best, enough ? Basis::kAgreement : best.basis);
      // The settings leave out steps of under a second.
      if (best.date_lead_ms) clock_.SetDateLead(*best.date_lead_ms);
      if (enough) NoteMachines(poll);
    }
    if (clock_.agreed()) co_return;
    co_await Sleep(seems_booted ? kBootRetry : kRetry);
  }
}

Task<> ClockKeeper::Found() {
  MetaStore::Outcome outcome = co_await cluster_.Commit({.get = {ClockKey()}});
  if (co_await HeedFounder(outcome.got[0])) co_return;
  const View& view = cluster_.view();
  const Member* self = view.Find(cluster_.self());
  if (self == nullptr) co_return;
  const Founding founding{
      {clock_.Steady(), view.settings.generation, view.LastRevision(), NewClockId()},
      cluster_.self(),
      self->incarnation};
  outcome = co_await cluster_.Commit({.expect = {{ClockKey(), outcome.got[0].revision}},
                                      .put = {{ClockKey(), PackMeta(founding)}},
                                      .get = {ClockKey()}});
  if (!outcome.applied) {
    co_await HeedFounder(outcome.got[0]);
    co_return;
  }
  Take({.base = founding.base, .fix = {clock_.fix().over_monotonic, {}, Now()}}, Basis::kAgreement);
}

// Takes the time from the node that began the latest clock. Yields false if that one is gone.
Task<bool> ClockKeeper::HeedFounder(MetaStore::Record record) {
  if (record.revision == 0 || record.check == MetaStore::Check::kFailed) co_return false;
  const auto last = UnpackMeta<Founding>(record.value);
  const View& view = cluster_.view();
  if (last.node == cluster_.self() || last.base.generation != view.settings.generation) {
    co_return false;
  }
  if (clock_.agreed() && last.base.IsSameAs(clock_.base())) co_return false;
  const bool may_run =
      cluster_.StillRuns(last.node, last.incarnation) || view.LastRevision() < last.base.revision;
  if (!may_run) co_return false;
  const Sample sample = co_await Ask(last.node);
  if (sample.basis == Basis::kAgreement) Take(sample, Basis::kAgreement);
  co_return true;
}

size_t ClockKeeper::Voters() const {
  return CountMachines(cluster_.view(),
                       [](const Member& one) { return one.duty != Duty::kEvicted; });
}

// Fewer nodes than a stripe's width cannot write, so waiting for so many delays nothing.
bool ClockKeeper::IsEnough(const Poll& poll) const {
  return poll.size() >= std::min<size_t>(cluster_.settings().code.width(), kVotes);
}

bool ClockKeeper::IsMajority(const Poll& poll) const {
  const size_t alive =
      CountMachines(cluster_.view(), [](const Member& one) { return one.Alive(); });
  return 2 * poll.size() > std::min(Voters(), kAskedAtBoot + 1) && 2 * alive > Voters();
}

Task<> ClockKeeper::Recall() {
  const Bytes bytes =
      co_await Blocking([disk = disk_] { return disk->OpenToRead(kFile)->Read(0, 4 * kKiB); });
  const auto anchor = UnpackVersioned<Anchor>(kAnchorVersion, "the clock file", bytes);
  if (anchor.checksum != anchor.Checksum() || anchor.boot != boot_ ||
      anchor.cluster != cluster_.settings().id) {
    co_return;
  }
  SteadyFix fix{1ms * anchor.over_monotonic_ms, kRecalledError, Now()};
  if (const RulerChart& chart = anchor.chart; chart.ruler != RulerId{}) {
    fix = {chart.own.least(), kRecalledError + chart.own.width(), chart.own.at(), chart.ruler};
  }
  Take({.base = anchor.base, .fix = fix, .chart = anchor.chart}, Basis::kEarlierRun);
}

// The file is of no use after a loss of power, so it is not synced.
Task<> ClockKeeper::Remember() {
  const Mutex::Guard writing = co_await writing_.Lock();
  if (remembered_ && std::chrono::abs(remembered_->least() - bounds().least()) < kSmallError / 2 &&
      remembered_->width() < bounds().width() + kSmallError &&
      bounds().at() < remembered_->at() + kRememberInterval) {
    co_return;
  }
  remembered_ = bounds();
  Anchor anchor{.boot = boot_,
                .cluster = cluster_.settings().id,
                .over_monotonic_ms = bounds().least() / 1ms,
                .base = clock_.base(),
                .chart = clock_.chart()};
  anchor.checksum = anchor.Checksum();
  const auto written =
      co_await Try(Blocking([disk = disk_, bytes = PackVersioned(kAnchorVersion, anchor)] {
        // In place if it can, so that a kill at any moment leaves a file.
        if (disk->Open(kFile, /*create=*/true)->Size() > bytes.size()) disk->Remove(kFile);
        disk->Open(kFile, /*create=*/true)->Write(0, bytes);
      }));
  if (!written.ok()) remembered_.reset();
}

Task<ClockReading> ClockKeeper::Answer() {
  // Asked first, so that it never vouches for a reading from before the clock was set.
  const bool awaits_ntp = ntp_.Awaits();
  co_return ClockReading{basis_,
                         clock_.base(),
                         clock_.FineSteady() / 1us,
                         clock_.Error() / 1us,
                         WallNow(),
                         Holder(),
                         VouchedChart(),
                         Now().time_since_epoch() / 1us,
                         defers_,
                         awaits_ntp,
                         clock_.DateLeadMs()};
}

// The other node read its clocks at some moment of the call. If that allows its machine's clock to
// be the same as this one's, it is taken to be.
Task<ClockKeeper::Sample> ClockKeeper::Ask(NodeId node) {
  const Instant sent = Now();
  const ClockReading read =
      co_await cluster_.Call(node, ReadClock{}, {Priority::kCommit, kAnswerLimit});
  const Duration trip = Now() - sent;
  if (trip > kAnswerLimit) Fail(Fault::kTimeout, "this node was paused");
  const SteadyFix fix{.over_monotonic = 1us * read.steady_us - (sent + trip / 2).time_since_epoch(),
                      .error = 1us * read.error_us + trip / 2,
                      .at = sent,
                      .ruler = read.chart.ruler};
  const WallMs machine_ms =
      std::clamp(WallNow(), read.machine_ms, read.machine_ms + trip / 1ms + 1);
  const Duration most_ahead = 1us * read.monotonic_us - sent.time_since_epoch();
  co_return Sample{read.basis,
                   read.base,
                   fix,
                   read.chart.SeenFrom(most_ahead - trip - kRounding, most_ahead + kRounding),
                   OverMonotonic(machine_ms),
                   read.holder,
                   read.defers,
                   read.awaits_ntp.value_or(false),
                   read.date_lead_ms};
}

// Asks the next nodes in id order, as the detector does, so that few connections are added.
// A machine has one clock, and so one vote.
Task<ClockKeeper::Poll> ClockKeeper::AskOthers(size_t count, bool hurry) {
  Gather<Sample> asking;
  const auto& members = cluster_.view().members;
  MachineCount asked;
  if (const Member* self = cluster_.view().Find(cluster_.self())) asked.Add(*self);
  auto next = members.upper_bound(cluster_.self());
  for (size_t i = 0; i < members.size() && asking.pending() < count; ++i, ++next) {
    if (next == members.end()) next = members.begin();
    if (next->first != cluster_.self() && next->second.Alive() && asked.Add(next->second)) {
      asking.Add(0, Ask(next->first));
    }
  }
  Poll poll;
  Instant deadline = kNever;
  while (auto answer = co_await asking.Next(deadline)) {
    if (!answer->result.ok()) continue;
    poll.push_back(*answer->result);
    // This node may come to own a log that the other's ruler has timed.
    if (HasTime(poll.back())) VouchedChart().Hear(poll.back().chart);
    // A silent node must not hold up one that is starting.
    if (hurry && poll.size() == 2) deadline = Now() + kRetry;
  }
  const bool awaits_ntp = ntp_.Awaits();
  poll.push_back({.basis = basis_,
                  .base = clock_.base(),
                  .fix = clock_.fix(),
                  .chart = clock_.chart(),
                  .machine = OverMonotonic(WallNow()),
                  .holder = Holder(),
                  .awaits_ntp = awaits_ntp});
  co_return poll;
}

void ClockKeeper::CheckAgainst(const Poll& poll) {
  const Sample others = Middle(OfBestClock(poll));
  if (others.base.IsSameAs(clock_.base()) && AreClose(others.fix, clock_.fix())) {
    return NoteMachines(poll);
  }
  // As after the machine was suspended, or out of reach while the others booted.
  spdlog::warn("this node's time is {} ms from the cluster's, and jumps to it",
               (others.fix.over_monotonic - clock_.fix().over_monotonic) / 1ms);
  Take(others, Basis::kAgreement);
}

Task<> ClockKeeper::KeepInStep() {
  for (Instant followed_at = Now();;) {
    const bool leads = co_await FollowParent() && !co_await FollowHolder();
    if (!leads) followed_at = Now();
    defers_ = leads && !bounds().AreClose();
    if (defers_) co_await Sharpen();
    if (defers_ && Now() >= followed_at + kDeference) std::ignore = co_await Try(FoundAgain());
    const bool is_due = Now() >= followed_at + kHandover || clock_.Error() > kSmallError;
    if (bounds().AreClose() && (IsRuler() || (leads && is_due && !defers_))) {
      defers_ = false;
      // It is its own ruler, so it has no error while it stays so.
      const Duration offset = IsRuler() ? clock_.fix().over_monotonic : bounds().least();
      Take({.base = clock_.base(), .fix = {offset, {}, Now() + 2 * kRound}}, Basis::kAgreement);
    }
    // Children that asked together would wait for each other, and that counts as error.
    co_await Sleep(kRound / 2 + Duration(Random() % kRound.count()));
  }
}

bool ClockKeeper::HasTime(const Sample& sample) const {
  return sample.basis == Basis::kAgreement && sample.base.IsSameAs(clock_.base()) &&
         AreClose(sample.fix, clock_.fix());
}

// A fellow may answer quickly, or know of a ruler.
Task<> ClockKeeper::Sharpen() {
  Poll poll = co_await AskOthers(kAskedAtStart);
  poll.pop_back();
  for (const Sample& sample : poll) {
    if (HasTime(sample) && !sample.defers && sample.holder != NodeId{} &&
        sample.chart.own.at() >= bounds().at()) {
      holder_ = sample.holder;
    }
  }
}

// A guess would not do: a node that knows better may return, and put the time ahead.
Task<> ClockKeeper::FoundAgain() {
  if (!IsMajority(co_await AskOthers(kAskedAtBoot)) || bounds().AreClose()) co_return;
  spdlog::warn("no node that answers is sure of the site's time, so a new steady clock begins");
  co_await Found();
}

Task<bool> ClockKeeper::FollowParent() {
  // A slow node answers late, which would make its children's writes wait.
  const bool is_slow = cluster_.Slow(cluster_.self());
  std::vector<NodeId> before;
  for (const auto& [id, member] : cluster_.view().members) {
    if (id == cluster_.self() && member.Alive() && !is_slow) break;
    if (id != cluster_.self() && member.Alive() && !cluster_.Slow(id)) before.push_back(id);
  }
  const size_t parent = kTree.Parent(before.size()).value_or(0);
  for (size_t i = parent; i < std::min(before.size(), parent + kParentsTried); ++i) {
    if (co_await Follow(before[i])) co_return false;
  }
  co_return before.size() <= kParentsTried;
}

NodeId ClockKeeper::Holder() const {
  if (IsRuler()) return cluster_.self();
  return holder_ != cluster_.self() ? holder_ : NodeId{};
}

// The ruler stays where it is while that node answers, whoever has joined since. Yields whether it
// is still there.
Task<bool> ClockKeeper::FollowHolder() {
  const NodeId holder = Holder();
  const Member* member = cluster_.view().Find(holder);
  if (IsRuler() || member == nullptr || !member->Alive()) co_return false;
  if (cluster_.Slow(holder) && bounds().AreClose()) co_return false;
  co_return co_await Follow(holder) && Holder() == holder;
}

// Yields whether that node has the site's time.
Task<bool> ClockKeeper::Follow(NodeId node) {
  for (int tries = 0; tries < kTriesPerRound; ++tries) {
    Result<Sample> sample = co_await Try(Ask(node));
    if (sample.ok() && sample->basis == Basis::kAgreement &&
        !sample->base.IsSameAs(clock_.base()) && clock_.base().IsBefore(sample->base)) {
      Take(*sample, Basis::kAgreement);
    }
    if (!sample.ok() || !HasTime(*sample) || sample->defers) co_return tries > 0;
    const Duration apart =
        std::chrono::abs(sample->fix.over_monotonic - clock_.fix().over_monotonic);
    const Duration error = sample->fix.ErrorNow();
    const bool is_better =
        !IsRuler() && (error <= clock_.Error() || apart > error + clock_.Error());
    if (is_better || sample->fix.ruler != clock_.ruler()) {
      Take(*sample, Basis::kAgreement);
    } else {
      clock_.chart().Follow(sample->chart);
    }
    holder_ = sample->holder;
    if (clock_.Error() <= kSmallError) break;
  }
  co_return true;
}

// One node decides for all, and tells them through the settings.
Task<> ClockKeeper::ConsiderStep() {
  const auto last_seen = std::exchange(step_, std::nullopt);
  const View& view = cluster_.view();
  // Not by this node's date, or small steps could add up unrecorded.
  const auto fits_settings = [&](WallMs date_ms) {
    return ClocksAgree(date_ms, clock_.Steady() + view.settings.clock_steps_ms);
  };
  if (fits_settings(clock_.Read().machines_ms)) co_return;
  // Going back needs the settings to stand still.
  if (view.OwnerOf(LogId{0}).node != cluster_.self() || view.settings.IsFrozen()) {
    co_return;
  }
  const Poll poll = co_await AskOthers(view.members.size());
  const int64_t steps = MostMachines(poll, view.settings.clock_steps_ms);
  const size_t in_favour =
      std::ranges::count_if(poll, std::bind_front(ClocksAgree, steps),
                            std::bind_front(&ClockKeeper::MachineAheadMs, this));
  if (2 * in_favour <= Voters() || ClocksAgree(steps, view.settings.clock_steps_ms)) co_return;

  const bool goes_on = last_seen && ClocksAgree(last_seen->first, steps);
  step_ = {steps, goes_on ? last_seen->second : Now()};
  const std::optional<SiteTime> peer = clock_.Peer();
  if (peer && fits_settings(peer->machines_ms)) co_return;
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
