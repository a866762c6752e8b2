#include "stream/cell_reader.h"

#include <algorithm>
#include <set>

#include "stream/holder_read.h"

namespace harbor {
namespace {

// Less than this is decoded on the loop, where it takes no longer than a change of thread.
constexpr size_t kInlineDecodeBytes = 512 * kKiB;

// Throws kCorrupt if the result fails the writer's checksums.
std::vector<Bytes> Decode(const TableLayout& layout, const Cells& wanted, const Recipe& recipe,
                          const std::map<Part, Bytes>& fetched) {
  const size_t size = wanted.rows * layout.cell_bytes();
  std::vector<const char*> in;
  for (const Part part : recipe.inputs()) {
    in.push_back(fetched.at(part).data());
  }
  std::vector<Bytes> decoded(wanted.parts.size());
  std::vector<char*> out;
  for (Bytes& bytes : decoded) {
    bytes.resize(size);
    out.push_back(bytes.data());
  }
  recipe.Run(in, out, size);
  for (size_t i = 0; i < decoded.size(); ++i) {
    const Part part = wanted.parts[i];
    if (!layout.Finish(part.block, layout.OffsetOf(part, wanted.first_row), decoded[i])) {
      Fail(Fault::kCorrupt, "a decoded cell fails its writer's checksum");
    }
  }
  return decoded;
}

}  // namespace

CellReader::CellReader(Cluster& cluster, Extent extent, Priority priority, BlockSet lost,
                       DamageReport report)
    : cluster_(cluster),
      extent_(std::move(extent)),
      layout_(extent_.id, extent_.code, extent_.layout, extent_.payload_bytes),
      priority_(priority),
      lost_(lost),
      report_(std::move(report)),
      order_(ByPreference(cluster, extent_)) {}

Task<std::vector<Bytes>> CellReader::Read(Cells wanted) {
  auto bytes = co_await Try(ReadWithout(wanted, std::nullopt));
  if (bytes.Is(Fault::kUnavailable) && met_damage_ && wanted.rows > 1) {
    co_return co_await ReadInHalves(wanted);
  }
  if (!bytes.Is(Fault::kCorrupt)) co_return std::move(*bytes);

  // Some block passes its own checksum and yet is wrong.
  for (const size_t banned : order_) {
    auto retried = co_await Try(ReadWithout(wanted, banned));
    if (retried.ok()) co_return std::move(*retried);
  }
  FailUnreadable(extent_, bytes.error().what());
}

// More than m copies may be damaged while no one stripe has lost more than m cells.
Task<std::vector<Bytes>> CellReader::ReadInHalves(const Cells& wanted) {
  const size_t half = wanted.rows / 2;
  std::vector<Bytes> bytes = co_await Read({wanted.parts, wanted.first_row, half});
  const std::vector<Bytes> rest =
      co_await Read({wanted.parts, wanted.first_row + half, wanted.rows - half});
  for (size_t i = 0; i < bytes.size(); ++i) {
    bytes[i] += rest[i];
  }
  CheckWholeCopies(wanted, bytes);
  co_return bytes;
}

Task<std::vector<Bytes>> CellReader::ReadWithout(const Cells& wanted,
                                                 std::optional<size_t> banned) {
  std::vector<Standing> standing(order_.size(), Standing::kGood);
  for (const size_t block : order_) {
    if (lost_[block] || !cluster_.Healthy(extent_.holders[block].node)) {
      standing[block] = Standing::kDoubtful;
    }
  }
  if (banned) standing[*banned] = Standing::kFailed;
  const Duration delay =
      HedgeDelay(priority_, wanted.parts.size() * wanted.rows * layout_.cell_bytes());
  std::set<Part> awaited;
  Fetched fetched;
  std::string problem;
  Instant hedge_at = kNever;
  Gather<Fetched> reads;

  while (const auto recipe = Plan(wanted, standing)) {
    std::map<size_t, std::vector<Part>> to_ask;
    bool complete = true;
    for (const Part part : recipe->inputs()) {
      if (fetched.contains(part)) continue;
      complete = false;
      if (awaited.insert(part).second) to_ask[part.block].push_back(part);
    }
    if (complete) co_return co_await Compute(wanted, recipe, std::move(fetched));
    for (auto& [block, parts] : to_ask) {
      reads.Add(block, Fetch(block, {std::move(parts), wanted.first_row, wanted.rows}));
      hedge_at = Now() + delay;
    }

    auto answer = co_await reads.Next(hedge_at);
    if (!answer) {
      for (const Part part : awaited) {
        standing[part.block] = std::max(standing[part.block], Standing::kSlow);
      }
      hedge_at = kNever;
    } else if (!answer->result.ok()) {
      standing[answer->tag] = Standing::kFailed;
      problem = answer->result.error().what();
      if (!answer->result.Is(Fault::kCorrupt)) continue;
      met_damage_ = true;
      if (report_) report_(extent_.id, extent_.holders[answer->tag]);
    } else {
      if (standing[answer->tag] != Standing::kFailed) standing[answer->tag] = Standing::kGood;
      std::erase_if(awaited, [&](Part part) { return answer->result->contains(part); });
      fetched.merge(*answer->result);
    }
  }
  FailUnreadable(extent_, problem);
}

// Uses the good holders, and as few of the others as it must.
std::shared_ptr<const Recipe> CellReader::Plan(const Cells& wanted,
                                               std::span<const Standing> standing) const {
  BlockSet usable;
  for (const Standing level : {Standing::kGood, Standing::kDoubtful, Standing::kSlow}) {
    for (const size_t block : order_) {
      if (standing[block] != level) continue;
      usable.set(block);
      if (level == Standing::kGood && extent_.code.k > 1) continue;
      if (auto recipe = layout_.coder().Plan(usable, wanted.parts)) return recipe;
    }
    if (auto recipe = layout_.coder().Plan(usable, wanted.parts)) return recipe;
  }
  return nullptr;
}

Task<CellReader::Fetched> CellReader::Fetch(size_t block, Cells cells) {
  std::vector<ByteRange> ranges;
  for (const Part part : cells.parts) {
    ranges.push_back({layout_.OffsetOf(part, cells.first_row), cells.rows * layout_.cell_bytes()});
  }
  auto pieces = co_await ReadFromHolder(cluster_, extent_.holders[block], ranges, priority_);
  Fetched fetched;
  for (size_t i = 0; i < pieces.size(); ++i) {
    if (!layout_.Intact(block, ranges[i].offset, pieces[i])) {
      Fail(Fault::kCorrupt, "{}: a cell is damaged", cluster_.NameOf(extent_.holders[block].node));
    }
    fetched[cells.parts[i]] = std::move(pieces[i]);
  }
  co_return fetched;
}

Task<std::vector<Bytes>> CellReader::Compute(const Cells& wanted,
                                             std::shared_ptr<const Recipe> recipe,
                                             Fetched fetched) {
  std::vector<Bytes> bytes;
  if (recipe->inputs() == wanted.parts) {
    for (const Part part : wanted.parts) {
      bytes.push_back(std::move(fetched.at(part)));
    }
  } else if (recipe->inputs().size() * wanted.rows * layout_.cell_bytes() <= kInlineDecodeBytes) {
    bytes = Decode(layout_, wanted, *recipe, fetched);
  } else {
    auto decode = [layout = layout_, wanted, recipe, fetched = std::move(fetched)] {
      return Decode(layout, wanted, *recipe, fetched);
    };
    bytes = co_await Blocking(std::move(decode));
  }
  CheckWholeCopies(wanted, bytes);
  co_return bytes;
}

void CellReader::CheckWholeCopies(const Cells& wanted, std::span<const Bytes> bytes) const {
  std::map<size_t, std::pair<uint64_t, uint32_t>> copies;  // Size and checksum, by block.
  for (size_t i = 0; i < bytes.size() && wanted.rows == layout_.rows(); ++i) {
    auto& [size, checksum] = copies[wanted.parts[i].block];
    size += bytes[i].size();
    checksum = layout_.CopyChecksum(bytes[i], checksum);
    if (size == layout_.copy_bytes() && checksum != extent_.checksums.at(wanted.parts[i].block)) {
      Fail(Fault::kCorrupt, "a whole copy fails its writer's checksum");
    }
  }
}

}  // namespace harbor
