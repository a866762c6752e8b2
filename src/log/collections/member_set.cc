#include "log/collections/member_set.h"

#include "core/base/varint.h"

namespace harbor {

void MemberSet::Visit(uint64_t end, ScanOrder order, const MemberVisitor& visit) const {
  HARBOR_CHECK(end <= size_);
  uint64_t seen = 0;
  bool wanted = true;
  Scan({MemberKind::kPlaced, EncodePlace(0), EncodePlace(end)}, order,
       [&](BytesView, BytesView member) {
         ++seen;
         return wanted = visit(member);
       });
  if (wanted) RequireFound(seen, end);
}

Bytes MemberSet::At(uint64_t place) const {
  std::optional<Bytes> member = Get(MemberKind::kPlaced, EncodePlace(place));
  if (!member) Fail(Fault::kCorrupt, "a set of {} members has none in place {}", size_, place);
  return std::move(*member);
}

std::optional<uint64_t> MemberSet::PlaceOf(BytesView member) const {
  const std::optional<Bytes> stored = Get(MemberKind::kSetMember, member);
  if (!stored) return std::nullopt;
  BytesView place = *stored;
  return TakeVarint(place, size_ - 1, "a member's place");
}

bool MemberSet::Add(BytesView member) {
  if (Has(member)) return false;
  AddNew(member);
  return true;
}

bool MemberSet::Remove(BytesView member) {
  const std::optional<uint64_t> place = PlaceOf(member);
  if (place) Vacate(member, *place);
  return place.has_value();
}

void MemberSet::AddNew(BytesView member) { Place(EffectKind::kPutSetMember, member, size_++); }

Bytes MemberSet::RemoveAt(uint64_t place) {
  Bytes member = At(place);
  Vacate(member, place);
  return member;
}

void MemberSet::Place(EffectKind kind, BytesView member, uint64_t place) {
  Bytes number;
  AppendVarint(number, place);
  Put(kind, member, number);
  Put(MemberKind::kPlaced, EncodePlace(place), member);
}

void MemberSet::Vacate(BytesView member, uint64_t place) {
  const uint64_t last = size_ - 1;
  if (place != last) Place(EffectKind::kMoveSetMember, At(last), place);
  Erase(MemberKind::kSetMember, member);
  Erase(MemberKind::kPlaced, EncodePlace(last));
  size_ = last;
}

}  // namespace harbor
