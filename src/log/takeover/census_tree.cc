#include "log/takeover/census_tree.h"

#include <algorithm>

#include "core/base/checksum.h"
#include "core/runtime/promise.h"

namespace harbor {
namespace {

constexpr Duration kNodePatience = 2s;
// A node that etcd has as down may be running, above all if etcd is from a backup.
constexpr Duration kDownNodePatience = 50ms;
// A relay may rightly take long, so probes tell whether it still runs. These limits are for calls
// that were lost.
constexpr Duration kLongestRelay = 15s;
constexpr Duration kLongestJoin = 30s;
constexpr Duration kProbeInterval = 500ms;
constexpr Duration kPassOverFor = 5s;
// What the root gives up asking a busy etcd, every heir asks it. So the more they are, the longer
// it waits.
constexpr Duration kEtcdPatience = 2s;
constexpr Duration kEtcdPatiencePerNode = 30ms;
constexpr Duration kLongestEtcdPatience = kLongestJoin - kLongestRelay;
// A round costs every node a call, so a larger cluster lets more heirs gather for each.
constexpr Duration kBatchGapPerNode = 500us;
constexpr Duration kLongestBatchGap = 1s;
// So that a round which waits for a silent node does not hold up the next.
constexpr size_t kMostBatches = 4;

Callee AnyProcessAt(ClusterId cluster, const Seat& seat) {
  return {seat.address, {cluster, seat.node}};
}

template <class T>
Task<> Store(Task<T> task, T& result) {
  result = co_await std::move(task);
}

// Leaves at most `count`, by lot, but those that are awaited first.
void KeepSample(std::vector<Seat>& seats, size_t count) {
  const uint64_t lot = Random();
  std::ranges::sort(seats, {}, [lot](const Seat& seat) {
    return std::pair(seat.awaited == Incarnation{}, Mix(lot + Raw(seat.node)));
  });
  seats.resize(std::min(count, seats.size()));
}

}  // namespace

CensusTree::CensusTree(Cluster& cluster, RpcServer& server, size_t fanout,
                       std::function<EtcdMemory()> recall)
    : cluster_(cluster), fanout_(fanout), recall_(std::move(recall)) {
  HARBOR_CHECK(fanout >= 2);
  server.Handle<JoinCensus>([this](JoinCensus join) { return Join(std::move(join.questions)); });
  server.Handle<RelayCensus>([this](RelayCensus request) { return Relay(std::move(request)); });
  scope_.Spawn(StartBatches());
}

// The root may not know of a node, or a relay may not reach it. So the heir tries a few itself.
Task<Tally> CensusTree::Ask(Questions questions) {
  const Round round{cluster_.settings().id, questions};
  for (bool is_second = false;; is_second = true) {
    Tally tally = co_await Join(questions);
    std::vector<Seat> silent = SilentSeats(tally, questions.patient);
    if (silent.empty() || cluster_.view().members.size() <= fanout_) co_return tally;
    const bool is_sample = silent.size() > fanout_;
    KeepSample(silent, fanout_);
    Tally direct = co_await HearEach(round, silent);
    const bool tree_missed_many = is_sample && 2 * direct.heard.size() > fanout_;
    tally.Add(std::move(direct));
    if (!tree_missed_many) co_return tally;
    // They may only just have started, and all heirs must not then ask them all.
    if (!is_second) continue;
    silent = SilentSeats(tally, questions.patient);
    tally.Add(co_await Hear(round, silent));
    co_return tally;
  }
}

Task<> CensusTree::LookUp(PooledMemories memories, EtcdMemory own) {
  std::vector<Future<>>& askers = next_looks_[Pack(memories) + Pack(own)];
  const Future<> done = askers.emplace_back();
  if (askers.size() == 1) scope_.Spawn(LookUpNextTurn(std::move(memories), std::move(own)));
  co_await done.Get();
}

Task<> CensusTree::LookUpNextTurn(PooledMemories memories, EtcdMemory own) {
  co_await NextTurn();
  const std::vector<Future<>> askers =
      std::move(next_looks_.extract(Pack(memories) + Pack(own)).mapped());
  auto mark = co_await Try(MarkIfForgotten(cluster_.meta(), cluster_.view(), memories, own));
  if (mark.ok() && *mark) cluster_.Learn(**mark);
  for (const Future<>& asker : askers) {
    asker.Set(mark.ok() ? Result<>(Done{}) : mark.error());
  }
}

Task<Tally> CensusTree::Join(Questions questions) {
  if (cluster_.view().members.empty()) Fail(Fault::kUnavailable, "this node has not joined yet");
  const Future<Tally> tally = waiting_.emplace_back(std::move(questions)).tally;
  changed_.Notify();
  co_return co_await tally.Get();
}

Task<> CensusTree::StartBatches() {
  while (true) {
    while (waiting_.empty() || batches_ >= kMostBatches) {
      co_await changed_.Wait();
    }
    scope_.Spawn(ServeBatch(std::exchange(waiting_, {})));
    const auto nodes = static_cast<int64_t>(cluster_.view().members.size());
    co_await Sleep(std::min(nodes * kBatchGapPerNode, kLongestBatchGap));
  }
}

Task<> CensusTree::ServeBatch(std::vector<Asker> askers) {
  ++batches_;
  Questions all;
  for (const Asker& asker : askers) {
    all.Add(asker.questions);
  }
  const Tally tally = co_await AskAbove(std::move(all));
  for (const Asker& asker : askers) {
    asker.tally.Set(tally.For(asker.questions));
  }
  --batches_;
  changed_.Notify();
}

Task<Tally> CensusTree::AskAbove(Questions questions) {
  const Round round{cluster_.settings().id, questions};
  const JoinCensus join{std::move(questions)};
  std::set<NodeId> tried;
  while (const std::optional<Seat> parent = Parent(tried)) {
    tried.insert(parent->node);
    std::optional<Tally> tally = co_await CallRelay(round.cluster, *parent, join, kLongestJoin);
    if (tally) co_return std::move(*tally);
  }
  const std::vector<Seat> seats = SilentSeats({}, round.questions.patient);
  Tally tally = co_await Hear(round, seats);
  const Duration patience = std::clamp<Duration>(kEtcdPatiencePerNode * std::ssize(seats),
                                                 kEtcdPatience, kLongestEtcdPatience);
  std::ignore = co_await Try(FirstOf(tally.memories.Condense(cluster_.meta()), Pause(patience)));
  co_return tally;
}

// The relay of the shortest run around this node that it does not relay for itself.
std::optional<Seat> CensusTree::Parent(const std::set<NodeId>& tried) const {
  const std::map<NodeId, Member>& members = cluster_.view().members;
  if (members.size() <= fanout_) return std::nullopt;
  const auto self = members.lower_bound(cluster_.self());
  const auto place = static_cast<size_t>(std::distance(members.begin(), self));
  size_t searched = 0;  // So many places before this node's.
  for (size_t run = fanout_; searched < place; run *= fanout_) {
    const auto end = std::prev(self, static_cast<ptrdiff_t>(searched));
    searched = place % run;
    for (auto one = std::prev(self, static_cast<ptrdiff_t>(searched)); one != end; ++one) {
      Seat seat = SeatOf(one->second, /*patient=*/false);
      if (CanRelay(seat) && !tried.contains(seat.node)) return seat;
    }
  }
  return std::nullopt;
}

Task<Tally> CensusTree::Relay(RelayCensus request) {
  const Round round{request.cluster, std::move(request.questions)};
  co_return co_await Hear(round, request.seats);
}

Task<Tally> CensusTree::Hear(const Round& round, std::span<const Seat> seats) {
  if (seats.size() <= fanout_) co_return co_await HearEach(round, seats);
  size_t run = fanout_;
  while (run * fanout_ < seats.size()) {
    run *= fanout_;
  }
  Gather<Tally> runs;
  for (size_t at = 0; at < seats.size(); at += run) {
    runs.Add(0, HearThroughRelay(round, seats.subspan(at, std::min(run, seats.size() - at))));
  }
  Tally tally;
  while (auto one = co_await runs.Next()) {
    tally.Add(std::move(*one->result));
  }
  co_return tally;
}

Task<Tally> CensusTree::HearThroughRelay(const Round& round, std::span<const Seat> seats) {
  const auto relay = std::ranges::find_if(seats, [this](const Seat& one) { return CanRelay(one); });
  if (seats.size() > 1 && relay != seats.end() && relay->node != cluster_.self()) {
    RelayCensus request{round.cluster, round.questions, {seats.begin(), seats.end()}};
    std::optional<Tally> tally =
        co_await CallRelay(round.cluster, *relay, std::move(request), kLongestRelay);
    if (tally) co_return std::move(*tally);
  }
  co_return co_await Hear(round, seats);
}

Task<Tally> CensusTree::HearEach(const Round& round, std::span<const Seat> seats) {
  const Bytes request = Pack(AnswerCensus{round.questions.directories_of});
  Gather<Tally> answers;
  std::set<size_t> unheard;
  for (size_t i = 0; i < seats.size(); ++i) {
    unheard.insert(i);
    answers.Add(i, cluster_.network().CallPacked<AnswerCensus>(
                       AnyProcessAt(round.cluster, seats[i]), request, {.timeout = kNodePatience}));
  }
  Tally tally;
  while (answers.pending() > 0) {
    auto answer = co_await answers.Next(Now() + kDownNodePatience);
    if (answer) {
      unheard.erase(answer->tag);
      if (answer->result.ok()) tally.Add(std::move(*answer->result));
    } else if (std::ranges::none_of(unheard, [&](size_t i) { return IsAwaited(seats[i]); })) {
      break;
    }
  }
  if (!round.questions.beyond.empty()) co_await AddCopiesBeyond(round, seats, tally);
  co_return tally;
}

// A node that has just answered is worth the wait for its disk. Repair vets those that fail now.
Task<> CensusTree::AddCopiesBeyond(const Round& round, std::span<const Seat> seats, Tally& tally) {
  const Bytes request = Pack(ListCopiesBeyond{round.questions.beyond});
  const CallOptions options{.timeout = ListCopiesBeyond::kListingTime + kNodePatience};
  Gather<std::vector<CopyId>> lists;
  for (const Seat& seat : seats) {
    if (!tally.IncarnationOf(seat.node)) continue;
    lists.Add(Raw(seat.node), cluster_.network().CallPacked<ListCopiesBeyond>(
                                  AnyProcessAt(round.cluster, seat), request, options));
  }
  while (auto list = co_await lists.Next()) {
    if (!list->result.ok()) continue;
    for (const CopyId& id : *list->result) {
      tally.copies.push_back({static_cast<NodeId>(list->tag), id});
    }
  }
}

template <class Request>
Task<std::optional<Tally>> CensusTree::CallRelay(ClusterId cluster, Seat relay, Request request,
                                                 Duration timeout) {
  const Callee callee{relay.address, {cluster, relay.node, relay.awaited}};
  Task<Tally> call = cluster_.network().Call(callee, request, {.timeout = timeout});
  Tally tally;
  std::ignore = co_await Try(
      FirstOf(Store(std::move(call), tally), FailOnceSilent(callee), FailOnceDown(relay)));
  // One that hears only itself may be unable to call out.
  if (tally.heard.size() > 1) co_return tally;
  std::erase_if(passed_over_until_, [](const auto& one) { return one.second <= Now(); });
  passed_over_until_[relay.awaited] = Now() + kPassOverFor;
  co_return std::nullopt;
}

Task<> CensusTree::FailOnceSilent(Callee relay) {
  while (true) {
    co_await Sleep(kProbeInterval);
    co_await cluster_.network().Call(relay, AnswerCensus{}, {.timeout = kNodePatience});
  }
}

Task<> CensusTree::FailOnceDown(Seat relay) {
  while (IsAwaited(relay)) {
    co_await Sleep(kDownNodePatience);
  }
  Fail(Fault::kUnreachable, "it is marked down");
}

Seat CensusTree::SeatOf(const Member& member, bool patient) const {
  const NodeId node = member.id();
  const bool is_awaited = patient ? member.Alive() : cluster_.Healthy(node) && !member.slow;
  return {node, member.address, is_awaited ? member.incarnation : Incarnation{}};
}

std::vector<Seat> CensusTree::SilentSeats(const Tally& tally, bool patient) const {
  std::vector<Seat> seats;
  for (const auto& [node, member] : cluster_.view().members) {
    if (!tally.IncarnationOf(node)) seats.push_back(SeatOf(member, patient));
  }
  return seats;
}

// A relay's own view may be older than the root's, or empty. It only ends the wait for a process.
bool CensusTree::IsAwaited(const Seat& seat) const {
  const Member* member = cluster_.view().Find(seat.node);
  const bool is_down = member != nullptr && member->incarnation == seat.awaited && !member->Alive();
  return seat.awaited != Incarnation{} && !is_down;
}

bool CensusTree::CanRelay(const Seat& seat) const {
  const auto passed_over = passed_over_until_.find(seat.awaited);
  return IsAwaited(seat) &&
         (passed_over == passed_over_until_.end() || passed_over->second <= Now());
}

}  // namespace harbor
