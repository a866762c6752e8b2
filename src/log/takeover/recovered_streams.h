#pragma once

// After `recover`, a log takes its last entries from its landing streams. A disk that returns later
// may show that one of those had more.
//
// Invariant: once that is known, a log that has gone on without them is served again only after an
// operator has accepted the stream's loss. testkit/model/recovered_streams.pml checks these rules:
//
//  - Such a log is not served while a stream that it was recovered from is in doubt.
//  - It goes on only after the stream has. Until then, the stream would just take the late blocks
//    in, and raise no doubt.

#include "log/directory/log_context.h"
#include "log/format/formats.h"

namespace harbor {

// Whether no takeover for writes has finished since `recover` last ran.
inline bool IsJustRecovered(const Pointer& pointer, Epoch claimed) {
  return GenerationOf(pointer.directory.id.epoch) < GenerationOf(claimed);
}

// The doubt of such a stream, if there is one. Throws etcd's errors.
Task<std::optional<std::string>> FindDoubtedStream(Cluster& cluster, const Lineage& ancestors);

// Closes an open log once there is one.
Task<> CloseOnDoubtedStream(LogContext& context, Lineage ancestors);

}  // namespace harbor
