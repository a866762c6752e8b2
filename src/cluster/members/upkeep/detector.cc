#include "cluster/members/upkeep/detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/placement/news.h"
#include "core/runtime/promise.h"
#include "core/runtime/ticks.h"

namespace harbor {
namespace {

// After a first failure, which may be that of an old connection.
constexpr size_t kRefusals = 2;
// Silence counts once it is this many times the longest that answers have lately been late.
constexpr int kNoiseFactor = 3;
// Among reads, an answer could wait behind many megabytes.
constexpr Priority kPingPriority = Priority::kCommit;
constexpr size_t kWitnesses = 4;
// In a larger cluster the first so many stand for all, since ids are checksums.
constexpr size_t kJurors = 32;
// More than a jumbo frame, since a path with the wrong MTU still passes small messages.
constexpr size_t kDisputeBytes = 16 * kKiB;
constexpr Duration kLongestDispute = 16s;
constexpr std::string_view kCannotCallOut = "this node reaches no other, though they reach it";

Duration LowerMedian(std::vector<Duration> times) {
  std::ranges::sort(times);
  return times.empty() ? Duration{} : times[(times.size() - 1) / 2];
}

std::vector<NodeId> UpAfterSelf(const Cluster& cluster, size_t most, bool backwards = false) {
  const auto& members = cluster.view().members;
  std::vector<NodeId> nodes;
  for (auto next = members.find(cluster.self()); nodes.size() < most;) {
    if (backwards) {
      next = std::prev(next == members.begin() ? members.end() : next);
    } else if (++next == members.end()) {
      next = members.begin();
    }
    if (next->first == cluster.self()) break;
    if (next->second.up) nodes.push_back(next->first);
  }
  return nodes;
}

}  // namespace

Task<Pong> Detector::Answer(Ping ping, bool saturated) {
  if (cluster_.view().Find(ping.watcher) != nullptr) last_pings_[ping.watcher] = Now();
  if (ping.hold_ms > 0) co_await Sleep(1ms * ping.hold_ms);
  Pong pong{cluster_.settings().generation, saturated, std::move(ping.echo)};
  if (is_mute() || (has_left_ && OwnsAnyLog(cluster_.view(), cluster_.self()))) pong.resigns = true;
  co_return pong;
}

Task<> Detector::Run() {
  watched_ = {};
  // When a whole site starts, the others are only a moment behind.
  co_await Sleep(options_.silence_limit / 2);
  co_await FirstOf(WatchSuccessor(0), WatchSuccessor(1), WatchSuccessor(2), WatchOwnCalls(),
                   DisputeBeingDown(), hail_.KeepAnswering());
}

Duration Detector::lateness() const {
  std::vector<Duration> times;
  for (const Watched& watched : watched_) {
    if (watched.node == NodeId{}) continue;
    times.push_back(std::max(watched.lateness, Now() - std::min(watched.due, Now())));
  }
  return LowerMedian(std::move(times));
}

Duration Detector::Noise() const {
  std::vector<Duration> peaks;
  for (const Watched& watched : watched_) {
    if (watched.node != NodeId{}) peaks.push_back(watched.peak.Get());
  }
  return std::max(pulse_.peak(), LowerMedian(std::move(peaks)));
}

std::vector<NodeId> Detector::Watchers(const Cluster& cluster) {
  return UpAfterSelf(cluster, kWatched, /*backwards=*/true);
}

void Detector::NoteWorking(NodeId node) {
  for (Watched& watched : watched_) {
    if (watched.node == node) watched.works_until = Now() + 2 * least_silence();
  }
}

// A node's watchers take turns, as far as their clocks agree, so that an answer is always soon due.
Duration Detector::HoldFor(NodeId node, size_t place) const {
  const uint64_t interval = options_.ping_interval / 1ms;
  const uint64_t phase = WallNow() + Raw(node) + place * interval / kWatched;
  const uint64_t least = interval / 4;
  return 1ms * static_cast<int64_t>(least + interval - (phase + least) % interval);
}

Task<> Detector::WatchSuccessor(size_t place) {
  Watched& watched = watched_[place];
  while (true) {
    const std::vector<NodeId> next = UpAfterSelf(cluster_, place + 1);
    if (!Self().up || next.size() <= place) {
      watched = {};
      co_await Sleep(options_.ping_interval);
      continue;
    }
    const NodeId node = next[place];
    if (watched.node != node) watched = {.node = node};
    const Member member = *cluster_.view().Find(node);
    const std::optional<Pong> pong = co_await Probe(watched, HoldFor(node, place));
    if (pong) {
      last_pong_ = Now();
      watched.saturated = pong->saturated;
      if (pong->generation > cluster_.settings().generation) co_return;
      if (!pong->resigns.value_or(false)) continue;
    }
    cluster_.NoteFailure(node);
    const bool own_fault = is_mute() || co_await CannotCallOut(options_.silence_limit);
    const auto marked = co_await Try(MarkDown(own_fault ? Self() : member));
    // Its neighbours may have died with it, so look at the next one at once.
    if (!marked.ok() || cluster_.view().Find(node)->up) co_await Sleep(options_.ping_interval);
  }
}

Task<std::optional<Pong>> Detector::Probe(Watched& watched, Duration hold) {
  watched.due = Now() + hold;
  Gather<Pong> pings;
  // The time-out has the connection tested, and replaced if it is dead.
  pings.Add(0, cluster_.Call(watched.node, Ping{static_cast<uint32_t>(hold / 1ms), cluster_.self()},
                             {kPingPriority, hold + options_.silence_limit / 3}));
  std::optional<Pong> pong;
  auto first = co_await pings.Next(watched.due + least_silence() - round());
  if (first && first->result.ok()) {
    pong = *first->result;
  } else {
    co_await FirstOf(KeepPinging(watched.node, pings, pong), OutlastPatience(watched));
  }
  watched.lateness = std::max(Now() - std::exchange(watched.due, kNever), Duration{});
  watched.peak.Note(watched.lateness);
  co_return pong;
}

// Ends on an answer, however late, or once the node has refused.
Task<> Detector::KeepPinging(NodeId node, Gather<Pong>& pings, std::optional<Pong>& pong) {
  for (size_t refusals = 0; refusals < kRefusals;) {
    pings.Add(refusals, cluster_.Call(node, Ping{}, {kPingPriority, longest_silence()}));
    const Instant again = Now() + options_.silence_limit / 3;
    bool refused = false;
    while (auto ping = co_await pings.Next(again)) {
      if (ping->result.ok()) {
        pong = *ping->result;
        co_return;
      }
      // A congested connection that breaks fails all of its pings at once, which is one refusal.
      if (ping->tag < refusals) continue;
      // A full queue is a sign of overload, and none of death.
      refused = !ping->result.Is(Fault::kTimeout) && !ping->result.Is(Fault::kUnavailable);
      if (refused) break;
    }
    if (refused) {
      ++refusals;
    } else {
      co_await SleepUntil(again);
    }
  }
}

// Silence is counted in rounds, not in time, so that a node that was itself paused does not wake up
// and accuse others.
Task<> Detector::OutlastPatience(const Watched& watched) {
  for (Duration silence = least_silence();; silence += round()) {
    const Instant end = Now() + round();
    const auto patience = [&] {
      const Duration habit = std::min(kNoiseFactor * watched.peak.Get(), options_.silence_limit);
      return std::max(watched.saturated ? options_.silence_limit : habit, kNoiseFactor * Noise());
    };
    // In an overload nobody is asked, since that would add to it.
    const Duration theirs = silence >= patience() ? co_await PatienceOfWitnesses(watched.node) : 0s;
    co_await SleepUntil(end);
    if (silence >= longest_silence()) co_return;
    if (Now() < watched.works_until) continue;
    if (theirs > 0s && silence >= std::max(theirs, patience())) co_return;
  }
}

// Takes a round at most.
Task<Duration> Detector::PatienceOfWitnesses(NodeId node) {
  Gather<Testimony> answers;
  for (const NodeId witness : UpAfterSelf(cluster_, kWitnesses + 1, /*backwards=*/true)) {
    if (witness == node || answers.pending() == kWitnesses) continue;
    answers.Add(0, cluster_.Call(witness, Witness{node}, {kPingPriority, longest_silence()}));
  }
  const size_t asked = answers.pending();
  const Instant end = Now() + round();
  bool reached = false;
  std::vector<Duration> noises;
  while (auto answer = co_await answers.Next(end)) {
    if (!answer->result.ok()) continue;
    reached |= answer->result->reached;
    noises.emplace_back(answer->result->noise_us * 1us);
  }
  // It may be this node that is cut off or slow, and then others should be the first to say so.
  if (2 * noises.size() < asked) co_return 2 * options_.silence_limit;
  const Duration least = reached || asked == 0 ? options_.silence_limit : least_silence();
  co_return std::max(least, kNoiseFactor * LowerMedian(std::move(noises)));
}

Task<Testimony> Detector::Testify(Witness request) {
  Gather<Pong> ping;
  ping.Add(0, cluster_.Call(request.node, Ping{}, {kPingPriority, longest_silence()}));
  const auto answer = co_await ping.Next(Now() + 3 * round() / 4);
  co_return Testimony{answer && answer->result.ok(), Noise() / 1us};
}

std::vector<NodeId> Detector::WatchersSince(Instant time) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, at] : last_pings_) {
    if (at > time) nodes.push_back(node);
  }
  return nodes;
}

