#pragma once

// How a branch's logs come by their parents' state. See cluster/members/records/branch.h.

#include "log/format/chunk.h"
#include "log/format/edit.h"

namespace harbor {

// From the command to a parent. kNotFound if the log cannot give that state, and kRefused if it has
// pinned another for the branch.
struct PinForBranch {
  static constexpr std::string_view kMethod = "branch.pin";
  using Reply = Empty;

  LogId log{};
  uint32_t branch = 0;
  LogPoint at;
  HARBOR_FIELDS(log, branch, at);
};

// From the command to a branch's log, which replays its parent's entries for a few seconds. Yields
// how many are left. With 0 the log is whole.
struct FillBranchLog {
  static constexpr std::string_view kMethod = "branch.fill";
  using Reply = uint64_t;

  LogId log{};
  WallMs time_ms = 0;  // The log's time at the moment, if that is later than its last entry.
  HARBOR_FIELDS(log, time_ms);
};

// From the node that would drop branches for want of room, to each parent. See HistoryKeeper.
struct IsHistorySpent {
  static constexpr std::string_view kMethod = "branch.is_history_spent";
  using Reply = bool;

  LogId log{};
  HARBOR_FIELDS(log);
};

// The rest go from a branch's log to its parent.

struct Loan {
  Edit::Fork fork;
  Term term;  // Of the last entry that the two share.
  HARBOR_FIELDS(fork, term);
};

struct BorrowFiles {
  static constexpr std::string_view kMethod = "branch.files";
  using Reply = Loan;

  LogId log{};
  uint32_t branch = 0;
  HARBOR_FIELDS(log, branch);
};

// Yields some of them, and at least one. kNotFound if the log has dropped `through`.
struct BorrowEntries {
  static constexpr std::string_view kMethod = "branch.entries";
  using Reply = std::vector<Chunk>;

  LogId log{};
  Position from = 0;
  LogPoint through;
  HARBOR_FIELDS(log, from, through);
};

}  // namespace harbor
