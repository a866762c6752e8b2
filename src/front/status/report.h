#pragma once

// One cluster at one moment. An empty optional is a figure that is not known. A count that covers
// only part of the cluster is a lower bound, and is left empty if that bound is 0.

#include "cluster/members/placement/forecast.h"
#include "front/status/survey.h"

namespace harbor {

// DR is current while no log is further behind than this: the time to notice a silent node.
constexpr int64_t kCurrentWithinMs = 3000;
// Before a certificate expires.
constexpr int64_t kCertificateWarningMs = 30 * 24h / 1ms;
constexpr int64_t kCertificateCriticalMs = 7 * 24h / 1ms;

enum class NodeState : uint8_t {
  kUp,
  kSuspect,  // Answers, but its cluster counts it as down.
  kSilent,   // Does not answer in time, but its cluster counts it as up.
  kDown,
  kEvicted,
};

struct NodeReport {
  std::string name;
  std::string domain;
  NodeState state = NodeState::kDown;
  Duty duty = Duty::kServing;
  bool full = false;
  bool slow = false;                   // Its disk.
  std::optional<std::string> shunned;  // What of it is slow.
  bool warming = false;
  std::optional<int64_t> down_for_ms;
  std::optional<std::string> problem;
  std::optional<int64_t> clock_ahead_ms;  // Of the cluster's date.
  std::optional<int64_t> peer_ahead_ms;   // The same, for the clocks of a site that it hears.
  std::optional<size_t> logs;
  std::optional<uint64_t> disk_bytes;
  std::optional<uint64_t> free_bytes;
  std::optional<int64_t> seconds_until_full;  // Empty too if its disk is not filling.
  std::optional<bool> unwritable;             // If so, `problem` has the error.
  std::optional<WallMs> certificate_expiry_ms;
  std::optional<std::string> machine;
  std::vector<DetourStatus> detours;
  std::vector<LinkReading> links;
};

struct LogPeerReport {
  std::optional<Position> watermark;
  std::optional<int64_t> lag_ms;
  std::optional<bool> seeding;
  std::optional<std::string> problem;
  Obstacle obstacle = Obstacle::kOther;
  bool catching_up = false;
  // By another node than the owner, while that gives no watermark.
  std::optional<Position> relayed_watermark;
  std::optional<int64_t> relayed_lag_ms;  // At most.
};

struct LogReport {
  LogId id{};
  std::optional<std::string> owner;
  bool open = false;
  bool has_lost = false;
  bool has_lost_keys = false;  // Accepting its loss may cost more than history.
  std::optional<std::string> problem;
  std::optional<Epoch> epoch;
  std::optional<Role> role;
  std::optional<bool> writable;
  std::optional<int64_t> stalled_ms;
  std::optional<bool> seeding;
  std::optional<Position> first;
  std::optional<Position> last;
  std::optional<Position> applied;
  std::optional<WallMs> last_time_ms;
  std::optional<uint64_t> log_bytes;
  std::optional<std::string> source;
  std::vector<Bytes> prefixes;  // Of the keys that a filtered copy holds.
  std::optional<int64_t> staleness_ms;
  std::optional<int64_t> backlog_ms;
  std::optional<OpenGaps> open_gaps;
  std::map<std::string, LogPeerReport> peers;
};

// How far one copy is behind another, over all logs.
struct Lag {
  bool current = false;
  std::optional<int64_t> worst_ms;        // Empty if any log's is unknown.
  std::optional<int64_t> worst_known_ms;  // Of the other logs.
  std::optional<LogId> worst_log;
  size_t logs_behind = 0;
  size_t logs_unknown = 0;
  size_t logs_seeding = 0;
};

struct PeerReport {
  Lag lag;
  bool paused = false;
  Filter filter;            // No other key is shipped to it.
  bool too_narrow = false;  // It holds fewer keys than that, until it is seeded again.
  std::optional<uint64_t> entries_behind;  // What would be lost now.
  // If only relays speak for some logs: the most that any log's lag can be.
  std::optional<int64_t> lag_at_most_ms;
  std::optional<double> bytes_per_second;
  std::optional<uint64_t> limit_bytes_per_second;  // For all servers together, if there is one.
};

// The cluster that ships to this standby.
struct SourceReport {
  std::optional<std::string> name;
  Lag lag;
  // How long a promotion would wait for entries to be applied. Empty if any log is not served.
  std::optional<int64_t> backlog_ms;
  std::optional<double> bytes_per_second;
  Filter filter;
  std::optional<std::string> may_lack;  // Why it may lack confirmed writes.
};

struct StripeReport {
  std::optional<uint64_t> healthy;
  std::optional<uint64_t> degraded;
  std::optional<uint64_t> unreadable;
  std::map<size_t, uint64_t> by_blocks_remaining;  // Only the counts above 0.
  size_t logs_unsurveyed = 0;
};

struct RepairReport {
  // Since each node that answers started.
  std::optional<uint64_t> bytes_read;
  std::optional<uint64_t> bytes_rebuilt;
  std::optional<uint64_t> bytes_left;
  std::optional<uint64_t> bytes_waiting;  // Of those left: their nodes may yet return.
  std::optional<double> bytes_per_second;
  std::optional<double> progress;       // From 0 to 1, while there is something left.
  std::optional<int64_t> seconds_left;  // For what is not waiting. Empty if all is.
};

struct StorageReport {
  std::optional<uint64_t> data_bytes;
  std::optional<uint64_t> log_bytes;
  bool exhausted = false;  // Logs take no entries, not even heartbeats.
  // Of the nodes that answer.
  std::optional<uint64_t> disk_bytes;
  std::optional<uint64_t> free_bytes;
  std::optional<std::string> first_to_fill;
  std::optional<int64_t> seconds_until_full;
};

// History and pins.
struct HistoryReport {
  int64_t keep_ms = 0;
  int64_t floor_ms = 0;
  // The date from which all logs can be read, and how long ago that is.
  std::optional<WallMs> since_ms;
  std::optional<int64_t> reach_ms;
  // Before coding, and after. StorageReport's data leaves these out, and its disks do not.
  std::optional<uint64_t> bytes;
  std::optional<uint64_t> disk_bytes;
  bool giving_way = false;  // Disks are filling, so it shrinks towards the floor.
};

// The date that every log's latest backup has reached, and its age. Empty while some log has none,
// or cannot tell.
struct BackupReport {
  std::optional<WallMs> time_ms;
  std::optional<int64_t> age_ms;
};

struct FailoverReading {
  FailoverPolicy policy;
  // Whether the heir would promote itself after a disaster now, or would report that.
  std::optional<bool> ready;
  std::optional<std::string> reason;  // If not.
};

struct WitnessReading {
  Address address;
  std::string heir;
  std::optional<bool> fenced;  // Whether a promotion of the heir would fence the primary now.
  std::optional<std::string> reason;  // If not.
  size_t nodes_without_lease = 0;
  FailoverReading failover;
  // Since users began to be answered alone, until the standby holds their writes.
  std::optional<int64_t> alone_ms;
  bool confirms_again = false;
};

enum class Severity : uint8_t { kCritical, kWarning, kNote };

struct Advice {
  Severity severity = Severity::kNote;
  std::string topic;  // A fixed word, for programs.
  std::string problem;
  std::string action;
};

struct Report {
  std::string cluster;
  RoleState role;
  std::optional<std::string> leader;  // The primary of the latest reign that it knows of.
  Code code;
  WallMs time_ms = 0;
  bool etcd_answers = false;
  bool etcd_is_old = false;  // It lacks what running nodes have seen in it.
  StoreHealth etcd;
  std::vector<Address> absent_founders;  // It makes no logs until these nodes have joined.
  // A primary's peers, of which it has some, are all current; or a standby is.
  bool current = false;
  std::optional<WallMs> complete_through_ms;
  std::optional<double> entries_per_second;
  std::map<std::string, PeerReport> peers;
  std::optional<std::string> other_copies;  // What a primary may do in place of accepting a loss.
  std::optional<SourceReport> source;
  std::optional<WitnessReading> witness;
  // The heir of a pact that was dropped by force, and that neither other site is known to have
  // ended.
  std::optional<std::string> unaware_heir;
  std::vector<UserComparison> users;
  std::map<std::string, std::vector<std::string>> contested_users;  // With ContestedFields.
  StripeReport stripes;
  RepairReport repair;
  StorageReport storage;
  std::optional<Forecast> cores;
  HistoryReport history;
  std::optional<BackupReport> backup;  // If one was ever begun from this cluster.
  std::vector<std::string> branches;
  bool branches_lack_space = false;
  bool keeps_old_copy = false;  // From before a reseed. It is not among `branches`.
  std::map<std::string, std::vector<OpenGaps>> branch_gaps;  // Of each branch's logs that have any.
  std::vector<NodeReport> nodes;                             // By name, with numbers in order.
  std::vector<LogReport> logs;
  std::vector<LogReport> streams;  // Of landing.
  std::vector<Advice> advice;      // Most urgent first.
};

Report BuildReport(const Survey& survey);

// Until a log is surveyed, this leaves out its stripes with no known loss: they may not be whole.
std::map<size_t, uint64_t> StripesByBlocksRemaining(Code code, const LogStatus& log);

}  // namespace harbor
