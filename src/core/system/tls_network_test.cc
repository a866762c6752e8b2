#include "core/system/tls_network.h"

#include <boost/asio/ssl/context.hpp>
#include <set>
#include <span>

#include "core/system/tls_channel.h"
#include "testkit/fakes/test_node.h"

namespace harbor {
namespace {

using boost::asio::ip::tcp;

// Forwards connections to a port. Those that it has lost stay open and silent, as in a partition.
class Relay {
 public:
  Relay(AsioLoop& loop, uint16_t target)
      : acceptor_(loop.context(), {boost::asio::ip::address_v4::loopback(), 0}), target_(target) {
    acceptor_.non_blocking(true);
    scope_.Spawn(Run());
  }

  Address address() const { return fmt::format("127.0.0.1:{}", acceptor_.local_endpoint().port()); }
  void LoseConnections() { lost_ = pairs_.size(); }
  size_t accepted() const { return pairs_.size(); }

  // Of each connection and direction, every 2 ms. At first that is about 1 MB a second.
  size_t step_bytes = 2048;

 private:
  void Forward(tcp::socket& from, tcp::socket& to) const {
    std::vector<char> buffer(step_bytes);
    boost::system::error_code closed;
    if (from.available(closed) > 0) {
      to.send(boost::asio::buffer(buffer, from.receive(boost::asio::buffer(buffer))), 0, closed);
    }
  }

  Task<> Run() {
    while (true) {
      co_await Sleep(2ms);
      boost::system::error_code none_waiting;
      tcp::socket near = acceptor_.accept(none_waiting);
      if (!none_waiting) {
        tcp::socket far(acceptor_.get_executor());
        far.connect({boost::asio::ip::address_v4::loopback(), target_});
        pairs_.emplace_back(std::move(near), std::move(far));
      }
      for (auto& [client, server] : std::span(pairs_).subspan(lost_)) {
        Forward(client, server);
        Forward(server, client);
      }
    }
  }

  tcp::acceptor acceptor_;
  const uint16_t target_;
  std::vector<std::pair<tcp::socket, tcp::socket>> pairs_;
  size_t lost_ = 0;
  Scope scope_;
};

class TlsNetworkTest : public testing::Test {
 protected:
  template <class Request>
  Result<Bytes> Call(const Address& to, const Request& request, CallOptions options = kPatient) {
    return loop_.Run(Try(client_.Call(AnyoneAt(to), request, options)));
  }
  void AwaitStarted(size_t count) {
    loop_.Run(Until([&] { return node_->started.size() == count; }));
  }

