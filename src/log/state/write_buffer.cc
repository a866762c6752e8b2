#include "log/state/write_buffer.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <ranges>

#include "log/state/patch.h"
#include "log/state/prefix_sort.h"

namespace harbor {
namespace {

// Chunks grow with the buffer, so that a quiet log's is small.
constexpr size_t kFirstChunkBytes = 16 * kKiB;
constexpr size_t kChunkBytes = 256 * kKiB;
constexpr size_t kMinSlots = 256;
// Deleted prefixes and patches are kept under keys with these bytes in place of their first.
constexpr char kPrefixMark = 'd';
constexpr char kPatchMark = 'p';
constexpr size_t kPrefixRange = 0;
constexpr size_t kPatchRange = 1;
constexpr size_t kFirstRowRange = 2;

// How much of a patched value counts.
constexpr size_t kPatchedShare = 4;

// Starts each version of a patch. Now and then one holds all the steps so far, condensed, which
// keeps reads short and costs a few hundred bytes a step.
struct PatchHead {
  uint32_t steps = 0;  // Since the last version that held them all. This is one, if it is 0.
  uint32_t most_steps = 0;

  static PatchHead Holding(BytesView all) {
    return {0, static_cast<uint32_t>(16 + all.size() / 256)};
  }
  static PatchHead Of(BytesView version) {
    PatchHead head;
    std::memcpy(&head, version.data(), sizeof(head));
    return head;
  }
  BytesView bytes() const { return {reinterpret_cast<const char*>(this), sizeof(*this)}; }
};

Bytes WithFirstByte(char first, BytesView key) {
  Bytes changed(key);
  changed[0] = first;
  return changed;
}

uint64_t HashOf(BytesView key) { return std::hash<BytesView>()(key); }

bool IsHeader(BytesView key) { return key.starts_with(Raw(RowKind::kHash)); }

// Yields the hash of the key that the change is kept under.
uint64_t Stage(const Effect& effect, RowChange& change) {
  change.Assign(effect);
  if (change.op == RowChange::Op::kDeletePrefix) change.key[0] = kPrefixMark;
  if (change.op == RowChange::Op::kPatch) change.key[0] = kPatchMark;
  return HashOf(change.key);
}

}  // namespace

// Followed in memory by the value.
struct WriteBuffer::Version {
  const Version* older;
  uint32_t number;  // Of the change that made it.
  uint32_t size : 31;
  uint32_t deleted : 1;

  RowLayer::Value value() const {
    if (deleted) return std::nullopt;
    return BytesView(reinterpret_cast<const char*>(this + 1), size);
  }
};

// Followed in memory by its bytes.
struct WriteBuffer::Key {
  std::atomic<const Version*> latest;
  const Key* earlier;  // The key added to its range before it.
  size_t size;

  BytesView bytes() const { return {reinterpret_cast<const char*>(this + 1), size}; }
  static bool Less(const Key* left, const Key* right) { return left->bytes() < right->bytes(); }

  // Null if the key came after that change.
  const Version* At(uint32_t change) const {
    const Version* version = latest.load(std::memory_order_acquire);
    while (version != nullptr && version->number > change) {
      version = version->older;
    }
    return version;
  }
};

// Open addressing. A slot is filled once, and its key is stored last.
struct WriteBuffer::Table {
  struct Slot {
    std::atomic<Key*> key;
    uint64_t hash;
  };

  Slot& SlotAt(uint64_t index) { return slots[index & (slots.size() - 1)]; }

  // The slot with this key and the key itself, or else the empty slot where it belongs and null.
  std::pair<Slot*, Key*> Probe(BytesView bytes, uint64_t hash) {
    for (uint64_t index = hash;; ++index) {
      Slot& slot = SlotAt(index);
      Key* const key = slot.key.load(std::memory_order_acquire);
      if (key == nullptr || (slot.hash == hash && key->bytes() == bytes)) return {&slot, key};
    }
  }

