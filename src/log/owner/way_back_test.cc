#include "log/owner/way_back.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

TEST(WayBack, IsGivenUpEarlyOnlyIfThatMakesRoomForASourceThatWaits) {
  struct Row {
    Duration stuck_for;
    Duration offered_ago;
    bool cut_is_at_end;
    bool trims_make_room;
    bool gives_up;
  };
  const Instant now = Instant{} + 1h;
  for (const Row& row :
       std::initializer_list<Row>{{1s, 0s, true, true, true},
                                  {0s, 0s, true, true, false},   // Earlier trims may yet make room.
                                  {3s, 3s, true, true, false},   // The source may have died.
                                  {2s, 0s, false, true, false},  // The cut may have moved.
                                  {3s, 0s, false, true, true},   // It has not.
                                  {14s, 0s, true, false, false},  // No entry would follow.
                                  {15s, 4s, false, false, true},
                                  {30s, 5s, true, true, false}}) {  // No source waits.
    const WayBackFacts facts{now - row.stuck_for, now - row.offered_ago, row.cut_is_at_end,
                             row.trims_make_room};
    EXPECT_EQ(HoldsUpSource(facts, now), row.gives_up) << row.stuck_for / 1s;
  }
}

}  // namespace
}  // namespace harbor
