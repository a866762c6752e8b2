#pragma once

// What the harbor command asks of nodes. A request for a log goes to its owner; any other node
// answers kNotOwner.

#include "cluster/view.h"
#include "repair/repairer.h"
#include "state/entry.h"

namespace harbor {

struct PeerStatus {
  std::optional<Position> watermark;
  std::optional<int64_t> lag_ms;  // The age of the oldest committed entry above the watermark.
  bool seeding = false;
  uint64_t bytes_sent = 0;
  std::string problem;  // Why shipping is not moving, or empty.
  MSGPACK_DEFINE(watermark, lag_ms, seeding, bytes_sent, problem);
};

struct LogStatus {
  LogId id{};
  Epoch epoch{};
  bool open = false;  // If not, only `problem` is known.
  bool writable = false;
  std::string problem;  // What it is waiting for, or empty.
  Role role{};          // As bound in its directory.
  uint64_t settings_version = 0;
  uint64_t era = 0;  // Of its last term.
  Position first = 0;
  Position last = 0;
  Position applied = 0;
  WallMs last_time_ms = 0;
  Position earliest_rewind = 0;
  bool seeding = false;  // This copy is not yet whole.
  std::string source;    // The cluster that last shipped to it.
  std::optional<int64_t> staleness_ms;
  uint64_t log_bytes = 0;  // Retained, before coding.
  std::map<std::string, PeerStatus> peers;
  StripeHealth health;
  MSGPACK_DEFINE(id, epoch, open, writable, problem, role, settings_version, era, first, last,
                 applied, last_time_ms, earliest_rewind, seeding, source, staleness_ms, log_bytes,
                 peers, health);
};

struct NodeStatus {
  std::string name;
  uint64_t disk_bytes = 0;
  uint64_t free_bytes = 0;
  RepairCounters repair;
  std::vector<LogStatus> logs;
  MSGPACK_DEFINE(name, disk_bytes, free_bytes, repair, logs);
};

struct GetNodeStatus {
  static constexpr std::string_view kMethod = "node.status";
  using Reply = NodeStatus;
  MSGPACK_DEFINE();
};

// Flushes the log's state, trims all that no peer needs, and waits until the space is free.
struct CheckpointLog {
  static constexpr std::string_view kMethod = "log.checkpoint";
  using Reply = Empty;

  LogId log{};
  MSGPACK_DEFINE(log);
};

struct ScrubLog {
  static constexpr std::string_view kMethod = "log.scrub";
  using Reply = ScrubReport;

  LogId log{};
  MSGPACK_DEFINE(log);
};

struct LogEntries {
  Position first = 0;
  Bytes entries;  // Empty at the end of the log.
  MSGPACK_DEFINE(first, entries);
};

// From 0 means from the first retained entry. kNotFound below that.
struct ReadLogEntries {
  static constexpr std::string_view kMethod = "log.read";
  using Reply = LogEntries;

  LogId log{};
  Position from = 0;
  MSGPACK_DEFINE(log, from);
};

}  // namespace harbor
