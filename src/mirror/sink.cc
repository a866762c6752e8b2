#include "mirror/sink.h"

#include "cluster/placement.h"
#include "mirror/admission.h"
#include "mirror/following.h"

namespace harbor {
namespace {

constexpr size_t kMaxWaitingBytes = 64 * kMiB;
constexpr size_t kMaxSources = 64;
// Commits are asked to take at most a third of the time, since each costs k+m messages.
constexpr int kPaceFactor = 3;
constexpr Duration kSlowestPace = 40ms;
// Less than a source waits for the answer.
constexpr Duration kLongestProbeWait = 1s;

}  // namespace

Sink::Sink(Partition& partition)
    : partition_(partition),
      large_turn_(partition.tenure, partition.applier, work_),
      scope_(partition.tenure.CloseOnError()) {
  scope_.Spawn(Run());
}

Future<SinkState> Sink::Answer(Probe probe) { return Start(scope_, Describe(std::move(probe))); }

Task<SinkState> Sink::Describe(Probe probe) {
  // Below full width the log's tail is not stored widely enough to be claimed.
  if (!partition_.tenure.writable) throw Error(Fault::kUnavailable, partition_.tenure.problem);
  if (!partition_.tenure.problem.empty() && partition_.turn.locked()) {
    Fail(Fault::kUnavailable, "the peer cannot commit: {}", partition_.tenure.problem);
  }
  NoteSource(probe.route.from, {probe.source_name, probe.source_addresses});
  if (!probe.to_join.empty()) co_await JoinReign(partition_, probe.to_join);
  // A source that hears of an end before a batch that has arrived would send it all again.
  const Instant give_up = Now() + kLongestProbeWait;
  for (const uint64_t ahead = taken_; answered_ < ahead && Now() < give_up;) {
    co_await answers_.Wait(give_up);
  }
  co_await partition_.ConfirmLast();
  // A lander below full width shows entries that may not be claimed until they are stored here.
  if (!partition_.tenure.problem.empty() && partition_.log.stored() < partition_.log.last()) {
    Fail(Fault::kUnavailable, "the peer cannot commit: {}", partition_.tenure.problem);
  }
  co_await partition_.log.Store();
  const Position last = partition_.log.stored();
  const DirectoryState& state = partition_.state();
  const Term* term = state.history.At(last);
  Seed seed = state.seed;
  seed.next_row = WantedRow();
  co_return SinkState{
      .takes_entries = state.settings.role == Role::kStandby,
      .last = last,
      .last_term = term != nullptr ? *term : Term{},
      .has_source_last = probe.last <= last && state.history.Has(probe.last, probe.last_term),
      .reign = ReignOf(state.settings, state.history, last),
      .followed = state.settings.followed,
      .origin_name = state.origin.name,
      .filter = state.origin.filter,
      .seed = std::move(seed),
      .may_go_back = state.settings.role == Role::kDeposed};
}

std::optional<SiteTime> Sink::Answer(const CheckIn& check_in) {
  NoteSource(check_in.route.from, check_in.source);
  NoteLag(check_in.lag_ms);
  if (check_in.time && partition_.state().grant) HearSource(partition_, *check_in.time);
  return TimeForReceipt(partition_);
}

void Sink::NoteSource(ClusterId id, Origin source) {
  if (!source.name.empty() && sources_.size() < kMaxSources) sources_[id] = std::move(source);
}

void Sink::NoteLag(int64_t lag_ms) {
  heard_at_ = Now();
  source_lag_ = 1ms * std::clamp<int64_t>(lag_ms, 0, 1 << 30);
}

Future<BatchReceipt> Sink::Take(Batch batch) {
  const bool large = IsLarge(batch.chunk);
  auto place = large ? partition_.tenure.node->TakePlaceForLargeBatch() : std::nullopt;
  if (waiting_bytes_ > kMaxWaitingBytes || (large && !place)) {
    return Failed<BatchReceipt>(Fault::kUnavailable, "the sink is not keeping up");
  }
  NoteLag(batch.lag_ms);
  bytes_received_ += batch.chunk.bytes.size();
  waiting_bytes_ += batch.chunk.bytes.size() + sizeof(Waiting);
  waiting_.push_back({std::move(batch), {}, std::move(place)});
  ++taken_;
  work_.Notify();
  return waiting_.back().receipt.future();
}

void Sink::CheckTakesEntries(const Reign& source, Position end) const {
  const Tenure& tenure = partition_.tenure;
  if (tenure.closed) Fail(Fault::kNotOwner, "the log is moving");
  CheckSource(partition_.state(), end, source);
  if (!tenure.writable) throw Error(Fault::kUnavailable, tenure.problem);
  if (!HasRoom(tenure.cluster)) Fail(Fault::kNoSpace, "the peer's disks are full");
}

std::vector<Address> Sink::SourceOwners() const {
  std::vector<Address> owners;
  for (const auto& [id, source] : sources_) {
    if (!source.addresses.empty()) owners.push_back(source.addresses.front());
  }
  return owners;
}

bool Sink::StartsTerm(const Batch& batch, Position end) const {
  return batch.chunk.last > end && partition_.state().history.IdAt(end + 1) != batch.term.id;
}

Origin Sink::OriginOf(ClusterId source, const Filter& filter) const {
  const auto known = sources_.find(source);
  Origin origin = known != sources_.end() ? known->second : partition_.state().origin;
  origin.filter = filter;
  return origin;
}

// Landed entries may be absorbed at any moment, even in the log's turn.
Applied Sink::EndAfter(const Group& group) const {
  return group.end.position > partition_.log.last() ? group.end : partition_.log.end();
}

Task<> Sink::Admit(Batch batch, Group& group) {
  CheckTakesEntries(batch.reign, EndAfter(group).position);
  if (const Grant& grant = partition_.state().grant; grant && batch.term.id == grant.term) {
    // The source sends no batch here before those ahead of it are here or have landed.
    if (batch.chunk.first > EndAfter(group).position + 1) {
      co_await Commit(group);
      co_await partition_.landed.CatchUpTo(batch.chunk.first - 1);
    }
  } else if (grant && batch.term.first > partition_.state().history.terms.back().first) {
    co_await Commit(group);
    co_await partition_.landed.Revoke();
  }
  const auto [end, end_time_ms] = EndAfter(group);
  CheckFollows(partition_.state(), end, batch);
  if (batch.time) HearSource(partition_, *batch.time);
  if (batch.chunk.last <= end) co_return;

  RunPtr run;
  if (batch.chunk.bytes.size() <= kInlineBytes) {
    run = CheckedRunOf(batch.chunk);
  } else {
    const auto lent = std::make_shared<Chunk>(std::move(batch.chunk));
    run = co_await Blocking([lent] { return CheckedRunOf(*lent); });
    batch.chunk = std::move(*lent);
  }
  if (run->first <= end) {
    run = Slice(run, end + 1, run->last);
    batch.chunk = CompressedChunk(*run);
  }
  if (run->first_time_ms < end_time_ms) Fail(Fault::kInvalid, "entry times go back");
  if (StartsTerm(batch, end) || end == 0) {
    const bool resumes = end > 0 && partition_.state().history.IdAt(end) == batch.term.id;
    Term term = resumes ? *partition_.state().history.At(end) : batch.term;
    if (!resumes && term.first != end + 1) Fail(Fault::kInvalid, "a batch skips its term's start");
    // A term with no entries yet is harmless: the next takeover or the next term drops it.
    co_await partition_.directory
        ->Commit({.term = std::move(term), .origin = OriginOf(batch.route.from, batch.filter)})
        .Get();
  }
  group.end = {run->last, run->last_time_ms};
  group.bytes += run->entries.size();
  group.chunks.push_back(std::move(batch.chunk));
  group.runs.push_back(std::move(run));
}

Task<> Sink::Run() {
  while (true) {
    while (waiting_.empty()) {
      co_await work_.Wait();
    }
    co_await partition_.applier.CatchUpTo(kMaxUnappliedBytes);
    if (waiting_.front().large_place) co_await large_turn_.Take();
    co_await CommitGroup();
    if (large_turn_.held()) co_await large_turn_.End();
  }
}

Task<> Sink::Commit(Group& group) {
  if (group.chunks.empty()) co_return;
  const Instant start = Now();
  co_await partition_.log.Append(std::exchange(group.chunks, {}), std::exchange(group.runs, {}));
  commit_time_ += (std::min(Now() - start, kSlowestPace) - commit_time_) / 8;
}

Task<> Sink::CommitGroup() {
  const auto turn = co_await partition_.turn.Lock();
  Group group{.end = partition_.log.end()};
  while (!waiting_.empty() && group.bytes < partition_.tenure.options.commit_bytes) {
    if (waiting_.front().large_place && !large_turn_.held()) break;
    Waiting next = std::move(waiting_.front());
    waiting_.pop_front();
    waiting_bytes_ -= next.batch.chunk.bytes.size() + sizeof(Waiting);
    const Result<> admitted = co_await Try(Admit(std::move(next.batch), group));
    if (admitted.ok()) {
      group.receipts.push_back(std::move(next.receipt));
    } else {
      next.receipt.Set(admitted.error());
    }
  }
  const uint64_t admitted_through = taken_ - waiting_.size();
  co_await Commit(group);
  if (!group.receipts.empty()) co_await partition_.log.Store();
  const Position last = partition_.log.stored();
  const Duration pace = std::min(kPaceFactor * commit_time_, kSlowestPace);
  for (auto& receipt : group.receipts) {
    receipt.Set(BatchReceipt{last, partition_.state().history.IdAt(last), pace.count(), heir_,
                             TimeForReceipt(partition_), partition_.landed.Offer()});
  }
  answered_ = admitted_through;
  answers_.Notify();
}

}  // namespace harbor
