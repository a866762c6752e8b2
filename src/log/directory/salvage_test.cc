#include "log/directory/salvage.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

CopyId IdOf(uint64_t serial) { return {LogId{7}, Epoch{1}, serial, StreamKind::kLog}; }

// Segment i has the positions from 10i + 1 to 10i + 10.
DirectoryState WithSegments(uint64_t count) {
  DirectoryState state;
  for (uint64_t i = 0; i < count; ++i) {
    const Extent extent{.id = IdOf(i), .code = {1, 0}, .holders = {{NodeId{1}, IdOf(i)}}};
    state.PushSegment(extent, {IdOf(i), 10 * i + 1, 10 * i + 10});
  }
  return state;
}

TEST(Salvage, AStreamHasNoGapWhereItsLostRecordsWere) {
  for (uint64_t lost = 0; lost < 3; ++lost) {
    DirectoryState state = WithSegments(3);
    DropLostRecords(state, std::array{IdOf(lost)});
    EXPECT_FALSE(state.extents.contains(IdOf(lost)));
    ASSERT_EQ(state.segments.size(), 2);
    EXPECT_EQ(state.segments[0].first, state.trimmed.position + 1);
    EXPECT_EQ(state.segments[1].first, state.segments[0].last + 1);
    EXPECT_EQ(state.SealedEnd().position, 30);
  }
}

TEST(Salvage, LostEntriesBeforeACheckpointCostOnlyATrim) {
  DirectoryState state = WithSegments(3);
  state.Apply({.checkpoint = Checkpoint{20, {22}}});
  const std::array lost = {IdOf(0)};
  ApplySalvage(state, *PlanSalvage(state, lost), lost);
  EXPECT_EQ(state.trimmed.position, 10);
  EXPECT_EQ(state.checkpoints.size(), 1);
  EXPECT_FALSE(state.rewind_to);
}

// A standby would take that for entries that it had confirmed and lost.
TEST(Salvage, IsNoTrimOnAPeersWord) {
  DirectoryState state = WithSegments(3);
  state.settings.peers = {{.name = "dr", .id = ClusterId{9}}};
  state.Apply({.checkpoint = Checkpoint{20, {22}}});
  const std::array lost = {IdOf(0)};
  ApplySalvage(state, *PlanSalvage(state, lost), lost);
  EXPECT_EQ(state.trimmed_for[ClusterId{9}], 0);
}

TEST(Salvage, NothingIsLeftWithoutTheFirstEntriesOrACheckpoint) {
  EXPECT_FALSE(PlanSalvage(WithSegments(3), std::array{IdOf(0)}));
}

}  // namespace
}  // namespace harbor