  std::vector<Slot> slots;
};

WriteBuffer::WriteBuffer(size_t expected_rows)
    : ranges_{{{kPrefixMark},
               {kPatchMark},
               {Raw(RowKind::kString)},
               {Raw(RowKind::kField)},
               {Raw(RowKind::kHash)},
               {Raw(RowKind::kDeadline)},
               {Raw(RowKind::kFiledBelow)},
               {Raw(RowKind::kLife)}}} {
  Grow(headers_, kMinSlots / 4);
  Grow(others_, std::bit_ceil(std::max(kMinSlots, expected_rows * 4 / 3)));
}

WriteBuffer::~WriteBuffer() = default;

// Goes a few effects at a time, so that their slots are fetched from memory side by side.
void WriteBuffer::Apply(BytesView entries) {
  std::array<uint64_t, std::tuple_size_v<decltype(staged_)>> hashes;
  size_t staged = 0;
  const auto add_staged = [&] {
    for (size_t i = 0; i < staged; ++i) {
      AddChange(staged_[i], hashes[i]);
    }
    staged = 0;
  };
  ForEachEffect(entries, [&](const Effect& effect) {
    hashes[staged] = Stage(effect, staged_[staged]);
    const Index& index = IsHeader(staged_[staged].key) ? headers_ : others_;
    __builtin_prefetch(&index.tables.back()->SlotAt(hashes[staged]));
    if (++staged == staged_.size()) add_staged();
  });
  add_staged();
}

void WriteBuffer::Apply(const Effect& effect) { AddChange(staged_[0], Stage(effect, staged_[0])); }

void WriteBuffer::Put(BytesView row_key, BytesView value) {
  Add(row_key, HashOf(row_key), false, {}, value);
}

void WriteBuffer::AddChange(const RowChange& change, uint64_t hash) {
  if (change.op == RowChange::Op::kNone) {
    // An heir reads notes too, so they must bring a checkpoint nearer.
    bytes_ += sizeof(Version) + change.key.size();
    return;
  }
  if (change.op == RowChange::Op::kPatch) return AddPatch(change, hash);
  if (change.op == RowChange::Op::kDeletePrefix) bytes_ += kReadCostBytes;
  Add(change.key, hash, change.op != RowChange::Op::kPut, change.value_head, change.value_tail);
}

void WriteBuffer::AddPatch(const RowChange& change, uint64_t hash) {
  const uint32_t since = LastChange(WithFirstByte(Raw(RowKind::kString), change.key), changes_);
  const Key* const key = Lookup(change.key);
  const Version* const last = key != nullptr ? key->At(changes_) : nullptr;
  Bytes steps = change.value_head + Bytes(change.value_tail);
  const size_t size = PatchedSize(steps);
  largest_value_ = std::max(largest_value_, size);
  if (last == nullptr && since == 0) {
    bytes_ += kReadCostBytes + size / kPatchedShare;
    patched_bytes_ += size;
    longest_patched_ = std::max(longest_patched_, size);
  }

  PatchHead head = PatchHead::Holding(steps);
  if (last != nullptr && last->number > since) {
    head = PatchHead::Of(*last->value());
    if (++head.steps > head.most_steps) {
      steps = Condensed(StepsOf(last, since) + steps);
      head = PatchHead::Holding(steps);
    }
  }
  Add(change.key, hash, /*deleted=*/false, head.bytes(), steps);
}

uint32_t WriteBuffer::LastChange(BytesView key, uint32_t change) const {
  const Key* const found = Lookup(key);
  const Version* const version = found != nullptr ? found->At(change) : nullptr;
  return version != nullptr ? version->number : 0;
}

Bytes WriteBuffer::StepsOf(const Version* latest, uint32_t since) {
  std::vector<BytesView> newest_first;
  for (const Version* at = latest; at != nullptr && at->number > since; at = at->older) {
    const BytesView version = *at->value();
    newest_first.push_back(version.substr(sizeof(PatchHead)));
    if (PatchHead::Of(version).steps == 0) break;
  }
  Bytes steps;
  for (const BytesView part : std::views::reverse(newest_first)) {
    steps.append(part);
  }
  return steps;
}

void WriteBuffer::Add(BytesView bytes, uint64_t hash, bool deleted, BytesView value_head,
                      BytesView value_tail) {
  Index& index = IsHeader(bytes) ? headers_ : others_;
  Table& table = *index.tables.back();
  auto [slot, key] = table.Probe(bytes, hash);
  if (key == nullptr) {
    key = NewKey(bytes);
    slot->hash = hash;
    slot->key.store(key, std::memory_order_release);
    if (++index.rows > table.slots.size() * 3 / 4) Grow(index, 2 * table.slots.size());
  }
  const auto size = static_cast<uint32_t>(value_head.size() + value_tail.size());
  largest_value_ = std::max<size_t>(largest_value_, size);
  auto* const version = new (Allocate(sizeof(Version) + size))
      Version{key->latest.load(std::memory_order_relaxed), ++changes_, size, deleted};
  char* const value = reinterpret_cast<char*>(version + 1);
  std::ranges::copy(value_tail, std::ranges::copy(value_head, value).out);
  key->latest.store(version, std::memory_order_release);
}

WriteBuffer::Key* WriteBuffer::NewKey(BytesView bytes) {
  Range* const range = std::ranges::find(ranges_, bytes[0], &Range::first_byte);
  HARBOR_CHECK(range != ranges_.end());
  auto* const key = new (Allocate(sizeof(Key) + bytes.size()))
      Key{nullptr, range->newest.load(std::memory_order_relaxed), bytes.size()};
  std::ranges::copy(bytes, reinterpret_cast<char*>(key + 1));
  range->newest.store(key, std::memory_order_release);
  bytes_ += sizeof(Key*);  // Its place in a sorted segment.
  return key;
}

void* WriteBuffer::Allocate(size_t size) {
  size = (size + alignof(Key) - 1) / alignof(Key) * alignof(Key);
  bytes_ += size;
  const size_t chunk_bytes = std::clamp(std::bit_floor(bytes_), kFirstChunkBytes, kChunkBytes);
  if (size > chunk_bytes / 16) {
    return chunks_.emplace_back(std::make_unique_for_overwrite<char[]>(size)).get();
  }
  if (size > free_.size()) {
    free_ = {chunks_.emplace_back(std::make_unique_for_overwrite<char[]>(chunk_bytes)).get(),
             chunk_bytes};
  }
  return std::exchange(free_, free_.subspan(size)).data();
}

void WriteBuffer::Grow(Index& index, size_t slots) {
  auto table = std::make_unique<Table>(Table{std::vector<Table::Slot>(slots)});
  bytes_ += slots * sizeof(Table::Slot);
  if (!index.tables.empty()) {
    for (const Table::Slot& old : index.tables.back()->slots) {
      Key* const key = old.key.load(std::memory_order_relaxed);
      if (key == nullptr) continue;
      // No key is empty, so this finds a free slot without touching the key's own memory.
      Table::Slot* const slot = table->Probe({}, old.hash).first;
      slot->hash = old.hash;
      slot->key.store(key, std::memory_order_relaxed);
    }
  }
  index.table.store(index.tables.emplace_back(std::move(table)).get(), std::memory_order_release);
}

const WriteBuffer::Key* WriteBuffer::Lookup(BytesView key) const {
  const Index& index = IsHeader(key) ? headers_ : others_;
  return index.table.load(std::memory_order_acquire)->Probe(key, HashOf(key)).second;
}

// Sorts the keys added since the last call. Each key is merged a logarithmic number of times.
std::vector<std::shared_ptr<const WriteBuffer::Sorted>> WriteBuffer::SortedSegments(Range& range) {
  const std::lock_guard lock(range.mutex);
  Sorted keys;
  const Key* const newest = range.newest.load(std::memory_order_acquire);
  for (const Key* key = newest; key != range.newest_sorted; key = key->earlier) {
    keys.push_back(key);
  }
  if (keys.empty()) return range.segments;
  range.newest_sorted = newest;
  PrefixSort(keys);
  while (!range.segments.empty() && range.segments.back()->size() <= 2 * keys.size()) {
    Sorted merged(keys.size() + range.segments.back()->size());
    std::ranges::merge(keys, *range.segments.back(), merged.begin(), Key::Less);
    keys = std::move(merged);
    range.segments.pop_back();
  }
  range.segments.push_back(std::make_shared<const Sorted>(std::move(keys)));
  return range.segments;
}

class WriteBuffer::ViewAt final : public View {
 public:
  ViewAt(std::shared_ptr<const WriteBuffer> buffer, uint32_t change)
      : buffer_(std::move(buffer)), change_(change) {}