  AsioLoop loop_;
  TestAuthority authority_;
  std::optional<TestNode> node_{std::in_place, loop_, authority_.Issue("node")};
  const Address address_ = node_->address;
  TlsCredentials admin_{authority_.Issue("admin", CertificateUse::kAdmin, {})};
  TlsNetwork client_{loop_, admin_};
};

TEST_F(TlsNetworkTest, CarriesRepliesAndErrors) {
  EXPECT_EQ(*Call(address_, Echo{"hello"}), "hello");
  EXPECT_TRUE(FailedWith(Call(address_, Echo{"fail"}), Fault::kFenced, "as asked"));
  EXPECT_TRUE(FailedWith(
      loop_.Run(client_.Send(AnyoneAt(address_), "test.echo", "\xc1", kPatient).Outcome()),
      Fault::kCorrupt));
  EXPECT_EQ(client_.connections(), 1);
}

TEST_F(TlsNetworkTest, OnlyThePartyThatIsMeantAnswers) {
  const Party self{ClusterId{1}, NodeId{2}, Incarnation{3}};
  node_->server.Identify(self);
  for (Network* network : {&client_, &node_->network}) {
    const auto call = [&](Party meant) {
      return loop_.Run(Try(network->Call(Callee{address_, meant}, Echo{"x"}, kPatient)));
    };
    EXPECT_TRUE(call(self).ok());
    EXPECT_TRUE(FailedWith(call({.cluster = ClusterId{9}}), Fault::kUnreachable, "cluster"));
    EXPECT_TRUE(FailedWith(call({.node = NodeId{9}}), Fault::kUnreachable, "another node"));
    EXPECT_TRUE(FailedWith(call({.incarnation = Incarnation{9}}), Fault::kUnreachable, "restart"));
  }
  EXPECT_EQ(node_->started.size(), 2);
}

TEST_F(TlsNetworkTest, ACallerOfAnotherClusterOrOneThatIsSupersededIsRefused) {
  node_->server.Identify({ClusterId{1}, NodeId{2}, Incarnation{3}});
  node_->server.RefuseSuperseded([](const Party& from) { return Raw(from.incarnation) == 5; });
  TestNode caller(loop_, authority_.Issue("caller"));
  const auto call_as = [&](ClusterId cluster, Incarnation incarnation) {
    caller.server.Identify({cluster, NodeId{4}, incarnation});
    return loop_.Run(Try(caller.network.Call(AnyoneAt(address_), Echo{}, kPatient)));
  };
  EXPECT_TRUE(call_as(ClusterId{1}, Incarnation{6}).ok());
  EXPECT_TRUE(FailedWith(call_as(ClusterId{1}, Incarnation{5}), Fault::kUnreachable, "later"));
  EXPECT_TRUE(FailedWith(call_as(ClusterId{9}, Incarnation{6}), Fault::kUnreachable, "cluster"));
}

TEST_F(TlsNetworkTest, ALongLivedConnectionChangesItsKeysBothWays) {
  static std::set<int> directions;
  SSL_CTX_set_msg_callback(
      admin_.MutualContext()->native_handle(),
      [](int sent, int, int type, const void* message, size_t, SSL*, void*) {
        if (type == SSL3_RT_HANDSHAKE && *static_cast<const char*>(message) == SSL3_MT_KEY_UPDATE) {
          directions.insert(sent);
        }
      });
  for (int call = 0; call < 5000; ++call) {
    ASSERT_EQ(*Call(address_, Echo{"hello"}), "hello");
  }
  EXPECT_EQ(directions.size(), 2);
}

TEST_F(TlsNetworkTest, ResolvesNamesAndRefusesBadAddresses) {
  EXPECT_EQ(*Call(fmt::format("localhost:{}", node_->port), Echo{"x"}), "x");
  for (const Address bad : {"localhost", ":1", "localhost:65536", "localhost:1x"}) {
    EXPECT_TRUE(FailedWith(Call(bad, Echo{}), Fault::kInvalid, bad));
  }
}

TEST_F(TlsNetworkTest, CallsStartInOrderAndASlowOneHoldsUpNoOther) {
  Task<Bytes> held = client_.Call(AnyoneAt(address_), Hold{"held"}, kPatient);
  std::vector<Bytes> sent{"held"};
  std::vector<Task<Bytes>> calls;
  for (int index = 0; index < 2000; ++index) {
    sent.push_back(std::to_string(index));
    calls.push_back(client_.Call(AnyoneAt(address_), Echo{sent.back()}, kPatient));
  }
  for (size_t index = 0; index < calls.size(); ++index) {
    EXPECT_EQ(loop_.Run(std::move(calls[index])), sent[index + 1]);
  }
  EXPECT_EQ(node_->started, sent);
  node_->release.Notify();
  EXPECT_EQ(loop_.Run(std::move(held)), "held");
}

TEST_F(TlsNetworkTest, CarriesTheLargestMessageAndNoLarger) {
  Bytes text(kMaxMessageBytes - 6, '\0');
  std::ranges::generate(text, std::minstd_rand());
  ASSERT_EQ(Pack(Echo{text}).size(), kMaxMessageBytes);
  EXPECT_TRUE(*Call(address_, Echo{text}) == text);
  EXPECT_TRUE(FailedWith(Call(address_, Echo{text + "x"}), Fault::kInvalid, "over the limit"));
}

TEST_F(TlsNetworkTest, UrgentCallsPassBulkOnes) {
  Task<Bytes> scrub =
      client_.Call(AnyoneAt(address_), Echo{Bytes(32 * kMiB, 's')}, {Priority::kScrub, 60s});
  EXPECT_EQ(*Call(address_, Echo{"commit"}, {Priority::kCommit, 60s}), "commit");
  EXPECT_EQ(*Call(address_, Echo{"flush"}, {Priority::kFlush, 60s}), "flush");
  EXPECT_EQ(node_->started, (std::vector<Bytes>{"commit", "flush"}));
  EXPECT_EQ(loop_.Run(std::move(scrub)).size(), 32 * kMiB);
  EXPECT_EQ(client_.connections(), 2);
}

TEST_F(TlsNetworkTest, AFullQueueRefusesCallsButNotThoseOfOtherTraffic) {
  const auto send = [&] {
    return client_.Send(AnyoneAt(address_), "none", Bytes(kMaxMessageBytes, 'x'),
                        {Priority::kRepair, 60s});
  };
  EXPECT_FALSE(send().ready());
  EXPECT_FALSE(send().ready());
  EXPECT_TRUE(FailedWith(loop_.Run(send().Outcome()), Fault::kUnavailable, "too many bytes"));
  EXPECT_EQ(*Call(address_, Echo{"x"}), "x");
}

TEST_F(TlsNetworkTest, CallsToItselfSkipTheSocket) {
  Task<Bytes> call = node_->network.Call(AnyoneAt(address_), Echo{"me"}, kPatient);
  EXPECT_TRUE(node_->started.empty());
  EXPECT_EQ(loop_.Run(std::move(call)), "me");
  EXPECT_TRUE(
      FailedWith(loop_.Run(Try(node_->network.Call(AnyoneAt(address_), Hold{}, {.timeout = 1ms}))),
                 Fault::kTimeout));
  EXPECT_EQ(node_->network.connections(), 0);
}

TEST_F(TlsNetworkTest, ADeadNodeFailsCallsAtOnceAndARestartedOneServesTheNext) {
  Task<Bytes> held = client_.Call(AnyoneAt(address_), Hold{}, kPatient);
  AwaitStarted(1);
  node_.reset();
  EXPECT_TRUE(FailedWith(loop_.Run(Try(std::move(held))), Fault::kUnreachable, address_));
  EXPECT_TRUE(FailedWith(Call(address_, Echo{}), Fault::kUnreachable, "refused"));
  node_.emplace(loop_, authority_.Issue("node"), address_);
  EXPECT_EQ(*Call(address_, Echo{"back"}), "back");
}

TEST_F(TlsNetworkTest, AHandlerOutlivesItsConnection) {
  {
    TlsNetwork brief(loop_, admin_);
    brief.Send(AnyoneAt(address_), Hold::kMethod, Pack(Hold{}), kPatient);
    AwaitStarted(1);
  }
  loop_.Run(Until([&] { return node_->network.connections() == 0; }));
  node_->release.Notify();
  loop_.Run(Until([&] { return node_->finished == 1; }));
}

TEST_F(TlsNetworkTest, StoppingCancelsHandlersAndTellsTheirCallers) {
  Task<Bytes> held = client_.Call(AnyoneAt(address_), Hold{}, kPatient);
  AwaitStarted(1);
  node_->network.Serve(nullptr);
  node_->release.Notify();
  EXPECT_TRUE(FailedWith(loop_.Run(Try(std::move(held))), Fault::kUnreachable));
  EXPECT_TRUE(FailedWith(Call(address_, Echo{}), Fault::kUnreachable));
  EXPECT_EQ(node_->finished, 0);
}

TEST_F(TlsNetworkTest, ASilentConnectionIsReplacedAndNeverCalledUnreachable) {
  Relay relay(loop_, node_->port);
  EXPECT_EQ(*Call(relay.address(), Echo{"before"}), "before");
  relay.LoseConnections();
  Task<Bytes> patient = client_.Call(AnyoneAt(relay.address()), Echo{}, kPatient);
  EXPECT_TRUE(FailedWith(Call(relay.address(), Echo{}, {.timeout = 20ms}), Fault::kTimeout));
  EXPECT_TRUE(FailedWith(loop_.Run(Try(std::move(patient))), Fault::kTimeout, "fell silent"));
  EXPECT_EQ(*Call(relay.address(), Echo{"after"}), "after");
}

TEST_F(TlsNetworkTest, ASlowHandlerDoesNotCostTheConnection) {
  Task<Bytes> patient = client_.Call(AnyoneAt(address_), Hold{"kept"}, kPatient);
  AwaitStarted(1);
  EXPECT_TRUE(FailedWith(Call(address_, Hold{}, {.timeout = 20ms}), Fault::kTimeout));
  loop_.At(Now() + 1500ms, [&] { node_->release.Notify(); });
  EXPECT_EQ(loop_.Run(std::move(patient)), "kept");
}

TEST_F(TlsNetworkTest, ASlowLinkDoesNotCostTheConnection) {
  Relay relay(loop_, node_->port);
  EXPECT_EQ(*Call(relay.address(), Echo{"before"}), "before");
  const auto large =
      client_.Send(AnyoneAt(relay.address()), "none", Bytes(2 * kMiB, 'x'), kPatient);
  EXPECT_TRUE(FailedWith(Call(relay.address(), Echo{}, {.timeout = 1ms}), Fault::kTimeout));
  EXPECT_TRUE(FailedWith(loop_.Run(large.Outcome()), Fault::kUnavailable, "does not serve"));
  EXPECT_EQ(relay.accepted(), 1);
}

// The relay takes seconds over one record of TLS, and its window stays closed for longer still.
class AVerySlowLink : public TlsNetworkTest {
 protected:
  AVerySlowLink() {
    EXPECT_EQ(*Call(relay_.address(), Echo{"before"}), "before");
    relay_.step_bytes = 16;
    large_ = client_.Send(AnyoneAt(relay_.address()), "none", Bytes(kMiB, 'x'), kPatient);
  }

