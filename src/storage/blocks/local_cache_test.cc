#include "storage/blocks/local_cache.h"

#include <gtest/gtest.h>

#include "storage/blocks/block_store.h"
#include "storage/blocks/disk_space.h"
#include "testkit/fakes/test_bytes.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

using Worth = LocalCache::Worth;

class LocalCacheTest : public testing::Test {
 protected:
  LocalCacheTest() {
    node_.Start();
    Restart();
  }

  void Restart() {
    cache_ = std::make_shared<LocalCache>(node_.disk());
    cache_->Tidy(10 * kMiB, {});
  }

  LocalCache::Held Add(const std::string& name, size_t size, Worth worth = Worth::kHigh) {
    return cache_->Add(name, size, worth, [this](uint64_t offset, size_t some) {
      return bytes_.substr(offset, some);
    });
  }

  bool Reads(const LocalCache::Held& item, uint64_t offset, size_t size) {
    Bytes out(size, '\0');
    if (!cache_->Read(item, offset, out, /*may_wait=*/true)) return false;
    EXPECT_TRUE(out == bytes_.substr(offset, size));
    return true;
  }

  sim::World world_{1};
  sim::Machine& node_ = world_.AddMachine("node");
  const Bytes bytes_ = RandomBytes(world_.rng(), 5 * kMiB);
  std::shared_ptr<LocalCache> cache_;
};

TEST_F(LocalCacheTest, ReadsAnyRangeAfterARestart) {
  constexpr size_t kSize = 1'200'001;
  ASSERT_TRUE(Add("a", kSize));
  Restart();
  const LocalCache::Held item = cache_->Find("a", kSize, Worth::kHigh);
  ASSERT_TRUE(item);
  EXPECT_TRUE(Reads(item, 0, kSize));
  for (int i = 0; i < 300; ++i) {
    const uint64_t offset = world_.rng().Below(kSize);
    EXPECT_TRUE(Reads(item, offset, std::min(world_.rng().Below(5000), kSize - offset)));
  }
}

TEST_F(LocalCacheTest, DropsFlippedMisnamedShortAndMissingFiles) {
  const LocalCache::Held flipped = Add("flipped", 9000);
  const LocalCache::Held misnamed = Add("misnamed", 9000);
  const LocalCache::Held missing = Add("missing", 9000);
  node_.drive().FlipBit("cache/flipped", 5000);
  node_.disk()->Rename("cache/missing", "cache/misnamed");
  for (const LocalCache::Held& item : {flipped, misnamed, missing}) {
    EXPECT_FALSE(Reads(item, 4000, 2000));
    EXPECT_TRUE(item->dropped());
  }
  Add("short", 9000);
  EXPECT_FALSE(cache_->Find("short", 20000, Worth::kHigh));
  EXPECT_TRUE(node_.disk()->List(kCacheFolder).empty());
}

TEST_F(LocalCacheTest, KeepsNothingOfASourceThatFails) {
  const auto fail = [](uint64_t offset, size_t size) {
    if (offset > 0) Fail(Fault::kUnavailable, "too few nodes");
    return Bytes(size, 'x');
  };
  EXPECT_THROW(cache_->Add("a", kMiB, Worth::kHigh, fail), Error);
  EXPECT_EQ(cache_->Tidy(kGiB, {}), 0);
  EXPECT_TRUE(node_.disk()->List(kCacheFolder).empty());
}

TEST_F(LocalCacheTest, MakesRoomOnlyAtTheCostOfWhatIsWorthLess) {
  Add("unheld", 4 * kMiB);
  const LocalCache::Held low = Add("low", 4 * kMiB, Worth::kLow);
  const LocalCache::Held first = Add("first", 4 * kMiB);
  EXPECT_FALSE(cache_->Find("unheld", 4 * kMiB, Worth::kHigh));
  EXPECT_FALSE(Add("other low", 4 * kMiB, Worth::kLow));
  EXPECT_FALSE(low->dropped());
  const LocalCache::Held second = Add("second", 3 * kMiB);
  EXPECT_TRUE(low->dropped());
  EXPECT_FALSE(Add("third", 4 * kMiB));
  EXPECT_LE(cache_->Tidy(5 * kMiB, {}), 5 * kMiB);
  EXPECT_TRUE(first->dropped());
  EXPECT_TRUE(Reads(second, 0, 100));
}

TEST_F(LocalCacheTest, ForgetsWhatNobodyHasHeldForLong) {
  Add("unheld", 100);
  const LocalCache::Held held = Add("held", 100);
  EXPECT_EQ(cache_->Tidy(kGiB, {}), 2 * kKiB);
  EXPECT_EQ(cache_->Tidy(kGiB, Instant{} + LocalCache::kKeepUnheld), kKiB);
  EXPECT_TRUE(Reads(held, 0, 100));
}

TEST(DiskSpace, CountsTheCacheAndTakesItsRoomBackBeforeTheDiskIsFull) {
  DiskSpace space({.disk_limit = 100 * kMiB, .disk_reserve = 20 * kMiB, .journal_bytes = 0});
  space.SetDeviceFree(kGiB);
  EXPECT_EQ(space.CacheLimit(), 40 * kMiB);
  space.SetCached(40 * kMiB);
  EXPECT_EQ(space.used(), 40 * kMiB);
  for (int stored = 1; stored < 80; ++stored) {
    space.Take(kMiB);
    space.SetCached(space.CacheLimit());
    EXPECT_EQ(space.fullness(), Fullness::kRoomy);
  }
  space.Take(kMiB);
  EXPECT_EQ(space.CacheLimit(), 0);
}

}  // namespace
}  // namespace harbor
