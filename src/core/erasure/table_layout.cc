#include "core/erasure/table_layout.h"

#include <cstring>

#include "core/base/checksum.h"

namespace harbor {
namespace {

constexpr size_t kChecksumBytes = sizeof(uint32_t);

size_t DivideUp(size_t amount, size_t among) {
  return std::max<size_t>(1, (amount + among - 1) / among);
}

uint32_t Load(const char* from) {
  uint32_t value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

void Store(char* to, uint32_t value) { std::memcpy(to, &value, sizeof value); }

uint32_t Checksum(const CellFormat& format, uint64_t offset, BytesView bytes) {
  return Crc32c(bytes, ChecksumSeed({format.extent, offset * kMaxWidth + format.block}));
}

size_t PayloadBytes(const CellFormat& format) { return format.cell_bytes - 2 * kChecksumBytes; }

// Scrambled, or the stored checksum would be the same for every data cell: a CRC's residue.
uint32_t WriterChecksum(const CellFormat& format, uint64_t offset, const char* cell) {
  return static_cast<uint32_t>(Mix(Checksum(format, offset, {cell, PayloadBytes(format)})));
}

void AppendFromCells(Bytes& out, const CellFormat& format, BytesView cells, size_t skip,
                     size_t size) {
  const size_t end = out.size() + size;
  out.reserve(end);
  for (size_t at = 0; at < cells.size(); at += format.cell_bytes, skip = 0) {
    out.append(cells, at + skip, std::min(PayloadBytes(format) - skip, end - out.size()));
  }
}

}  // namespace

bool CellFormat::Intact(uint64_t offset, BytesView cells) const {
  if (cell_bytes <= kChecksumBytes || cells.size() % cell_bytes != 0) return false;
  const size_t coded = cell_bytes - kChecksumBytes;
  for (size_t at = 0; at < cells.size(); at += cell_bytes) {
    const uint32_t expected = Checksum(*this, offset + at, cells.substr(at, coded));
    if (Load(&cells[at + coded]) != expected) return false;
  }
  return true;
}

Bytes CellFormat::CheckedPayload(uint8_t data_block, uint64_t offset, BytesView cells, size_t skip,
                                 size_t size) const {
  if (cell_bytes <= 2 * kChecksumBytes || skip >= PayloadBytes(*this) || !Intact(offset, cells)) {
    return {};
  }
  for (size_t at = 0; at < cells.size(); at += cell_bytes) {
    const uint32_t expected =
        WriterChecksum({extent, data_block, cell_bytes}, offset + at, &cells[at]);
    if (Load(&cells[at + PayloadBytes(*this)]) != expected) return {};
  }
  Bytes payload;
  AppendFromCells(payload, *this, cells, skip, std::min(size, cells.size()));
  return payload;
}

TableLayout::TableLayout(const CopyId& extent, Code code, Layout layout, uint64_t payload_bytes)
    : extent_(extent), code_(code), coder_(code, layout) {
  if (layout == Layout::kBlocks) Fail(Fault::kRefused, "a table extent has a log's layout");
  const size_t part_payload = DivideUp(payload_bytes, code.k * coder_.parts());
  rows_ = DivideUp(part_payload, kMaxCellBytes - 2 * kChecksumBytes);
  cell_payload_ = DivideUp(part_payload, rows_);
}

// Cells of a data copy with the writer's checksums, but not yet sealed.
Bytes TableLayout::LayOut(size_t block, BytesView payload, uint64_t offset, size_t size) const {
  Bytes cells(size, '\0');
  size_t from = (block * copy_bytes() + offset) / cell_bytes() * cell_payload_;
  for (size_t at = 0; at < size; at += cell_bytes(), from += cell_payload_) {
    char* cell = cells.data() + at;
    if (from < payload.size()) payload.copy(cell, cell_payload_, from);
    Store(cell + cell_payload_, WriterChecksum(FormatOf(block), offset + at, cell));
  }
  return cells;
}

void TableLayout::Seal(size_t block, uint64_t offset, std::span<char> cells) const {
  const size_t coded = cell_payload_ + kChecksumBytes;
  for (size_t at = 0; at < cells.size(); at += cell_bytes()) {
    Store(&cells[at + coded], Checksum(FormatOf(block), offset + at, {&cells[at], coded}));
  }
}

std::vector<Bytes> TableLayout::Encode(BytesView payload, uint64_t offset, size_t enough) const {
  HARBOR_CHECK(offset % cell_bytes() == 0 && offset < copy_bytes());
  HARBOR_CHECK(offset == 0 || coder_.parts() == 1);
  size_t size = copy_bytes() - offset;
  if (coder_.parts() == 1 && size > enough) {
    size = std::max<size_t>(1, enough / cell_bytes()) * cell_bytes();
  }
  const size_t part_size = size / coder_.parts();
  std::vector<Bytes> copies;
  std::vector<char*> parts;
  copies.reserve(code_.width());
  for (size_t block = 0; block < code_.width(); ++block) {
    copies.push_back(block < code_.k ? LayOut(block, payload, offset, size) : Bytes(size, '\0'));
    for (size_t number = 0; number < coder_.parts(); ++number) {
      parts.push_back(copies.back().data() + number * part_size);
    }
  }
  if (code_.m > 0) {
    const size_t data_parts = code_.k * coder_.parts();
    const std::span all(parts);
    coder_.Encoder()->Run(all.first(data_parts), all.subspan(data_parts), part_size);
  }
  for (size_t block = 0; block < copies.size(); ++block) {
    Seal(block, offset, copies[block]);
  }
  return copies;
}

void TableLayout::AppendPayload(Bytes& out, BytesView cells, uint64_t offset, size_t size) const {
  AppendFromCells(out, FormatOf(0), cells, offset % cell_payload_, size);
}

uint32_t TableLayout::CopyChecksum(BytesView cells, uint32_t so_far) const {
  for (size_t at = 0; at < cells.size(); at += cell_bytes()) {
    so_far = Crc32c(cells.substr(at + cell_bytes() - kChecksumBytes, kChecksumBytes), so_far);
  }
  return so_far;
}

bool TableLayout::Finish(size_t block, uint64_t offset, std::span<char> cells) const {
  for (size_t at = 0; block < code_.k && at < cells.size(); at += cell_bytes()) {
    const uint32_t expected = WriterChecksum(FormatOf(block), offset + at, &cells[at]);
    if (Load(&cells[at + cell_payload_]) != expected) return false;
  }
  Seal(block, offset, cells);
  return true;
}

}  // namespace harbor