  std::optional<Value> Find(BytesView row_key) const override {
    const Key* const key = buffer_->Lookup(row_key);
    const Version* const version = key != nullptr ? Visible(*key) : nullptr;
    if (version == nullptr) return std::nullopt;
    return std::optional<Value>(std::in_place, version->value());
  }

  std::unique_ptr<Cursor> Seek(BytesView from, BytesView to) const override;
  std::unique_ptr<Cursor> SeekBack(BytesView from, BytesView to) const override;

  std::optional<BytesView> DeletedPrefixOf(BytesView row_key) const override {
    if (PrefixDeletion(row_key) == 0) return std::nullopt;
    return FieldsPrefix(row_key);
  }

  Bytes PatchOf(BytesView row_key) const override {
    if (!Has(kPatchRange) || !row_key.starts_with(Raw(RowKind::kString))) return {};
    const Key* const key = buffer_->Lookup(WithFirstByte(kPatchMark, row_key));
    if (key == nullptr) return {};
    return StepsOf(key->At(change_), buffer_->LastChange(row_key, change_));
  }

  std::vector<Bytes> DeletedPrefixes() const override {
    return Unmarked(kPrefixRange, RowKind::kField);
  }
  std::vector<Bytes> PatchedRows() const override {
    return Unmarked(kPatchRange, RowKind::kString);
  }

