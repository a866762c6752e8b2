#include "core/base/pack.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

struct Older {
  int first = 0;
  HARBOR_FIELDS(first);
};

struct Newer {
  int first = 0;
  int second = 7;
  HARBOR_FIELDS(first, second);
};

TEST(Pack, AMessageMayHaveUnknownFields) { EXPECT_EQ(Unpack<Older>(Pack(Newer{1, 2})).first, 1); }

TEST(Pack, AStoredRecordMayLackFields) {
  EXPECT_EQ(UnpackVersioned<Newer>(1, "it", PackVersioned(1, Older{1})).second, 7);
}

struct Extended {
  int first = 0;
  Added<int> second;
  Added<std::string> third;
  HARBOR_FIELDS(first, second, third);
};

TEST(Pack, AddedFieldsTakeNoPlaceUntilOneIsSet) {
  EXPECT_EQ(Pack(Extended{1}), Pack(Older{1}));
  EXPECT_EQ(Pack(Extended{1, 0}), Pack(Newer{1, 0}));
  EXPECT_FALSE(UnpackWhole<Extended>("it", Pack(Older{1})).second.has_value());

  const auto read = UnpackWhole<Extended>("it", Pack(Extended{.first = 1, .third = "x"}));
  EXPECT_FALSE(read.second.has_value());
  EXPECT_EQ(read.third.value_or(""), "x");
}

TEST(Pack, AStoredRecordWithAnUnknownFieldAtAnyDepthIsRefused) {
  using Nested = std::vector<std::optional<Older>>;
  try {
    UnpackVersioned<Nested>(1, "it", PackVersioned(1, std::vector{Newer{1, 2}}));
    FAIL() << "it was read";
  } catch (const Error& error) {
    EXPECT_EQ(error.fault(), Fault::kRefused);
    EXPECT_STREQ(error.what(), "it has fields that this build does not know; run a later one");
  }
  EXPECT_EQ(UnpackVersioned<Nested>(1, "it", PackVersioned(1, Nested{Older{3}})).at(0)->first, 3);
}

}  // namespace
}  // namespace harbor