  void ExpectItArrivesAfter(Duration slow_time) {
    loop_.At(Now() + slow_time, [this] { relay_.step_bytes = 2048; });
    EXPECT_TRUE(FailedWith(loop_.Run(large_.Outcome()), Fault::kUnavailable, "does not serve"));
  }

  Relay relay_{loop_, node_->port};
  Future<Bytes> large_;
};

TEST_F(AVerySlowLink, OutlastsAClosedWindow) { ExpectItArrivesAfter(5s); }

TEST_F(AVerySlowLink, OutlastsAPing) {
  EXPECT_TRUE(FailedWith(Call(relay_.address(), Echo{}, {.timeout = 1ms}), Fault::kTimeout));
  ExpectItArrivesAfter(1500ms);
}

TEST_F(AVerySlowLink, IsGivenUpOnceItStops) {
  loop_.At(Now() + 1s, [this] { relay_.LoseConnections(); });
  EXPECT_TRUE(FailedWith(loop_.Run(large_.Outcome()), Fault::kUnreachable, "timed out"));
}

TEST_F(TlsNetworkTest, IdleBulkConnectionsClose) {
  EXPECT_TRUE(Call(address_, Echo{}, {Priority::kCommit, 60s}).ok());
  EXPECT_TRUE(Call(address_, Echo{}, {Priority::kRepair, 60s}).ok());
  EXPECT_EQ(node_->network.connections(), 2);
  loop_.Run(Until([&] { return node_->network.connections() == 1; }));
}

TEST_F(TlsNetworkTest, APortInUseIsNamed) {
  EXPECT_TRUE(FailedWith(Attempt([&] { client_.Listen(address_); }), Fault::kIo,
                         fmt::format("(port {}): Address already in use", node_->port)));
}

}  // namespace
}  // namespace harbor
