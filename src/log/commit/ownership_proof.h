#pragma once

#include <set>

#include "core/runtime/shared_rounds.h"
#include "log/commit/log_writer.h"

namespace harbor {

// Proves that no later owner was serving when a read arrived, in rounds shared by all who wait.
//
// A quorum of holders proves it. So does etcd, unless it has been restored and has forgotten an
// heir. Its word therefore counts only if most of its members have run on since the last proof, or
// if the nodes that were not heard are too few to have committed anything. See vouching.pml.
//
// So does the commit of entries that this owner made, since every heir has those. See
// read_proofs.pml.
class OwnershipProof {
 public:
  OwnershipProof(LogContext& context, Directory& directory, LogWriter* writer);

  // Throws kNotOwner, or kUnavailable if neither the holders nor etcd can tell.
  Task<> Prove() { return rounds_.Join(); }

  // Moments are counted, and not timed, so no clock decides what proves what.
  uint64_t NextMoment() { return ++moments_; }
  bool IsProvedAfter(uint64_t moment) const { return proved_at_ > moment; }
  // As Prove, for that moment. It asks nobody if a commit has done by `ask_at`.
  Task<> ProveAfter(uint64_t moment, Instant ask_at);
  // New entries of this owner's, which no other node had at that moment, are committed.
  void NoteCommit(uint64_t began, Duration took);
  // Whether such commits come steadily, and the next is likely to have ended by then.
  bool ExpectsCommitBy(Instant time) const;
  // When the next proof is overdue, if commits or patient reads keep making them. Otherwise now.
  Instant EndOfPatience() const;
  // Whether the nodes are busy, or their packets costly. Otherwise a round is worth its calls.
  bool RoundsAreSlow() const;
  // Whether a round then saves a read so little, for its calls, that it had better await a commit.
  bool RoundsAreDear() const;
  // While such reads come, each of their ticks has a proof.
  void NotePatientRead() { patient_reads_until_ = Now() + 20ms; }

 private:
  void NoteProof(uint64_t began);
  Task<> ProveOnce();
  Task<> Round();
  Task<std::set<NodeId>> HearHolders(Instant late);
  Task<bool> HearOthers(std::set<NodeId> unheard);
  Task<> ProveAfterEtcdRestarts();

  LogContext& context_;
  Directory& directory_;
  LogWriter* const writer_;      // Null if the log is read-only.
  EtcdRuns::Runs proved_under_;  // All began before the claim or a proof that succeeded.
  uint64_t moments_ = 0;
  uint64_t proved_at_ = 0;  // No heir was serving at this moment.
  Signal proved_;
  Instant last_commit_began_{};
  Duration commit_gap_;  // Both are averages of late.
  Duration commit_time_{};
  Duration whole_commit_time_{};  // As that, but slow commits count in full.
  Duration round_time_{};
  Instant last_commit_ended_{};
  Instant patient_reads_until_{};
  SharedRounds rounds_;
  Scope scope_;
};

}  // namespace harbor
