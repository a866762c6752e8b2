#pragma once

#include "log/format/directory_format.h"
#include "testkit/simulator/site.h"

namespace harbor::simulate {

// A log's directory, read from the block stores without its owner. Needs every holder.
Task<DirectorySnapshot> ReadDirectory(Site& site, LogId log);

// Throws an Error that names the first missing or damaged block, or the first orphan.
Task<> AuditStorage(Site& site, LogId log);

}  // namespace harbor::simulate
