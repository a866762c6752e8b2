#include "mirror/link/link_window.h"

#include <gtest/gtest.h>

#include <list>

namespace harbor {
namespace {

constexpr size_t kMost = 32 * kMiB;

TEST(LinkWindow, ManySendersHaveAboutAsMuchInFlightAsOne) {
  LinkWindow link;
  std::list<LinkWindow::Share> shares;
  const size_t window = shares.emplace_back(link, kMost).limit();
  while (shares.size() < 16) {
    shares.emplace_back(link, kMost);
  }
  size_t sent = 0;
  for (LinkWindow::Share& share : shares) {
    const size_t bytes = share.batch_bytes();
    share.NoteSent(bytes);
    sent += bytes;
  }
  EXPECT_LT(sent, 2 * window);
  EXPECT_EQ(shares.back().limit(), window / 16);
}

TEST(LinkWindow, ASenderThatIsStuckLeavesTheOthersTheirPartAndThenAll) {
  LinkWindow link;
  LinkWindow::Share other(link, kMost);
  const size_t window = other.limit();
  {
    LinkWindow::Share stuck(link, kMost);
    stuck.NoteSent(10 * window);
    EXPECT_EQ(other.limit(), window / 2);
  }
  EXPECT_EQ(other.limit(), window);
}

TEST(LinkWindow, BeginsNarrowAfterAnOutage) {
  LinkWindow link;
  const size_t usual = LinkWindow::Share(link, kMost).limit();
  LinkWindow::Share(link, kMost).NoteTimeout();
  EXPECT_LT(LinkWindow::Share(link, kMost).limit(), usual / 4);
}

}  // namespace
}  // namespace harbor