Task<> Detector::WatchOwnCalls() {
  while (true) {
    co_await SleepUntil(NextTick(options_.ping_interval));
    if (!Self().up) found_mute_at_ = {};
    // A node that is down, or alone, pings nobody.
    if (is_mute() || Now() - std::min(watched_[0].due, Now()) < options_.ping_interval) continue;
    if (!co_await CannotCallOut(options_.ping_interval)) continue;
    found_mute_at_ = Now();
    spdlog::error(kCannotCallOut);
  }
}

// Nobody would accuse such a node, since it answers. It knows by watchers that it cannot reach
// though they still ping it; with only one, the fault could as well be there.
Task<bool> Detector::CannotCallOut(Duration silence) {
  const Instant start = Now();
  const std::vector<NodeId> watchers = WatchersSince(start - options_.silence_limit);
  if (last_pong_ > start - silence || watchers.size() < 2) co_return false;
  Gather<Pong> pings;
  for (const NodeId node : watchers) {
    pings.Add(0, cluster_.Call(node, Ping{}, {kPingPriority, options_.silence_limit}));
  }
  while (auto ping = co_await pings.Next()) {
    if (ping->result.ok()) co_return false;
  }
  co_await SleepUntil(start + options_.silence_limit);
  const std::vector<NodeId> still = WatchersSince(start);
  const auto is_alive = [&](NodeId node) { return std::ranges::count(still, node) > 0; };
  co_return last_pong_ < start&& std::ranges::count_if(watchers, is_alive) >= 2;
}

