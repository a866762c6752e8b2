// A lone member has a false revision in a record that was written twice.

#include "cluster/etcd/etcd_gateway.h"
#include "cluster/etcd/etcd_store.h"
#include "core/runtime/call_counts.h"
#include "testkit/fakes/test_etcd.h"

namespace harbor {
namespace {

using Check = MetaStore::Check;
using Revision = MetaStore::Revision;

constexpr const char* kKey = "test/owner";

class LoneMember : public testing::Test {
 protected:
  LoneMember() {
    const MetaStore::Transaction create{{{kKey, 0}}, {{kKey, "first"}}, {kKey}};
    first_ = InsistOn(loop_, [&] { return first_writer_.Commit(create); }).got.at(0).revision;
    between_ = Put("other", "");
    second_ = Put(kKey, "second");
    last_ = Put("other", "");
  }

  MetaStore::Outcome Commit(const MetaStore::Transaction& transaction) {
    return InsistOn(loop_, [&] { return store_->Commit(transaction); });
  }
  MetaStore::Record Get(const std::string& key) { return Commit({.get = {key}}).got.at(0); }

  Revision Put(const std::string& key, const Bytes& value) {
    return Commit({{{key, Get(key).revision}}, {{key, value}}, {key}}).got.at(0).revision;
  }

  void Post(const std::string& path, const std::string& json) {
    EtcdGateway member(loop_, credentials_, etcd_.endpoints());
    InsistOn(loop_, [&] { return member.Post(EtcdGateway::Kind::kLargeRead, path, json); });
  }

  void Compact(Revision revision) {
    Post("/v3/kv/compaction", fmt::format(R"({{"revision":{},"physical":true}})", revision));
  }

  void Falsify(Revision revision) {
    Post("/v3/maintenance/defragment", "{}");  // That writes its database out.
    etcd_.Kill(0);
    etcd_.FalsifyRevision(0, kKey, first_, second_, revision);
    etcd_.Start(0);
    store_.emplace(loop_, credentials_, etcd_.endpoints());
    Commit({});
  }

  void ExpectReads(Check check) {
    EXPECT_EQ(Get(kKey).check, check);
    EXPECT_EQ(InsistOn(loop_, [&] { return store_->Read("test/"); }).records.at(0).check, check);
  }

  AsioLoop loop_;
  TestAuthority authority_;
  TestEtcd etcd_{loop_, authority_.Issue("etcd", CertificateUse::kEtcd, {"127.0.0.1"}), 1};
  TlsCredentials credentials_{authority_.Issue("node")};
  std::optional<EtcdStore> store_{std::in_place, loop_, credentials_, etcd_.endpoints()};
  EtcdStore first_writer_{loop_, credentials_, etcd_.endpoints()};
  Revision first_ = 0;
  Revision between_ = 0;
  Revision second_ = 0;
  Revision last_ = 0;
};

TEST_F(LoneMember, ARevisionThatIsTooHighIsDamage) {
  Falsify(last_);
  ExpectReads(Check::kFailed);
}

TEST_F(LoneMember, ARevisionThatIsTooLowIsDamageEvenIfThatIsCompacted) {
  Compact(between_);
  Falsify(first_);
  ExpectReads(Check::kFailed);
}

TEST_F(LoneMember, AWriterThatMissedAChangeDoesNotWinByDamage) {
  Falsify(first_);
  EXPECT_FALSE(loop_.Run(Try(store_->Commit({{{kKey, first_}}, {{kKey, "rival"}}}))).ok());
  EXPECT_EQ(Commit({}).revision, last_);
}

TEST_F(LoneMember, AWriterThatMadeTheChangeBeforeDoesNotWinByDamage) {
  Falsify(first_);
  InsistOn(loop_, [&] { return first_writer_.Commit({}); });
  EXPECT_FALSE(loop_.Run(Try(first_writer_.Commit({{{kKey, first_}}, {{kKey, "rival"}}}))).ok());
  EXPECT_EQ(Commit({}).revision, last_);
}

TEST_F(LoneMember, NorOnceBothRevisionsAreCompacted) {
  Compact(last_);
  Falsify(first_);
  InsistOn(loop_, [&] { return first_writer_.Commit({}); });
  for (int tries = 0; tries < 2; ++tries) {
    EXPECT_FALSE(loop_.Run(Try(first_writer_.Commit({{{kKey, first_}}, {{kKey, "rival"}}}))).ok());
  }
  EXPECT_EQ(Commit({}).revision, last_);
  EXPECT_EQ(loop_.Run(first_writer_.Commit({.get = {kKey}})).got.at(0).check, Check::kFailed);
}

TEST_F(LoneMember, AWriteOverOnesOwnNeedsNoRead) {
  const auto reads = CallCounts()["etcd.read"].calls;
  EXPECT_TRUE(Commit({{{kKey, second_}}, {{kKey, "third"}}, {kKey}}).applied);
  EXPECT_EQ(CallCounts()["etcd.read"].calls, reads);
}

TEST_F(LoneMember, AWriterThatHasSeenTheDamageReplacesIt) {
  Falsify(first_);
  EXPECT_GT(Put(kKey, "mended"), last_);
  ExpectReads(Check::kPassed);
}

TEST_F(LoneMember, ACompactionIsNoDamage) {
  for (const Revision revision : {between_, second_, last_}) {
    Compact(revision);
    EXPECT_TRUE(Commit({.expect = {{kKey, second_}}}).applied);
    store_.emplace(loop_, credentials_, etcd_.endpoints());
    ExpectReads(Check::kPassed);
  }
  EXPECT_FALSE(Commit({.expect = {{kKey, last_ + 100}}}).applied);
}

}  // namespace
}  // namespace harbor
