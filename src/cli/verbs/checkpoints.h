#pragma once

#include "cli/verbs/admin.h"

namespace harbor {

// These yield an outcome for each log, or landing stream.
Task<std::vector<Result<Empty>>> CheckpointLogs(Admin& admin);
// After the logs, which then need nothing that has landed.
Task<std::vector<Result<Empty>>> CheckpointStreams(Admin& admin);

}  // namespace harbor
