#pragma once

#include "cluster/members/placement/ownership.h"
#include "log/directory/delete_ration.h"
#include "log/directory/node_share.h"
#include "log/directory/options.h"
#include "log/directory/standing.h"
#include "log/directory/step_times.h"
#include "log/directory/unfinished_extents.h"
#include "log/directory/unsure_keys.h"
#include "storage/repair/repairer.h"
#include "storage/stream/extent_reader.h"
#include "storage/stream/extent_writer.h"

namespace harbor {

// Differs from one claim to the next.
uint64_t SeedForIds(const Cluster& cluster);

// What all the parts of a claimed log share, for one epoch.
class LogContext {
 public:
  LogContext(Cluster& own_cluster, const LogOptions& own_options, Claim won,
             std::shared_ptr<NodeShare> share)
      : cluster(own_cluster),
        options(own_options),
        node(std::move(share)),
        claim(std::move(won)),
        ids(claim.log(), claim.epoch(), SeedForIds(cluster)) {}

  // Stays true while a log closes.
  bool writable() const { return standing.Is<Standing::Writable>(); }
  // Throws kUnavailable, with the reason.
  void RequireWritable() const;

  // It covers what this claim's takeover finds to be lost, and no later loss.
  const Consent& consent() const { return consent_; }
  void SetConsent(Consent consent);

  // The log's end, which the directory and its pointer note in passing. No later takeover ends the
  // log before it, so it must bear the loss of m disks.
  Position mark() const { return mark_; }
  void SetMark(Position committed) { mark_ = committed; }

  // Opens an extent by committing `first_stripe(extent)` to it. Tries other nodes for some seconds,
  // and throws kUnavailable if there are too few or it never works.
  Task<std::unique_ptr<ExtentWriter>> OpenExtent(
      StreamKind kind, std::vector<NodeId> avoid,
      std::function<StoredPayload(const Extent&)> first_stripe);
  // Whether there are enough nodes for a new extent.
  bool FullWidth() const;
  // Whether too few are up, or have lately taken a new extent.
  bool LacksNodes() const;
  // Whether there are enough again, or may be in a moment: a site's nodes do not start all at once.
  bool ExpectsNodes(Instant short_since) const;
  // Returns once enough nodes have taken a trial extent.
  Task<> AwaitNodes();
  size_t TailBytes() const {
    return std::min(options.tail_bytes, tail_.ShareOf(options.all_tails_bytes));
  }
  void NoteNewEntries(size_t bytes) { tail_.Add(bytes, options.all_tails_bytes); }
  // How much of patched strings may wait at each stage between a batch and its flush. No disk
  // counts those bytes yet, so all stages of all logs together must fit in what is left.
  uint64_t PatchBytes() const {
    return std::max(node->disk_free(), node->disk_reserve()) / 64 / node->logs;
  }
  bool MustDeletesWait() const { return deletes.IsUsedUp(*node); }
  // Whether it is a branch's log, and what is left of the disks is kept for the mirror.
  bool MustLeaveSpace() const;

  // Null once the log is no longer open.
  void SetRepair(LogRepair* repair);
  // Only while the log is open.
  LogRepair& repair() const;
  // These reach repair. Damage does only while the log is open.
  DamageReport ReportDamage();
  void Release(std::vector<Holder> copies);

  // Ends this owner's epoch. Only the first reason counts.
  void Close(const Error& reason);
  // For the scopes of the log's parts.
  std::function<void(const Error&)> CloseOnError() {
    return [this](const Error& error) { Close(error); };
  }
  const std::optional<Error>& closed() const { return closed_; }
  // Returns at that time, or once the consent changes. Throws the reason once the log is closed.
  Task<> AwaitConsent(Instant look_again = kNever);
  // Throws the reason.
  Task<> UntilClosed();

  // The parts that the others build on. Each keeps its own invariants.
  Cluster& cluster;
  const LogOptions options;
  const std::shared_ptr<NodeShare> node;
  Claim claim;
  CopyIds ids;
  Standing standing;
  UnfinishedExtents unfinished;
  DeleteRation deletes{cluster};
  UnsureKeys unsure;
  StepTimes steps;
  PactLease first_lease;  // It lasts until the node has one of its own.

 private:
  DemandShares::User tail_{node->tails};
  Consent consent_;
  Position mark_ = 0;
  std::optional<Instant> opening_failed_at_;  // Of an extent, unless one has opened since.
  LogRepair* repair_ = nullptr;
  std::vector<Holder> released_early_;  // By the takeover, before there was a repair to tell.
  std::optional<Error> closed_;
  Signal closed_or_consented_;
};

}  // namespace harbor