  // Null if the key came later, or if its prefix was deleted after it.
  const Version* Visible(const Key& key) const {
    const Version* const version = key.At(change_);
    return version != nullptr && version->number > PrefixDeletion(key.bytes()) ? version : nullptr;
  }

 private:
  bool Has(size_t range) const { return buffer_->ranges_[range].newest != nullptr; }

  std::unique_ptr<Cursor> SeekIn(ScanOrder order, BytesView from, BytesView to) const;

  std::vector<Bytes> Unmarked(size_t range, RowKind kind) const {
    std::vector<Bytes> keys;
    for (const auto& segment : SortedSegments(buffer_->ranges_[range])) {
      for (const Key* key : *segment) {
        if (key->At(change_)) keys.push_back(WithFirstByte(Raw(kind), key->bytes()));
      }
    }
    std::ranges::sort(keys);
    return keys;
  }

  // The number of the change that last deleted this row's prefix, or 0.
  uint32_t PrefixDeletion(BytesView row_key) const {
    const auto prefix = Has(kPrefixRange) ? FieldsPrefix(row_key) : std::nullopt;
    return prefix ? buffer_->LastChange(WithFirstByte(kPrefixMark, *prefix), change_) : 0;
  }

  const std::shared_ptr<const WriteBuffer> buffer_;
  const uint32_t change_;
};

class WriteBuffer::MergingCursor final : public RowLayer::Cursor {
 public:
  MergingCursor(const ViewAt& view, ScanOrder order, BytesView from, BytesView to,
                std::vector<std::shared_ptr<const Sorted>> segments)
      : view_(view), order_(order), segments_(std::move(segments)) {
    for (const auto& segment : segments_) {
      const auto begin = std::ranges::lower_bound(*segment, from, {}, &Key::bytes);
      const auto end = to.empty()
                           ? segment->end()
                           : std::ranges::lower_bound(begin, segment->end(), to, {}, &Key::bytes);
      if (begin != end) rests_.emplace_back(begin, end);
    }
    Next();
  }

