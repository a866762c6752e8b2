#pragma once

// An *anchor* names a member of a set in few enough bits for a cursor: the low bits of its place,
// and a hash of its name. So any node of either site can go on with a scan from there.

#include "log/collections/member_set.h"

namespace harbor::resp {

// No anchor finds a member at a later place.
constexpr uint64_t kMostAnchoredMembers = 1 << 26;

// Nothing if the set lacks it.
std::optional<uint64_t> AnchorOf(const MemberSet& set, BytesView key, BytesView member);
// Nothing if it has been removed, or has changed its place.
std::optional<Bytes> MemberAtAnchor(const MemberSet& set, BytesView key, uint64_t anchor);

}  // namespace harbor::resp
