#include "log/directory/directory.h"

#include "cluster/members/placement/placement.h"
#include "core/runtime/ticks.h"

namespace harbor {
namespace {

// A longer stripe would keep the holders' other commits waiting.
constexpr size_t kMaxStripeBytes = 1 * kMiB;
// Byte for byte, edits take a few times longer to replay than a snapshot takes to read.
constexpr uint64_t kSnapshotBytesPerEditByte = 4;
// Longer than a takeover.
constexpr Duration kHeirsGoFirst = 1s;
// One node that starts outdates every log's roll call, so the logs take turns at renewing theirs.
constexpr Duration kRollCallTurn = 25ms;
constexpr Duration kShortestRoundOfTurns = 1s;

Bytes NoEdits() { return Pack(std::vector<Edit>{}); }

// With a larger k, m silent nodes can hide no directory in any case.
bool NeedsRollCall(Code code) { return code.k <= code.m; }

Duration RoundOfTurns(const View& view) {
  return std::max(kShortestRoundOfTurns, kRollCallTurn * view.log_count());
}

// Whether a new one would account for a node that this one cannot.
bool IsOutdated(const RollCall& call, const View& view) {
  if (!NeedsRollCall(view.settings.code)) return false;
  const std::set<Incarnation> running(call.running.begin(), call.running.end());
  return std::ranges::any_of(view.members, [&](const auto& one) {
    const auto& [node, member] = one;
    if (member.duty == Duty::kEvicted) return std::ranges::count(call.evicted, node) == 0;
    return member.Alive() && !running.contains(member.incarnation);
  });
}

}  // namespace

Directory::Directory(LogContext& context, DirectoryState state, std::optional<Extent> inherited)
    : context_(context),
      state_(std::make_shared<DirectoryState>(std::move(state))),
      scope_(context.CloseOnError()) {
  if (inherited) former_.push_back(std::move(*inherited));
}

Task<> Directory::Establish() {
  context_.standing.Become(Standing::Establishing{.open_length = state().open->length});
  if (state_->scrubbed_through_ms == 0)
    state_->scrubbed_through_ms = context_.cluster.clock().Steady();
  co_await MoveToNewExtent(NoEdits());
  context_.standing.BecomeWritable();
  scope_.Spawn(CommitEdits());
  scope_.Spawn(WatchHolders());
}

void Directory::NoteEstablishing() {
  if (!context_.standing.Is<Standing::Establishing>()) return;
  context_.standing.Become(Standing::Establishing{writer_->extent().length, state().open->length});
}

Future<> Directory::Commit(Edit edit, std::vector<Draft> drafts) {
  if (!context_.writable()) return Failed<Done>(Fault::kUnavailable, context_.standing.Describe());
  const Settings& bound = state_->settings;
  if (edit.settings && bound.version > 0 && edit.settings->level < bound.level) {
    return Failed<Done>(Fault::kUnavailable, "etcd is older than the disks: its level is lower");
  }
  edit.committed = context_.mark();
  queue_.push_back({std::move(edit), std::move(drafts), {}});
  queue_.back().committed.MayTakeEffect();
  work_.Notify();
  return queue_.back().committed.future();
}

void Directory::ShowLandedTerm(const Term& term) {
  HARBOR_CHECK(!context_.writable());
  state_->Apply({.term = term});
  changed_.Notify();
}

Task<> Directory::RecordMark() {
  const auto turn = co_await moving_pointer_.Lock();
  // Otherwise the writer is in a new extent, which may not have all of its snapshot yet.
  if (former_.empty() && !frozen_ && !rests_) co_await MovePointer(&context_.node->marks);
}

Task<> Directory::Rest(Pointer with_ends) {
  HARBOR_CHECK(MayRest() && with_ends.ends);
  rests_ = has_ends_ = abandoned_ = true;
  const auto turn = co_await moving_pointer_.Lock();
  if (!frozen_) co_await context_.claim.MovePointer(PackMeta(with_ends));
}

std::optional<uint64_t> Directory::Freeze() {
  frozen_ = true;
  scope_.Cancel();
  if (!writer_) return std::nullopt;
  return NamedLength();
}

uint64_t Directory::NamedLength() const {
  // Until a move has ended, both that extent and the new one hold the state, and no later edit.
  const CopyId named = UnpackMeta<Pointer>(context_.claim.pointer()).directory.id;
  const std::vector<Extent> all = extents();
  const auto extent = std::ranges::find(all, named, &Extent::id);
  HARBOR_CHECK(extent != all.end());
  return extent->length;
}

// Half a seed is not worth waiting for.
Position Directory::Mark() const { return IsWhole(state(), context_.mark()) ? context_.mark() : 0; }

Task<> Directory::MovePointer(JointCommits* joint) {
  const Pointer pointer{.directory = writer_->extent(), .committed = Mark()};
  co_await context_.claim.MovePointer(PackMeta(pointer), joint);
}

std::vector<Extent> Directory::extents() const {
  std::vector<Extent> extents = former_;
  if (writer_) extents.push_back(writer_->extent());
  return extents;
}

std::vector<Extent> Directory::ExtentsToCheck() const {
  std::vector<Extent> extents = former_;
  if (writer_) extents.push_back(writer_->ToCheck());
  return extents;
}

Task<> Directory::CommitEdits() {
  while (true) {
    while (IsIdle()) {
      co_await work_.Wait();
    }
    // They stay in the queue meanwhile, so their drafts are held even if this task fails.
    std::vector<Edit> edits;
    for (Pending& pending : queue_) {
      edits.push_back(std::move(pending.edit));
    }
    const Bytes record = Pack(edits);
    if (move_now_ || rests_ || !co_await AppendRecord(record)) {
      co_await MoveOnceThereAreNodes(record);
    }
    for (const Edit& edit : edits) {
      std::vector<Holder> unused = state_->Apply(edit);
      queue_.front().committed.Set(Done{});
      queue_.pop_front();
      if (!unused.empty()) context_.Release(std::move(unused));
    }
    changed_.Notify();
  }
}

size_t Directory::StripeBytes() const {
  return std::min(context_.options.directory_bytes, kMaxStripeBytes);
}

Task<bool> Directory::AppendRecord(BytesView record) {
  while (!record.empty()) {
    if (!co_await writer_->Append(
            TakeDirectoryStripe(context_.cluster.stripe_keys(), record, StripeBytes())))
      co_return false;
  }
  co_return true;
}

Task<> Directory::MoveOnceThereAreNodes(BytesView edits) {
  while (true) {
    auto moved = co_await Try(MoveToNewExtent(edits));
    if (!moved.Is(Fault::kUnavailable)) {
      *moved;
      co_return;
    }
    awaits_nodes_ = true;
    co_await context_.cluster.changed().WaitFor(1s);
    awaits_nodes_ = false;
  }
}

Task<> Directory::MoveToNewExtent(BytesView edits) {
  // Spares the packing while the caller waits for nodes.
  PlaceNearSelf(context_.cluster);
  const View& view = context_.cluster.view();
  if (NeedsRollCall(view.settings.code)) state_->roll_call = RollCall::Of(view);
  // Only the caller changes the state, so it stands still.
  const Bytes snapshot = co_await Blocking([state = state_] { return PackSnapshot(*state); });
  while (true) {
    BytesView rest;
    const auto first_stripe = [&](const Extent& self) {
      rest = snapshot;
      return TakeDirectoryStripe(context_.cluster.stripe_keys(), rest, StripeBytes(), self);
    };
    auto fresh = co_await context_.OpenExtent(StreamKind::kDirectory, {}, first_stripe);
    if (writer_) former_.push_back(writer_->extent());
    writer_ = std::move(fresh);
    if (!co_await AppendRecord(rest)) continue;
    snapshot_bytes_ = writer_->extent().payload_bytes;
    context_.steps.Note("snapshot");
    {
      const auto turn = co_await moving_pointer_.Lock();
      co_await MovePointer();
      has_ends_ = false;
    }
    context_.steps.Note("pointer");
    NoteEstablishing();
    if (!co_await AppendRecord(NoEdits())) continue;
    NoteEstablishing();
    // The third record shows the second committed, to one who finds only some of the copies.
    // The edits come last, so that Freeze never finds them committed but not yet applied.
    if (co_await AppendRecord(edits)) break;
  }
  abandoned_ = move_now_ = rests_ = false;
  for (Extent& extent : std::exchange(former_, {})) {
    context_.Release(std::move(extent.holders));
  }
}

// A node that dies held the directories of many more logs than it owned. If they all moved at once,
// its heirs would queue behind them at etcd. One that still has k+m holders can wait.
bool Directory::LetsHeirsGoFirst(Instant last_sound) const {
  const Extent& extent = writer_->extent();
  const auto gone = std::ranges::count_if(extent.holders, [this](const Holder& holder) {
    return !context_.cluster.StillRuns(holder.node, holder.incarnation);
  });
  const Duration turn = Duration(Raw(context_.cluster.self())) % kHeirsGoFirst;
  return context_.node->HasManyLogs() && gone == 1 && extent.extras() > 1 &&
         Now() < last_sound + kHeirsGoFirst + turn;
}

Task<> Directory::WatchHolders() {
  const View& view = context_.cluster.view();
  Instant turn = Now() + kShortestRoundOfTurns +
                 kRollCallTurn * Raw(context_.claim.log()) % RoundOfTurns(view);
  for (Instant last_sound = Now();;) {
    co_await SleepUntil(NextTick(250ms));
    if (Now() >= turn) {
      turn = Now() + RoundOfTurns(view);
      if (IsOutdated(state().roll_call, view)) Abandon();
    }
    const bool is_sound = writer_->Sound();
    if (is_sound) last_sound = Now();
    const uint64_t edit_bytes = writer_->extent().payload_bytes - snapshot_bytes_;
    const bool too_long = edit_bytes > std::max(context_.options.directory_bytes,
                                                snapshot_bytes_ / kSnapshotBytesPerEditByte);
    const bool is_due = too_long || abandoned_ || (!is_sound && !LetsHeirsGoFirst(last_sound));
    if (move_now_ || !former_.empty() || !is_due) continue;
    // A move that cannot finish would stop edits that can still be committed here.
    if (!context_.FullWidth()) continue;
    const CopyId in_use = writer_->extent().id;
    auto owner = co_await Try(context_.claim.ConfirmWithOthers());
    if (owner.Is(Fault::kFenced)) *owner;
    if (!owner.ok() || writer_->extent().id != in_use) continue;
    move_now_ = true;
    work_.Notify();
  }
}

}  // namespace harbor
