#pragma once

// Emptied nodes and an emptied etcd look like a new cluster, and a node that is off may have the
// data of the old one. Such a node cannot join, so a cluster makes its first log only once every
// node in its file has joined. No I/O.

#include "cluster/members/records/callee.h"

namespace harbor {

// Whether any log has been claimed.
bool HasMadeLogs(const View& view);

// The addresses of the nodes of `listed` for which the first log waits.
std::vector<Address> AbsentFounders(const View& view, std::span<const Callee> listed);

// What an operator can do about them.
inline constexpr std::string_view kRemedyForAbsentFounders =
    "Start them, since they may have data. Take one that is known to have none out of the file, "
    "and restart the others";

}  // namespace harbor
