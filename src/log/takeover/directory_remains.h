#pragma once

// Reading a directory extent that no pointer leads to.

#include "log/format/directory_format.h"

namespace harbor {

struct DirectoryRemains {
  DirectoryReplay replay;                        // Of the stripes that decode.
  bool broken_off = false;                       // Blocks follow a stripe that does not.
  std::vector<std::pair<NodeId, Error>> unread;  // The holders that failed.

  // Whether etcd once pointed to it. With no more than its snapshot, nothing has relied on it.
  bool established() const { return replay.records() >= (broken_off ? 1 : 2); }
};

// Fences nothing. Throws kRefused for another format version.
Task<DirectoryRemains> ReadDirectoryRemains(Network& network, std::vector<Callee> holders,
                                            Code code, CopyId extent);

}  // namespace harbor
