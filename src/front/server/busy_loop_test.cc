#include "front/server/busy_loop.h"

#include <future>
#include <thread>

#include "cluster/members/upkeep/detector.h"
#include "core/runtime/promise.h"
#include "core/runtime/ready.h"
#include "testkit/fakes/test_node.h"

namespace harbor {
namespace {

// The test's own loop is the node's. Its one watcher has another thread.
class BusyLoop : public testing::Test {
 protected:
  BusyLoop() {
    std::promise<Address> address;
    watcher_ = std::jthread([&, files = authority_.Issue("watcher")](std::stop_token stop) {
      AsioLoop loop;
      TestNode node(loop, files);
      node.server.Identify({.node = NodeIdOf("watcher")});
      node.server.Handle<StillWorking>([this](StillWorking notice) {
        is_vouched_for_ = notice.node == NodeIdOf("busy");
        return Ready(Empty{});
      });
      address.set_value(node.address);
      while (!stop.stop_requested()) {
        loop.Run(Pause(10ms));
      }
    });
    Member member{.name = "watcher", .address = address.get_future().get()};
    member.up = true;
    cluster_.Learn({MemberKey(member.name), PackMeta(member), 1});
    member.name = "busy";
    cluster_.Learn({MemberKey(member.name), PackMeta(member), 2});
    scope_.Spawn(VouchForBusyLoop(cluster_, authority_.Issue("busy")));
    loop_.Run(Pause(200ms));
  }

  class NoEtcd final : public MetaStore {
    Task<Outcome> Commit(Transaction /*transaction*/) override { co_return {}; }
    Task<Changes> Watch(std::string /*prefix*/, Revision /*since*/) override { co_return {}; }
  };

  AsioLoop loop_;
  TestAuthority authority_;
  std::atomic<bool> is_vouched_for_ = false;
  std::jthread watcher_;
  TestNode node_{loop_, authority_.Issue("node")};
  NoEtcd etcd_;
  Cluster cluster_{node_.network, etcd_, NodeIdOf("busy"), {}};
  Scope scope_;
};

TEST_F(BusyLoop, IsVouchedForWhileItSpins) {
  // On a crowded machine, it may need several tries to get its share of a core.
  for (int tries = 0; tries < 100 && !is_vouched_for_; ++tries) {
    loop_.Run(Pause(60ms));
    for (const Instant end = Now() + 1s; !is_vouched_for_ && Now() < end;) {
    }
  }
  EXPECT_TRUE(is_vouched_for_);
}

TEST_F(BusyLoop, IsNotVouchedForWhileItIsBlocked) {
  std::this_thread::sleep_for(600ms);
  EXPECT_FALSE(is_vouched_for_);
}

}  // namespace
}  // namespace harbor
