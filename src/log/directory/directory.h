#pragma once

#include "core/runtime/promise.h"
#include "log/directory/log_context.h"
#include "log/format/directory_format.h"

namespace harbor {

// A log's directory: one extent that starts with a snapshot and goes on with edits. When a holder
// fails or the edits grow long, a new snapshot starts a new extent and etcd's pointer moves to it.
class Directory {
 public:
  // `inherited` is the extent that the state was read from, if any.
  Directory(LogContext& context, DirectoryState state, std::optional<Extent> inherited);

  // Commits the state to an extent of this epoch, which makes the log writable. Throws kUnavailable
  // if there are too few nodes.
  Task<> Establish();

  // Only what is committed.
  const DirectoryState& state() const { return *state_; }
  Signal& changed() { return changed_; }

  // Edits apply in the order given, and wait for as long as there are too few nodes. `drafts` are
  // held until then, even if the caller gives up.
  Future<> Commit(Edit edit, std::vector<Draft> drafts = {});

  // For a log that serves only reads, and so commits nothing. The term is committed in a landing
  // stream, where the next takeover finds it again.
  void ShowLandedTerm(const Term& term);

  // Whether no edit or move is under way.
  bool IsIdle() const { return queue_.empty() && !move_now_; }

  // Notes in etcd how far the directory and the log have come, so that disks which forget cannot
  // pass for a shorter log. Waits for as long as etcd is down. Throws kFenced.
  Task<> RecordMark();

  // A log that rests commits nothing, here or anywhere, until it has moved to a new directory. So
  // its ends can be recorded in etcd while it still serves reads. It moves once there are nodes.
  bool rests() const { return rests_; }
  // Also in a rest, if a move has dropped the ends from etcd and then failed.
  bool MayRest() const { return !has_ends_ && !frozen_ && (awaits_nodes_ || IsIdle()); }
  // Begins at once, and then stores `with_ends`. Waits and throws as RecordMark does.
  Task<> Rest(Pointer with_ends);
  // Of the extent that the pointer names. Only for a writable log.
  uint64_t NamedLength() const;
  // The position that the pointer may mark.
  Position Mark() const;

  // Commits and marks nothing from now on. Yields where the extent that the pointer names ends, or
  // nothing below full width.
  std::optional<uint64_t> Freeze();

  // Its extents that may still be needed; the last is the one in use.
  std::vector<Extent> extents() const;
  // The same, but the one in use is without holders that are late.
  std::vector<Extent> ExtentsToCheck() const;
  // Moves to a new extent when that is possible.
  void Abandon() { abandoned_ = true; }

 private:
  struct Pending {
    Edit edit;
    std::vector<Draft> drafts;
    Promise<> committed;
  };

  Task<> CommitEdits();
  Task<> WatchHolders();
  bool LetsHeirsGoFirst(Instant last_sound) const;
  // These commit `edits`, a packed list, in the new extent.
  Task<> MoveToNewExtent(BytesView edits);
  Task<> MoveOnceThereAreNodes(BytesView edits);
  // Yields false if some stripe did not commit.
  Task<bool> AppendRecord(BytesView record);
  Task<> MovePointer(JointCommits* joint = nullptr);
  void NoteEstablishing();
  size_t StripeBytes() const;

  LogContext& context_;
  const std::shared_ptr<DirectoryState> state_;  // Shared with the thread that packs it.
  std::unique_ptr<ExtentWriter> writer_;
  // Its earlier extents, until a later one is known to be in use. Those with half a snapshot stay
  // too, since `harbor recover` could not tell a half-deleted one from a damaged directory.
  std::vector<Extent> former_;
  uint64_t snapshot_bytes_ = 0;
  std::deque<Pending> queue_;
  bool abandoned_ = false;
  bool frozen_ = false;
  bool rests_ = false;
  bool has_ends_ = false;      // The pointer has them, or soon will. Only in a rest.
  bool awaits_nodes_ = false;  // Between two tries at a move.
  bool move_now_ = false;
  Mutex moving_pointer_;
  Signal work_;
  Signal changed_;
  Scope scope_;
};

}  // namespace harbor
