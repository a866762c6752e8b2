#include "storage/stream/extent_table.h"

#include <gtest/gtest.h>

#include <random>

namespace harbor {
namespace {

CopyId RandomId(std::mt19937& random) {
  return {LogId{3}, Epoch{random() % 3}, random() % 300, StreamKind::kTable};
}

Extent RandomExtent(std::mt19937& random) {
  Extent extent{.id = RandomId(random), .code = {10, 4}, .length = random(), .stripes = random()};
  const size_t extras = random() % 8 == 0 ? 2 : 0;
  if (extras == 0 && random() % 4 == 0) extent.left_out = 1U << random() % 14;
  for (size_t i = 0; i < extent.code.width() + extras; ++i) {
    extent.holders.push_back({static_cast<NodeId>(random() % 200),
                              random() % 10 == 0 ? RandomId(random) : extent.id,
                              Incarnation{random() % 500}});
    extent.checksums.push_back(random());
  }
  return extent;
}

Bytes Stored(const ExtentTable& table) {
  Bytes bytes;
  table.AppendTo(bytes);
  return bytes;
}

TEST(ExtentTable, ActsAsAMapThatForgetsIncarnationsWhenStored) {
  std::mt19937 random(1);
  ExtentTable table;
  std::map<CopyId, Extent> model;
  const auto at = [&](auto place) {
    return place == model.end() ? std::nullopt : std::optional(place->second);
  };
  for (int step = 0; step < 20'000; ++step) {
    const Extent extent = RandomExtent(random);
    const bool growing = step / 4000 % 2 == 0;
    if (random() % 10 < (growing ? 8 : 1)) {
      table.Put(model[extent.id] = extent);
    } else if (const auto taken = model.extract(extent.id)) {
      ASSERT_EQ(Pack(table.Take(extent.id)), Pack(taken.mapped())) << step;
    }
    if (random() % 500 == 0) {
      table = ExtentTable::Parse(Stored(table));
      for (auto& [id, known] : model) {
        std::ranges::for_each(known.holders, [](Holder& holder) { holder.incarnation = {}; });
      }
    }
    const CopyId id = RandomId(random);
    ASSERT_EQ(table.size(), model.size()) << step;
    if (!model.empty()) ASSERT_EQ(table.IdAt(model.size() - 1), model.rbegin()->first) << step;
    ASSERT_EQ(Pack(table.First()), Pack(at(model.begin()))) << step;
    ASSERT_EQ(Pack(table.Find(id)), Pack(at(model.find(id)))) << step;
    ASSERT_EQ(Pack(table.After(id)), Pack(at(model.upper_bound(id)))) << step;
  }
}

TEST(ExtentTable, RefusesBytesThatAreCutOrOutOfOrder) {
  std::mt19937 random(1);
  ExtentTable table;
  const Extent extent = RandomExtent(random);
  table.Put(extent);
  const Bytes whole = Stored(table);
  table.Take(extent.id);
  const Bytes record = whole.substr(Stored(table).size());
  EXPECT_THROW(ExtentTable::Parse(whole.substr(0, whole.size() - 1)), Error);
  EXPECT_THROW(ExtentTable::Parse(whole + record), Error);
  EXPECT_THROW(ExtentTable::Parse(Bytes(1, '\0') + record), Error);
}

}  // namespace
}  // namespace harbor
