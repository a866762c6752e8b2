#include "stream/cell_decoder.h"

#include <algorithm>

#include "base/error.h"

namespace harbor {

std::vector<std::span<const Part>> ByBlock(std::span<const Part> parts) {
  std::vector<std::span<const Part>> blocks;
  while (!parts.empty()) {
    blocks.push_back(parts.first(std::ranges::count(parts, parts[0].block, &Part::block)));
    parts = parts.subspan(blocks.back().size());
  }
  return blocks;
}

CellDecoder::CellDecoder(const TableLayout& layout, Cells wanted,
                         std::shared_ptr<const Recipe> recipe)
    : layout_(layout), wanted_(std::move(wanted)), recipe_(std::move(recipe)) {
  for (const std::span<const Part> parts : ByBlock(wanted_.parts)) {
    blocks_.emplace_back().reserve(parts.size() * part_bytes());
  }
}

// Zeroes them at the first call, which need not be on the loop.
std::vector<char*> CellDecoder::Outputs() {
  std::vector<char*> outputs;
  auto block = blocks_.begin();
  for (const std::span<const Part> parts : ByBlock(wanted_.parts)) {
    block->resize(parts.size() * part_bytes());
    for (size_t i = 0; i < parts.size(); ++i) {
      outputs.push_back(block->data() + i * part_bytes());
    }
    ++block;
  }
  return outputs;
}

void CellDecoder::Add(Part input, const char* bytes) {
  const std::vector<Part>& inputs = recipe_->inputs();
  const auto found = std::ranges::find(inputs, input);
  if (found == inputs.end() || !added_.insert(input).second) return;
  recipe_->Add(found - inputs.begin(), bytes, Outputs(), part_bytes());
}

void CellDecoder::AddAll(std::span<const char* const> inputs) {
  recipe_->Run(inputs, Outputs(), part_bytes());
}

std::vector<Bytes> CellDecoder::Finish() {
  const std::vector<char*> outputs = Outputs();
  for (size_t i = 0; i < outputs.size(); ++i) {
    const Part part = wanted_.parts[i];
    const uint64_t offset = layout_.OffsetOf(part, wanted_.first_row);
    if (!layout_.Finish(part.block, offset, {outputs[i], part_bytes()})) {
      Fail(Fault::kCorrupt, "a decoded cell fails its writer's checksum");
    }
  }
  return std::move(blocks_);
}

}  // namespace harbor
