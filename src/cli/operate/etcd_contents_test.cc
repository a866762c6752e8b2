#include "cli/operate/recover.h"
#include "cluster/etcd/etcd_store.h"
#include "cluster/members/upkeep/record_upkeep.h"
#include "core/base/slots.h"
#include "testkit/fakes/test_etcd.h"

namespace harbor {
namespace {

// Lets a test act between two transactions.
class Interposed final : public MetaStore {
 public:
  explicit Interposed(MetaStore& store) : store_(store) {}

  Task<Outcome> Commit(Transaction transaction) override {
    const Outcome outcome = co_await store_.Commit(std::move(transaction));
    if (after_first) co_await store_.Commit(*std::exchange(after_first, std::nullopt));
    co_return outcome;
  }
  Task<Changes> Watch(std::string prefix, Revision since) override {
    return store_.Watch(std::move(prefix), since);
  }

  std::optional<Transaction> after_first;

 private:
  MetaStore& store_;
};

class EtcdContents : public testing::Test {
 protected:
  EtcdContents() { loop_.Run(AwaitAnswer()); }

  Task<> AwaitAnswer() {
    const Instant deadline = Now() + 60s;
    while (!(co_await Try(store_.Commit({}))).ok()) {
      if (Now() > deadline) Fail(Fault::kTimeout, "etcd does not start");
      co_await Sleep(20ms);
    }
  }

  AsioLoop loop_;
  TestAuthority authority_;
  TestEtcd etcd_{loop_, authority_.Issue("etcd", CertificateUse::kEtcd, {"127.0.0.1"}), 1};
  TlsCredentials credentials_{authority_.Issue("node")};
  EtcdStore store_{loop_, credentials_, etcd_.endpoints()};
  const View empty_;
};

TEST_F(EtcdContents, OfTheLargestClusterAreRecoveredAndSurviveARestart) {
  const Settings settings{.version = 1, .id = ClusterId{1}, .logs = kSlots, .generation = 1};
  std::vector<Member> nodes;
  for (int index = 0; index < 1000; ++index) {
    nodes.push_back({.name = std::to_string(index), .domain = Bytes(200, 'd')});
  }
  const std::vector<Bytes> pointers(kSlots, Bytes(1300, 'p'));  // As with the widest code.
  loop_.Run(ReplaceContents(store_, empty_, settings, nodes, pointers));

  etcd_.Kill(0);
  etcd_.Start(0);
  loop_.Run(AwaitAnswer());
  const View view = loop_.Run(ReadView(store_));
  EXPECT_EQ(view.members.size(), nodes.size());
  EXPECT_EQ(GenerationOf(view.OwnerOf(LogId{kSlots - 1}).epoch), 1);
  const auto read = loop_.Run(store_.Commit({.get = {PointerKey(LogId{kSlots - 1})}}));
  EXPECT_EQ(read.got.at(0).value, pointers.back());
}

TEST_F(EtcdContents, AreCheckedThoughThePointersFitNoOneReply) {
  const Settings settings{.version = 1, .id = ClusterId{1}, .logs = 11, .generation = 1};
  const std::vector<Bytes> pointers(settings.logs, Bytes(768 * kKiB, 'p'));
  loop_.Run(ReplaceContents(store_, empty_, settings, {}, pointers));
  EXPECT_FALSE(loop_.Run(SalvageView(store_)).damaged);
  EXPECT_EQ(loop_.Run(store_.ReadEachMember(PointerKey(LogId{1}))).at(0).records.size(), 1);
}

// As those of logs that serve only reads may be.
TEST_F(EtcdContents, AreReplacedThoughThePointersFitNoOneRequest) {
  const Settings settings{.version = 1, .id = ClusterId{1}, .logs = 16, .generation = 1};
  const std::vector<Bytes> pointers(settings.logs, Bytes(768 * kKiB, 'p'));
  loop_.Run(ReplaceContents(store_, empty_, settings, {}, pointers));
  EXPECT_EQ(loop_.Run(ReadView(store_)).settings.generation, 1);
  MetaStore::Transaction read;
  for (uint32_t log = 0; log < settings.logs; ++log) {
    read.get.push_back(PointerKey(LogId{log}));
  }
  for (const MetaStore::Record& pointer : loop_.Run(store_.Commit(read)).got) {
    EXPECT_TRUE(pointer.value == pointers.back());
  }
}

TEST_F(EtcdContents, AreNotReplacedIfAPointerMovesMeanwhile) {
  Interposed meta(store_);
  meta.after_first = {.put = {{PointerKey(LogId{0}), "a former owner's"}}};
  const Settings settings{.version = 1, .id = ClusterId{1}, .logs = 2000, .generation = 1};
  const std::vector<Bytes> pointers(settings.logs, "found");
  EXPECT_TRUE(FailedWith(loop_.Run(Try(ReplaceContents(meta, empty_, settings, {}, pointers))),
                         Fault::kUnavailable, "run this again"));
  EXPECT_TRUE(loop_.Run(ReadView(store_)).records().empty());
}

}  // namespace
}  // namespace harbor