  bool valid() const override { return version_ != nullptr; }
  BytesView key() const override { return key_->bytes(); }
  RowLayer::Value value() const override { return version_->value(); }

  void Next() override {
    version_ = nullptr;
    while (version_ == nullptr && !rests_.empty()) {
      const auto rest = order_ == ScanOrder::kAscending ? TakeLeast() : TakeGreatest();
      version_ = view_.Visible(*key_);
      if (rest->empty()) rests_.erase(rest);
    }
  }

 private:
  using Rest = std::span<const Key* const>;

  // These two set `key_`, and yield what it was taken from.
  std::vector<Rest>::iterator TakeLeast() {
    const auto least = std::ranges::min_element(rests_, Key::Less, &Rest::front);
    key_ = least->front();
    *least = least->subspan(1);
    Prefetch(*least);
    return least;
  }

  std::vector<Rest>::iterator TakeGreatest() {
    const auto greatest = std::ranges::max_element(rests_, Key::Less, &Rest::back);
    key_ = greatest->back();
    *greatest = greatest->first(greatest->size() - 1);
    return greatest;
  }

  // Keys in order lie scattered in memory. A key is fetched first, and then its latest version.
  static void Prefetch(Rest rest) {
    constexpr size_t kAhead = 8;
    if (rest.size() <= 2 * kAhead) return;
    PrefetchLines(rest[2 * kAhead], 2);
    PrefetchLines(rest[kAhead]->latest.load(std::memory_order_relaxed), 4);
  }

  static void PrefetchLines(const void* start, size_t lines) {
    for (size_t line = 0; start != nullptr && line < lines; ++line) {
      __builtin_prefetch(static_cast<const char*>(start) + 64 * line);
    }
  }

  const ViewAt& view_;
  const ScanOrder order_;
  const std::vector<std::shared_ptr<const Sorted>> segments_;
  std::vector<Rest> rests_;
  const Key* key_ = nullptr;
  const Version* version_ = nullptr;
};

std::unique_ptr<RowLayer::Cursor> WriteBuffer::ViewAt::Seek(BytesView from, BytesView to) const {
  return SeekIn(ScanOrder::kAscending, from, to);
}

std::unique_ptr<RowLayer::Cursor> WriteBuffer::ViewAt::SeekBack(BytesView from,
                                                                BytesView to) const {
  return SeekIn(ScanOrder::kDescending, from, to);
}

std::unique_ptr<RowLayer::Cursor> WriteBuffer::ViewAt::SeekIn(ScanOrder order, BytesView from,
                                                              BytesView to) const {
  std::vector<std::shared_ptr<const Sorted>> segments;
  for (Range& range : std::span(buffer_->ranges_).subspan(kFirstRowRange)) {
    const BytesView start(&range.first_byte, 1);
    if (start < from.substr(0, 1) || (!to.empty() && start >= to)) continue;
    std::ranges::move(SortedSegments(range), std::back_inserter(segments));
  }
  return std::make_unique<MergingCursor>(*this, order, from, to, std::move(segments));
}

std::shared_ptr<const WriteBuffer::View> WriteBuffer::TakeView() const {
  return std::make_shared<ViewAt>(shared_from_this(), changes_);
}

std::shared_ptr<const WriteBuffer::View> WriteBuffer::TakeLiveView() const {
  return std::make_shared<ViewAt>(shared_from_this(), UINT32_MAX);
}

}  // namespace harbor
