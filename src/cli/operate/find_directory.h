#pragma once

#include <set>

#include "cluster/members/records/view.h"
#include "log/takeover/directory_remains.h"
#include "storage/blocks/messages.h"

namespace harbor {

struct DirectorySearch {
  ClusterId cluster{};
  std::vector<Callee> nodes;
  Code code;
  Epoch epoch{};               // To fence with.
  bool too_many_lost = false;  // More than m disks are empty, so a directory may be gone whole.
  StripeKeys keys;
};

// As ListCopies, but waits for a disk that is busy with other listings.
Task<CopyList> ListPatiently(Network& network, Callee node, LogId log);

// What all nodes together have of one log.
struct LogCopies {
  DirectoryHolders directories;
  std::vector<std::pair<CopyId, Callee>> latest_extents;  // One for each node that has any.
  std::optional<CopyId> latest_table;
  std::set<NodeId> failed;  // The nodes that could not be asked.
};

// Fences these logs, and lists their copies, with one call to each node unless its disk is slow.
// Throws kFenced if another `recover` has come further.
Task<std::map<LogId, LogCopies>> FenceAndList(Network& network, const DirectorySearch& search,
                                              std::vector<LogId> logs);

// What is left of one log.
struct FoundDirectory {
  std::optional<Pointer> pointer;  // To the last directory that was in use, if one is left.
  Settings settings;               // These five are from that directory.
  Splits::Children family;
  Grant grant;
  Mishaps mishaps;
  std::vector<Extent> unsealed;
  // Why the log must have gone on beyond it, or have had one. Empty if nothing says so.
  std::string trace;
  std::optional<CopyId> witness;  // The copy that is such a trace.
  bool has_returned = false;      // It accounts for blocks that kept the log in doubt until now.
  bool half_made = false;         // It has only the beginning of its first directory.
  std::set<NodeId> failed;        // The nodes that could not be asked, or not be read.
};

// Finds a log's directory from its copies and from `old`, the pointer that etcd still has for it,
// if any.
Task<FoundDirectory> FindDirectory(Network& network, const DirectorySearch& search,
                                   const LogCopies& copies, std::optional<Pointer> old);

}  // namespace harbor
