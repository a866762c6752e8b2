#include "node/health/health_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "cluster/members/placement/health.h"
#include "cluster/members/placement/landing_streams.h"
#include "core/runtime/promise.h"
#include "core/runtime/ticks.h"
#include "storage/blocks/disk_probe.h"

namespace harbor {
namespace {

// A starved CPU delays commits and calls too, so it comes first.
constexpr std::array kSymptoms = {Symptom::kCpu, Symptom::kDisk, Symptom::kNetwork};
constexpr Duration kSamplePeriod = 250ms;
constexpr Duration kALittleLate = 2ms;
// A fifth of a second of a busy log's writes.
constexpr size_t kBacklogBytes = 256 * kKiB;
constexpr Duration kBacklogLag = 500ms;
// Ten times what a loop waits on a machine with cores to spare.
constexpr Duration kStarvedWait = 2ms;
constexpr Duration kIdleProbeGap = 2s;
constexpr size_t kDoubtPeriods = 2;
constexpr size_t kIdleProbeBytes = 512;
constexpr Duration kFailedProbe = 1min;

constexpr size_t kFellows = 7;
constexpr size_t kFewestFellows = 3;
// In a large site, each change of the view would shift all the fellows, at a handshake each.
constexpr size_t kManyNodes = 64;
constexpr Duration kKeepFellows = 1min;
// If its fellows are late too, all nodes may be, and their questions make them later.
constexpr Duration kRestAmongTheLate = 1s;
constexpr CallOptions kAskOptions{Priority::kCommit, 5s};
constexpr Duration kStragglerWait = 100ms;

// A returning node is warm after so many quick periods, or twice as many that do not stand out.
constexpr size_t kWarmPeriods = 4;

// A node that is short of CPU, bytes or operations a second is as quick as any while it is idle.
constexpr size_t kRehearsalBytes = 256 * kKiB;
constexpr int kRehearsalSteps = 32;
constexpr Duration kLongestRehearsal = 500ms;
constexpr Duration kFastStep = 2ms;  // Enough for any load, whatever other nodes can do.
constexpr int kRehearsalFactor = 2;
constexpr int kPassesInARow = 2;
constexpr Duration kFirstRehearsalGap = 5s;
constexpr Duration kLongestRehearsalGap = 1min;
// A node may pass and yet fail under load. It then stays away twice as long each time.
constexpr Duration kShortestRest = 5s;
constexpr Duration kLongestRest = 30min;
constexpr Duration kRelapseWithin = 5min;

template <class T>
Task<T> Ready(T value) {
  co_return value;
}

}  // namespace

HealthWatch::HealthWatch(Cluster& cluster, RpcServer& server, Pulse& pulse,
                         const Detector& detector, BlockStore& store,
                         const Surroundings& surroundings, std::function<Duration()> lag,
                         std::function<bool(LogId)> serves, const CoreOptions& options)
    : cluster_(cluster),
      pulse_(pulse),
      detector_(detector),
      store_(store),
      surroundings_(surroundings),
      lag_(std::move(lag)),
      serves_(std::move(serves)),
      options_(options),
      speed_(cluster, server, surroundings.measure_speed) {
  server.Handle<GetDelays>([this](GetDelays question) {
    if (question.doubts_disk) disk_compared_until_ = Now() + kIdleProbeGap;
    return Ready(Report());
  });
  server.Handle<Precedent>([this](Precedent precedent) {
    precedents_.Receive(precedent, Now());
    return Ready(Empty{});
  });
  server.Handle<EchoBytes>([](EchoBytes echo) { return Ready(std::move(echo.bytes)); });
  server.Handle<Rehearse>([this](Rehearse) { return RehearseHere(); });
  scope_.Spawn(TakeSamples());
}

Duration HealthWatch::FloorOf(Symptom symptom) const {
  return symptom == Symptom::kDisk ? options_.blocks.slow_disk : options_.detector.slow_node;
}

Task<> HealthWatch::TakeSamples() {
  pulse_.Take();
  Duration late_before{};
  Duration used = surroundings_.cpu_time();
  Duration queued = surroundings_.time_queued();
  uint64_t appended = store_.bytes_appended();
  while (true) {
    co_await SleepUntil(NextTick(kSamplePeriod));
    const Pulse::Delays loop = pulse_.Take();
    delays_.Add(Symptom::kCpu, loop.starved);
    delays_.core_waits.Add(surroundings_.take_core_wait());
    const Duration used_before = std::exchange(used, surroundings_.cpu_time());
    const Duration queued_before = std::exchange(queued, surroundings_.time_queued());
    const uint64_t appended_before = std::exchange(appended, store_.bytes_appended());
    delays_.work.cpu.Add(used - used_before);
    delays_.work.turns.Add(loop.busy);
    delays_.work.writes.Add(kFastStep * (appended - appended_before) / kRehearsalBytes);
    delays_.work.queued.Add(queued - queued_before);
    may_be_slowed_ = loop.late >= kALittleLate && used - used_before >= kSamplePeriod / 10;
    delays_.AddBacklog(HasBacklog());
    // Answers wait for this node's loop too, and the latest may have come in the period before.
    const Duration own = std::max(loop.late, std::exchange(late_before, loop.late));
    delays_.Add(Symptom::kNetwork, std::max(detector_.lateness() - own, Duration{}));
    const std::optional<Duration> wait = TakeDiskWait();
    delays_.Add(Symptom::kDisk, wait ? std::max(*wait - loop.late, Duration{}) : Samples::kNone);
    precedents_.Review(Now());
    TellHeirs();
    sampled_.Notify();
  }
}

Delays HealthWatch::Report() const {
  Delays delays = delays_;
  delays.cpu_quota_us = std::llround(surroundings_.cpu_quota().value_or(0) * (kSamplePeriod / 1us));
  for (uint32_t log = 0; log < cluster_.view().log_count() && !delays.opens_logs; ++log) {
    delays.opens_logs =
        cluster_.view().OwnerOf(LogId{log}).node == cluster_.self() && !serves_(LogId{log});
  }
  return delays;
}

void HealthWatch::TellHeirs() {
  const std::vector<LogId> owned_before = std::exchange(owned_, {});
  const std::optional<Precedent> bequest = precedents_.Bequest();
  if (!bequest) return;
  const auto owner_of = [this](LogId log) { return cluster_.view().OwnerOf(log).node; };
  for (const LogId log : owned_before) {
    if (owner_of(log) == cluster_.self()) continue;
    // A call is sent at once. If it is lost, the log may move once more.
    std::ignore = cluster_.Call(owner_of(log), *bequest, {Priority::kCommit});
  }
  for (const LogId log : AllLogs(cluster_.view())) {
    if (owner_of(log) == cluster_.self()) owned_.push_back(log);
  }
}

bool HealthWatch::saturated() const {
  return delays_.Saturated(4, 8) || delays_.core_waits.Reached(2, 8) >= kStarvedWait;
}

// A standby's backlog waits at its source.
bool HealthWatch::HasBacklog() const {
  const bool lags = cluster_.settings().TakesEntries() && lag_() >= kBacklogLag;
  return lags || surroundings_.backlog() >= kBacklogBytes;
}

// A disk with no commits is probed: seldom, unless there is reason to doubt it.
std::optional<Duration> HealthWatch::TakeDiskWait() {
  const std::optional<Duration> of_commits = store_.TakeLongestCommitWait();
  std::optional<Duration> wait = std::max(of_commits, std::exchange(probed_, std::nullopt));
  if (probing_since_) wait = std::max(wait, std::optional(Now() - *probing_since_));
  if (wait) disk_sampled_ = Now();
  // Probes fill the periods between rare commits, which would otherwise be too few to stand out.
  const Duration lately =
      std::max(wait.value_or(0s), delays_.Reached(Symptom::kDisk, 1, kDoubtPeriods));
  const bool doubted = Self().warming || Now() < disk_compared_until_ ||
                       (!Self().slow && lately >= FloorOf(Symptom::kDisk));
  if (!of_commits && !probing_since_ && (doubted || Now() >= disk_sampled_ + kIdleProbeGap)) {
    scope_.Spawn(ProbeIdleDisk());
  }
  return wait;
}

Task<> HealthWatch::ProbeIdleDisk() {
  const Instant start = probing_since_.emplace(Now());
  const Result<> written = co_await Try(ProbeDisk(surroundings_.disk, Noise(kIdleProbeBytes)));
  probed_ = written.Is(Fault::kIo) ? kFailedProbe : Now() - start;
  probing_since_.reset();
}

// The same each time, so that asking needs no new connections, and spread round the ring.
std::vector<NodeId> HealthWatch::PickFellows() {
  std::vector<NodeId> others;
  for (const auto& [id, member] : cluster_.view().members) {
    if (id != cluster_.self() && member.TakesWork() && !member.slow) others.push_back(id);
  }
  // Beside idle nodes, any busy one would stand out.
  std::set<NodeId> owners;
  for (uint32_t log = 0; log < cluster_.view().log_count(); ++log) {
    owners.insert(cluster_.view().OwnerOf(LogId{log}).node);
  }
  std::vector<NodeId> busy;
  std::ranges::set_intersection(others, owners, std::back_inserter(busy));
  if (busy.size() >= kFewestFellows) others = std::move(busy);
  const auto still_fits = [&others](NodeId id) { return std::ranges::binary_search(others, id); };
  if (cluster_.view().members.size() > kManyNodes && fellows_.size() == kFellows &&
      Now() < picked_at_ + kKeepFellows && std::ranges::all_of(fellows_, still_fits)) {
    return fellows_;
  }
  const size_t first = std::ranges::lower_bound(others, cluster_.self()) - others.begin();
  const size_t count = std::min(kFellows, others.size());
  fellows_.clear();
  picked_at_ = Now();
  for (size_t i = 0; i < count; ++i) {
    fellows_.push_back(others[(first + i * others.size() / count) % others.size()]);
  }
  return fellows_;
}

Task<HealthWatch::Fellows> HealthWatch::AskFellows(GetDelays question) {
  const Instant start = asked_at_ = Now();
  Gather<Delays> answers;
  for (const NodeId fellow : PickFellows()) {
    answers.Add(answers.pending(), cluster_.Call(fellow, question, kAskOptions));
  }
  Fellows fellows{.delays = std::vector<FellowDelays>(answers.pending())};
  Instant give_up = kNever;
  while (auto answer = co_await answers.Next(give_up)) {
    if (answer->result.ok()) fellows.delays[answer->tag] = std::move(*answer->result);
    if (give_up != kNever || 2 * answers.pending() > fellows.delays.size()) continue;
    fellows.round_trip = Now() - start;
    give_up = Now() + kStragglerWait;
  }
  co_return fellows;
}

Task<std::optional<Symptom>> HealthWatch::Find(Test test) {
  // As it is now, since what the fellows tell is no newer.
  const Delays own = delays_;
  GetDelays question;
  if (test(Symptom::kDisk, FloorOf(Symptom::kDisk), own, {})) question.doubts_disk = true;
  std::optional<Fellows> fellows;
  for (const Symptom symptom : kSymptoms) {
    const Duration floor = FloorOf(symptom);
    if (!test(symptom, floor, own, {}) || precedents_.Excuses(symptom, Now())) continue;
    if (!fellows) fellows = co_await AskFellows(question);
    // The few nodes that this one pings may be the slow ones.
    if (symptom == Symptom::kNetwork && fellows->round_trip < floor) continue;
    if (!fellows->delays.empty() && test(symptom, floor, own, fellows->delays)) co_return symptom;
  }
  co_return std::nullopt;
}

Task<> HealthWatch::Run() {
  Duration rest = kShortestRest;
  Instant on_trial_until{};
  while (true) {
    while (!Self().slow) {
      co_await FirstOf(AwaitSlowness(), AwaitLowSpeed(), WarmUp());
    }
    rest = Now() < on_trial_until ? std::min(2 * rest, kLongestRest) : kShortestRest;
    co_await FirstOf(AwaitRecovery(rest), UntilOneTooMany());
    // What it was shunned for must not count again.
    delays_ = {};
    precedents_.NoteRecovered();
    co_await Publish(std::nullopt);
    spdlog::info("this node is no longer shunned");
    on_trial_until = Now() + kRelapseWithin;
  }
}

Task<> HealthWatch::AwaitSlowness() {
  const View& view = cluster_.view();
  while (true) {
    co_await sampled_.Wait();
    if (CountShunned(view) >= MostShunned(view)) continue;
    const Instant began = Now();
    const std::optional<Symptom> symptom = co_await Find(StandsOut);
    if (symptom) co_return co_await ShunIfThereIsRoom(*symptom);
    if (asked_at_ >= began && view.members.size() > kManyNodes) co_await Sleep(kRestAmongTheLate);
  }
}

Task<> HealthWatch::AwaitLowSpeed() {
  do {
    co_await sampled_.Wait();
  } while (!may_be_slowed_ || !co_await speed_.KeepsBeingSlow([this] { return PickFellows(); }));
  co_await ShunIfThereIsRoom(Symptom::kCpu);
}

Task<> HealthWatch::ShunIfThereIsRoom(Symptom symptom) {
  if (CountShunned(cluster_.view()) >= MostShunned(cluster_.view())) co_return;
  spdlog::warn(
      "this node is shunned: its {} is far slower than other nodes', and keeps it {} ms late",
      NameOf(symptom), LevelOf(symptom, delays_) / 1ms);
  precedents_.NoteShunned(symptom);
  // So that it notes its logs before they leave.
  TellHeirs();
  co_await Publish(symptom);
}

Task<> HealthWatch::WarmUp() {
  const auto is_quick = [this](Symptom symptom) {
    return delays_.Reached(symptom, 1, kWarmPeriods) < FloorOf(symptom);
  };
  size_t periods = 0;
  while (periods <= (std::ranges::all_of(kSymptoms, is_quick) ? 1 : 2) * kWarmPeriods) {
    co_await sampled_.Wait();
    periods = Self().warming && Self().up ? periods + 1 : 0;
  }
  co_await Publish(std::nullopt);
}

// Its work has left by now, and to learn from that again would cost the same lag again.
Task<> HealthWatch::AwaitRecovery(Duration rest) {
  const Test lingers = [](Symptom symptom, Duration floor, const Delays& own,
                          std::span<const FellowDelays> fellows) {
    // An idle disk gives few samples, and those say little.
    return symptom != Symptom::kDisk && Lingers(symptom, floor, own, fellows);
  };
  co_await Sleep(rest);
  Duration gap = kFirstRehearsalGap;
  for (int passes = 0;;) {
    while (co_await Find(lingers)) {
      passes = 0;
      co_await Sleep(1s);
    }
    Result<bool> passed = co_await Try(PassesRehearsal());
    passes = passed.ok() && *passed ? passes + 1 : 0;
    if (passes == kPassesInARow) co_return;
    co_await Sleep(passes > 0 ? kFirstRehearsalGap : gap);
    gap = std::min(2 * gap, kLongestRehearsalGap);
  }
}

// Several may have taken the last place at once. Those last in id order give it up.
Task<> HealthWatch::UntilOneTooMany() {
  while (true) {
    co_await sampled_.Wait();
    const size_t ahead = std::ranges::count_if(cluster_.view().members, [this](const auto& member) {
      return member.first < cluster_.self() && member.second.slow && member.second.TakesWork();
    });
    if (ahead >= MostShunned(cluster_.view())) co_return;
  }
}

Task<bool> HealthWatch::PassesRehearsal() {
  // Once would let a node at half speed through now and then.
  for (int round = 0; round < kPassesInARow; ++round) {
    if ((co_await speed_.MeasureRound(PickFellows())).IsSlow()) co_return false;
  }
  const Duration own = co_await RehearseHere() * 1us;
  const std::vector<NodeId> fellows = PickFellows();
  if (own <= kFastStep || fellows.empty()) co_return true;
  const NodeId fellow = fellows[Random() % fellows.size()];
  co_return own / kRehearsalFactor <= co_await cluster_.Call(fellow, Rehearse{}) * 1us;
}

Task<Rehearse::Reply> HealthWatch::RehearseHere() {
  const Mutex::Guard turn = co_await rehearsing_.Lock();
  const std::vector<NodeId> fellows = PickFellows();
  const NodeId partner = fellows.empty() ? cluster_.self() : fellows[Random() % fellows.size()];
  const CallOptions options{Priority::kFlush};
  const EchoBytes echo{Noise(kRehearsalBytes)};
  // Connects.
  co_await cluster_.Call(partner, EchoBytes{}, options);
  const Instant start = Now();
  int steps = 0;
  do {
    co_await ProbeDisk(surroundings_.disk, co_await cluster_.Call(partner, echo, options));
  } while (++steps < kRehearsalSteps && Now() < start + kLongestRehearsal);
  co_return (Now() - start) / steps / 1us;
}

Task<> HealthWatch::Publish(std::optional<Symptom> symptom) {
  const std::string key = MemberKey(Self().name);
  while (true) {
    Member record = Self();
    record.slow = symptom.has_value();
    record.symptom = symptom.value_or(record.symptom);
    record.warming = false;
    if (PackMeta(record) == PackMeta(Self())) co_return;
    if (record.incarnation == options_.self.incarnation) {
      auto outcome =
          co_await Try(cluster_.Commit({.expect = {{key, cluster_.view().RevisionOf(key)}},
                                        .put = {{key, PackMeta(record)}},
                                        .get = {key}}));
      if (outcome.ok() && outcome->applied) co_return;
    }
    co_await Sleep(kSamplePeriod);
  }
}

}  // namespace harbor
