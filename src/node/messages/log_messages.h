#pragma once

// What the harbor command asks of a log's owner. Any other node answers kNotOwner.

#include "log/directory/accepted_loss.h"
#include "log/format/edit.h"
#include "log/state/entry.h"
#include "storage/repair/repairer.h"

namespace harbor {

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
  History history;  // The terms of the entries, or of the log's end.
  HARBOR_FIELDS(first, entries, last_term, history);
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
  Added<CatchUpGoal> catch_up;
  Added<SiteTime> time;
  Added<int64_t> staleness_ms;  // The age of its last entry, if that is known.
  Added<bool> has_arrears;      // It may have lost entries that it confirmed. See arrears.h.
  HARBOR_FIELDS(settings, history, origin, first, end, whole, writable, earliest_rewind, widening,
                seed, date_ms, catch_up, time, staleness_ms, has_arrears);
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

// As Gaps::Bound. Answers how many gaps that bounded, once it is committed. kRefused below
// FormatLevel::kContinuity.
struct BoundGaps {
  static constexpr std::string_view kMethod = "log.bound_gaps";
  using Reply = uint32_t;

  LogId log{};
  uint32_t last = 0;
  int64_t at_most_ms = 0;
  HARBOR_FIELDS(log, last, at_most_ms);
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

}  // namespace harbor
