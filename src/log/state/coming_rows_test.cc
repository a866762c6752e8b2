#include "log/state/coming_rows.h"

#include <gmock/gmock.h>

#include "log/state/members.h"
#include "log/state/rows.h"

namespace harbor {
namespace {

using testing::ElementsAre;

// After pops of 100 bytes each at the tail, from `first` down.
std::vector<int64_t> PlacesAfter(int64_t first, int64_t pops, uint64_t size) {
  ComingRows coming;
  for (int64_t place = first; place > first - pops; --place) {
    coming.NotePop("queue", place, -1, 100, --size);
  }
  std::vector<int64_t> places;
  for (const Bytes& row_key : coming.Take()) {
    places.push_back(DecodePlace(ParseRow(row_key, {}).field));
  }
  EXPECT_THAT(coming.Take(), ElementsAre());
  return places;
}

TEST(ComingRows, ReachFurtherAsAListIsPoppedFasterButNotPastItsEnd) {
  EXPECT_THAT(PlacesAfter(5, 2, 1000), ElementsAre());
  EXPECT_THAT(PlacesAfter(1, 2, 1000), ElementsAre(-16, -32, -48));
  EXPECT_THAT(PlacesAfter(1, 20, 1000), ElementsAre(-32, -48, -64, -80, -96));
  EXPECT_THAT(PlacesAfter(1, 20, 40), ElementsAre(-32));
}

}  // namespace
}  // namespace harbor
