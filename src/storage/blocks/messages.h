#pragma once

// What a node's block store offers. To it, a copy is an append-only run of bytes.

#include "core/erasure/table_layout.h"

namespace harbor {

// A longer bulk append would keep commits waiting on the device. One coded table copy fits.
constexpr size_t kMaxBulkAppendBytes = 2 * kMiB + 64 * kKiB;

// Adds bytes at the end of a copy, creating it at offset 0, and answers once they are synced.
// kFenced: the copy's epoch is below the log's fence or the node's generation.
// kRefused: another incarnation, a gap, or a copy that was deleted or is at rest. A repeat changes
// nothing. kNoSpace: no room; repair may not use the reserve, and only commits may use all of it.
// Once a write has failed, the copy takes no more.
struct AppendBlocks {
  static constexpr std::string_view kMethod = "blocks.append";
  using Reply = Empty;

  CopyId copy;
  Incarnation incarnation{};
  uint64_t offset = 0;
  Priority priority = Priority::kCommit;
  Bytes bytes;
  HARBOR_FIELDS(copy, incarnation, offset, priority, bytes);
};

// Short at the end of the copy. kNotFound if there is no such copy. kInvalid if the answer would
// not fit in a message. kIo if any of it cannot be read.
struct ReadBlocks {
  static constexpr std::string_view kMethod = "blocks.read";
  using Reply = Bytes;

  CopyId copy;
  uint64_t offset = 0;
  uint64_t size = 0;
  Priority priority = Priority::kRead;
  HARBOR_FIELDS(copy, offset, size, priority);
};

struct Salvaged {
  Bytes bytes;                    // With zeros for the pages that cannot be read.
  uint64_t unreadable_until = 0;  // Where in the copy the last of those ends.
  HARBOR_FIELDS(bytes, unreadable_until);
};

// As ReadBlocks, but a bad sector costs only its own page. Still kIo if the whole disk fails.
struct SalvageBlocks {
  static constexpr std::string_view kMethod = "blocks.salvage";
  using Reply = Salvaged;

  CopyId copy;
  uint64_t offset = 0;
  uint64_t size = 0;
  HARBOR_FIELDS(copy, offset, size);
};

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size = 0;
  HARBOR_FIELDS(offset, size);
};

// A holder's share in decoding lost cells.
struct CellSum {
  CellFormat format;
  std::vector<uint8_t> factors;  // One for each range.
  HARBOR_FIELDS(format, factors);
};

// As ReadBlocks, for several ranges of one copy. The reply has one after another. A page that
// cannot be read comes as zeros, which its checksums reject.
// With `sum` they are cells, as many in each, and the reply is their weighted sum. kIo if a cell is
// missing or damaged.
struct ReadRanges {
  static constexpr std::string_view kMethod = "blocks.ranges";
  using Reply = Bytes;

  CopyId copy;
  std::vector<ByteRange> ranges;
  Priority priority = Priority::kRead;
  std::optional<CellSum> sum;
  HARBOR_FIELDS(copy, ranges, priority, sum);
};

// The part of some cells that a reader wants. See CellFormat::CheckedPayload.
struct CellCut {
  CellFormat format;
  uint8_t data_block = 0;
  ByteRange payload;  // From the start of the first cell.
  HARBOR_FIELDS(format, data_block, payload);
};

struct CopyRange {
  CopyId copy;
  ByteRange range;
  // The holder then checks the cells and sends only this, which is about a third of their bytes.
  std::optional<CellCut> cut;
  HARBOR_FIELDS(copy, range, cut);
};

// Small reads of tables' copies, for clients. One that meets any problem comes empty.
struct ReadCopies {
  static constexpr std::string_view kMethod = "blocks.copies";
  using Reply = std::vector<Bytes>;

  std::vector<CopyRange> reads;
  HARBOR_FIELDS(reads);
};

struct FenceReply {
  Incarnation incarnation{};
  std::optional<uint64_t> length;  // Of all that was ever accepted. Empty if the copy is unknown.
  uint64_t committed = 0;          // As far as NoteCommitted has said.
  HARBOR_FIELDS(incarnation, length, committed);
};

// Refuses the log's appends from earlier epochs until this node restarts, waits for those already
// accepted, and reports on one copy, not a table's. kFenced if a later epoch has fenced the log.
struct FenceLog {
  static constexpr std::string_view kMethod = "blocks.fence";
  using Reply = FenceReply;

  Epoch epoch{};
  CopyId copy;
  HARBOR_FIELDS(epoch, copy);
};

// Tells a holder that a quorum has this much of a log's open extent. Uses no disk. kFenced if a
// later epoch has fenced the log.
struct NoteCommitted {
  static constexpr std::string_view kMethod = "blocks.committed";
  using Reply = Empty;

  CopyId copy;
  uint64_t length = 0;
  HARBOR_FIELDS(copy, length);
};

// Succeeds if an append by this epoch would still pass; fails as AppendBlocks does. Uses no disk.
struct VouchForOwner {
  static constexpr std::string_view kMethod = "blocks.vouch";
  using Reply = Empty;

  LogId log{};
  Epoch epoch{};
  Incarnation incarnation{};
  HARBOR_FIELDS(log, epoch, incarnation);
};

// Answers once the space is free. Ignores unknown copies, and those of an epoch after `epoch`.
// kFenced if a later epoch has fenced the log.
struct DeleteCopies {
  static constexpr std::string_view kMethod = "blocks.delete";
  using Reply = Empty;

  Epoch epoch{};
  std::vector<CopyId> copies;
  HARBOR_FIELDS(epoch, copies);
};

struct StoredCopy {
  CopyId id;
  uint64_t length = 0;
  HARBOR_FIELDS(id, length);
};

struct CopyList {
  Incarnation incarnation{};
  std::vector<StoredCopy> copies;
  uint64_t table_bytes = 0;  // Of all logs.
  HARBOR_FIELDS(incarnation, copies, table_bytes);
};

// What is on the disk now, in order of id. kIo if the disk has died.
struct ListCopies {
  static constexpr std::string_view kMethod = "blocks.list";
  using Reply = CopyList;

  LogId log{};
  HARBOR_FIELDS(log);
};

}  // namespace harbor
