#include "cluster/etcd/etcd_gateway.h"

#include <set>

#include "cluster/etcd/etcd_json.h"
#include "core/runtime/promise.h"
#include "testkit/fakes/test_etcd.h"

namespace harbor {
namespace {

using Kind = EtcdGateway::Kind;

// The inodes of this process's sockets.
std::set<std::string> Sockets() {
  std::set<std::string> sockets;
  for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (file.is_socket()) sockets.insert(std::filesystem::read_symlink(file));
  }
  return sockets;
}

class BusyEtcd : public testing::Test {
 protected:
  BusyEtcd() {
    EtcdGateway other(loop_, credentials_, etcd_.endpoints());
    const Instant deadline = Now() + 60s;
    while (!loop_.Run(Try(Read(other, Kind::kRead))).ok() && Now() < deadline) {
      loop_.Run(Pause(20ms));
    }
  }

  static Task<> Read(EtcdGateway& gateway, Kind kind) {
    co_await gateway.Post(kind, "/v3/kv/range", etcd_json::RangeRequest("key"));
  }

  Task<> ResumeAfter(Duration time) {
    co_await Sleep(time);
    etcd_.Resume(0);
  }

  Task<> ReadThroughPause(Kind kind, Duration time) {
    etcd_.Pause(0);
    Scope scope;
    scope.Spawn(ResumeAfter(time));
    co_await Read(gateway_, kind);
  }

  AsioLoop loop_;
  TestAuthority authority_;
  TestEtcd etcd_{loop_, authority_.Issue("etcd", CertificateUse::kEtcd, {"127.0.0.1"}), 1};
  TlsCredentials credentials_{authority_.Issue("node")};
  EtcdGateway gateway_{loop_, credentials_, etcd_.endpoints()};
};

TEST_F(BusyEtcd, ACallThatIsGivenUpCostsNoConnection) {
  loop_.Run(Read(gateway_, Kind::kLargeRead));
  const std::set<std::string> before = Sockets();
  etcd_.Pause(0);
  loop_.Run(FirstOf(Read(gateway_, Kind::kRead), Pause(50ms)));
  EXPECT_EQ(Sockets(), before);
}

TEST_F(BusyEtcd, ALateAnswerIsNotTakenForTheNextCalls) {
  loop_.Run(Read(gateway_, Kind::kLargeRead));
  for (int round = 0; round < 10; ++round) {
    etcd_.Pause(0);
    loop_.Run(FirstOf(Read(gateway_, Kind::kRead), Pause(5ms)));
    etcd_.Resume(0);
    const auto answer = loop_.Run(Try(gateway_.Post(Kind::kLargeRead, "/v3/kv/range", "no JSON")));
    EXPECT_TRUE(answer.Is(Fault::kInvalid));
  }
}

TEST_F(BusyEtcd, AMemberThatWasSlowIsGivenLonger) {
  loop_.Run(ReadThroughPause(Kind::kLargeRead, 0s));
  loop_.Run(ReadThroughPause(Kind::kLargeRead, 600ms));
  EXPECT_TRUE(loop_.Run(Try(ReadThroughPause(Kind::kRead, 4500ms))).ok());
}

TEST_F(BusyEtcd, ALateReadIsNotSentAgain) {
  loop_.Run(Read(gateway_, Kind::kLargeRead));
  const std::set<std::string> before = Sockets();
  loop_.Run(ReadThroughPause(Kind::kRead, 1500ms));
  EXPECT_EQ(Sockets(), before);
}

TEST_F(BusyEtcd, AnAnswerThatNobodyAwaitedStillLengthensThePatience) {
  loop_.Run(Read(gateway_, Kind::kLargeRead));
  const std::set<std::string> before = Sockets();
  etcd_.Pause(0);
  loop_.Run(FirstOf(Read(gateway_, Kind::kWrite), Pause(50ms)));
  loop_.Run(ResumeAfter(2500ms));
  for (const Instant end = Now() + 60s; gateway_.patience() < 5s && Now() < end;) {
    loop_.Run(Pause(20ms));
  }
  EXPECT_GE(gateway_.patience(), 5s);
  EXPECT_EQ(Sockets(), before);
}

TEST_F(BusyEtcd, CallsThatAreGivenUpDoNotPileUp) {
  loop_.Run(Read(gateway_, Kind::kLargeRead));
  std::set<std::string> all = Sockets();
  const size_t before = all.size();
  etcd_.Pause(0);
  for (int call = 0; call < 20; ++call) {
    loop_.Run(FirstOf(Read(gateway_, Kind::kRead), Pause(5ms)));
    all.merge(Sockets());
  }
  EXPECT_LE(all.size(), before + 3);
}

}  // namespace
}  // namespace harbor
