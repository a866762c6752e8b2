#pragma once

#include "log/collections/collection.h"

namespace harbor {

// Removing from the middle leaves empty places, and moves nothing. While there are none, an index
// gives its place at once. Otherwise it is counted from the nearer end.
class List : public Collection {
 public:
  static constexpr KeyType kType = KeyType::kList;
  // An end is named by the order in which a scan from it goes.
  static constexpr ScanOrder kHead = ScanOrder::kAscending;
  static constexpr ScanOrder kTail = ScanOrder::kDescending;

  // Return false to stop.
  using ElementVisitor = std::function<bool(BytesView element)>;

  List(Transaction& data, BytesView key, Transaction::Key found);

  // Visits `count` elements after the first `skip` from that end. There must be so many.
  void Visit(ScanOrder end, uint64_t skip, uint64_t count, const ElementVisitor& visit) const;

  void Push(ScanOrder end, BytesView element);
  // There must be so many.
  void Pop(ScanOrder end, uint64_t count, const std::function<void(BytesView element)>& take);
  void Set(uint64_t index, BytesView element);
  // Keeps only `count` elements, from `first` on.
  void Trim(uint64_t first, uint64_t count);
  // Removes at most `most` that are equal to `element`, nearest to `end` first. Yields how many.
  uint64_t Remove(ScanOrder end, BytesView element, uint64_t most);
  // Puts it beside the first `pivot`, on that side. False if there is none.
  bool Insert(ScanOrder side, BytesView pivot, BytesView element);
  void Save() { SaveHeader(bounds_.Encode()); }

 private:
  using PlaceVisitor = std::function<bool(int64_t place, BytesView element)>;

  bool dense() const { return static_cast<uint64_t>(bounds_.tail - bounds_.head) == size_; }
  int64_t EndPlace(ScanOrder end) const { return end == kHead ? bounds_.head : bounds_.tail - 1; }
  void SetEndPlace(ScanOrder end, int64_t place);
  // From `place` on, away from `end`.
  void ScanFrom(ScanOrder end, int64_t place, const PlaceVisitor& visit) const;
  void VisitPlaces(ScanOrder end, uint64_t skip, uint64_t count, const PlaceVisitor& visit) const;
  int64_t PlaceOf(ScanOrder end, uint64_t index) const;
  void Drop(ScanOrder end, uint64_t count);
  bool WriteAgainOnly(uint64_t first, uint64_t count);

  ComingRows* coming_;
  bool disks_are_full_;
  ListBounds bounds_;
};

}  // namespace harbor
