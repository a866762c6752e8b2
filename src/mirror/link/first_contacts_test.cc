#include "mirror/link/first_contacts.h"

#include <gtest/gtest.h>

#include <set>

#include "mirror/link/peer_link.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

// A peer whose nodes all take some time to answer.
class SlowPeer : public Network {
 public:
  explicit SlowPeer(Duration delay) : delay_(delay) {}

  Future<Bytes> Send(const Callee& to, std::string_view, Bytes, CallOptions options) override {
    dialled.insert(to.address);
    return Start(scope_, Answer(options.timeout));
  }
  void Serve(RpcServer*) override {}

  std::set<Address> dialled;

 private:
  Task<Bytes> Answer(Duration timeout) {
    co_await Sleep(std::min(delay_, timeout));
    if (timeout < delay_) Fail(Fault::kTimeout, "no answer");
    co_return Pack(Location{.name = "dr", .id = ClusterId{2}});
  }

  const Duration delay_;
  Scope scope_;
};

struct Search {
  size_t dialled = 0;
  size_t found = 0;
};

// Ten logs of one node are taken over after a restart, and each looks for its peer.
Search SearchAmong(uint32_t nodes, Duration handshake) {
  sim::World world;
  SlowPeer network(handshake);
  View view;
  for (uint32_t node = 1; node <= nodes; ++node) {
    view.members[NodeId{node}] = {};
  }
  Cluster cluster(network, world.AddMachine("a", "primary").meta(), NodeId{1}, view);
  Peer peer{.name = "dr"};
  for (int i = 0; i < 12; ++i) {
    peer.addresses.push_back(fmt::format("dr-{}:1", i));
  }
  PeerLink link(cluster);
  Scope scope;
  std::vector<Future<Location>> searches;
  for (uint32_t log = 0; log < 10; ++log) {
    searches.push_back(Start(scope, link.AskAtAnyAddress(peer, LogId{log})));
  }
  world.RunFor(handshake - 1ms);
  Search search{.dialled = network.dialled.size()};
  for (const Future<Location>& one : searches) {
    search.found += world.Run(one.Outcome()).ok() ? 1 : 0;
  }
  return search;
}

TEST(FirstContacts, OfALargeSiteAreFewAndPatient) {
  const Search search = SearchAmong(667, 6s);
  EXPECT_EQ(search.dialled, 2);
  EXPECT_EQ(search.found, 10);
}

TEST(FirstContacts, OfASmallSiteReachEveryAddress) {
  const Search search = SearchAmong(40, 1s);
  EXPECT_EQ(search.dialled, 12);
  EXPECT_EQ(search.found, 10);
}

}  // namespace
}  // namespace harbor