Task<> Detector::MarkDown(Member seen) {
  Member member = *cluster_.view().Find(seen.id());
  const bool same_spell =
      member.incarnation == seen.incarnation && member.since_ms == seen.since_ms;
  if (!Self().up || !member.up || !same_spell) co_return;
  const std::string key = MemberKey(member.name);
  const std::string own_key = MemberKey(Self().name);
  const MetaStore::Revision revision = cluster_.view().RevisionOf(key);
  member.up = false;
  member.since_ms = cluster_.clock().Civil();
  // A node that is itself marked down has no say.
  const auto outcome = co_await cluster_.Commit(
      {.expect = {{key, revision}, {own_key, cluster_.view().RevisionOf(own_key)}},
       .put = {{key, PackMeta(member)}},
       .get = {key, own_key}});
  if (!outcome.applied) co_return;
  spdlog::info("marked {} down", member.name);
  if (key == own_key && !is_mute()) spdlog::error(kCannotCallOut);
  TellHeirs(cluster_, member.id(), outcome.got.at(0));
}

Task<> Detector::DisputeBeingDown() {
  const Incarnation incarnation = Self().incarnation;
  Duration wait = options_.ping_interval;
  Instant last_dispute = Now();
  while (true) {
    while (Self().up || Self().duty == Duty::kEvicted || Self().incarnation != incarnation) {
      co_await cluster_.changed().Wait();
    }
    // A node that only some others can reach would otherwise flap at full speed.
    if (Now() - last_dispute > kLongestDispute) wait = options_.ping_interval;
    co_await Sleep(wait);
    if (has_left_ || !co_await MayReturn()) continue;
    Member self = Self();
    if (self.up || self.duty == Duty::kEvicted || self.incarnation != incarnation) continue;
    self.up = true;
    self.warming = true;
    self.since_ms = cluster_.clock().Civil();
    const std::string key = MemberKey(self.name);
    auto outcome = co_await Try(cluster_.Commit({.expect = {{key, cluster_.view().RevisionOf(key)}},
                                                 .put = {{key, PackMeta(self)}},
                                                 .get = {key}}));
    if (outcome.ok() && outcome->applied) {
      wait = std::min(2 * wait, kLongestDispute / 2);
      last_dispute = Now();
    }
  }
}

Task<bool> Detector::MayReturn() {
  if (co_await ReachesOthers()) co_return true;
  Result<bool> is_last = co_await Try(hail_.IsUnanswered());
  co_return is_last.ok() && *is_last;
}

// Whether this node's side of a cut outnumbers the nodes beyond it that are up. Of two sides, only
// the larger can then return for good, and nodes that are marked down keep no survivor out.
Task<bool> Detector::ReachesOthers() {
  const Ping large{.echo = Bytes(kDisputeBytes, 'e')};
  const CallOptions options{kPingPriority, options_.silence_limit / 3};
  Gather<Pong> pings;
  size_t jurors = 0;
  size_t side = 0;
  size_t beyond = 0;
  for (const auto& [id, member] : cluster_.view().members) {
    if (member.duty == Duty::kEvicted || ++jurors > kJurors) continue;
    if (id == cluster_.self()) {
      ++side;
    } else {
      const size_t is_up = member.up ? 1 : 0;
      pings.Add(is_up, cluster_.Call(id, large, options));
      beyond += is_up;
    }
  }
  while (side <= beyond) {
    const auto ping = co_await pings.Next();
    if (!ping) co_return false;
    if (!ping->result.ok()) continue;
    ++side;
    beyond -= ping->tag;
  }
  co_return true;
}

}  // namespace harbor
