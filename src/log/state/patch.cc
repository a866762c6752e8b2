#include "log/state/patch.h"

#include <algorithm>
#include <bit>
#include <map>

#include "core/base/varint.h"

namespace harbor {
namespace {

Effect TakeStep(BytesView& patch) {
  Effect step{.deadline = TakeDeadline(patch)};
  step.size = TakeVarint(patch, kMaxValueBytes, "a string's size");
  step.offset = TakeVarint(patch, step.size, "an offset");
  step.value = TakeSized(patch, step.size - step.offset, "a range's length");
  return step;
}

}  // namespace

void AppendStepHead(Bytes& patch, const Effect& effect) {
  AppendDeadline(patch, effect.deadline);
  AppendVarint(patch, effect.size);
  AppendVarint(patch, effect.offset);
  AppendVarint(patch, effect.value.size());
}

void ExtendPatch(Bytes& patch, BytesView later) {
  const size_t before = patch.size();
  patch.append(later);
  if (before > 0 && std::bit_width(before) != std::bit_width(patch.size()))
    patch = Condensed(patch);
}

Bytes Condensed(BytesView patch) {
  std::vector<Effect> steps;
  Effect total;
  while (!patch.empty()) {
    const Effect& step = steps.emplace_back(TakeStep(patch));
    total.deadline = step.deadline;
    total.size = std::max(total.size, step.size);
  }

  // First the stretches that any step writes, by their offsets, and then what is in them.
  std::vector<Effect> by_offset = steps;
  std::ranges::sort(by_offset, {}, &Effect::offset);
  std::map<size_t, Bytes> stretches;
  size_t end = 0;
  for (const Effect& step : by_offset) {
    if (stretches.empty() || step.offset > end) stretches.try_emplace(step.offset);
    end = std::max(end, step.offset + step.value.size());
    auto& [offset, bytes] = *stretches.rbegin();
    bytes.resize(end - offset);
  }
  for (const Effect& step : steps) {
    auto& [offset, bytes] = *std::prev(stretches.upper_bound(step.offset));
    bytes.replace(step.offset - offset, step.value.size(), step.value);
  }

  Bytes condensed;
  for (const auto& [offset, bytes] : stretches) {
    total.offset = offset;
    total.value = bytes;
    AppendStepHead(condensed, total);
    condensed.append(bytes);
  }
  return condensed;
}

size_t PatchedSize(BytesView patch) {
  size_t size = 0;
  while (!patch.empty()) {
    size = std::max<size_t>(size, TakeStep(patch).size);
  }
  return size;
}

void ApplyPatch(BytesView patch, Bytes& row_value) {
  BytesView string = row_value;
  Deadline deadline = TakeDeadline(string);
  const size_t start = row_value.size() - string.size();
  while (!patch.empty()) {
    const Effect step = TakeStep(patch);
    row_value.resize(std::max(row_value.size(), start + step.size));
    row_value.replace(start + step.offset, step.value.size(), step.value);
    deadline = step.deadline;
  }
  Bytes expiry;
  AppendDeadline(expiry, deadline);
  row_value.replace(0, start, expiry);
}

}  // namespace harbor
