#include "storage/stream/extent.h"

namespace harbor {

size_t Extent::BlockAt(size_t place) const {
  size_t block = place;
  for (size_t index = 0; left_out != 0 && index <= block && index < kMaxWidth; ++index) {
    block += left_out >> index & 1;
  }
  return block;
}

std::vector<Holder> Extent::KeepOnly(BlockSet places) {
  std::vector<Holder> kept;
  std::vector<Holder> others;
  uint64_t other_blocks = 0;
  for (size_t place = 0; place < holders.size(); ++place) {
    (places[place] ? kept : others).push_back(holders[place]);
    if (!places[place]) other_blocks |= uint64_t{1} << BlockAt(place);
  }
  HARBOR_CHECK(kept.size() >= code.width());
  holders = std::move(kept);
  left_out |= other_blocks;
  return others;
}

}  // namespace harbor
