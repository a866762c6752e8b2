#pragma once

#include "log/directory/directory_files.h"
#include "testkit/simulator/deployment.h"

namespace harbor::simulate {

// An engine's files, with a check that no table is finished on a holder that its writer knows to
// have restarted. If the plan says so, the first compaction is slow, so that faults fall within it.
std::unique_ptr<FileStore> WatchedFiles(DirectoryFiles& files, Site& site, Deployment& deployment);

}  // namespace harbor::simulate
