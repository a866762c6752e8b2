#include "cluster/etcd/etcd_store.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "cluster/etcd/etcd_gateway.h"
#include "cluster/etcd/past_reader.h"
#include "core/runtime/future.h"
#include "core/runtime/promise.h"
#include "core/system/posix_disk.h"
#include "testkit/fakes/test_etcd.h"

namespace harbor {
namespace {

using Revision = MetaStore::Revision;
using Contents = std::map<std::string, Bytes>;

// Follows a prefix as a node does.
class Follower {
 public:
  Follower(MetaStore& store, std::string prefix) { scope_.Spawn(Run(store, std::move(prefix))); }

  Contents seen;
  Revision through = 0;

 private:
  Task<> Run(MetaStore& store, std::string prefix) {
    while (true) {
      auto changes = co_await Try(store.Watch(prefix, through));
      if (!changes.ok()) {
        co_await Sleep(20ms);
        continue;
      }
      through = changes->through;
      for (const MetaStore::Record& record : changes->records) {
        seen[record.key] = record.value;
      }
    }
  }

  Scope scope_;
};

template <size_t kMembers>
class EtcdTest : public testing::Test {
 protected:
  EtcdTest() { loop_.Run(Insist({})); }

  Task<MetaStore::Outcome> Insist(MetaStore::Transaction transaction) {
    const Instant deadline = Now() + 60s;
    while (true) {
      auto outcome = co_await Try(store_.Commit(transaction));
      if (outcome.ok() || Now() > deadline) co_return *outcome;
      co_await Sleep(20ms);
    }
  }

  Revision Put(const std::string& key, const Bytes& value) {
    return loop_.Run(Insist({.put = {{key, value}}})).revision;
  }

  // Put may apply twice, if a slow disk makes it try again.
  Revision PutOnce(const std::string& key, const Bytes& value) {
    const auto stored = [&] { return loop_.Run(Insist({.get = {key}})).got.at(0).revision; };
    loop_.Run(Insist({.expect = {{key, stored()}}, .put = {{key, value}}}));
    return stored();
  }

  void AwaitSeen(const Follower& follower, const std::string& key, const Bytes& value) {
    loop_.Run(Until([&] { return follower.seen.contains(key) && follower.seen.at(key) == value; }));
  }

