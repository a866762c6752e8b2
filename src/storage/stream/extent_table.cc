#include "storage/stream/extent_table.h"

#include "core/base/varint.h"

namespace harbor {
namespace {

// Added to the layout of an extent whose holders do not store just the first k+m blocks.
constexpr uint8_t kIrregular = 64;
// A lookup walks one page, and each page costs about 100 bytes more.
constexpr size_t kPageBytes = 1536;

void AppendNumbers(Bytes& out, auto... numbers) { (AppendVarint(out, numbers), ...); }

template <class... Number>
void TakeNumbers(BytesView& in, Number&... numbers) {
  ((numbers = static_cast<Number>(TakeVarint(in, UINT64_MAX, "an extent's field"))), ...);
}

}  // namespace

ExtentTable::Record ExtentTable::TakeStored(BytesView& in) {
  Record record{.stored = in};
  TakeNumbers(in, record.id.log, record.id.epoch, record.id.serial, record.id.kind);
  record.body = TakeSized(in, SIZE_MAX, "an extent's length");
  record.stored.remove_suffix(in.size());
  return record;
}

ExtentTable::Record ExtentTable::TakeRecord(BytesView& page) {
  Record record = TakeStored(page);
  record.incarnations = TakeSized(page, SIZE_MAX, "the incarnations' length");
  return record;
}

Bytes ExtentTable::Pack(const Extent& extent) {
  const CopyId& id = extent.id;
  HARBOR_CHECK(extent.holders.size() >= extent.code.width());
  const bool irregular = extent.extras() > 0 || extent.left_out != 0;
  Bytes body;
  Bytes incarnations;
  AppendNumbers(body, extent.code.k, extent.code.m,
                Raw(extent.layout) + (irregular ? kIrregular : 0));
  if (irregular) AppendNumbers(body, extent.extras(), extent.left_out);
  AppendNumbers(body, extent.length, extent.payload_bytes, extent.stripes);
  for (const Holder& holder : extent.holders) {
    HARBOR_CHECK(holder.copy.log == id.log && holder.copy.kind == id.kind);
    const bool rebuilt = holder.copy != id;
    AppendNumbers(body, 2 * nodes_.NumberOf(holder.node) + (rebuilt ? 1 : 0));
    if (rebuilt) AppendNumbers(body, Raw(holder.copy.epoch), holder.copy.serial);
    AppendNumbers(incarnations, incarnations_.NumberOf(holder.incarnation));
  }
  body.append(reinterpret_cast<const char*>(extent.checksums.data()),
              extent.checksums.size() * sizeof(uint32_t));

  Bytes record;
  AppendNumbers(record, Raw(id.log), Raw(id.epoch), id.serial, Raw(id.kind));
  AppendSized(record, body);
  AppendSized(record, incarnations);
  return record;
}

Extent ExtentTable::Unpack(const Record& record) const {
  BytesView body = record.body;
  BytesView incarnations = record.incarnations;
  Extent extent{.id = record.id};
  uint8_t layout = 0;
  uint8_t extras = 0;
  TakeNumbers(body, extent.code.k, extent.code.m, layout);
  extent.layout = static_cast<Layout>(layout & ~kIrregular);
  if ((layout & kIrregular) != 0) TakeNumbers(body, extras, extent.left_out);
  TakeNumbers(body, extent.length, extent.payload_bytes, extent.stripes);
  extent.holders.resize(extent.code.width() + extras, {.copy = extent.id});
  for (Holder& holder : extent.holders) {
    uint64_t tag = 0;
    TakeNumbers(body, tag);
    if (tag / 2 >= nodes_.values.size()) Fail(Fault::kCorrupt, "a holder's number is unknown");
    holder.node = nodes_.values[tag / 2];
    if (tag % 2 == 1) TakeNumbers(body, holder.copy.epoch, holder.copy.serial);
    if (const auto number = TryTakeVarint(incarnations)) {
      holder.incarnation = incarnations_.values[*number];
    }
  }
  extent.checksums.resize(body.size() / sizeof(uint32_t));
  body.copy(reinterpret_cast<char*>(extent.checksums.data()),
            extent.checksums.size() * sizeof(uint32_t));
  return extent;
}

std::optional<ExtentTable::Record> ExtentTable::Locate(const CopyId& id) const {
  const auto after = pages_.upper_bound(id);
  if (after == pages_.begin()) return std::nullopt;
  for (BytesView page = std::prev(after)->second; !page.empty();) {
    if (const Record record = TakeRecord(page); record.id == id) return record;
  }
  return std::nullopt;
}

std::optional<Extent> ExtentTable::Find(const CopyId& id) const {
  const std::optional<Record> record = Locate(id);
  if (!record) return std::nullopt;
  return Unpack(*record);
}

Extent ExtentTable::at(const CopyId& id) const {
  const std::optional<Record> record = Locate(id);
  HARBOR_CHECK(record.has_value());
  return Unpack(*record);
}

std::optional<Extent> ExtentTable::First() const {
  if (empty()) return std::nullopt;
  return at(pages_.begin()->first);
}

std::optional<Extent> ExtentTable::After(const CopyId& id) const {
  const auto after = pages_.upper_bound(id);
  if (after != pages_.begin()) {
    for (BytesView page = std::prev(after)->second; !page.empty();) {
      if (const Record record = TakeRecord(page); record.id > id) return Unpack(record);
    }
  }
  if (after == pages_.end()) return std::nullopt;
  return at(after->first);
}

CopyId ExtentTable::IdAt(size_t index) const {
  HARBOR_CHECK(index < size_);
  for (auto page = pages_.begin();; ++page) {
    for (BytesView rest = page->second; !rest.empty(); --index) {
      const CopyId id = TakeRecord(rest).id;
      if (index == 0) return id;
    }
  }
}

void ExtentTable::Put(const Extent& extent) {
  if (!contains(extent.id)) ++size_;
  Splice(extent.id, Pack(extent));
}

Extent ExtentTable::Take(const CopyId& id) {
  Extent extent = at(id);
  Splice(extent.id, {});
  --size_;
  return extent;
}

void ExtentTable::Splice(const CopyId& id, BytesView packed) {
  if (pages_.empty()) return AddPage(packed);
  auto page = pages_.upper_bound(id);
  if (page != pages_.begin()) --page;
  const Bytes old = std::move(pages_.extract(page).mapped());

  Bytes records;
  for (BytesView rest = old; !rest.empty();) {
    const BytesView from = rest;
    const CopyId next = TakeRecord(rest).id;
    if (next >= id) records += std::exchange(packed, {});
    if (next == id) continue;
    records += from.substr(0, from.size() - rest.size());
    if (records.size() >= kPageBytes) AddPage(std::exchange(records, {}));
  }
  records += packed;
  AddPage(records);
}

// Copies the records, so that a page has no spare room.
void ExtentTable::AddPage(BytesView records) {
  if (records.empty()) return;
  BytesView first = records;
  pages_.emplace(TakeStored(first).id, records);
}

void ExtentTable::AppendTo(Bytes& out) const {
  AppendVarint(out, nodes_.values.size());
  for (const NodeId node : nodes_.values) {
    AppendVarint(out, Raw(node));
  }
  for (const auto& [first, records] : pages_) {
    for (BytesView page = records; !page.empty();) {
      out += TakeRecord(page).stored;
    }
  }
}

ExtentTable ExtentTable::Parse(BytesView bytes) {
  ExtentTable table;
  for (uint64_t left = TakeVarint(bytes, bytes.size(), "the number of nodes"); left > 0; --left) {
    table.nodes_.NumberOf(static_cast<NodeId>(TakeVarint(bytes, UINT32_MAX, "a node's id")));
  }
  Bytes records;
  for (std::optional<CopyId> last; !bytes.empty(); ++table.size_) {
    const Record record = TakeStored(bytes);
    if (record.id <= last) Fail(Fault::kCorrupt, "the extents are out of order");
    last = table.Unpack(record).id;  // Checks it now, so that no lookup can fail.
    records += record.stored;
    AppendSized(records, {});
    if (records.size() >= kPageBytes) table.AddPage(std::exchange(records, {}));
  }
  table.AddPage(records);
  return table;
}

}  // namespace harbor
