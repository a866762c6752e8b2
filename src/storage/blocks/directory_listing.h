#pragma once

#include "storage/blocks/messages.h"

namespace harbor {

// As ListCopies, but only a log's directories. Uses no disk, so that a takeover can wait for it.
struct ListDirectories {
  static constexpr std::string_view kMethod = "blocks.directories";
  using Reply = CopyList;

  LogId log{};
  HARBOR_FIELDS(log);
};

// As ListCopies, for as many of the first logs as one reply has time and room for. Fails only if
// the very first does.
struct ListCopiesOfLogs {
  static constexpr std::string_view kMethod = "blocks.lists";
  using Reply = std::vector<CopyList>;

  std::vector<LogId> logs;
  HARBOR_FIELDS(logs);
};

// The logs of which the node may have a copy, in order. Uses no disk.
struct ListLogs {
  static constexpr std::string_view kMethod = "blocks.logs";
  using Reply = std::vector<LogId>;
  HARBOR_FIELDS();
};

struct CopySummary {
  // Of each log: all directories, the latest log extent, and the latest table.
  std::vector<CopyId> copies;
  std::vector<LogId> unlisted;  // The disk failed for these.
  std::optional<LogId> next;    // Where to go on, if time ran out.
  HARBOR_FIELDS(copies, unlisted, next);
};

// For `recover`: shuts out the generations before `epoch`, which is the first of its own, waits
// for the appends that they began, and sums up the logs from `first` on. kFenced if a log has had a
// later epoch, and kIo if the disk has died.
struct SummarizeCopies {
  static constexpr std::string_view kMethod = "blocks.summary";
  using Reply = CopySummary;

  Epoch epoch{};
  LogId first{};
  HARBOR_FIELDS(epoch, first);
};

}  // namespace harbor
