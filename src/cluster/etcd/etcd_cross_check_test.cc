// One member of three has a flipped bit in the revision of the settings. Every claim expects that
// revision, so this member decides claims otherwise than the rest.

#include "cluster/etcd/checked_feed.h"
#include "cluster/etcd/etcd_gateway.h"
#include "cluster/etcd/etcd_store.h"
#include "cluster/members/records/view.h"
#include "core/runtime/call_counts.h"
#include "core/runtime/promise.h"
#include "testkit/fakes/test_etcd.h"

namespace harbor {
namespace {

constexpr LogId kLog{0};

class DamagedRevision : public testing::Test {
 protected:
  DamagedRevision() {
    const Settings settings{.version = 1, .id = ClusterId{1}, .code = {1, 2}, .logs = 1};
    const MetaStore::Revision revision = Create(SettingsKey(), PackMeta(settings));
    // So that the damaged revision is not of the future.
    before_claims_ = Create("later", "");
    Insist([&] { return damaged_.Commit({}); });
    EtcdGateway member(loop_, credentials_, {etcd_.endpoints()[0]});
    Insist([&] {  // That writes its database out.
      return member.Post(EtcdGateway::Kind::kWrite, "/v3/maintenance/defragment", "{}");
    });
    etcd_.Kill(0);
    etcd_.FalsifyRevision(0, SettingsKey(), revision, revision, revision ^ 1);
    etcd_.Start(0);
    Insist([&] { return damaged_.Commit({}); });
  }

  template <class Start>
  auto Insist(Start start) -> decltype(std::declval<AsioLoop>().Run(start())) {
    return InsistOn(loop_, start);
  }

  MetaStore::Revision Create(const std::string& key, const Bytes& value) {
    const MetaStore::Transaction create{{{key, 0}}, {{key, value}}, {key}};
    return Insist([&] { return sound_.Commit(create); }).got.at(0).revision;
  }

  // All three members, but the sound ones under a name that their certificates lack for now.
  std::vector<std::string> WithOnlyTheDamagedInReach() {
    std::vector<std::string> endpoints = etcd_.endpoints();
    for (std::string& endpoint : std::span(endpoints).subspan(1)) {
      endpoint = "localhost" + endpoint.substr(endpoint.find(':'));
    }
    return endpoints;
  }

  static Task<bool> Win(MetaStore& meta, NodeId node) {
    const View view = co_await ReadView(meta);
    const Bytes claim = PackMeta(Owner{node, Epoch{1}});
    const auto outcome = co_await meta.Commit(
        {.expect = {{OwnerKey(kLog), 0}, {SettingsKey(), view.RevisionOf(SettingsKey())}},
         .put = {{OwnerKey(kLog), claim}},
         .get = {OwnerKey(kLog)}});
    co_return outcome.got.at(0).value == claim;
  }

  // Begins a watch on the damaged member, brings the others into reach, and makes `change`. Yields
  // the first owner that the watch tells of.
  NodeId FirstOwnerSeen(const std::function<void()>& change) {
    EtcdStore store(loop_, credentials_, WithOnlyTheDamagedInReach());
    const auto watch = [&] { return store.Watch(std::string(kViewPrefix), before_claims_); };
    std::ignore = loop_.Run(Try(watch()));
    authority_.Issue("etcd", CertificateUse::kEtcd, {"127.0.0.1", "localhost"});
    change();
    Scope traffic;
    traffic.Spawn(KeepWriting());
    View view;
    for (const Instant deadline = Now() + 60s;
         view.OwnerOf(kLog).node == NodeId{} && Now() < deadline;) {
      for (const MetaStore::Record& record : Insist(watch).records) {
        view.Merge(record);
      }
    }
    return view.OwnerOf(kLog).node;
  }

  // Whether watches of these two members agree on the claims so far.
  bool WatchesAgree(size_t first, size_t second) {
    EtcdGateway all(loop_, credentials_, etcd_.endpoints());
    while (all.member() != first) {
      all.UseNextMember();
    }
    EtcdGateway only(all, second);
    CheckedFeed feed(all, std::string(kViewPrefix), before_claims_);
    feed.AlsoWatch(only, second, before_claims_);
    EXPECT_FALSE(loop_.Run(feed.first().ChangesAfter(before_claims_)).value().records.empty());
    const Duration patience = first != 0 && second != 0 ? 20s : 400ms;
    return loop_.Run(feed.AwaitAgreement(before_claims_, Now() + patience)).has_value();
  }

