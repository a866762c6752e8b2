#pragma once

#include "cluster/members/ownership.h"
#include "log/directory/accepted_loss.h"
#include "log/directory/delete_ration.h"
#include "log/directory/node_share.h"
#include "log/directory/options.h"
#include "log/directory/unfinished_extents.h"
#include "log/directory/unsure_keys.h"
#include "storage/repair/repairer.h"
#include "storage/stream/extent_reader.h"
#include "storage/stream/extent_writer.h"

namespace harbor {

// Differs from one claim to the next.
uint64_t SeedForIds(const Cluster& cluster);

// What all the parts of an open log share, for one epoch.
struct LogContext {
  LogContext(Cluster& own_cluster, const LogOptions& own_options, Claim won)
      : cluster(own_cluster),
        options(own_options),
        claim(std::move(won)),
        ids(claim.log(), claim.epoch(), SeedForIds(cluster)) {}

  // Opens an extent by committing `first_stripe(extent)` to it. Tries other nodes for some seconds,
  // and throws kUnavailable if there are too few or it never works.
  Task<std::unique_ptr<ExtentWriter>> OpenExtent(StreamKind kind, std::vector<NodeId> avoid,
                                                 std::function<Bytes(const Extent&)> first_stripe);
  // Whether there are enough nodes for a new extent.
  bool FullWidth() const;
  // Whether too few are up, or have lately taken a new extent.
  bool LacksNodes() const;
  // Whether there are enough again, or may be in a moment: a site's nodes do not start all at once.
  bool ExpectsNodes(Instant short_since) const;
  // Returns once enough nodes have taken a trial extent.
  Task<> AwaitNodes();
  size_t TailBytes() const {
    return std::min(options.tail_bytes, options.all_tails_bytes / node->logs);
  }
  // How much of patched strings may wait at each stage between a batch and its flush. No disk
  // counts those bytes yet, so all stages of all logs together must fit in what is left.
  uint64_t PatchBytes() const {
    return std::max(node->disk_free(), node->disk_reserve()) / 64 / node->logs;
  }
  bool MustDeletesWait() const { return deletes.IsUsedUp(*node); }
  // These reach repair. Damage does only while the log is open.
  DamageReport ReportDamage();
  void Release(std::vector<Holder> copies);

  // Ends this owner's epoch. Only the first reason counts.
  void Close(const Error& reason);
  // For the scopes of the log's parts.
  std::function<void(const Error&)> CloseOnError() {
    return [this](const Error& error) { Close(error); };
  }

  Cluster& cluster;
  const LogOptions options;
  Claim claim;
  CopyIds ids;
  UnfinishedExtents unfinished;
  DeleteRation deletes{cluster};
  std::shared_ptr<NodeShare> node = std::make_shared<NodeShare>();
  bool writable = true;         // False if it is taken over below full width.
  std::string problem;          // What it is waiting for, for operators.
  std::vector<NodeId> awaited;  // The holders that its takeover has not heard from.
  bool has_lost = false;        // It has committed data that no node has. See log/directory/loss.h.
  std::vector<CopyId> lost_extents;  // Empty if that data is its end.
  AcceptedLoss remedy = AcceptedLoss::kNone;
  AcceptedLoss accepted_loss = AcceptedLoss::kNone;
  std::vector<CopyId> given_up;  // The lost extents that the takeover is to do without.
  Position committed = 0;  // The log's end, which the directory and its pointer note in passing.
  // While a takeover establishes its directory: what is committed where the pointer leads.
  struct Establishing {
    uint64_t directory_length = 0;
    uint64_t open_length = 0;
  };
  std::optional<Establishing> establishing;
  UnsureKeys unsure;
  std::optional<Instant> opening_failed_at;  // Of an extent, unless one has opened since.
  LogRepair* repair = nullptr;               // Set while the log is open.
  // By the takeover, before there was a repair to tell.
  std::vector<Holder> released_early;
  std::optional<Error> closed;
  Signal closing;
};

}  // namespace harbor
