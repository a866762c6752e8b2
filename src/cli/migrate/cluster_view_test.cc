#include "cli/migrate/cluster_view.h"

#include <gtest/gtest.h>

#include "core/base/error.h"

namespace harbor::migrate {
namespace {

ClusterView ViewWith(const std::string& flags, const std::string& slots) {
  return ParseClusterView("a:1", fmt::format("A a:1@2 myself,master - 0 0 7 connected 0-99 200\n"
                                             "B b:1@2 {} - 0 0 8 connected {}\n",
                                             flags, slots));
}

TEST(ClusterView, HasEveryOwnersSlots) {
  const ClusterView view = ViewWith("master,nofailover", "100-199");
  EXPECT_EQ(view.own_id, "A");
  EXPECT_EQ(view.own_epoch, "7");
  EXPECT_EQ(view.own_slots, 101);
  EXPECT_NE(view.slots_by_id, ViewWith("master", "100-198").slots_by_id);
}

TEST(ClusterView, OnlyASilentOwnerOfSlotsMakesItDoubtful) {
  EXPECT_THROW(ViewWith("master,fail?", "100-199"), Error);
  EXPECT_THROW(ViewWith("master,fail", "100-199"), Error);
  EXPECT_EQ(ViewWith("master,fail", "").slots_by_id.size(), 1);
}

}  // namespace
}  // namespace harbor::migrate
