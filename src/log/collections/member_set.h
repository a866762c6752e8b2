#pragma once

#include "log/collections/collection.h"

namespace harbor {

// What Redis calls a set. Its members fill the places from 0 up, and the last takes the place of
// one that is removed. So a draw is one lookup, and no scan meets the members that are gone.
class MemberSet : public Collection {
 public:
  static constexpr KeyType kType = KeyType::kSet;

  using MemberVisitor = std::function<bool(BytesView member)>;

  MemberSet(Transaction& data, BytesView key, Transaction::Key found)
      : Collection(data, key, std::move(found), kType) {}

  bool Has(BytesView member) const { return Get(MemberKind::kSetMember, member).has_value(); }
  // Until `visit` returns false: all members, or those in the places below `end`.
  void Visit(const MemberVisitor& visit) const { Visit(size_, ScanOrder::kAscending, visit); }
  void Visit(uint64_t end, ScanOrder order, const MemberVisitor& visit) const;
  Bytes At(uint64_t place) const;
  std::optional<uint64_t> PlaceOf(BytesView member) const;

  // These yield whether anything changed.
  bool Add(BytesView member);
  bool Remove(BytesView member);
  // Reads nothing, for a caller that knows it to be missing.
  void AddNew(BytesView member);
  // Yields the member. Those in lower places stay there.
  Bytes RemoveAt(uint64_t place);
  void Save() { SaveHeader({}); }

 private:
  void Place(EffectKind kind, BytesView member, uint64_t place);
  void Vacate(BytesView member, uint64_t place);
};

}  // namespace harbor
