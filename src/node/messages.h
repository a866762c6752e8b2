#pragma once

// What the harbor command asks of nodes. A request for a log goes to its owner; any other node
// answers kNotOwner.

#include "cluster/members/view.h"
#include "log/owner/accepted_loss.h"
#include "log/owner/directory_state.h"
#include "log/state/entry.h"
#include "mirror/peer_status.h"
#include "storage/repair/repairer.h"

namespace harbor {

struct LogStatus {
  LogId id{};
  Epoch epoch{};
  bool open = false;  // If not, only `problem` and `awaited` are known.
  bool writable = false;
  std::string problem;  // What it is waiting for, or empty.
  Role role{};          // As bound in its directory.
  uint64_t settings_version = 0;
  uint64_t era = 0;  // Of its last term.
  Position first = 0;
  Position last = 0;
  Position applied = 0;
  WallMs last_time_ms = 0;
  bool seeding = false;  // This copy is not yet whole.
  std::string source;    // The cluster that last shipped to it.
  std::optional<int64_t> staleness_ms;
  uint64_t log_bytes = 0;  // Retained, before coding.
  std::map<std::string, PeerStatus> peers;
  StripeHealth health;
  uint64_t bytes_received = 0;  // From sources, by this owner.
  std::vector<NodeId> awaited;  // The holders that its takeover has not heard from.
  int64_t stalled_ms = 0;       // For how long it has been unable to commit, if that is long.
  bool has_lost = false;        // It waits for committed data that no node has.
  WallMs last_steady_ms = 0;    // The same moment as `last_time_ms`, in its writer's steady time.
  bool unreadable = false;      // It is open, but its state is not.
  AcceptedLoss remedy{};        // If it has lost data, the least that lets it go on.
  Position last_break = 0;      // Of its steady time, since its oldest checkpoint. 0 for none.
  HARBOR_FIELDS(id, epoch, open, writable, problem, role, settings_version, era, first, last,
                applied, last_time_ms, seeding, source, staleness_ms, log_bytes, peers, health,
                bytes_received, awaited, stalled_ms, has_lost, last_steady_ms, unreadable, remedy,
                last_break);
};

struct NodeStatus {
  std::string name;
  uint64_t disk_bytes = 0;
  uint64_t free_bytes = 0;
  RepairCounters repair;
  std::vector<LogStatus> logs;
  std::string disk_problem;        // Why its disk takes no writes, or empty.
  std::vector<LogStatus> streams;  // The landing streams that it holds.
  HARBOR_FIELDS(name, disk_bytes, free_bytes, repair, logs, disk_problem, streams);
};

struct GetNodeStatus {
  static constexpr std::string_view kMethod = "node.status";
  using Reply = NodeStatus;
  HARBOR_FIELDS();
};

// Has a log's heir connect to the nodes that it will need, while the owner still serves.
struct PrepareToInherit {
  static constexpr std::string_view kMethod = "node.prepare";
  using Reply = Empty;

  LogId log{};
  std::vector<NodeId> holders;
  HARBOR_FIELDS(log, holders);
};

// Succeeds if the node reaches etcd, and so could claim a log.
struct CheckHeir {
  static constexpr std::string_view kMethod = "node.check_heir";
  using Reply = Empty;
  HARBOR_FIELDS();
};

// Flushes the log's state, trims all that no peer needs, and waits until the space is free.
struct CheckpointLog {
  static constexpr std::string_view kMethod = "log.checkpoint";
  using Reply = Empty;

  LogId log{};
  HARBOR_FIELDS(log);
};

struct ScrubLog {
  static constexpr std::string_view kMethod = "log.scrub";
  using Reply = ScrubReport;

  LogId log{};
  HARBOR_FIELDS(log);
};

struct EntryPage {
  Position first = 0;
  Bytes entries;  // Empty at the end of the log.
  TermId last_term{};
  HARBOR_FIELDS(first, entries, last_term);
};

// From 0 means from the first retained entry. kNotFound below that.
struct ReadLogEntries {
  static constexpr std::string_view kMethod = "log.read";
  using Reply = EntryPage;

  LogId log{};
  Position from = 0;
  bool skips_lost = false;  // If `from` is lost for good, the page starts after the loss.
  // Stops before entries that are on too few disks, and is kUnavailable at them. An export must
  // have those too, since they may have been acknowledged and are about to be dropped.
  bool sure_only = false;
  // The `last_term` of the page before, if any. kRefused if the log has since dropped that entry.
  TermId follows{};
  HARBOR_FIELDS(log, from, skips_lost, sure_only, follows);
};

struct LogDescription {
  Settings settings;  // As bound in its directory.
  History history;
  Origin origin;
  Position first = 0;
  Applied end;
  bool whole = false;
  bool writable = false;
  Position earliest_rewind = 0;
  std::optional<Widening> widening;
  Seed seed;
  WallMs date_ms = 0;  // As its cluster agrees on it.
  HARBOR_FIELDS(settings, history, origin, first, end, whole, writable, earliest_rewind, widening,
                seed, date_ms);
};

// Linearizable. Waits until the log has bound this version of the settings, or a later one.
struct DescribeLog {
  static constexpr std::string_view kMethod = "log.describe";
  using Reply = LogDescription;

  LogId log{};
  uint64_t settings_version = 0;
  HARBOR_FIELDS(log, settings_version);
};

// The last position whose entry is older than this time of the log. kNotFound if that is trimmed.
struct FindPositionBefore {
  static constexpr std::string_view kMethod = "log.position_before";
  using Reply = Position;

  LogId log{};
  WallMs time_ms = 0;
  HARBOR_FIELDS(log, time_ms);
};

// Drops the entries after `last`; 0 empties the log. Only while the log has bound exactly this
// version of the settings, with the role kDeposed. Answers kNotOwner until it is done.
struct RewindLog {
  static constexpr std::string_view kMethod = "log.rewind";
  using Reply = Empty;

  LogId log{};
  uint64_t settings_version = 0;
  Position last = 0;
  HARBOR_FIELDS(log, settings_version, last);
};

// Lets a log that has found committed data lost go on without it. Yields the log's end once it can
// be read. The epoch keeps a delayed request from accepting a later loss.
struct AcceptLoss {
  static constexpr std::string_view kMethod = "log.accept_loss";
  using Reply = Position;

  LogId log{};
  Epoch epoch{};
  AcceptedLoss loss{};
  HARBOR_FIELDS(log, epoch, loss);
};

// Drops a peer's watermark, before that peer drops its entries.
struct ForgetWatermark {
  static constexpr std::string_view kMethod = "log.forget_watermark";
  using Reply = Empty;

  LogId log{};
  std::string peer;
  HARBOR_FIELDS(log, peer);
};

struct NodeIdentity {
  Member member;
  ClusterId cluster{};  // 0 if it has never joined one.
  uint32_t generation = 0;
  bool blank = false;  // It knows the cluster only from a recovery.
  HARBOR_FIELDS(member, cluster, generation, blank);
};

// This and RaiseGeneration are answered even by a node that cannot join.
struct GetIdentity {
  static constexpr std::string_view kMethod = "node.identity";
  using Reply = NodeIdentity;
  HARBOR_FIELDS();
};

// Makes the node refuse earlier generations for good, close its logs, and join again once etcd has
// reached this one.
struct RaiseGeneration {
  static constexpr std::string_view kMethod = "node.raise_generation";
  using Reply = Empty;

  ClusterId cluster{};
  uint32_t generation = 0;
  HARBOR_FIELDS(cluster, generation);
};

}  // namespace harbor
