#pragma once

// Reading the directory extents that no pointer leads to.

#include "log/format/directory_format.h"

namespace harbor {

struct DirectoryRemains {
  CopyId extent;
  DirectoryReplay replay;   // Of the stripes that decode.
  bool broken_off = false;  // Blocks follow a stripe that does not.

  // Whether etcd once pointed to it. With no more than its snapshot, nothing has relied on it.
  bool established() const { return replay.records() >= (broken_off ? 1 : 2); }
};

// Who has a copy of each of a log's directories, latest first.
using DirectoryHolders = std::map<CopyId, std::vector<Callee>, std::greater<>>;

struct LatestDirectory {
  std::optional<DirectoryRemains> remains;
  std::vector<std::pair<NodeId, Error>> unread;  // The holders that failed, of later ones too.
};

// What to do with a directory that begins with a retired key. The log had left it when that key was
// retired, so it shows a log that is open nothing. But it may be all that old disks have.
enum class OfRetiredKey : uint8_t { kRefuse, kPassOver };

// Reads the directories in turn, until one is wanted. Fences nothing. Throws kRefused for another
// format version, or a missing key.
Task<LatestDirectory> FindLatestDirectory(Network& network, const StripeKeys& keys,
                                          const DirectoryHolders& directories, Code code,
                                          std::function<bool(const DirectoryRemains&)> is_wanted,
                                          OfRetiredKey retired = OfRetiredKey::kRefuse);

}  // namespace harbor
