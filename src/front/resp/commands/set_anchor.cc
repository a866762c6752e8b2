#include "front/resp/commands/set_anchor.h"

#include "core/base/checksum.h"
#include "front/resp/jobs/cursors.h"

namespace harbor::resp {
namespace {

constexpr uint64_t kPlaces = 1 << 20;

uint64_t AnchorAt(uint64_t place, BytesView key, BytesView member) {
  const uint64_t hash = Mix(Mix(Crc32c(key)) ^ Crc32c(member));
  return (hash * kPlaces + place % kPlaces) % Cursors::kAnchors;
}

}  // namespace

std::optional<uint64_t> AnchorOf(const MemberSet& set, BytesView key, BytesView member) {
  const std::optional<uint64_t> place = set.PlaceOf(member);
  return place ? std::optional(AnchorAt(*place, key, member)) : std::nullopt;
}

std::optional<Bytes> MemberAtAnchor(const MemberSet& set, BytesView key, uint64_t anchor) {
  const uint64_t end = std::min(set.size(), kMostAnchoredMembers);
  for (uint64_t place = anchor % kPlaces; place < end; place += kPlaces) {
    Bytes member = set.At(place);
    if (AnchorAt(place, key, member) == anchor) return member;
  }
  return std::nullopt;
}

}  // namespace harbor::resp
