#include "storage/stream/extent.h"

namespace harbor {

size_t Extent::BlockAt(size_t place) const {
  size_t block = place;
  for (size_t index = 0; left_out != 0 && index <= block && index < kMaxWidth; ++index) {
    block += left_out >> index & 1;
  }
  return block;
}

void Extent::KeepOnly(BlockSet whole) {
  if (extras() == 0) return;
  HARBOR_CHECK(left_out == 0);
  std::vector<Holder> kept;
  for (size_t place = 0; place < holders.size() && kept.size() < code.width(); ++place) {
    if (whole[place]) {
      kept.push_back(holders[place]);
    } else {
      left_out |= uint64_t{1} << place;
    }
  }
  HARBOR_CHECK(kept.size() == code.width());
  holders = std::move(kept);
}

}  // namespace harbor
