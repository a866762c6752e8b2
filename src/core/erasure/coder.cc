#include "core/erasure/coder.h"

#include <isa-l/erasure_code.h>
#include <isa-l/gf_vect_mul.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <optional>

#include "core/erasure/cauchy_generator.h"
#include "core/erasure/layered_generator.h"

namespace harbor {
namespace {

// ISA-L is a hundred times slower on anything shorter.
constexpr size_t kVectorBytes = 64;
constexpr size_t kMaxParts = kMaxWidth * kPiggybackParts;
constexpr size_t kMaxCachedRecipes = 512;

// Writes each wanted part as a sum of candidates, by Gaussian elimination. Null if one cannot be.
std::shared_ptr<const Recipe> Solve(const Generator& generator, size_t parts,
                                    std::span<const Part> candidates,
                                    std::span<const Part> wanted) {
  // Each row is followed by the multiples of the candidates that have been added to it.
  const size_t columns = generator.RowOf({}).size();
  // Most candidates are data parts. Each clears just its own column, which is left for the end.
  std::vector<std::optional<size_t>> candidate_of(columns);
  std::vector<size_t> parity;
  for (size_t i = 0; i < candidates.size(); ++i) {
    const size_t column = candidates[i].block * parts + candidates[i].number;
    if (column < columns) {
      candidate_of[column] = i;
    } else {
      parity.push_back(i);
    }
  }

  std::vector<std::pair<size_t, Row>> pivots;
  const auto reduce = [&](Part part) {
    Row row = generator.RowOf(part);
    row.resize(std::max(kVectorBytes, columns + candidates.size()));
    for (const auto& [column, pivot] : pivots) {
      AddScaled(row, pivot, row[column]);
    }
    size_t lead = 0;
    while (lead < columns && (row[lead] == 0 || candidate_of[lead])) {
      ++lead;
    }
    return std::pair(lead, std::move(row));
  };

  for (const size_t i : parity) {
    auto [lead, row] = reduce(candidates[i]);
    if (lead == columns) continue;
    row[columns + i] = 1;
    Row pivot(row.size());
    AddScaled(pivot, row, gf_inv(row[lead]));
    pivots.emplace_back(lead, std::move(pivot));
  }

  std::vector<Row> sums;
  for (const Part part : wanted) {
    const auto [lead, row] = reduce(part);
    if (lead < columns) return nullptr;
    Row& sum = sums.emplace_back(row.begin() + static_cast<ptrdiff_t>(columns), row.end());
    for (size_t column = 0; column < columns; ++column) {
      if (candidate_of[column]) sum[*candidate_of[column]] = row[column];
    }
  }
  return std::make_shared<Recipe>(candidates, wanted, sums);
}

std::unique_ptr<Generator> GeneratorOf(Code code, Layout layout, size_t parts) {
  if (layout == Layout::kLayeredCells) return std::make_unique<LayeredGenerator>();
  return std::make_unique<CauchyGenerator>(code, parts);
}

}  // namespace

Layout BestLayout(Code code) {
  if (code == LayeredGenerator::kCode) return Layout::kLayeredCells;
  return code.k >= 2 && code.m >= 2 ? Layout::kPiggybackedCells : Layout::kPlainCells;
}

void AddScaled(std::span<char> to, BytesView from, uint8_t factor) {
  HARBOR_CHECK(from.size() <= to.size());
  if (factor == 0) return;
  std::array<uint8_t, 32> table;
  gf_vect_mul_init(factor, table.data());
  auto* target = reinterpret_cast<uint8_t*>(to.data());
  ec_encode_data_update(static_cast<int>(from.size()), 1, 1, 0, table.data(),
                        reinterpret_cast<uint8_t*>(const_cast<char*>(from.data())), &target);
}

Recipe::Recipe(std::span<const Part> candidates, std::span<const Part> outputs,
               const std::vector<Row>& rows) {
  std::vector<size_t> used;
  for (size_t i = 0; i < candidates.size(); ++i) {
    if (std::ranges::none_of(rows, [i](const Row& row) { return row[i] != 0; })) continue;
    used.push_back(i);
    inputs_.push_back(candidates[i]);
    factors_.push_back(rows[0][i]);
  }

  // Parts of one number depend on much the same inputs.
  for (size_t number = 0; number < kPiggybackParts; ++number) {
    std::vector<size_t> outs;
    for (size_t out = 0; out < outputs.size(); ++out) {
      if (outputs[out].number == number) outs.push_back(out);
    }
    if (outs.empty()) continue;
    std::vector<size_t> ins;
    for (size_t in = 0; in < used.size(); ++in) {
      const auto needs = [&](size_t out) { return rows[out][used[in]] != 0; };
      if (std::ranges::any_of(outs, needs)) ins.push_back(in);
    }
    AddPass(std::move(ins), outs);
  }

  for (Pass& pass : passes_) {
    Row matrix;
    for (const size_t out : pass.outputs) {
      for (const size_t in : pass.inputs) {
        matrix.push_back(rows[out][used[in]]);
      }
    }
    pass.tables.resize(matrix.size() * 32);
    ec_init_tables(static_cast<int>(pass.inputs.size()), static_cast<int>(pass.outputs.size()),
                   matrix.data(), pass.tables.data());
  }
}

// Outputs with the same inputs share a pass, which reads those from memory once.
void Recipe::AddPass(std::vector<size_t> inputs, std::span<const size_t> outputs) {
  auto pass = std::ranges::find(passes_, inputs, &Pass::inputs);
  if (pass == passes_.end()) pass = passes_.insert(pass, {std::move(inputs)});
  pass->outputs.insert(pass->outputs.end(), outputs.begin(), outputs.end());
}

void Recipe::Run(std::span<const char* const> in, std::span<char* const> out, size_t size) const {
  HARBOR_CHECK(in.size() == inputs_.size());
  if (size < kVectorBytes) return RunPadded(in, out, size);

  std::array<uint8_t*, kMaxParts> sources;
  std::array<uint8_t*, kMaxParts> targets;
  for (const Pass& pass : passes_) {
    for (size_t i = 0; i < pass.inputs.size(); ++i) {
      sources[i] = reinterpret_cast<uint8_t*>(const_cast<char*>(in[pass.inputs[i]]));
    }
    for (size_t i = 0; i < pass.outputs.size(); ++i) {
      targets[i] = reinterpret_cast<uint8_t*>(out[pass.outputs[i]]);
    }
    ec_encode_data(static_cast<int>(size), static_cast<int>(pass.inputs.size()),
                   static_cast<int>(pass.outputs.size()), const_cast<uint8_t*>(pass.tables.data()),
                   sources.data(), targets.data());
  }
}

void Recipe::RunPadded(std::span<const char* const> in, std::span<char* const> out,
                       size_t size) const {
  Bytes scratch((in.size() + out.size()) * kVectorBytes, '\0');
  std::vector<char*> padded(in.size() + out.size());
  for (size_t i = 0; i < padded.size(); ++i) {
    padded[i] = scratch.data() + i * kVectorBytes;
    if (i < in.size()) std::memcpy(padded[i], in[i], size);
  }
  Run(std::span(padded).first(in.size()), std::span(padded).last(out.size()), kVectorBytes);
  for (size_t i = 0; i < out.size(); ++i) {
    std::memcpy(out[i], padded[in.size() + i], size);
  }
}

Coder::Coder(Code code, Layout layout)
    : code_(code), layout_(layout), parts_(layout > Layout::kPlainCells ? kPiggybackParts : 1) {
  if (layout > BestLayout(code)) {
    Fail(Fault::kRefused, "an extent has layout {}; with its code this build reads up to {}",
         Raw(layout), Raw(BestLayout(code)));
  }
}

std::vector<Part> Coder::PartsOf(BlockSet blocks) const {
  std::vector<Part> parts;
  parts.reserve(blocks.count() * parts_);
  for (size_t block = 0; block < code_.width(); ++block) {
    for (size_t number = 0; blocks[block] && number < parts_; ++number) {
      parts.push_back({static_cast<uint8_t>(block), static_cast<uint8_t>(number)});
    }
  }
  return parts;
}

std::shared_ptr<const Recipe> Coder::Encoder() const {
  const BlockSet data((uint64_t{1} << code_.k) - 1);
  return Plan(data, PartsOf(~data));
}

std::shared_ptr<const Recipe> Coder::Plan(BlockSet usable, std::span<const Part> wanted) const {
  using Key = std::tuple<uint8_t, uint8_t, Layout, uint64_t, std::vector<Part>>;
  thread_local std::map<Key, std::shared_ptr<const Recipe>> cache;

  Key key(code_.k, code_.m, layout_, usable.to_ullong(), {wanted.begin(), wanted.end()});
  if (const auto found = cache.find(key); found != cache.end()) return found->second;
  if (cache.size() == kMaxCachedRecipes) cache.clear();
  return cache[std::move(key)] = Search(usable, wanted);
}

std::shared_ptr<const Recipe> Coder::PlanFromParts(std::span<const Part> usable,
                                                   std::span<const Part> wanted) const {
  return Solve(*GeneratorOf(code_, layout_, parts_), parts_, usable, wanted);
}

std::shared_ptr<const Recipe> Coder::Search(BlockSet usable, std::span<const Part> wanted) const {
  HARBOR_CHECK(code_.k > 0 && code_.width() <= kMaxWidth && !wanted.empty());
  const auto generator = GeneratorOf(code_, layout_, parts_);
  std::shared_ptr<const Recipe> best;
  const auto consider = [&](std::vector<Part> candidates) {
    std::erase_if(candidates, [&](Part part) { return !usable[part.block]; });
    auto recipe = Solve(*generator, parts_, candidates, wanted);
    if (recipe && (!best || recipe->inputs().size() < best->inputs().size())) best = recipe;
  };

  consider({wanted.begin(), wanted.end()});
  if (best) return best;
  std::vector<Part> all = PartsOf(usable);
  consider(all);
  // Just k blocks give each part in one way only.
  if (parts_ == 1 || usable.count() <= code_.k) return best;

  consider(generator->Shortcut(wanted[0].block));
  // Which parity parts are free of piggybacks depends on the part wanted.
  const auto parity = std::ranges::find_if(all, [&](Part part) { return part.block >= code_.k; });
  for (size_t turn = parts_; turn < static_cast<size_t>(all.end() - parity); turn += parts_) {
    std::rotate(parity, parity + kPiggybackParts, all.end());
    consider(all);
  }
  return best;
}

}  // namespace harbor
