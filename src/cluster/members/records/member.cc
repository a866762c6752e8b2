#include "cluster/members/records/member.h"

#include <algorithm>

#include "core/base/checksum.h"

namespace harbor {

NodeId NodeIdOf(std::string_view name) { return NodeId{std::max(Crc32c(name), 1U)}; }
NodeId Member::id() const { return NodeIdOf(name); }

}  // namespace harbor
