#pragma once

// How a node and its logs are doing.

#include "cluster/members/records/settings.h"
#include "log/directory/accepted_loss.h"
#include "log/format/past_usage.h"
#include "log/format/relayed_watermark.h"
#include "log/state/gaps.h"
#include "mirror/wire/detour_status.h"
#include "mirror/wire/peer_status.h"
#include "node/messages/user_comparison.h"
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
  std::optional<OpenGaps> open_gaps;  // Only on a primary.
  int64_t backlog_ms = 0;             // See Applier::backlog.
  RulerId ruler{};                    // Of its last entry.
  Position ruler_since = 0;           // The first of the entries in a row that have that one.
  PastUsage past;
  Added<std::vector<Bytes>> prefixes;  // Of the keys that a filtered copy holds.
  Added<bool> keeps_keys;              // What it has lost can be built again.
  Added<std::string> may_lack;         // Why a standby's log needs `promote --force`.

  bool MayHaveLostKeys() const { return has_lost && !keeps_keys.value_or(false); }
  // Without history and pins. Repair counts the whole only now and then.
  uint64_t DataBytes() const { return health.data_bytes - std::min(past.bytes, health.data_bytes); }
  HARBOR_FIELDS(id, epoch, open, writable, problem, role, settings_version, era, first, last,
                applied, last_time_ms, seeding, source, staleness_ms, log_bytes, peers, health,
                bytes_received, awaited, stalled_ms, has_lost, last_steady_ms, unreadable, remedy,
                last_break, open_gaps, ruler, ruler_since, backlog_ms, past, prefixes, keeps_keys,
                may_lack);
};

// Of a cluster that has a witness.
struct FenceStatus {
  bool lacks_lease = false;
  // Only the node in charge says why a promotion could not fence the primary now. Empty if it
  // could.
  std::optional<std::string> obstacle;
  // Likewise, why a disaster would not be followed by a promotion now. Never set in manual mode.
  std::optional<std::string> failover_obstacle;
  uint64_t failovers_reported = 0;  // By this process, in the mode that only reports.
  std::optional<int64_t> alone_ms;  // The age of Settings::alone.
  HARBOR_FIELDS(lacks_lease, obstacle, failover_obstacle, failovers_reported, alone_ms);
};

struct NodeStatus {
  std::string name;
  uint64_t disk_bytes = 0;
  uint64_t free_bytes = 0;
  RepairCounters repair;
  std::vector<LogStatus> logs;
  std::string disk_problem;        // Why its disk takes no writes, or empty.
  std::vector<LogStatus> streams;  // The landing streams that it holds.
  std::vector<LogStatus> branch_logs;
  Added<FenceStatus> fence;
  Added<std::vector<DetourStatus>> detours;
  Added<std::vector<RelayedWatermark>> relayed;
  Added<std::vector<UserComparison>> users;
  HARBOR_FIELDS(name, disk_bytes, free_bytes, repair, logs, disk_problem, streams, branch_logs,
                fence, detours, relayed, users);
};

struct GetNodeStatus {
  static constexpr std::string_view kMethod = "node.status";
  using Reply = NodeStatus;
  HARBOR_FIELDS();
};

}  // namespace harbor
