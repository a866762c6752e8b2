#include "log/commit/log_writer.h"

#include "cluster/members/placement/landing_streams.h"
#include "core/runtime/stages.h"
#include "core/runtime/ticks.h"
#include "storage/blocks/messages.h"

namespace harbor {
namespace {

constexpr Duration kHolderCheckInterval = 200ms;
constexpr size_t kShortExtentBytes = 1 * kMiB;
constexpr size_t kFewSegments = 128;
// The mean and the burst of notes to holders. A landing stream's heartbeats come in bursts.
constexpr Duration kNoteInterval = 50ms;
constexpr int kNotesAtOnce = 8;

}  // namespace

LogWriter::LogWriter(LogContext& context, Directory& directory, std::unique_ptr<ExtentWriter> open,
                     Segment segment)
    : context_(context),
      directory_(directory),
      open_(std::move(open)),
      segment_(segment),
      scope_(context.CloseOnError()) {
  HARBOR_CHECK(open_ && context.writable());
  scope_.Spawn(KeepSpare());
  scope_.Spawn(MoveWhenIdle());
  if (open_->extent().code.k == 1) scope_.Spawn(TellOfLastCommits());
}

Task<> LogWriter::Append(std::vector<Chunk> chunks) {
  const Instant began = Now();
  LogStripe stripe{.chunks = std::move(chunks)};
  std::optional<CopyId> sent_to;
  if (MayOverlap()) {
    stripe.whole = open_->Whole().to_ullong();
    open_->Overlap(PackStripe(context_.cluster.stripe_keys(), stripe));
    sent_to = open_->extent().id;
  }
  ++appends_;
  const auto turn = co_await appending_.Lock();
  const bool follows = stripe.chunks.at(0).first == segment_.last + 1;
  if (!follows && context_.closed()) Fail(Fault::kFenced, "the stripe before this one was fenced");
  // No heir could open a log that has such a stripe.
  HARBOR_CHECK(follows);
  // If one before it has failed, the next extent overrides both.
  const bool is_committed = sent_to == open_->extent().id && co_await open_->Finish(Telling());
  if (!is_committed) co_await CommitAlone(stripe);
  --appends_;
  NoteStageSince("commit", began);
  predecessor_.reset();
  for (const Chunk& chunk : stripe.chunks) {
    Extend(segment_, chunk);
  }
  context_.SetMark(segment_.last);
  committed_.Notify();
}

// The spare's first stripe must name a final length, so a move waits until all are committed.
bool LogWriter::MayOverlap() const {
  // An heir of an earlier release could not read its blocks.
  return IsLandingStream(context_.claim.log()) &&
         directory_.state().settings.level >= FormatLevel::kContinuity && open_->MayOverlap() &&
         open_->under_way() == appends_ && !directory_.rests() && !(WantsToMove() && SpareReady());
}

Task<> LogWriter::CommitAlone(LogStripe& stripe) {
  for (bool is_committed = false; !is_committed;) {
    while (directory_.rests() || (open_->failed() && !SpareReady())) {
      spare_changed_.Notify();
      co_await directory_.changed().WaitFor(kHolderCheckInterval);
    }
    if (WantsToMove() && SpareReady()) MoveToSpare();
    stripe.predecessor = predecessor_;
    stripe.whole = open_->Whole().to_ullong();
    is_committing_ = true;
    is_committed =
        co_await open_->Append(PackStripe(context_.cluster.stripe_keys(), stripe), Telling());
    is_committing_ = false;
  }
}

void LogWriter::StartAfter(Applied start) {
  HARBOR_CHECK(segment_.last == 0);
  segment_ = SegmentAfter(segment_.extent, start);
}

Task<> LogWriter::Seal() {
  const Position last = segment_.last;
  if (!segment_.empty()) abandoned_ = true;
  while (directory_.state().SealedEnd().position < last) {
    co_await directory_.changed().Wait();
  }
}

void LogWriter::Abandon(const CopyId& extent) {
  if (open_->extent().id == extent) {
    open_->Doubt();
    abandoned_ = true;
  }
  if (spare_ && spare_->extent().id == extent) spare_.reset();
}

std::vector<LogExtent> LogWriter::unsealed() const {
  std::vector<LogExtent> extents;
  if (left_ && !left_->segment.empty()) extents.push_back(*left_);
  if (!segment_.empty()) extents.push_back({open_->Sealed(), segment_});
  return extents;
}

Task<> LogWriter::CatchUpExtras() {
  open_->CatchUpExtras();
  const Instant give_up = Now() + context_.options.slow_holder;
  while (open_->Whole().count() < open_->extent().holders.size() && Now() < give_up) {
    co_await Sleep(5ms);
  }
}

uint64_t LogWriter::LengthOf(const Extent& recorded) const {
  if (open_->extent().id == recorded.id) return open_->extent().length;
  return left_ && left_->extent.id == recorded.id ? left_->extent.length : recorded.length;
}

// What a standby has confirmed must be readable from its last node. Other codes have trailers.
ExtentWriter::Telling LogWriter::Telling() const {
  const Settings& settings = context_.cluster.settings();
  const bool tells =
      settings.code.k == 1 && settings.TakesEntries() && !IsBranchLog(context_.claim.log());
  return tells ? ExtentWriter::Telling::kHolders : ExtentWriter::Telling::kNone;
}

bool LogWriter::WantsToMove() const {
  const Extent& extent = open_->extent();
  size_t limit = context_.options.extent_bytes;
  // A takeover reads every copy whole, and these are full ones. A long log needs a short directory.
  if (extent.code.k == 1 && directory_.state().segments.size() < kFewSegments) {
    limit = std::min(limit, kShortExtentBytes);
  }
  const bool full = extent.length * extent.code.k >= limit;
  return (full && !segment_.empty()) || abandoned_ || !open_->Sound();
}

void LogWriter::MoveToSpare() {
  HARBOR_CHECK(!left_ && open_->under_way() == 0);
  const Extent& extent = open_->extent();
  left_ = {open_->Sealed(), segment_};
  predecessor_ = {segment_, extent.length, extent.payload_bytes, extent.stripes,
                  open_->Whole().to_ullong()};
  open_ = std::move(spare_);
  segment_ = SegmentAfter(open_->extent().id, end());
  abandoned_ = false;
  spare_changed_.Notify();
}

Task<> LogWriter::KeepSpare() {
  bool waiting = false;
  while (true) {
    if (!SpareReady()) {
      spare_.reset();
      auto recorded = co_await Try(RecordNewSpare());
      if (recorded.Is(Fault::kUnavailable)) {
        context_.standing.NoteNoSpare(recorded.error().what());
        waiting = true;
      } else {
        *recorded;
        if (std::exchange(waiting, false)) context_.standing.NoteNoSpare(std::nullopt);
      }
    }
    if (!spare_ && !waiting) continue;
    co_await spare_changed_.Wait(NextTick(kHolderCheckInterval));
  }
}

// With no spare the writer cannot move, so the open extent stays the same throughout.
Task<> LogWriter::RecordNewSpare() {
  // This node is the one holder whose death needs no spare.
  std::vector<NodeId> avoid = open_->nodes();
  std::erase(avoid, context_.cluster.self());
  auto spare = co_await context_.OpenExtent(
      StreamKind::kLog, std::move(avoid),
      [this](const Extent&) { return PackStripe(context_.cluster.stripe_keys(), LogStripe{}); });
  Edit::Roll roll{.open = open_->extent(), .spare = spare->extent()};
  if (left_) {
    roll.sealed = left_->extent;
    roll.segment = left_->segment;
  }
  co_await directory_.Commit({.roll = std::move(roll)}, {spare->draft()}).Get();
  left_.reset();
  spare_ = std::move(spare);
  directory_.changed().Notify();
}

// Lets repair reach the entries of a quiet log.
Task<> LogWriter::MoveWhenIdle() {
  while (true) {
    co_await SleepUntil(NextTick(kHolderCheckInterval));
    if (appends_ == 0 && WantsToMove() && SpareReady()) MoveToSpare();
  }
}

// An heir below full width shows the last stripe only if it knows it to be committed. No block
// follows that one to say so, and whole copies have no trailers.
Task<> LogWriter::TellOfLastCommits() {
  Position told = 0;
  for (Instant next;;) {
    while (segment_.empty() || segment_.last == told) {
      co_await committed_.Wait();
    }
    told = segment_.last;
    if (Telling() == ExtentWriter::Telling::kHolders) continue;
    const Extent& extent = open_->extent();
    for (const Holder& holder : extent.holders) {
      // A call is sent at once.
      std::ignore = context_.cluster.Call(holder.node, NoteCommitted{holder.copy, extent.length},
                                          {Priority::kCommit});
    }
    next = std::max(next, Now() - kNotesAtOnce * kNoteInterval) + kNoteInterval;
    co_await SleepUntil(next);
  }
}

}  // namespace harbor
