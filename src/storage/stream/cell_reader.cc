#include "storage/stream/cell_reader.h"

#include <algorithm>

#include "storage/stream/holder_read.h"

namespace harbor {
namespace {

// Less than this is decoded on the loop, where it takes no longer than a change of thread.
constexpr size_t kInlineDecodeBytes = 512 * kKiB;

std::vector<std::span<const Part>> ByBlock(std::span<const Part> parts) {
  std::vector<std::span<const Part>> blocks;
  while (!parts.empty()) {
    blocks.push_back(parts.first(std::ranges::count(parts, parts[0].block, &Part::block)));
    parts = parts.subspan(blocks.back().size());
  }
  return blocks;
}

void FinishDecoded(const TableLayout& layout, Part part, size_t first_row, std::span<char> cells) {
  if (!layout.Finish(part.block, layout.OffsetOf(part, first_row), cells)) {
    Fail(Fault::kCorrupt, "a decoded cell fails its writer's checksum");
  }
}

}  // namespace

CellReader::CellReader(Cluster& cluster, Extent extent, Priority priority, BlockSet lost,
                       DamageReport report, Intake* intake)
    : cluster_(cluster),
      extent_(std::move(extent)),
      layout_(extent_.id, extent_.code, extent_.layout, extent_.payload_bytes),
      priority_(priority),
      lost_(lost),
      report_(std::move(report)),
      intake_(intake),
      order_(ByPreference(cluster, extent_)) {}

Task<std::vector<Bytes>> CellReader::Read(Cells wanted) {
  auto bytes = co_await Try(ReadWithout(wanted, std::nullopt));
  if (bytes.Is(Fault::kUnavailable) && met_damage_) {
    if (wanted.rows > 1) co_return co_await ReadInHalves(wanted);
    if (layout_.coder().parts() > 1) co_return co_await ReadCellByCell(wanted);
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
  const std::vector<Bytes> first = co_await Read({wanted.parts, wanted.first_row, half});
  const std::vector<Bytes> rest =
      co_await Read({wanted.parts, wanted.first_row + half, wanted.rows - half});
  const size_t first_size = half * layout_.cell_bytes();
  const size_t rest_size = (wanted.rows - half) * layout_.cell_bytes();
  std::vector<Bytes> bytes(first.size());
  for (size_t i = 0; i < bytes.size(); ++i) {
    for (size_t nth = 0; nth < first[i].size() / first_size; ++nth) {
      bytes[i].append(first[i], nth * first_size, first_size);
      bytes[i].append(rest[i], nth * rest_size, rest_size);
    }
  }
  CheckWholeCopies(wanted, bytes);
  co_return bytes;
}

// Of one row. A copy with a damaged cell in one part still has those of the others.
Task<std::vector<Bytes>> CellReader::ReadCellByCell(const Cells& wanted) {
  Gather<Fetched> reads;
  for (const Part part : layout_.coder().PartsOf(~BlockSet())) {
    reads.Add(part.block, Fetch({{part}, wanted.first_row, wanted.rows}, nullptr));
  }
  Fetched fetched;
  std::vector<Part> usable;
  while (auto answer = co_await reads.Next()) {
    if (!answer->result.ok()) {
      NoteFailure(answer->tag, answer->result.error());
      continue;
    }
    const Part part = answer->result->begin()->first;
    usable.insert(std::ranges::lower_bound(usable, part), part);
    fetched.merge(*answer->result);
    if (usable.size() < extent_.code.k * layout_.coder().parts()) continue;
    const auto recipe = layout_.coder().PlanFromParts(usable, wanted.parts);
    if (!recipe) continue;
    auto bytes = co_await Try(Compute(wanted, recipe, fetched));
    if (bytes.ok()) co_return std::move(*bytes);
    last_problem_ = bytes.error().what();
  }
  FailUnreadable(extent_, last_problem_);
}

Task<std::vector<Bytes>> CellReader::ReadWithout(const Cells& wanted,
                                                 std::optional<size_t> banned) {
  std::vector<Standing> standing(order_.size(), Standing::kGood);
  for (const size_t block : order_) {
    const NodeId node = extent_.holders[block].node;
    if (lost_[block] || !cluster_.Healthy(node)) standing[block] = Standing::kDoubtful;
    if (intake_ && intake_->IsSlow(node)) standing[block] = Standing::kDoubtful;
  }
  if (banned) standing[*banned] = Standing::kFailed;
  const size_t wanted_bytes = wanted.parts.size() * wanted.rows * layout_.cell_bytes();
  const Duration delay = HedgeDelay(priority_, std::max(wanted_bytes, bytes_in_all_));
  Awaited awaited;
  Fetched fetched;
  Gather<Fetched> reads;
  // Sums serve one recipe only, so they are no way to race a slow holder.
  bool may_sum = intake_ == nullptr && !checks_copies_ && wanted.parts.size() == 1;

  while (const auto recipe = Plan(wanted, standing)) {
    may_sum = may_sum && !std::ranges::count(standing, Standing::kSlow);
    if (may_sum && recipe->inputs().size() > extent_.code.k) {
      std::vector<Bytes> cells = co_await ReadSums(wanted, *recipe, Now() + delay, standing);
      if (!cells.empty()) co_return cells;
      continue;
    }
    Cells to_ask{{}, wanted.first_row, wanted.rows};
    bool complete = true;
    for (const Part part : recipe->inputs()) {
      if (fetched.contains(part)) continue;
      complete = false;
      if (awaited.emplace(part, kNever).second) to_ask.parts.push_back(part);
    }
    if (complete) co_return co_await Compute(wanted, recipe, std::move(fetched));
    Ask(to_ask, awaited, reads);

    auto answer = co_await reads.Next(NextHedge(awaited, delay, standing));
    if (!answer) {
      MarkSlow(awaited, delay, standing);
    } else if (!answer->result.ok()) {
      standing[answer->tag] = Standing::kFailed;
      NoteFailure(answer->tag, answer->result.error());
    } else {
      if (standing[answer->tag] != Standing::kFailed) standing[answer->tag] = Standing::kGood;
      std::erase_if(awaited, [&](const auto& one) { return answer->result->contains(one.first); });
      fetched.merge(*answer->result);
    }
  }
  FailUnreadable(extent_, last_problem_);
}

// Each holder adds up its own parts, so that it sends one and not up to four. Yields nothing only
// after it has found a holder slow or failed.
Task<std::vector<Bytes>> CellReader::ReadSums(const Cells& wanted, const Recipe& recipe,
                                              Instant deadline, std::span<Standing> standing) {
  struct Share {
    std::vector<Part> parts;
    std::vector<uint8_t> factors;
  };
  std::map<size_t, Share> shares;
  for (size_t i = 0; i < recipe.inputs().size(); ++i) {
    Share& share = shares[recipe.inputs()[i].block];
    share.parts.push_back(recipe.inputs()[i]);
    share.factors.push_back(recipe.factors()[i]);
  }
  Gather<Bytes> sums;
  std::map<size_t, Standing> shortfalls;
  for (auto& [block, share] : shares) {
    sums.Add(block,
             ReadFromHolder(cluster_, extent_.holders[block], RangesOf(share.parts, wanted),
                            priority_, CellSum{layout_.FormatOf(block), std::move(share.factors)}));
    shortfalls[block] = Standing::kSlow;
  }

  Bytes cells(wanted.rows * layout_.cell_bytes(), '\0');
  while (auto answer = co_await sums.Next(deadline)) {
    if (answer->result.ok()) {
      AddScaled(cells, *answer->result, 1);
      shortfalls.erase(answer->tag);
    } else {
      NoteFailure(answer->tag, answer->result.error());
      shortfalls[answer->tag] = Standing::kFailed;
    }
  }
  for (const auto& [block, shortfall] : shortfalls) {
    standing[block] = shortfall;
  }
  std::vector<Bytes> decoded;
  if (shortfalls.empty()) {
    FinishDecoded(layout_, wanted.parts[0], wanted.first_row, cells);
    decoded.push_back(std::move(cells));
  }
  co_return decoded;
}

void CellReader::NoteFailure(size_t block, const Error& error) {
  last_problem_ = error.what();
  if (error.fault() != Fault::kCorrupt) return;
  met_damage_ = true;
  if (report_) report_(extent_.id, extent_.holders[block]);
}

// Where `parts`, of one block, have the rows of `cells`.
std::vector<ByteRange> CellReader::RangesOf(std::span<const Part> parts, const Cells& cells) const {
  std::vector<ByteRange> ranges;
  ranges.reserve(parts.size());
  for (const Part part : parts) {
    ranges.push_back({layout_.OffsetOf(part, cells.first_row), cells.rows * layout_.cell_bytes()});
  }
  return ranges;
}

// A reader asks each holder once. A rebuild asks each in turn, for a part or two.
void CellReader::Ask(const Cells& cells, Awaited& awaited, Gather<Fetched>& reads) {
  const size_t parts_per_call = intake_ ? intake_->window().parts_per_read() : kPiggybackParts;
  std::map<std::pair<size_t, size_t>, std::vector<Part>> calls;
  for (const std::span<const Part> parts : ByBlock(cells.parts)) {
    for (size_t i = 0; i < parts.size(); ++i) {
      calls[{i / parts_per_call, parts[i].block}].push_back(parts[i]);
    }
  }
  for (auto& [order, parts] : calls) {
    Instant* asked = &awaited.at(parts[0]);
    *asked = Now();
    reads.Add(order.second, Fetch({std::move(parts), cells.first_row, cells.rows}, asked));
  }
}

// The earliest that another holder can be late.
Instant CellReader::NextHedge(const Awaited& awaited, Duration delay,
                              std::span<const Standing> standing) {
  Instant next = kNever;
  for (const auto& [part, asked] : awaited) {
    if (standing[part.block] < Standing::kSlow)
      next = std::min(next, std::min(asked, Now()) + delay);
  }
  return next;
}

void CellReader::MarkSlow(const Awaited& awaited, Duration delay, std::span<Standing> standing) {
  for (const auto& [part, asked] : awaited) {
    if (standing[part.block] >= Standing::kSlow || asked > Now() - delay) continue;
    standing[part.block] = Standing::kSlow;
    if (intake_) intake_->NoteSlow(extent_.holders[part.block].node);
  }
}

// Uses the good holders, and as few of the others as it must.
std::shared_ptr<const Recipe> CellReader::Plan(const Cells& wanted,
                                               std::span<const Standing> standing) const {
  BlockSet usable;
  for (const Part part : wanted.parts) {
    usable.set(part.block);
  }
  // Nearly all reads end here, and so share a few plans whatever else is lost.
  const auto is_good = [&](Part part) { return standing[part.block] == Standing::kGood; };
  if (extent_.code.k > 1 && std::ranges::all_of(wanted.parts, is_good)) {
    return layout_.coder().Plan(usable, wanted.parts);
  }
  usable.reset();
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

Task<CellReader::Fetched> CellReader::Fetch(Cells cells, Instant* asked) {
  const size_t block = cells.parts[0].block;
  const Holder& holder = extent_.holders[block];
  const size_t size = cells.rows * layout_.cell_bytes();
  const std::vector<ByteRange> ranges = RangesOf(cells.parts, cells);
  Task<Bytes> read = intake_ ? intake_->Read(holder, ranges, asked)
                     : checks_copies_
                         ? ReadCheckedFromHolder(cluster_, extent_, block, ranges, priority_)
                         : ReadFromHolder(cluster_, holder, ranges, priority_);
  const auto reply = std::make_shared<Bytes>(co_await read);
  Fetched fetched;
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (!layout_.FormatOf(block).Intact(ranges[i].offset,
                                        BytesView(*reply).substr(i * size, size))) {
      Fail(Fault::kCorrupt, "{}: a cell is damaged", cluster_.NameOf(holder.node));
    }
    fetched[cells.parts[i]] = {reply, i * size};
  }
  co_return fetched;
}

Task<std::vector<Bytes>> CellReader::Compute(const Cells& wanted,
                                             std::shared_ptr<const Recipe> recipe,
                                             Fetched fetched) {
  const size_t part_bytes = wanted.rows * layout_.cell_bytes();
  std::vector<Bytes> bytes;
  if (recipe->inputs() == wanted.parts) {
    bytes = Join(wanted, part_bytes, fetched);
  } else if (recipe->inputs().size() * part_bytes <= kInlineDecodeBytes) {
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

// Takes over a reply that is just what is wanted of its block, as nearly all are.
std::vector<Bytes> CellReader::Join(const Cells& wanted, size_t part_bytes,
                                    const Fetched& fetched) {
  std::vector<Bytes> blocks;
  for (const std::span<const Part> parts : ByBlock(wanted.parts)) {
    const std::shared_ptr<Bytes>& reply = fetched.at(parts[0]).reply;
    bool exact = reply->size() == parts.size() * part_bytes;
    for (size_t i = 0; i < parts.size(); ++i) {
      const Place& place = fetched.at(parts[i]);
      exact = exact && place.reply == reply && place.at == i * part_bytes;
    }
    if (exact) {
      blocks.push_back(std::move(*reply));
      continue;
    }
    Bytes& joined = blocks.emplace_back();
    for (const Part part : parts) {
      joined.append(*fetched.at(part).reply, fetched.at(part).at, part_bytes);
    }
  }
  return blocks;
}

// Throws kCorrupt if the result fails the writer's checksums.
std::vector<Bytes> CellReader::Decode(const TableLayout& layout, const Cells& wanted,
                                      const Recipe& recipe, const Fetched& fetched) {
  const size_t size = wanted.rows * layout.cell_bytes();
  std::vector<const char*> in;
  for (const Part part : recipe.inputs()) {
    const Place& place = fetched.at(part);
    in.push_back(place.reply->data() + place.at);
  }
  std::vector<Bytes> decoded;
  decoded.reserve(wanted.parts.size());
  std::vector<char*> out;
  for (const std::span<const Part> parts : ByBlock(wanted.parts)) {
    Bytes& bytes = decoded.emplace_back(parts.size() * size, '\0');
    for (size_t i = 0; i < parts.size(); ++i) {
      out.push_back(&bytes[i * size]);
    }
  }
  recipe.Run(in, out, size);
  for (size_t i = 0; i < out.size(); ++i) {
    FinishDecoded(layout, wanted.parts[i], wanted.first_row, {out[i], size});
  }
  return decoded;
}

void CellReader::CheckWholeCopies(const Cells& wanted, std::span<const Bytes> bytes) const {
  const auto blocks = ByBlock(wanted.parts);
  for (size_t i = 0; i < blocks.size(); ++i) {
    if (bytes[i].size() != layout_.copy_bytes()) continue;
    if (layout_.CopyChecksum(bytes[i]) != extent_.checksums.at(blocks[i][0].block)) {
      Fail(Fault::kCorrupt, "a whole copy fails its writer's checksum");
    }
  }
}

}  // namespace harbor