  // As logs move their pointers, so that no member's revision stands still.
  Task<> KeepWriting() {
    while (true) {
      std::ignore = co_await Try(sound_.Commit({.put = {{"other", ""}}}));
      co_await Sleep(100ms);
    }
  }

  AsioLoop loop_;
  TestAuthority authority_;
  TestEtcd etcd_{loop_, authority_.Issue("etcd", CertificateUse::kEtcd, {"127.0.0.1"}), 3};
  TlsCredentials credentials_{authority_.Issue("node")};
  // Named twice, it bears itself out. So this store believes whatever it says.
  EtcdStore damaged_{loop_, credentials_, {etcd_.endpoints()[0], etcd_.endpoints()[0]}};
  EtcdStore sound_{loop_, credentials_, {etcd_.endpoints()[1], etcd_.endpoints()[2]}};
  MetaStore::Revision before_claims_;
};

TEST_F(DamagedRevision, GivesNoEpochTwiceThoughNoOtherMemberAnswers) {
  ASSERT_TRUE(Insist([&] { return Win(sound_, NodeId{1}); }));
  EtcdStore cut_off(loop_, credentials_, WithOnlyTheDamagedInReach());
  EXPECT_FALSE(loop_.Run(Try(Win(cut_off, NodeId{2}))).ok());
  EXPECT_TRUE(Insist([&] { return Win(damaged_, NodeId{2}); })) << "the member itself would";
}

// A former owner would take that for proof that it may answer a read.
TEST_F(DamagedRevision, HidesNoClaimFromAReadThoughNoOtherMemberAnswers) {
  ASSERT_TRUE(Insist([&] { return Win(sound_, NodeId{1}); }));
  EtcdStore cut_off(loop_, credentials_, WithOnlyTheDamagedInReach());
  EXPECT_FALSE(loop_.Run(Try(cut_off.Commit({.get = {OwnerKey(kLog)}}))).ok());
  const auto alone = Insist([&] { return damaged_.Commit({.get = {OwnerKey(kLog)}}); });
  EXPECT_EQ(alone.got.at(0).revision, 0) << "the member itself would";
}

TEST_F(DamagedRevision, HidesNoClaimFromAWatch) {
  EXPECT_EQ(FirstOwnerSeen([&] { Insist([&] { return Win(sound_, NodeId{1}); }); }), NodeId{1});
}

TEST_F(DamagedRevision, ShowsAWatchNoClaimThatTheOthersRefused) {
  const auto claim_on_each_side = [&] {
    EXPECT_TRUE(Insist([&] { return Win(damaged_, NodeId{2}); }));
    EXPECT_TRUE(Insist([&] { return Win(sound_, NodeId{1}); }));
  };
  EXPECT_EQ(FirstOwnerSeen(claim_on_each_side), NodeId{1});
}

TEST_F(DamagedRevision, HasAWatchThatNoSecondWatchBearsOut) {
  ASSERT_TRUE(Insist([&] { return Win(damaged_, NodeId{2}); }));
  ASSERT_TRUE(Insist([&] { return Win(sound_, NodeId{1}); }));
  Create(OwnerKey(LogId{1}), PackMeta(Owner{}));
  EXPECT_TRUE(WatchesAgree(1, 2));
  EXPECT_FALSE(WatchesAgree(0, 1));
  EXPECT_FALSE(WatchesAgree(1, 0));
  EXPECT_FALSE(WatchesAgree(0, 0));
}

TEST_F(DamagedRevision, CostsTheWatchesOfSoundMembersNoReadForEachChange) {
  constexpr uint32_t kChanges = 40;
  MetaStore::Revision since = before_claims_;
  uint64_t reads = 0;
  for (uint32_t log = 0; log < kChanges; ++log) {
    Create(OwnerKey(LogId{log}), PackMeta(Owner{}));
    const uint64_t before = CallCounts()["etcd.read"].calls;
    const auto changes = Insist([&] { return sound_.Watch(std::string(kViewPrefix), since); });
    reads += CallCounts()["etcd.read"].calls - before;
    ASSERT_EQ(changes.records.size(), 1);
    EXPECT_EQ(changes.records[0].key, OwnerKey(LogId{log}));
    since = changes.through;
  }
  // A member that is late may cost one.
  EXPECT_LT(reads, kChanges / 2);
}

}  // namespace
}  // namespace harbor
