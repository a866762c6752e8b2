#pragma once

// While later blocks keep a log in doubt, its landing streams may run on from the disks that were
// put back. The true disks then end the log's doubt, but its streams lack its last entries.
//
// Invariant: such a log opens without consent only from streams that have all that the true disks
// hold, and no stream drops a history that a log has relied on. testkit/model/returned_disks.pml
// checks these rules:
//
//  - While a log is in such doubt, a stream's repair keeps the directory that `recover` took.
//  - If that directory is back, the logs that have not run on stay in doubt.
//  - But if no log has run on, and the stream's later history is broken, the stream goes back.

#include "cli/operate/find_directory.h"

namespace harbor {

struct SearchedLog {
  LogId id{};
  const LogCopies& copies;
  const std::optional<Pointer>& old;  // From etcd.
  FoundDirectory& found;
};

// Applies those rules to what was found of all logs and streams.
Task<> MatchStreamsToReturnedDisks(Network& network, const DirectorySearch& search,
                                   std::span<const SearchedLog> logs);

}  // namespace harbor
