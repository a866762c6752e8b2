#include "log/collections/list.h"

#include "log/state/coming_rows.h"

namespace harbor {
namespace {

// So few are looked up one by one, which needs no thread if they were fetched or are recent.
constexpr uint64_t kMostLookups = 4;
// A trim that would delete more than this writes what it keeps again, if that is less.
constexpr uint64_t kMostTrimmedByName = 100'000;
// At most: an element's kind, place and lengths.
constexpr size_t kBytesPerEffect = 20;

// From that end towards the other.
int64_t Inward(ScanOrder end) { return end == List::kHead ? 1 : -1; }

}  // namespace

List::List(Transaction& data, BytesView key, Transaction::Key found)
    : Collection(data, key, std::move(found), kType),
      coming_(data.coming_rows()),
      disks_are_full_(data.DisksAreFull()) {
  if (exists()) bounds_ = ListBounds::Decode(summary());
}

void List::SetEndPlace(ScanOrder end, int64_t place) {
  end == kHead ? bounds_.head = place : bounds_.tail = place + 1;
}

void List::ScanFrom(ScanOrder end, int64_t place, const PlaceVisitor& visit) const {
  const MemberRange range{MemberKind::kElement, EncodePlace(end == kHead ? place : bounds_.head),
                          EncodePlace(end == kHead ? bounds_.tail : place + 1)};
  Scan(range, end,
       [&](BytesView name, BytesView value) { return visit(DecodePlace(name), value); });
}

int64_t List::PlaceOf(ScanOrder end, uint64_t index) const {
  HARBOR_CHECK(index < size_);
  if (dense()) return EndPlace(end) + Inward(end) * static_cast<int64_t>(index);
  if (index > size_ / 2) return PlaceOf(Opposite(end), size_ - 1 - index);
  int64_t found = 0;
  uint64_t seen = 0;
  ScanFrom(end, EndPlace(end), [&](int64_t place, BytesView) {
    found = place;
    return seen++ < index;
  });
  RequireFound(seen, index + 1);
  return found;
}

void List::VisitPlaces(ScanOrder end, uint64_t skip, uint64_t count,
                       const PlaceVisitor& visit) const {
  if (count == 0) return;
  HARBOR_CHECK(skip + count <= size_);
  uint64_t seen = 0;
  bool wanted = true;
  const PlaceVisitor counting = [&](int64_t place, BytesView element) {
    wanted = visit(place, element);
    return ++seen < count && wanted;
  };
  int64_t place = skip == 0 ? EndPlace(end) : PlaceOf(end, skip);
  if (dense() && count <= kMostLookups) {
    while (const std::optional<Bytes> element = Get(MemberKind::kElement, EncodePlace(place))) {
      if (!counting(place, *element)) break;
      place += Inward(end);
    }
  } else {
    ScanFrom(end, place, counting);
  }
  if (wanted) RequireFound(seen, count);
}

void List::Visit(ScanOrder end, uint64_t skip, uint64_t count, const ElementVisitor& visit) const {
  VisitPlaces(end, skip, count, [&](int64_t, BytesView element) { return visit(element); });
}

void List::Push(ScanOrder end, BytesView element) {
  SetEndPlace(end, EndPlace(end) - Inward(end));
  Put(MemberKind::kElement, EncodePlace(EndPlace(end)), element);
  ++size_;
}

void List::Pop(ScanOrder end, uint64_t count, const std::function<void(BytesView)>& take) {
  std::vector<int64_t> places;
  VisitPlaces(end, 0, count, [&](int64_t place, BytesView element) {
    places.push_back(place);
    take(element);
    if (coming_) coming_->NotePop(key(), place, Inward(end), element.size(), size_ - places.size());
    return true;
  });
  for (const int64_t place : places) {
    Erase(MemberKind::kElement, EncodePlace(place));
    SetEndPlace(end, place + Inward(end));
  }
  size_ -= count;
}

void List::Drop(ScanOrder end, uint64_t count) {
  if (!dense()) return Pop(end, count, [](BytesView) {});
  for (size_ -= count; count > 0; --count) {
    Erase(MemberKind::kElement, EncodePlace(EndPlace(end)));
    SetEndPlace(end, EndPlace(end) + Inward(end));
  }
}

void List::Set(uint64_t index, BytesView element) {
  Put(MemberKind::kElement, EncodePlace(PlaceOf(kHead, index)), element);
}

void List::Trim(uint64_t first, uint64_t count) {
  if (size_ - count > std::max(kMostTrimmedByName, count) && WriteAgainOnly(first, count)) return;
  Drop(kTail, size_ - first - count);
  Drop(kHead, first);
}

// Changes nothing, and yields false, if those elements cannot be stored in one entry now.
bool List::WriteAgainOnly(uint64_t first, uint64_t count) {
  if (count > 0 && disks_are_full_) return false;
  std::vector<Bytes> kept;
  size_t bytes = 2 * key().size() + kKiB;  // For the other effects.
  Visit(kHead, first, count, [&](BytesView element) {
    kept.emplace_back(element);
    bytes += kBytesPerEffect + key().size() + element.size();
    return bytes <= kMaxEntryBytes;
  });
  if (bytes > kMaxEntryBytes) return false;
  EraseAll();
  bounds_.head = bounds_.tail;
  for (const Bytes& element : kept) {
    Push(kTail, element);
  }
  return true;
}

uint64_t List::Remove(ScanOrder end, BytesView element, uint64_t most) {
  std::vector<int64_t> places;
  std::optional<int64_t> first_kept;
  VisitPlaces(end, 0, size_, [&](int64_t place, BytesView other) {
    if (other == element) {
      places.push_back(place);
    } else if (!first_kept) {
      first_kept = place;
    }
    return places.size() < most;
  });
  if (places.empty()) return 0;
  SetEndPlace(end, first_kept.value_or(places.back() + Inward(end)));
  size_ -= places.size();
  const ScanOrder far = Opposite(end);
  for (auto place = places.rbegin(); place != places.rend(); ++place) {
    Erase(MemberKind::kElement, EncodePlace(*place));
    if (size_ > 0 && *place == EndPlace(far)) SetEndPlace(far, *place + Inward(far));
  }
  return places.size();
}

bool List::Insert(ScanOrder side, BytesView pivot, BytesView element) {
  std::optional<int64_t> pivot_place;
  uint64_t before = 0;
  VisitPlaces(kHead, 0, size_, [&](int64_t place, BytesView other) {
    other == pivot ? void(pivot_place = place) : void(++before);
    return !pivot_place;
  });
  if (!pivot_place) return false;

  // The elements from its place to the next empty one, towards the nearer end, move by one.
  const ScanOrder end = before < size_ / 2 ? kHead : kTail;
  const int64_t outward = -Inward(end);
  const int64_t own_place = *pivot_place + (side == end ? outward : 0);
  int64_t empty_place = own_place;
  MovedRows moved;
  ScanFrom(Opposite(end), own_place, [&](int64_t place, BytesView other) {
    if (place != empty_place) return false;
    moved.Add(EncodePlace(empty_place += outward), other);
    return true;
  });
  for (const auto& [name, other] : moved.rows()) {
    Put(MemberKind::kElement, name, other);
  }
  Put(MemberKind::kElement, EncodePlace(own_place), element);
  if (empty_place == EndPlace(end) + outward) SetEndPlace(end, empty_place);
  ++size_;
  return true;
}

}  // namespace harbor
