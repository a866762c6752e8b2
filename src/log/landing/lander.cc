#include "log/landing/lander.h"

#include <numeric>

#include "cluster/members/placement/placement.h"
#include "core/runtime/ticks.h"
#include "log/commit/record_limits.h"
#include "log/directory/filling_room.h"
#include "log/directory/loss.h"
#include "log/landing/voiding.h"

namespace harbor {
namespace {

// Some seconds of a busy log. Beyond that its owner is stuck, and its source should know.
constexpr size_t kMaxRawBytesOfLog = 16 * kMiB;
// A quiet log stores seldom, so a lander holds more for many of them than for a few busy ones.
constexpr size_t kRoomPerLog = 512 * kKiB;
constexpr size_t kMostRoomFactor = 4;
// What is held is stored again in a second stream, its log and its tables, and a hold lasts half a
// second.
constexpr size_t kHoldsInRoom = 16;
// A takeover reads them all.
constexpr size_t kUsualSealedExtents = 8;
// But a stream may be this many times as long as what it holds. To make it shorter, a lander would
// move pieces that are about to be freed, or move the same ones for ever.
constexpr size_t kLengthPerHeldByte = 2;
// It may keep no run of extents for the sake of less than this part of them.
constexpr size_t kSparseDivisor = 8;
// Less than this part of an extent, such as idle logs' heartbeats, is not worth keeping more for.
constexpr size_t kFewSealedExtents = 2;
constexpr size_t kLeftoverDivisor = 128;
// Between commits of a peer's batches, which come as often as that peer commits. See
// journal/shipping-before-replying.md.
constexpr Duration kPaceForPeers = 5ms;
// Before a commit overlaps the last. Less gains little for its messages, on the link too, since an
// owner ships each commit. See journal/overlapping-stripes.md.
constexpr Duration kOverlapAfter = 20ms;
// A loop whose turn takes longer has no time to spare for more commits.
constexpr Duration kBusyTurn = 2ms;
constexpr Duration kRemindTick = 10ms;
constexpr Duration kTrimInterval = 500ms;
constexpr Duration kLagCountsFor = 1s;
constexpr Duration kCompleteInterval = 2s;
// For repair to find out whether an extent that could not be read is lost.
constexpr Duration kSurveyTime = 1s;

// It decides what the directory may store. The other settings wait for the next takeover.
Task<> BindLevel(LogContext& context, Directory& directory) {
  const FormatLevel level = context.cluster.settings().level;
  if (level <= directory.state().settings.level || context.LacksNodes()) co_return;
  Edit edit{.settings = directory.state().settings};
  edit.settings->level = level;
  co_await directory.Commit(std::move(edit)).Get();
}

}  // namespace

Task<std::unique_ptr<Lander>> Lander::Open(LogContext& context, Repairer& repairer,
                                           FoundPieces& found) {
  TakenOver taken = co_await TakeOver(context, {}, std::bind_front(&FoundPieces::Read, &found));
  auto lander = std::make_unique<Lander>(context, taken, repairer);
  const Result<> replayed = co_await Try(lander->Replay(found));
  if (replayed.Is(Fault::kUnavailable)) co_await lander->WaitWhileLost();
  if (!replayed.ok()) throw Error(replayed.error());
  lander->ReplayLastRecords(taken);
  if (taken.unsure) {
    co_await lander->TryToComplete(taken.unsure);
    lander->tasks_.Spawn(lander->KeepCompleting(taken.unsure));
  }
  lander->tasks_.Spawn(lander->RemindOwners());
  if (context.writable()) {
    lander->tasks_.Spawn(lander->CommitBatches());
    lander->tasks_.Spawn(lander->KeepTrimmed());
  }
  co_return lander;
}

Lander::Lander(LogContext& own_context, TakenOver& taken, Repairer& repairer)
    : LogStore(own_context, taken, repairer, [this] { return last_change_; }),
      scope(context.CloseOnError()),
      hold_(context.claim.epoch()),
      tasks_(context.CloseOnError()) {}

Task<> Lander::Replay(FoundPieces& found) {
  StoredPieces pieces;
  if (const StoredPieces* all = co_await found.AwaitAll(); all != nullptr && context.writable()) {
    pieces = *all;
  } else {
    std::vector<Extent> extents;
    for (const Segment& segment : state().segments) {
      extents.push_back(state().extents.at(segment.extent));
    }
    for (LogExtent& unsealed : UnsealedOf(writer.get())) {
      extents.push_back(std::move(unsealed.extent));
    }
    pieces = co_await ReadPieces(context, std::move(extents));
  }
  for (auto& [piece, record] : pieces) {
    hold_.Add(std::move(piece), record);
  }
}

void Lander::ReplayLastRecords(const TakenOver& taken) {
  const Position mark = UnpackMeta<Pointer>(context.claim.pointer()).committed;
  for (const Chunk& record : taken.last_records) {
    const bool is_unsure = taken.unsure && record.last > mark;
    for (Piece& piece : PiecesOf(record)) {
      // One that was being moved is committed in an earlier record.
      if (is_unsure && !hold_.Has(piece)) unsure_.push_back(piece);
      hold_.Add(std::move(piece), record.first);
    }
  }
}

Task<> Lander::TryToComplete(std::shared_ptr<const TornExtent> torn) {
  if (co_await CompleteLastStripe(context.cluster, context.claim.epoch(), torn, completing_)) {
    unsure_.clear();
  }
}

// More holders may start, though still too few nodes for a new extent.
Task<> Lander::KeepCompleting(std::shared_ptr<const TornExtent> torn) {
  while (!unsure_.empty()) {
    co_await context.cluster.changed().WaitFor(kCompleteInterval);
    co_await TryToComplete(torn);
  }
}

Task<> Lander::WaitWhileLost() {
  do {
    co_await context.AwaitConsent(Now() + kSurveyTime);
    NoteLostExtents(context, state(), repair->LostExtents());
  } while (context.standing.HasLost());
}

std::optional<Error> Lander::WhyNotTake(const NewPiece& batch) {
  if (context.closed()) return Error(Fault::kNotOwner, "the landing stream is moving");
  if (!context.writable()) return Error(Fault::kUnavailable, context.standing.Describe());
  if (!HasRoom(context.cluster)) return Error(Fault::kNoSpace, "the cluster's disks are full");
  const LogId log = batch.piece.log;
  if (Raw(log) >= context.cluster.view().log_count())
    return Error(Fault::kInvalid, "there is no such log");
  if (batch.piece.chunk.bytes.size() > kMaxPieceBytes) {
    return Error(Fault::kInvalid, "this batch is not for a lander");
  }
  if (!hold_.IsOpen(log, batch.piece.grant, batch.term)) {
    hold_.WantOwner(log);
    held_more_.Notify();
    return Error(Fault::kRefused, "the grant is not open");
  }
  const size_t least = context.options.all_tails_bytes;
  const size_t room = std::clamp(hold_.logs() * kRoomPerLog, least, kMostRoomFactor * least);
  if (hold_.RawBytesOf(log) > kMaxRawBytesOfLog || hold_.bytes() + waiting_bytes_ > room) {
    return Error(Fault::kUnavailable, "the logs' owners are not keeping up");
  }
  // A peer's batch then goes to its sink, which is paced by the room.
  const View& view = context.cluster.view();
  const uint64_t filling_room = FillingRoom(*context.node, view, view.members.size());
  if (batch.term != TermId{} && hold_.bytes() + waiting_bytes_ > filling_room / kHoldsInRoom) {
    return Error(Fault::kUnavailable, "the disks have little room for batches that are not stored");
  }
  return std::nullopt;
}

Future<> Lander::Take(NewPiece batch, Round round) {
  const Future<> receipt = Enqueue(std::move(batch));
  if (!receipt.ready()) from_peers_.Note(waiting_.back().piece.log, round, Now());
  return receipt;
}

Task<Appended> Lander::Append(AppendPieces request) {
  std::vector<Future<>> receipts;
  receipts.reserve(request.batches.size());
  for (NewPiece& batch : request.batches) {
    hold_.Free(batch.piece.log, batch.piece.grant, batch.stored, Now());
    receipts.push_back(Enqueue(std::move(batch)));
  }
  from_owners_.Note(request.sender, request.round, Now());
  Appended answer;
  for (uint32_t i = 0; i < receipts.size(); ++i) {
    if (!(co_await receipts[i].Outcome()).ok()) answer.refused.push_back(i);
  }
  co_return answer;
}

Future<> Lander::Enqueue(NewPiece batch) {
  if (const auto refusal = WhyNotTake(batch))
    return Failed<Done>(refusal->fault(), refusal->what());
  if (batch.has_effects) last_change_ = NextRecord() + 1;
  waiting_bytes_ += batch.piece.chunk.bytes.size() + sizeof(Waiting);
  waiting_.push_back({std::move(batch.piece), batch.term});
  arrived_.Notify();
  return waiting_.back().receipt.future();
}

Task<> Lander::Quiesce() {
  if (!context.writable()) co_return;
  quiesced_ = co_await CommitAlone();
  while (writer->is_moving() || !directory->IsIdle()) {
    co_await directory->changed().Wait();
  }
}

void Lander::NoteLag(Duration lag) {
  if (lag < this->lag()) return;
  worst_lag_ = lag;
  worst_lag_at_ = Now();
}

Duration Lander::lag() const {
  return Now() - worst_lag_at_ < kLagCountsFor ? worst_lag_ : Duration{};
}

Task<Mutex::Guard> Lander::CommitAlone() {
  Mutex::Guard turn = co_await beginning_.Lock();
  while (!under_way_.empty()) {
    co_await arrived_.Wait();
  }
  co_return turn;
}

Task<Position> Lander::Commit(const std::vector<Piece>& pieces) {
  const Position record = NextRecord();
  std::vector<Chunk> chunks(1);
  chunks[0] = RecordOf(pieces, record);
  HARBOR_CHECK(context.writable() && beginning_.locked() && !pieces.empty());
  under_way_.push_back(chunks[0].bytes.size());
  HARBOR_CHECK(std::reduce(under_way_.begin(), under_way_.end()) <= kMaxRecordBytes);
  co_await writer->Append(std::move(chunks));
  HARBOR_CHECK(writer->end().position == record);
  under_way_.pop_front();
  arrived_.Notify();
  co_return record;
}

// Where not all that waits would fit, the stream is short of bandwidth, and not of commits.
bool Lander::MayOverlap() const {
  RecordRoom room(std::reduce(under_way_.begin(), under_way_.end()));
  const auto fits = [&room](const Waiting& next) { return room.TryToAdd(next.piece); };
  return writer->MayOverlap() && std::ranges::all_of(waiting_, fits);
}

Instant Lander::NextCommitDue(Instant last_began) const {
  if (under_way_.empty() && waiting_bytes_ >= kMaxRecordBytes) return Now();
  Duration pace = waiting_.front().term != TermId{} ? kPaceForPeers : 0s;
  if (!under_way_.empty()) pace = kOverlapAfter;
  return std::max({from_owners_.AwaitsUntil(), from_peers_.AwaitsUntil(), last_began + pace});
}

Task<> Lander::CommitBatches() {
  for (Instant began = Instant::min();;) {
    while (waiting_.empty()) {
      co_await arrived_.Wait();
    }
    if (const Instant due = NextCommitDue(began); Now() < due) {
      co_await arrived_.Wait(due);
      continue;
    }
    const Instant asked = Now();
    if (!under_way_.empty() && MayOverlap()) co_await NextTurn();
    const bool is_busy = Now() > asked + kBusyTurn;
    Mutex::Guard turn = co_await beginning_.Lock();
    if (!under_way_.empty() && (is_busy || !MayOverlap())) {
      turn.reset();
      co_await arrived_.Wait();
      continue;
    }
    began = Now();
    tasks_.Spawn(CommitAndConfirm(TakeWaiting()));
  }
}

// One commit takes all that came since the last, or slow commits would cap the stream's rate.
std::vector<Lander::Waiting> Lander::TakeWaiting() {
  std::vector<Waiting> batches;
  for (RecordRoom room; !waiting_.empty() && room.TryToAdd(waiting_.front().piece);) {
    batches.push_back(std::move(waiting_.front()));
    waiting_.pop_front();
  }
  return batches;
}

Task<> Lander::CommitAndConfirm(std::vector<Waiting> batches) {
  std::vector<Piece> pieces;
  pieces.reserve(batches.size());
  for (Waiting& batch : batches) {
    pieces.push_back(std::move(batch.piece));
  }
  const Position record = co_await Commit(pieces);
  for (size_t i = 0; i < pieces.size(); ++i) {
    Piece& piece = pieces[i];
    // A revocation that came meanwhile has not waited for this commit.
    if (hold_.IsOpen(piece.log, piece.grant, batches[i].term)) {
      batches[i].receipt.Set(Done{});
    } else {
      batches[i].receipt.Set(Error(Fault::kRefused, "the grant was closed"));
    }
    waiting_bytes_ -= piece.chunk.bytes.size() + sizeof(Waiting);
    hold_.Add(std::move(piece), record);
  }
  HARBOR_CHECK((waiting_.empty() && under_way_.empty()) == (waiting_bytes_ == 0));
  held_more_.Notify();
}

Future<Collected> Lander::Answer(Collect request) { return Start(scope, AnswerNow(request)); }

Task<Collected> Lander::AnswerNow(Collect request) {
  hold_.Obey(request, Now());
  if (request.linearizable) co_await proof.Prove();
  Collected answer = hold_.Answer(request);
  answer.writable = context.writable();
  answer.mishaps = MishapsToTell(state().mishaps, state().ancestors, request.since);
  if (!unsure_.empty()) answer.unsure.emplace();
  for (const Piece& piece : unsure_) {
    const bool is_news = piece.grant == request.grant && piece.chunk.last > request.shown;
    if (piece.log == request.log && is_news) answer.unsure->push_back(piece.chunk);
  }
  co_return answer;
}

void Lander::Void(LogId lost) {
  hold_.Void(lost);
  held_more_.Notify();
}

Task<> Lander::RemindOwners() {
  Cluster& cluster = context.cluster;
  while (true) {
    while (hold_.idle()) {
      co_await held_more_.Wait();
    }
    co_await SleepUntil(NextTick(kRemindTick));
    for (const LogId log : hold_.TakeDue(Now())) {
      // A call is sent at once. If it is lost, the next one follows.
      std::ignore = cluster.Call(cluster.view().OwnerOf(log).node, Remind{log, id()});
    }
  }
}

Position Lander::LastRecordToMove() const {
  const std::deque<Segment>& segments = state().segments;
  if (segments.size() <= kFewSealedExtents) return 0;
  const size_t extent_bytes = context.options.extent_bytes;
  // A short one costs a takeover a read all the same.
  const auto length_of = [&](const Segment& segment) {
    return std::max<size_t>(state().extents.at(segment.extent).payload_bytes,
                            std::min(extent_bytes, kMaxRecordBytes));
  };
  size_t length = 0;
  std::vector<Position> lasts;
  for (const Segment& segment : segments) {
    length += length_of(segment);
    lasts.push_back(segment.last);
  }
  const std::vector<size_t> held = hold_.ChunkBytesIn(lasts);
  Position last = 0;
  size_t freed = 0;
  size_t moved = 0;
  for (size_t i = 0; i + kFewSealedExtents < segments.size(); ++i) {
    const bool is_long = length - freed > kLengthPerHeldByte * hold_.bytes();
    freed += length_of(segments[i]);
    moved += held[i];
    // Pieces before an extent that is all stored are likelier to be stuck than young.
    const bool is_sparse = held[i] == 0 && moved <= freed / kSparseDivisor;
    const bool has_many = segments.size() - i > kUsualSealedExtents;
    if (moved <= extent_bytes / kLeftoverDivisor || (has_many && (is_long || is_sparse))) {
      last = lasts[i];
    }
  }
  return last;
}

// New batches get their turn between any two records.
Task<> Lander::MovePiecesThrough(Position record) {
  while (true) {
    const auto turn = co_await CommitAlone();
    const std::vector<Piece> pieces = hold_.MoveSome(record, NextRecord());
    if (pieces.empty()) co_return;
    co_await Commit(pieces);
  }
}

Task<> Lander::KeepTrimmed() {
  while (true) {
    co_await SleepUntil(NextTick(kTrimInterval));
    co_await BindLevel(context, *directory);
    if (const Position last = LastRecordToMove(); last != 0) co_await MovePiecesThrough(last);
    // A record's pieces are held from the very turn in which it becomes the writer's end.
    const Position through = hold_.OldestRecord().value_or(writer->end().position + 1) - 1;
    catalog.ExpectTrimThrough(writer->end().position);
    if (state().segments.empty() || state().segments.front().last > through) continue;
    HARBOR_CHECK(through <= writer->end().position);
    HARBOR_CHECK(through < hold_.OldestRecord().value_or(UINT64_MAX));
    // A stream has no state, so any position is a checkpoint.
    const Edit edit{.checkpoint = Checkpoint{through, {through}},
                    .trim = Edit::Trim{state().settings.version, 1, through}};
    co_await directory->Commit(edit).Get();
  }
}

}  // namespace harbor
