#include "cluster/members/upkeep/eviction.h"

#include "testkit/fakes/test_errors.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

class Eviction : public testing::Test {
 protected:
  void Put(const std::string& name, bool up) {
    world_.etcd().Apply({.put = {{MemberKey(name),
                                  PackMeta(Member{.name = name, .up = up, .release = kRelease})}}});
  }
  bool Evicted(const std::string& name) {
    return UnpackMeta<Member>(world_.etcd().Get(MemberKey(name)).value).duty == Duty::kEvicted;
  }

  sim::World world_;
};

TEST_F(Eviction, TakesAllNodesOrNoneWheneverOneComesBack) {
  std::set<bool> outcomes;
  for (Duration comeback = 0us; comeback < 8ms; comeback += 100us) {
    Put("a", false);
    Put("b", false);
    world_.After(comeback, [&] {
      if (!Evicted("b")) Put("b", true);
    });
    const bool done = world_.Attempt(EvictTogether(world_.meta(), {"a", "b", "a"})).ok();
    world_.RunFor(10ms);
    EXPECT_EQ(Evicted("a"), done);
    EXPECT_EQ(Evicted("b"), done);
    outcomes.insert(done);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(Eviction, TakesNoneIfANameIsUnknown) {
  Put("a", false);
  EXPECT_TRUE(FailedWith(world_.Attempt(EvictTogether(world_.meta(), {"a", "b"})), Fault::kNotFound,
                         "no node named b"));
  EXPECT_FALSE(Evicted("a"));
}

}  // namespace
}  // namespace harbor
