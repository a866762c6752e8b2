#include "log/state/hints_in_parts.h"

#include <algorithm>

#include "log/state/job.h"

namespace harbor {
namespace {

// A fetch leaves out the rows beyond about twice this.
constexpr size_t kPartBytes = 2 * kMiB;
// A command may come back to a key whose hint was at the end of the part before.
constexpr size_t kLookBack = 8;

// A member goes without its key, which may be long and is mostly the same.
uint32_t HashOf(BytesView key, std::optional<BytesView> name) {
  return name ? ~BytesHash()(*name) : BytesHash()(key);
}

}  // namespace

HintsInParts::HintsInParts(std::vector<ReadHint> hints) : hints_(std::move(hints)) {
  places_.reserve(hints_.size() + 1);
  for (uint32_t place = 0; place < hints_.size(); ++place) {
    const ReadHint& hint = hints_[place];
    if (hint.field) places_.emplace_back(HashOf(hint.key, hint.field), place);
    if (place == 0 || hint.key.data() != hints_[place - 1].key.data()) {
      places_.emplace_back(HashOf(hint.key, std::nullopt), place);
    }
  }
  std::ranges::sort(places_);
}

std::span<const ReadHint> HintsInParts::PartFor(BytesView key, std::optional<BytesView> name) {
  if (!name && end_ > 0 && key == hints_[begin_].key) return {};
  const uint32_t hash = HashOf(key, name);
  const uint32_t from = begin_ - std::min(begin_, name ? 0 : kLookBack);
  const auto found = std::ranges::lower_bound(places_, std::pair(hash, from));
  if (found == places_.end() || found->first != hash || found->second < end_) return {};
  const ReadHint& hint = hints_[found->second];
  if (hint.key != key || (name && hint.field != name)) return {};
  begin_ = found->second;
  end_ = std::min(begin_ + part_size_, hints_.size());
  return std::span(hints_).subspan(begin_, end_ - begin_);
}

void HintsInParts::NoteFetched(size_t bytes) {
  const size_t fitting = part_size_ * kPartBytes / std::max<size_t>(bytes, 1);
  part_size_ = std::clamp(fitting, kLeastPart, Job::kMostHints);
}

}  // namespace harbor
