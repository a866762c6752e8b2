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
#include "storage/blocks/messages.h"

namespace harbor {

// Whether no takeover for writes has finished since `recover` last ran.
inline bool IsJustRecovered(const Pointer& pointer, Epoch claimed) {
  return GenerationOf(pointer.directory.id.epoch) < GenerationOf(claimed);
}

// The blocks that keep a log in doubt, if any do.
inline std::optional<CopyId> LaterBlocksOf(const Pointer& pointer) {
  const std::optional<CopyId> witness = pointer.doubt ? pointer.doubt->witness : std::nullopt;
  return witness && witness->kind != StreamKind::kDirectory ? witness : std::nullopt;
}

// The doubt of such a stream, if there is one. Throws etcd's errors.
Task<std::optional<std::string>> FindDoubtedStream(Cluster& cluster, const Lineage& ancestors);

// Whether a stream must keep these copies of one node, since the next `recover` needs them. See
// cli/operate/returned_disks.h. Throws etcd's errors.
Task<bool> MayBeOfReturnedDisk(Cluster& cluster, const Lineage& ancestors, const CopyList& list);

// Closes an open log once there is one.
Task<> CloseOnDoubtedStream(LogContext& context, Lineage ancestors);

}  // namespace harbor
