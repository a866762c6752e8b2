#include "log/state/prefix_sort.h"

#include <gtest/gtest.h>

#include <random>

namespace harbor {
namespace {

struct Item {
  Bytes text;
  BytesView bytes() const { return text; }
};

TEST(PrefixSort, OrdersLongSharedPrefixesZerosAndHighBytes) {
  std::mt19937 random(1);
  std::vector<Item> items(20000);
  std::vector<const Item*> sorted;
  for (Item& item : items) {
    item.text.assign(random() % 4 * 67, 'p');
    for (int i = random() % 12; i > 0; --i) {
      item.text += "\0a\xff"[random() % 3];
    }
    sorted.push_back(&item);
  }
  const std::set<const Item*> before(sorted.begin(), sorted.end());
  PrefixSort(sorted);
  EXPECT_TRUE(std::ranges::is_sorted(sorted, {}, &Item::text));
  EXPECT_EQ(std::set(sorted.begin(), sorted.end()), before);
}

}  // namespace
}  // namespace harbor
