#include "log/commit/applier.h"

#include <spdlog/spdlog.h>

#include "cluster/members/placement/placement.h"
#include "core/runtime/racers.h"
#include "log/commit/warm_tails.h"
#include "log/directory/filling_room.h"
#include "log/state/erasure.h"

namespace harbor {
namespace {

constexpr Duration kSettleLook = 20s;
constexpr Duration kLongestSettle = 30min;
constexpr Duration kStuckTime = 2s;
constexpr size_t kApplyBytes = 1 * kMiB;
// Unless someone is waiting, entries gather for this long, since each call has a fixed cost.
constexpr Duration kGatherTime = 50ms;
constexpr Duration kRoomCheckInterval = 5ms;
constexpr Duration kShortWaitForRoom = 500ms;
constexpr Duration kLongWaitForRoom = 5s;
// A second's entries may be this part of the room on the disk. Each is stored several times.
constexpr uint64_t kSecondsOfRoom = 4;

// Tables are written this many times faster than entries come, which leaves room for compaction.
constexpr uint64_t kTablePaceFactor = 8;
constexpr uint64_t kSlowestTablePace = 4 * kMiB;
// A compaction starts this many halvings slower, and regains one with each flush that it outlasts.
constexpr uint64_t kCompactionHalvings = 2;
// A log slower than this has only heartbeats.
constexpr uint64_t kIdleBytesPerSecond = 2 * kKiB;

Task<> PurgeInto(std::shared_ptr<bool> is_complete, HasPurge& engine) {
  *is_complete = co_await engine.Purge();
}

}  // namespace

Applier::Applier(LogContext& context, Directory& directory, LogEntries& entries,
                 EngineFactory& engines)
    : context_(context),
      directory_(directory),
      entries_(entries),
      engines_(engines),
      files_(context, directory, std::bind_front(&Applier::TablePace, this)),
      scope_(context.CloseOnError()) {
  scope_.Spawn(Run());
  scope_.Spawn(MeasureRate());
  if (context.writable()) scope_.Spawn(CloseOnceStuck());
}

std::string Applier::problem() const {
  return broken_by_ ? fmt::format("the state cannot be read: {}", broken_by_->what()) : "";
}

Task<> Applier::Run() {
  while (true) {
    auto ended = co_await Try(OpenAndFollow());
    engine_calls_.Cancel();
    engine_.reset();
    if (ended.Is(Fault::kFenced)) *ended;
    broken_by_ = ended.error();
    spdlog::warn("log {}: {}", Raw(context_.claim.log()), problem());
    ++failures_;
    progressed_.Notify();
    co_await Sleep(500ms);
    // The next engine must see every file change that the last one had asked for.
    if (context_.writable()) co_await directory_.Commit({}).Get();
  }
}

Task<> Applier::OpenAndFollow() {
  failure_ = {};
  StepTimes steps;
  Reading reading;
  ReadPastWarmTail(reading);
  co_await files_.LocateBorrowed();
  std::unique_ptr<Engine> engine = co_await engines_.Open(files_);
  steps.Note("tables");
  co_await AdoptWarmTail(*engine);
  engine_ = std::move(engine);
  backlog_.NoteOpened(Now(), applied());
  progressed_.Notify();
  co_await FirstOf(Follow(std::move(steps), reading), Finish(failure_.Get()));
}

// While the tables open, which takes longer.
void Applier::ReadPastWarmTail(Reading& reading) {
  const WarmTails* tails = context_.node->warm_tails;
  const Position from = tails != nullptr ? tails->NextAfter(context_.claim.log()) : 0;
  if (from < entries_.first() || from > entries_.last() || entries_.SeemsLargeAt(from)) return;
  reading.Add(from, entries_.Read(from, kApplyBytes, Priority::kRead));
}

Task<> Applier::AdoptWarmTail(Engine& engine) {
  WarmTails* tails = context_.node->warm_tails;
  const DirectoryState& state = directory_.state();
  if (tails == nullptr || !state.settings.TakesWrites() || state.seed.copying) co_return;
  const Position flushed = engine.applied().position;
  std::unique_ptr<WarmBuffer> buffer = co_await tails->Take(
      {context_.claim.log(), context_.claim.epoch(), flushed, entries_.last(), state.history});
  if (!buffer) co_return;
  co_await engine.Adopt(std::move(buffer));
  spdlog::info("log {} had {} entries applied ahead", Raw(context_.claim.log()),
               engine.applied().position - flushed);
}

Task<> Applier::MeasureRate() {
  while (true) {
    const uint64_t before = entries_.bytes_to_flush();
    const uint64_t appended = entries_.bytes_appended();
    backlog_.Note(Now(), Next() - 1, entries_.last());
    co_await Sleep(1s);
    bytes_per_second_ = entries_.bytes_to_flush() - before;
    context_.NoteNewEntries(entries_.bytes_appended() - appended);
  }
}

// An engine that may write needs full width to open, and to make room. One for reads needs neither.
Task<> Applier::CloseOnceStuck() {
  while (true) {
    const Position before = applied();
    const bool had_work = !engine_ || Next() <= entries_.last();
    co_await Sleep(kStuckTime);
    const bool has_work = !engine_ || Next() <= entries_.last();
    if (had_work && has_work && applied() == before && context_.LacksNodes()) {
      Fail(Fault::kNotOwner, "too few nodes are up to apply its entries; it opens again for reads");
    }
  }
}

// A table written in one burst would hold up the commits that share its disks and network.
uint64_t Applier::TablePace(Priority priority) const {
  const bool awaited = engine_calls_.size() > 0 || Now() <= room_awaited_until_ ||
                       (priority == Priority::kFlush && engine_ && engine_->NodeIsCrowded());
  const bool behind =
      entries_.BytesAfter(applied()) > context_.TailBytes() / 8 || HasPatchesPiledUp();
  const bool held_back = IntakeLimit() > 0 && IntakeLimit() < 2 * bytes_per_second_;
  if (awaited || behind || held_back || bytes_per_second_ < kIdleBytesPerSecond) return 0;
  const uint64_t pace = std::max(kSlowestTablePace, kTablePaceFactor * bytes_per_second_);
  if (priority != Priority::kCompaction || !engine_) return pace;
  return pace >>
         (kCompactionHalvings - std::min(engine_->compaction_backlog(), kCompactionHalvings));
}

bool Applier::HasPatchesPiledUp() const {
  return entries_.BytesPatchedAfter(applied()) >
         std::min<uint64_t>(context_.TailBytes() / 2, context_.PatchBytes());
}

Position Applier::Next() const {
  // A seed's first rows may not have reached the files yet.
  return directory_.state().seed.copying ? entries_.last() + 1 : applied() + 1;
}

// Clients wait for this after a takeover, so it reads the next entries while it applies the last.
Task<> Applier::Replay(StepTimes steps, Reading& reading) {
  const Position first = Next();
  const Position end = entries_.last();
  const auto read = [&](Position from) {
    reading.Add(from, entries_.Read(from, kApplyBytes, Priority::kRead));
  };
  for (Position from = Next(); from <= end && from == Next();) {
    if (reading.pending() == 0) read(from);
    auto finished = co_await reading.Next();
    if (finished->tag != from) continue;  // The warm tail did not fit.
    std::vector<RunPtr> runs = std::move(*finished->result);
    steps.Note("read");
    from = runs.back()->last + 1;
    if (from <= end && !entries_.SeemsLargeAt(from)) read(from);
    co_await engine_->Apply(std::move(runs));
    steps.Note("apply");
    progressed_.Notify();
  }
  if (first > end) co_return;
  spdlog::info("log {} replayed {} entries ({})", Raw(context_.claim.log()), end + 1 - first,
               steps.Describe());
}

Task<> Applier::Follow(StepTimes steps, Reading& reading) {
  co_await Replay(std::move(steps), reading);
  broken_by_.reset();
  while (true) {
    while (Next() > entries_.last()) {
      co_await entries_.grew().Wait();
    }
    const bool few = entries_.BytesAfter(applied()) < kApplyBytes / 4;
    if (few && wanted_ <= applied()) co_await hurry_.WaitFor(kGatherTime);
    co_await engine_->Apply(co_await entries_.Read(Next(), kApplyBytes, Priority::kRead));
    progressed_.Notify();
  }
}

Task<std::shared_ptr<const Snapshot>> Applier::SnapshotFrom(Position position, Instant give_up) {
  const uint64_t failures = failures_;
  while (!engine_ || applied() < position) {
    if (failures_ != failures) throw Error(Fault::kUnavailable, problem());
    if (Now() >= give_up) Fail(Fault::kUnavailable, "the log's entries are still being applied");
    wanted_ = std::max(wanted_, position);
    hurry_.Notify();
    co_await progressed_.Wait(give_up);
  }
  co_return engine_->TakeSnapshot();
}

Task<> Applier::CatchUpTo(uint64_t bytes, std::function<void()> if_closed) {
  const uint64_t charged = std::exchange(bytes_charged_, entries_.bytes_to_flush());
  intake_.Charge(Now(), bytes_charged_ - charged, IntakeLimit());
  if (intake_.next() > Now()) co_await SleepUntil(intake_.next());
  while (entries_.BytesAfter(applied()) > bytes || HasPatchesPiledUp()) {
    if (!engine_ && if_closed) if_closed();
    hurry_.Notify();
    co_await progressed_.Wait();
  }
}

uint64_t Applier::FillingLimit() const {
  const NodeShare& node = *context_.node;
  const View& view = context_.cluster.view();
  const uint64_t room = FillingRoom(node, view, view.log_count());
  // A busy log has more than an equal share, as of the node's memory.
  const size_t busy_logs = context_.options.all_tails_bytes / (context_.TailBytes() + 1) + 1;
  return room / kSecondsOfRoom / std::min(node.logs, busy_logs);
}

Task<> Applier::AwaitSmallBacklog() {
  filling_.Charge(Now(), entries_.bytes_to_flush() - bytes_charged_, FillingLimit());
  co_await CatchUpTo(kMaxUnappliedBytes);
  if (filling_.next() > Now()) co_await SleepUntil(filling_.next());
  // A state that cannot be read is a reason to refuse entries, and not to keep them waiting.
  while (IsFarBehind() && !unreadable()) {
    co_await progressed_.Wait();
  }
}

// Waiting for room after the commit would hold up the log's small writes too. But those may take
// all room that appears, so the wait is short unless there are some that take little. After it,
// applying holds back all writers alike.
Task<> Applier::AwaitRoomForLargeRun() {
  const Instant began = Now();
  const Position last = entries_.last();
  const uint64_t before = entries_.bytes_to_flush();
  const auto longest_wait = [&] {
    const bool others_take_little =
        entries_.last_change() > last && entries_.bytes_to_flush() - before < kApplyBytes;
    return directory_.state().settings.TakesWrites() && others_take_little ? kLongWaitForRoom
                                                                           : kShortWaitForRoom;
  };
  while (engine_ && !engine_->HasRoomForLargeRun() && Now() < began + longest_wait()) {
    room_awaited_until_ = Now() + 2 * kRoomCheckInterval;
    co_await Sleep(kRoomCheckInterval);
  }
}

Task<std::shared_ptr<const Snapshot>> Applier::AbsorbLargeCommit() {
  // An engine may take long to open, and a seed may start meanwhile and stop the applying.
  const Position last = entries_.last();
  while (engine_ && Next() <= last) {
    wanted_ = std::max(wanted_, last);
    hurry_.Notify();
    co_await progressed_.WaitFor(1s);
  }
  entries_.ShedExcess();
  if (!engine_ || applied() != last) co_return nullptr;
  co_return engine_->TakeSnapshot();
}

Task<> Applier::InEngine(Task<> call) {
  const Future<> failure = failure_;
  auto outcome = co_await Start(engine_calls_, std::move(call)).Outcome();
  if (outcome.ok()) co_return;
  failure.Set(outcome.error());
  Fail(Fault::kUnavailable, "the state cannot be written: {}", outcome.error().what());
}

Task<> Applier::Flush() {
  co_await SnapshotFrom(directory_.state().seed.copying ? 0 : entries_.last());
  co_await InEngine(engine_->Flush());
}

Task<> Applier::Settle() {
  co_await SnapshotFrom(0);
  co_await InEngine(FirstOf(engine_->Settle(), UntilSettlingMayNeverEnd()));
}

// A compaction that cannot read a table tries for ever.
Task<> Applier::UntilSettlingMayNeverEnd() const {
  const Instant give_up = Now() + kLongestSettle;
  const Position last_change = entries_.last_change();
  do {
    co_await Sleep(kSettleLook);
  } while (entries_.last_change() == last_change && HasRoom(context_.cluster) &&
           context_.repair().UnreadableExtents().empty() && Now() < give_up);
}

Task<> Applier::Reclaim() {
  co_await SnapshotFrom(0);
  co_await InEngine(engine_->Reclaim());
}

Task<> Applier::Purge() {
  co_await Flush();
  co_await SnapshotFrom(0);
  auto* engine = dynamic_cast<HasPurge*>(engine_.get());
  if (engine == nullptr) co_return;
  const auto is_complete = std::make_shared<bool>();  // The call may outlive this one.
  co_await InEngine(PurgeInto(is_complete, *engine));
  if (*is_complete) co_return;
  Fail(
      Fault::kNoSpace,
      "the disks lack room to rewrite all of log {}, so it may keep deleted rows; free some space, "
      "and run this again",
      Raw(context_.claim.log()));
}

Task<> Applier::ApplyBorrowed(std::vector<RunPtr> runs) {
  HARBOR_CHECK(directory_.state().seed.copying);
  co_await SnapshotFrom(0);
  if (runs.front()->first != applied() + 1) Fail(Fault::kUnavailable, "its state was opened again");
  co_await InEngine(engine_->Apply(std::move(runs)));
}

Task<> Applier::PassTime(Applied until) {
  co_await SnapshotFrom(0);
  if (applied() != until.position) Fail(Fault::kUnavailable, "its state was opened again");
  if (engine_->applied().time_ms < until.time_ms) co_await InEngine(engine_->Load({}, until));
}

Task<> Applier::Load(Rows rows) {
  co_await SnapshotFrom(0);
  co_await InEngine(engine_->Load(std::move(rows), entries_.end()));
}

}  // namespace harbor
