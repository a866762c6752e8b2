#include "cluster/members/records/tree_shape.h"

#include <gtest/gtest.h>

#include <vector>

namespace harbor {
namespace {

TEST(NodeTreeShape, EveryPlaceButTheRootsIsTheChildOfOneEarlierPlace) {
  for (const NodeTreeShape shape :
       {NodeTreeShape{1, 1}, NodeTreeShape{1, 8}, NodeTreeShape{24, 16}}) {
    for (const size_t size : {0, 1, 9, 24, 25, 5000}) {
      std::vector<size_t> parents(size);
      for (size_t place = 0; place < size; ++place) {
        EXPECT_LE(shape.Children(place, size).size(), shape.fanout);
        for (const size_t child : shape.Children(place, size)) {
          EXPECT_GT(child, place);
          EXPECT_EQ(shape.Parent(child), place);
          ++parents.at(child);
        }
        EXPECT_EQ(parents[place], place < shape.roots ? 0 : 1);
      }
    }
  }
}

}  // namespace
}  // namespace harbor
