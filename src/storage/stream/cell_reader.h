#pragma once

#include "storage/blocks/messages.h"
#include "storage/stream/extent_reader.h"

namespace harbor {

// The same rows of some parts of a table extent. The parts are in order.
struct Cells {
  std::vector<Part> parts;
  size_t first_row = 0;
  size_t rows = 0;
};

// Fetches cells of one table extent from their holders, or else decodes them from others.
class CellReader {
 public:
  // Holders in `lost` are asked only as a last resort. A rebuild gives its `intake`.
  CellReader(Cluster& cluster, Extent extent, Priority priority, BlockSet lost, DamageReport report,
             Intake* intake = nullptr);

  const TableLayout& layout() const { return layout_; }

  // Reads that add up to `bytes` will run side by side, so each takes as long as all.
  void ExpectInAll(size_t bytes) { bytes_in_all_ = bytes; }

  // Has the holders check their copies against the writer's checksums. Not for a rebuild, which
  // checks what it makes.
  void CheckCopies() { checks_copies_ = true; }

  // For each block, the stored bytes of its parts one after another, verified. Throws kUnavailable.
  Task<std::vector<Bytes>> Read(Cells wanted);

 private:
  enum class Standing : uint8_t { kGood, kDoubtful, kSlow, kFailed };
  // A part stays in the reply that brought it.
  struct Place {
    std::shared_ptr<Bytes> reply;
    size_t at = 0;
  };
  using Fetched = std::map<Part, Place>;
  // Since when, as Intake::Read has it. The first part of a call stands for the others.
  using Awaited = std::map<Part, Instant>;

  Task<std::vector<Bytes>> ReadWithout(const Cells& wanted, std::optional<size_t> banned);
  Task<std::vector<Bytes>> ReadInHalves(const Cells& wanted);
  Task<std::vector<Bytes>> ReadCellByCell(const Cells& wanted);
  Task<std::vector<Bytes>> ReadSums(const Cells& wanted, const Recipe& recipe, Instant deadline,
                                    std::span<Standing> standing);
  void NoteFailure(size_t block, const Error& error);
  std::vector<ByteRange> RangesOf(std::span<const Part> parts, const Cells& cells) const;
  std::shared_ptr<const Recipe> Plan(const Cells& wanted, std::span<const Standing> standing) const;
  void Ask(const Cells& cells, Awaited& awaited, Gather<Fetched>& reads);
  static Instant NextHedge(const Awaited& awaited, Duration delay,
                           std::span<const Standing> standing);
  void MarkSlow(const Awaited& awaited, Duration delay, std::span<Standing> standing);
  Task<Fetched> Fetch(Cells cells, Instant* asked);
  Task<std::vector<Bytes>> Compute(const Cells& wanted, std::shared_ptr<const Recipe> recipe,
                                   Fetched fetched);
  static std::vector<Bytes> Join(const Cells& wanted, size_t part_bytes, const Fetched& fetched);
  static std::vector<Bytes> Decode(const TableLayout& layout, const Cells& wanted,
                                   const Recipe& recipe, const Fetched& fetched);
  void CheckWholeCopies(const Cells& wanted, std::span<const Bytes> bytes) const;

  Cluster& cluster_;
  Extent extent_;
  TableLayout layout_;
  Priority priority_;
  BlockSet lost_;
  DamageReport report_;
  Intake* intake_;
  std::vector<size_t> order_;
  size_t bytes_in_all_ = 0;
  bool checks_copies_ = false;
  bool met_damage_ = false;
  std::string last_problem_;
};

}  // namespace harbor
