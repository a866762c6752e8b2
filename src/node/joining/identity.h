#pragma once

#include <optional>

#include "core/base/pack.h"
#include "core/runtime/disk.h"
#include "core/runtime/task.h"

namespace harbor {

// Whose disk this is.
struct Identity {
  ClusterId cluster{};
  std::string node;
  uint32_t generation = 0;  // It refuses epochs of earlier ones.
  bool blank = false;       // It took this from a recovery, and has not joined since.
  uint32_t readmitted = 0;  // As in its record when it last joined.
  HARBOR_FIELDS(cluster, node, generation, blank, readmitted);
};

// The contents of the file.
Bytes PackIdentity(const Identity& identity);
// Empty for a new disk.
Task<std::optional<Identity>> LoadIdentity(std::shared_ptr<Disk> disk);
Task<bool> IdentityIsDamaged(std::shared_ptr<Disk> disk);
// Whether 0.1.0 or 0.2.0 wrote the file, which must exist. They knew no `readmitted`.
Task<bool> IdentityIsFromBeforeRosters(std::shared_ptr<Disk> disk);
Task<> SaveIdentity(std::shared_ptr<Disk> disk, Identity identity);

// Whose blocks these are. It is the name of an empty file among them, so it goes where they go,
// takes no space, and cannot rot. Folders of the first release get one when they are opened.
struct BlocksLabel {
  ClusterId cluster{};
  NodeId node{};

  bool operator==(const BlocksLabel&) const = default;
};

std::string PathOf(const BlocksLabel& label);
// More than one, if folders were merged.
Task<std::vector<BlocksLabel>> ReadLabels(std::shared_ptr<Disk> disk);
// Removes all others.
Task<> SetLabel(std::shared_ptr<Disk> disk, std::optional<BlocksLabel> label);

// Whether another process took this node's place when it last ran from this folder.
Task<bool> WasSuperseded(std::shared_ptr<Disk> disk);
Task<> NoteSuperseded(std::shared_ptr<Disk> disk, bool superseded);

}  // namespace harbor
