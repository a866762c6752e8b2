#pragma once

#include <map>
#include <unordered_map>

#include "storage/stream/extent.h"

namespace harbor {

// Sealed extents, in order of id. A log has some 50,000 for each terabyte. As structs each would
// take 1,000 bytes, so they are kept as varints, in about 100, and unpacked when asked for.
class ExtentTable {
 public:
  // Stays valid while the table changes.
  struct Iterator {
    const ExtentTable* table;
    std::optional<Extent> extent;

    const Extent& operator*() const { return *extent; }
    void operator++() { extent = table->After(extent->id); }
    bool operator==(std::default_sentinel_t) const { return !extent; }
  };

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Iterator begin() const { return {this, First()}; }
  static std::default_sentinel_t end() { return {}; }

  bool contains(const CopyId& id) const { return Locate(id).has_value(); }
  std::optional<Extent> Find(const CopyId& id) const;
  // It must be there.
  Extent at(const CopyId& id) const;
  std::optional<Extent> First() const;
  // The next one after `id`, which need not be there.
  std::optional<Extent> After(const CopyId& id) const;
  // Counts from the start, so it is slow.
  CopyId IdAt(size_t index) const;

  // Adds or replaces.
  void Put(const Extent& extent);
  // Removes one that is there.
  Extent Take(const CopyId& id);

  // As docs/internals/formats.md has it. Leaves out the holders' incarnations, which no later epoch
  // needs.
  void AppendTo(Bytes& out) const;
  // Throws kCorrupt.
  static ExtentTable Parse(BytesView bytes);

 private:
  // Gives large values small numbers.
  template <class T>
  struct Numbering {
    std::vector<T> values;
    std::unordered_map<T, uint64_t> numbers;

    uint64_t NumberOf(T value) {
      const auto [known, added] = numbers.try_emplace(value, values.size());
      if (added) values.push_back(value);
      return known->second;
    }
  };

  // One extent in a page.
  struct Record {
    CopyId id;
    BytesView body;
    BytesView stored;        // The id and the body, as a snapshot has them.
    BytesView incarnations;  // Empty if they are unknown.
  };
  using Pages = std::map<CopyId, Bytes>;

  static Record TakeStored(BytesView& in);
  static Record TakeRecord(BytesView& page);
  std::optional<Record> Locate(const CopyId& id) const;
  Bytes Pack(const Extent& extent);
  Extent Unpack(const Record& record) const;
  // Puts `packed`, which may be empty, where the record of `id` is or would be.
  void Splice(const CopyId& id, BytesView packed);
  void AddPage(BytesView records);

  Pages pages_;  // Runs of records, by the first id in each. None is empty.
  size_t size_ = 0;
  Numbering<NodeId> nodes_;
  Numbering<Incarnation> incarnations_;
};

}  // namespace harbor