  AsioLoop loop_;
  TestAuthority authority_;
  TestEtcd etcd_{loop_, authority_.Issue("etcd", CertificateUse::kEtcd, {"127.0.0.1"}), kMembers};
  TlsCredentials credentials_{authority_.Issue("node")};
  EtcdStore store_{loop_, credentials_, etcd_.endpoints()};
};

using OneMember = EtcdTest<1>;
using ThreeMembers = EtcdTest<3>;

TEST_F(OneMember, TransactionsCompareWriteAndRead) {
  const Bytes binary("\0\xff\n\"x", 5);
  const auto first = loop_.Run(store_.Commit({.expect = {{"a", 0}},
                                              .put = {{"a", binary}, {"empty", ""}},
                                              .get = {"a", "none", "empty"}}));
  ASSERT_TRUE(first.applied);
  ASSERT_EQ(first.got.size(), 3);
  EXPECT_EQ(first.got[0].value, binary);
  EXPECT_EQ(first.got[0].revision, first.revision);
  EXPECT_EQ(first.got[1].key, "none");
  EXPECT_EQ(first.got[1].revision, 0);
  EXPECT_EQ(first.got[2].revision, first.revision);

  const auto lost = loop_.Run(store_.Commit({{{"a", 0}}, {{"a", "other"}}, {"a"}}));
  EXPECT_FALSE(lost.applied);
  EXPECT_EQ(lost.got.at(0).value, binary);
  EXPECT_TRUE(loop_.Run(store_.Commit({.expect = {{"a", first.revision}}})).applied);
  EXPECT_FALSE(loop_.Run(store_.Commit({.expect = {{"a", first.revision + 1}}})).applied);
  EXPECT_TRUE(FailedWith(loop_.Run(Try(store_.Commit({.put = {{"a", "1"}, {"a", "2"}}}))),
                         Fault::kInvalid, "duplicate key"));
}

TEST_F(OneMember, AReadGoesThroughTheLogAndChangesNothing) {
  EtcdGateway gateway(loop_, credentials_, etcd_.endpoints());
  const auto log_length = [&] {
    const auto status = nlohmann::json::parse(
        loop_.Run(gateway.Post(EtcdGateway::Kind::kRead, "/v3/maintenance/status", "{}")));
    return std::stoll(status.value("raftIndex", "0"));
  };
  const Revision revision = Put("a", "1");
  const int64_t before = log_length();
  for (const Revision expected : {revision, revision + 1}) {
    const auto read = loop_.Run(store_.Commit({.expect = {{"a", expected}}, .get = {"a"}}));
    EXPECT_EQ(read.got.at(0).value, "1");
    EXPECT_EQ(read.revision, revision);
  }
  EXPECT_GE(log_length(), before + 2);
}

TEST_F(OneMember, ReadsOfThePastShareCallsAndFailOnlyByThemselves) {
  std::vector<Revision> revisions;
  for (int i = 0; i < 20; ++i) {
    revisions.push_back(PutOnce("a", std::to_string(i)));
  }
  EtcdGateway gateway(loop_, credentials_, etcd_.endpoints());
  PastReader past(gateway);
  // A write follows each answer, so only answers of one call show the same present revision.
  const auto count_calls = [&](size_t compacted) {
    Gather<MetaStore::Changes> reads;
    for (size_t i = 0; i < revisions.size(); ++i) {
      reads.Add(i, past.Read("a", revisions[i]));
    }
    std::set<Revision> presents;
    while (auto read = loop_.Run(reads.Next())) {
      EXPECT_EQ(read->result.Is(Fault::kInvalid), read->tag < compacted);
      if (read->tag < compacted) continue;
      EXPECT_EQ(read->result->records.at(0).revision, revisions[read->tag]);
      presents.insert(read->result->through);
      Put("b", "");
    }
    return presents.size();
  };
  EXPECT_LE(count_calls(0), 2);
  loop_.Run(gateway.Post(EtcdGateway::Kind::kWrite, "/v3/kv/compaction",
                         fmt::format(R"({{"revision":{}}})", revisions[5])));
  count_calls(5);
}

TEST_F(OneMember, OutOfSpaceItRefusesWritesWithTheCauseAndAnswersReads) {
  Put("a", "1");
  EtcdGateway gateway(loop_, credentials_, etcd_.endpoints());
  loop_.Run(gateway.Post(EtcdGateway::Kind::kWrite, "/v3/maintenance/alarm",
                         R"({"action":"ACTIVATE","alarm":"NOSPACE"})"));
  EXPECT_TRUE(FailedWith(loop_.Run(Try(store_.Commit({.put = {{"a", "2"}}}))), Fault::kUnreachable,
                         "database space exceeded"));
  EXPECT_EQ(loop_.Run(store_.Commit({.get = {"a"}})).got.at(0).value, "1");
}

TEST_F(OneMember, ExactlyOneOfManyRacersWins) {
  Gather<MetaStore::Outcome> racers;
  for (size_t index = 0; index < 40; ++index) {
    racers.Add(index, store_.Commit({.expect = {{"owner", 0}}, .put = {{"owner", "me"}}}));
  }
  int winners = 0;
  while (auto finished = loop_.Run(racers.Next())) {
    winners += finished->result->applied;
  }
  EXPECT_EQ(winners, 1);
}

TEST_F(OneMember, AWatchYieldsItsPrefixAndThenWhatChanges) {
  Put("p/old", "1");
  Put("p0", "just past the prefix");
  const auto all = loop_.Run(store_.Watch("p/", 0));
  ASSERT_EQ(all.records.size(), 1);
  EXPECT_EQ(all.records[0].key, "p/old");
  EXPECT_EQ(loop_.Run(store_.Watch("", 0)).records.size(), 2);

  Revision since = all.through;
  for (const size_t size : {size_t{1}, kMiB, size_t{2}}) {
    const Revision revision = PutOnce("p/new", Bytes(size, 'x'));
    const auto changes = loop_.Run(store_.Watch("p/", since));
    ASSERT_EQ(changes.records.size(), 1);
    EXPECT_EQ(changes.records[0].value.size(), size);
    EXPECT_EQ(since = changes.through, revision);
  }
  Put("q", "elsewhere");
  const auto none = loop_.Run(store_.Watch("p/", since));
  EXPECT_TRUE(none.records.empty());
  EXPECT_GE(none.through, since);
}

TEST_F(OneMember, AWatchFromBeforeACompactionMissesNothing) {
  const Revision since = Put("p/a", "1");
  Put("p/b", "2");
  const Revision last = Put("q", "3");
  EtcdGateway gateway(loop_, credentials_, etcd_.endpoints());
  loop_.Run(gateway.Post(EtcdGateway::Kind::kWrite, "/v3/kv/compaction",
                         fmt::format(R"({{"revision":{},"physical":true}})", last)));
  const auto changes = loop_.Run(store_.Watch("p/", since));
  EXPECT_EQ(changes.through, last);
  ASSERT_EQ(changes.records.size(), 2);
  EXPECT_EQ(changes.records[1].value, "2");
}

TEST_F(OneMember, AWatchGoesOnAfterARestartAndAfterAWipe) {
  const Follower follower(store_, "p/");
  for (int round = 0; round < 10; ++round) {
    Put("p/key", std::to_string(round));
  }
  AwaitSeen(follower, "p/key", "9");
  etcd_.Kill(0);
  EXPECT_TRUE(FailedWith(loop_.Run(Try(store_.Commit({}))), Fault::kUnreachable, "etcd at 127."));
  etcd_.Start(0);
  const Revision before = Put("p/key", "restarted");
  AwaitSeen(follower, "p/key", "restarted");

  etcd_.Kill(0);
  etcd_.Wipe(0);
  etcd_.Start(0);
  Put("p/key", "wiped");
  AwaitSeen(follower, "p/key", "wiped");
  EXPECT_LT(follower.through, before);
  Put("p/key", "and on");
  AwaitSeen(follower, "p/key", "and on");
}

TEST_F(OneMember, AWatchAfterAWholeReadTellsOfNothingThatEtcdHasLost) {
  const Revision first = Put("a/first", "");
  const Revision lost = Put("a/lost", "");
  ASSERT_EQ(loop_.Run(store_.Watch("a/", first)).records.at(0).key, "a/lost");
  etcd_.Kill(0);
  etcd_.Wipe(0);
  etcd_.Start(0);
  // The revision catches up while this loop, and so the old watch, stands still.
  std::thread([&] {
    AsioLoop loop;
    TlsCredentials credentials(authority_.Issue("other"));
    EtcdStore store(loop, credentials, etcd_.endpoints());
    for (const Instant deadline = Now() + 60s; Now() < deadline; loop.Run(Pause(20ms))) {
      auto outcome = loop.Run(Try(store.Commit({.put = {{"a/new", ""}}})));
      if (outcome.ok() && outcome->revision > lost) return;
    }
  }).join();
  loop_.Run(Insist({}));
  loop_.Run(store_.Watch("a/", 0));
  EXPECT_EQ(loop_.Run(store_.Watch("a/", first)).records.at(0).key, "a/new");
}

TEST_F(OneMember, BothSidesCheckCertificates) {
  const auto attempt = [&](TlsCredentials& credentials, const std::string& endpoint) {
    EtcdStore store(loop_, credentials, {endpoint});
    return loop_.Run(Try(store.Commit({})));
  };
  const std::string endpoint = etcd_.endpoints()[0];
  const std::string by_name = "localhost" + endpoint.substr(endpoint.find(':'));
  EXPECT_TRUE(attempt(credentials_, "https://" + endpoint).ok());
  EXPECT_TRUE(FailedWith(attempt(credentials_, by_name), Fault::kUnreachable, "hostname mismatch"));
  authority_.Issue("etcd", CertificateUse::kEtcd, {"127.0.0.1", "localhost"});
  EXPECT_TRUE(attempt(credentials_, by_name).ok());  // etcd took the new one without a restart.

  const TestAuthority peer;
  peer.TrustAsPeer(authority_);
  TlsFiles files = peer.Issue("node");
  TlsCredentials wary(files);
  EXPECT_TRUE(FailedWith(attempt(wary, endpoint), Fault::kUnreachable, "not of this cluster"));
  WriteWholeFile(files.authority,
                 ReadWholeFile(files.authority) + ReadWholeFile(authority_.files().certificate));
  TlsCredentials willing(files);
  EXPECT_TRUE(FailedWith(attempt(willing, endpoint), Fault::kUnreachable, "bad certificate"));
}

TEST_F(ThreeMembers, CallsAndWatchesLeaveAPausedOrDeadMember) {
  EtcdStore other(loop_, credentials_, etcd_.endpoints());
  const Follower follower(other, "p/");
  for (size_t member = 0; member < 3; ++member) {
    // A try that timed out may land after later puts, so each round updates its own key.
    const std::string key = fmt::format("p/paused-{}", member);
    loop_.Run(Insist({.expect = {{key, 0}}, .put = {{key, "before"}}}));
    etcd_.Pause(member);
    Put(key, std::to_string(member));
    AwaitSeen(follower, key, std::to_string(member));
    etcd_.Resume(member);
  }
  etcd_.Kill(0);
  Put("p/killed", "0");
  AwaitSeen(follower, "p/killed", "0");
}

TEST_F(ThreeMembers, AMemberWithoutAQuorumAnswersNothing) {
  const Revision revision = Put("p/key", "1");
  EtcdStore alone(loop_, credentials_, {etcd_.endpoints()[0]});
  etcd_.Kill(1);
  etcd_.Kill(2);
  EXPECT_FALSE(loop_.Run(Try(alone.Commit({.expect = {{"p/key", revision}}}))).ok());
  // A watch ends a few election time-outs after the leader is lost.
  auto watched = loop_.Run(Try(alone.Watch("p/", revision)));
  for (int round = 0; round < 3 && watched.ok(); ++round) {
    watched = loop_.Run(Try(alone.Watch("p/", revision)));
  }
  EXPECT_TRUE(FailedWith(watched, Fault::kUnreachable, "no leader"));
}

}  // namespace
}  // namespace harbor
