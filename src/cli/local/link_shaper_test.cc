#include "cli/local/link_shaper.h"

#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <random>
#include <thread>

namespace harbor {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;

// A loaded machine only makes things slower, so these tests assert no upper bound on any time.
class LinkShaperTest : public testing::Test {
 protected:
  LinkShaperTest()
      : port_(shaper_.Relay({0, node_.local_endpoint().port(), LinkState::kToDr})),
        thread_([this] { shaper_io_.run(); }) {}
  ~LinkShaperTest() override {
    shaper_io_.stop();
    thread_.join();
  }

  tcp::socket Call() {
    tcp::socket caller(io_);
    caller.connect({asio::ip::address_v4::loopback(), port_});
    return caller;
  }

  static Bytes ReadToEnd(tcp::socket& socket) {
    Bytes bytes;
    boost::system::error_code error;
    asio::read(socket, asio::dynamic_buffer(bytes), error);
    return bytes;
  }

  static std::future<void> SendAndEnd(tcp::socket& socket, const Bytes& bytes) {
    return std::async(std::launch::async, [&] {
      asio::write(socket, asio::buffer(bytes));
      socket.shutdown(tcp::socket::shutdown_send);
    });
  }

  asio::io_context io_;
  tcp::acceptor node_{io_, {asio::ip::address_v4::loopback(), 0}};
  LinkState state_{};
  asio::io_context shaper_io_;
  LinkShaper shaper_{shaper_io_, state_};
  uint16_t port_;
  std::thread thread_;
};

TEST_F(LinkShaperTest, CarriesBytesBothWaysAfterTheDelay) {
  state_.round_trip_us = 60'000;
  tcp::socket caller = Call();
  tcp::socket node = node_.accept();
  const auto start = Clock::now();
  SendAndEnd(caller, "ping").get();
  EXPECT_EQ(ReadToEnd(node), "ping");
  SendAndEnd(node, "pong!").get();
  EXPECT_EQ(ReadToEnd(caller), "pong!");
  EXPECT_GE(Clock::now() - start, 60ms);
  EXPECT_EQ(state_.bytes_delivered[LinkState::kToDr], 4);
  EXPECT_EQ(state_.bytes_delivered[LinkState::kToPrimary], 5);
}

TEST_F(LinkShaperTest, ASlowPathDelaysItsNodeAndKeepsOrderWhenItMends) {
  LinkState::SlowPath& path = state_.slow_paths[LinkState::kToDr];
  path.node_port = node_.local_endpoint().port();
  path.extra_round_trip_us = 200'000;
  EXPECT_EQ(state_.RoundTripUs(path.node_port + 1), 0);
  tcp::socket caller = Call();
  tcp::socket node = node_.accept();
  const auto start = Clock::now();
  asio::write(caller, asio::buffer("a", 1));
  node.wait(tcp::socket::wait_read);
  EXPECT_GE(Clock::now() - start, 100ms);

  asio::write(caller, asio::buffer("b", 1));
  std::this_thread::sleep_for(20ms);
  path.extra_round_trip_us = 0;
  SendAndEnd(caller, "c").get();
  EXPECT_EQ(ReadToEnd(node), "abc");
}

TEST_F(LinkShaperTest, OneCapCoversAllConnections) {
  state_.SetMbit(80);
  const Bytes megabyte(1'000'000, 'x');
  const auto start = Clock::now();
  std::vector<std::future<Bytes>> transfers;
  for (int i = 0; i < 4; ++i) {
    transfers.push_back(
        std::async(std::launch::async, [&, caller = Call(), node = node_.accept()]() mutable {
          const auto sent = SendAndEnd(caller, megabyte);
          return ReadToEnd(node);
        }));
  }
  for (auto& transfer : transfers) {
    EXPECT_EQ(transfer.get().size(), megabyte.size());
  }
  EXPECT_GE(Clock::now() - start, 400ms);
}

TEST_F(LinkShaperTest, AReceiverThatStallsHoldsBackOnlyItsOwnSender) {
  Bytes bulk(64 * kMiB, '\0');
  std::ranges::generate(bulk, std::minstd_rand(1));
  tcp::socket bulk_caller = Call();
  tcp::socket stalled = node_.accept();
  const auto sent = SendAndEnd(bulk_caller, bulk);

  tcp::socket caller = Call();
  tcp::socket node = node_.accept();
  SendAndEnd(caller, "urgent").get();
  EXPECT_EQ(ReadToEnd(node), "urgent");
  EXPECT_EQ(sent.wait_for(300ms), std::future_status::timeout);
  EXPECT_TRUE(ReadToEnd(stalled) == bulk);
}

TEST_F(LinkShaperTest, ACutIsSilentAndLosesNothing) {
  tcp::socket caller = Call();
  tcp::socket node = node_.accept();
  state_.cut = 1;
  SendAndEnd(caller, "held").get();
  auto received = std::async(std::launch::async, [&] { return ReadToEnd(node); });
  EXPECT_EQ(received.wait_for(200ms), std::future_status::timeout);
  state_.cut = 0;
  EXPECT_EQ(received.get(), "held");
}

TEST_F(LinkShaperTest, APartialCutHoldsOnlyItsNodeAndDirection) {
  tcp::socket caller = Call();
  tcp::socket node = node_.accept();
  state_.cut_node_port = node_.local_endpoint().port();
  state_.cut_directions[LinkState::kToDr] = 1;
  SendAndEnd(caller, "held").get();
  SendAndEnd(node, "passes").get();
  EXPECT_EQ(ReadToEnd(caller), "passes");
  auto received = std::async(std::launch::async, [&] { return ReadToEnd(node); });
  EXPECT_EQ(received.wait_for(200ms), std::future_status::timeout);
  ++state_.cut_node_port;
  EXPECT_EQ(received.get(), "held");
}

TEST_F(LinkShaperTest, ACallToADeadNodeIsClosed) {
  node_.close();
  tcp::socket caller = Call();
  EXPECT_EQ(ReadToEnd(caller), "");
}

}  // namespace
}  // namespace harbor
