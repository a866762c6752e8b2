#pragma once

// How a table extent is coded. Its payload is cut into cells of one size, and data copy i holds the
// i-th run of them, so a small read goes to one node. The cells at one row of every part of every
// copy make a stripe.
//
//   stored cell:  payload | writer's checksum | checksum of this stored cell
//                 \------ coded ------------/

#include "core/erasure/stripe.h"

namespace harbor {

// A shorter payload gets smaller cells rather than padding.
constexpr size_t kMaxCellBytes = 4 * kKiB;

// All that it takes to check the cells of one copy.
struct CellFormat {
  CopyId extent;
  uint8_t block = 0;
  uint16_t cell_bytes = 0;

  // Whether `cells`, read at `offset`, are whole and intact.
  bool Intact(uint64_t offset, BytesView cells) const;
  // Up to `size` bytes of their payload, after `skip`. Empty unless they are intact, and their
  // writer made them for `data_block`. With one data block, parity is a plain copy of it.
  Bytes CheckedPayload(uint8_t data_block, uint64_t offset, BytesView cells, size_t skip,
                       size_t size) const;
  HARBOR_FIELDS(extent, block, cell_bytes);
};

// Thread-safe.
class TableLayout {
 public:
  // Throws kRefused for a layout that is not one of cells, or that the code cannot have.
  TableLayout(const CopyId& extent, Code code, Layout layout, uint64_t payload_bytes);

  const Coder& coder() const { return coder_; }
  size_t rows() const { return rows_; }
  size_t cell_bytes() const { return cell_payload_ + 2 * sizeof(uint32_t); }
  size_t cell_payload() const { return cell_payload_; }
  uint64_t copy_bytes() const { return coder_.parts() * rows_ * cell_bytes(); }
  uint64_t copy_payload() const { return coder_.parts() * rows_ * cell_payload_; }
  // Where a cell starts in its copy.
  uint64_t OffsetOf(Part part, size_t row) const {
    return (part.number * rows_ + row) * cell_bytes();
  }

  // The k+m copies from `offset` on, ready to store. Plain cells stop at about `enough` bytes, and
  // another call may go on from there. Piggybacks tie a copy's parts together, so they come whole.
  std::vector<Bytes> Encode(BytesView payload, uint64_t offset = 0, size_t enough = SIZE_MAX) const;

  // Appends up to `size` bytes of the payload from `offset` on. `cells` start with that byte's.
  void AppendPayload(Bytes& out, BytesView cells, uint64_t offset, size_t size) const;

  // The checksum that the writer keeps of a whole copy. It covers the cells' own checksums, so they
  // must be intact. Pass an earlier result to extend it.
  uint32_t CopyChecksum(BytesView cells, uint32_t so_far = 0) const;

  CellFormat FormatOf(size_t block) const {
    return {extent_, static_cast<uint8_t>(block), static_cast<uint16_t>(cell_bytes())};
  }
  // Makes freshly decoded cells as they were stored. False if a data cell fails its writer's
  // checksum; parity cells have none, and are checked as a whole copy.
  bool Finish(size_t block, uint64_t offset, std::span<char> cells) const;

 private:
  Bytes LayOut(size_t block, BytesView payload, uint64_t offset, size_t size) const;
  void Seal(size_t block, uint64_t offset, std::span<char> cells) const;

  CopyId extent_;
  Code code_;
  Coder coder_;
  size_t rows_;
  size_t cell_payload_;
};

}  // namespace harbor
