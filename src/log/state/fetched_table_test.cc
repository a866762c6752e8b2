#include "log/state/fetched_table.h"

#include <gtest/gtest.h>

#include <random>

namespace harbor {
namespace {

TEST(FetchedTable, KeepsTheFirstWordOnEachRowAsItGrowsAndMerges) {
  constexpr int kKeys = 3000;
  std::mt19937 random(1);
  const auto key_of = [](int number) { return Bytes(number % 40, 'k') + std::to_string(number); };
  FetchedTable table;
  FetchedRows model;
  for (int round = 0; round < 60; ++round) {
    for (int i = 0; i < kKeys; ++i) {
      const auto found = table.Find(key_of(i));
      ASSERT_EQ(found.has_value(), model.contains(key_of(i)));
      if (found) ASSERT_EQ(*found, model.at(key_of(i)));
    }
    FetchedTable part;
    for (int i = random() % 100; i > 0; --i) {
      const Bytes key = key_of(random() % kKeys);
      std::optional<Bytes> value;
      if (random() % 2 == 0) value.emplace(random() % 30, 'a' + round);
      (round % 2 == 0 ? table : part).Add(key, value);
      model.try_emplace(key, value);
    }
    table.Merge(std::move(part));
  }
}

}  // namespace
}  // namespace harbor
