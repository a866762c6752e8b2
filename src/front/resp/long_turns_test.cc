// Requests that would keep a log's turn for long.

#include <gtest/gtest-spi.h>

#include "front/resp/jobs/read_hints.h"
#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using LongTurns = SessionTest;

TEST_F(LongTurns, AWatchOfLongStringsTakesSeveralAndMissesNoKey) {
  Caller& caller = Connect();
  caller.Ask("SETRANGE b 16777215 v");
  FakeLog& log = router.log(0);
  log.manual = true;
  caller.Send("WATCH b b b b b {b}last");
  for (int turn = 0; turn < 3; ++turn) {
    ASSERT_EQ(caller.Replies(), "");
    log.RunNext();
  }
  log.manual = false;
  EXPECT_EQ(caller.Ask("SET {b}last 1;MULTI;DEL b;EXEC"), "+OK +OK +OK +QUEUED *-1");
}

TEST_F(LongTurns, ATransactionEndsAtTheCommandThatPassesTheLimitOfAnEntry) {
  // The last would fail with an error of its own.
  EXPECT_THAT(Connect().Ask("MULTI;SETRANGE {b}1 16777215 v;SETRANGE {b}2 16777215 v;"
                            "SETRANGE {b}3 16777216 v;EXEC"),
              testing::EndsWith("over the limit of 32 MiB"));
}

TEST_F(LongTurns, ALongReadGivesUpItsPlaceAmongTheShortOnes) {
  const auto reading = Reading::Create(router.store(0).rows, WallNow(), WallNow());
  reading->transaction().CountWork(kMiB);
  EXPECT_THROW(reading->transaction().CountWork(64 * kMiB), NeedsThread);
}

Task<> NoteNamesInEachTurn(const Node& node, std::set<std::string>& names) {
  for (int turn = 0; turn < 100; ++turn) {
    co_await NextTurn();
    for (const auto& [id, client] : node.clients) {
      names.insert(client->name);
    }
  }
}

TEST_F(LongTurns, TheLoopGoesOnAmidATransactionsManyCommandsWithoutKeys) {
  Caller& caller = Connect();
  caller.Ask("MULTI;CLIENT SETNAME first" +
             boost::replace_all_copy(Bytes(100'000, 'x'), "x", ";PING") + ";CLIENT SETNAME last");
  std::set<std::string> names;
  Scope looking;
  looking.Spawn(NoteNamesInEachTurn(node(), names));
  EXPECT_THAT(caller.Ask("EXEC;CLIENT GETNAME"), testing::EndsWith("+PONG +OK $4 last"));
  EXPECT_TRUE(names.contains("first"));
}

TEST_F(LongTurns, ATransactionWithManyCommandsWithoutKeysKeepsItsWatchAndOrder) {
  const Bytes many = boost::replace_all_copy(Bytes(10'000, 'x'), "x", "UNWATCH;");
  Caller& caller = Connect();
  EXPECT_THAT(caller.Ask("WATCH b;MULTI;INCR b;" + many + "ECHO e;INCR b;EXEC;GET b"),
              testing::EndsWith("+OK $1 e :2 $1 2"));
  caller.Ask("WATCH b;MULTI;INCR b;" + many + "PING");
  Connect().Ask("SET b 7");
  EXPECT_EQ(caller.Ask("EXEC;GET b"), "*-1 $1 7");
}

// Counts how often a reader would wait for a disk.
class ColdRows final : public Snapshot {
 public:
  explicit ColdRows(std::shared_ptr<const Snapshot> rows) : rows_(std::move(rows)) {}

  Applied applied() const override { return rows_->applied(); }
  std::optional<Bytes> Get(BytesView row_key) const override {
    ++waits;
    return rows_->Get(row_key);
  }
  void Scan(BytesView from, BytesView to, const RowVisitor& visit) const override {
    ++waits;
    rows_->Scan(from, to, visit);
  }
  FetchedRows GetMany(std::vector<Bytes> row_keys) const override {
    ++waits;
    FetchedRows fetched;
    for (const Bytes& row_key : row_keys) {
      fetched[row_key] = rows_->Get(row_key);
    }
    return fetched;
  }

  mutable int waits = 0;

 private:
  const std::shared_ptr<const Snapshot> rows_;
};

class ColdTurns : public SessionTest {
 protected:
  static constexpr int kNames = 40'000;

  static std::vector<Bytes> WithNames(std::vector<Bytes> words, int count, bool with_values) {
    for (int i = 0; i < count; ++i) {
      words.push_back(fmt::format("{{b}}{}", i));
      if (with_values) words.push_back("1");
    }
    return words;
  }

  static void AddTo(RequestList& list, const std::vector<Bytes>& words) {
    const std::vector<BytesView> args(words.begin(), words.end());
    list.Add(&ResolveCommand(args), args, 0, Protocol::kResp2);
  }

  // Stores values under the first half of the names.
  void Store(std::vector<Bytes> words) {
    Connect().SendBytes(Encode(WithNames(std::move(words), kNames / 2, /*with_values=*/true)));
  }

  Bytes RunCold(RequestList list) {
    const auto rows = std::make_shared<ColdRows>(router.store(0).rows);
    const auto workspace = Workspace::Create(*rows);
    RequestJob job({.list = std::make_shared<RequestList>(std::move(list))}, node().jobs,
                   std::make_shared<std::atomic<bool>>());
    job.Run(workspace->Begin(rows, WallNow()));
    EXPECT_LT(rows->waits, 50);
    return job.answers().text;
  }
};

TEST_F(ColdTurns, ManyKeysAreReadSideBySide) {
  Store({"MSET"});
  RequestList list;
  AddTo(list, WithNames({"DEL"}, kNames, /*with_values=*/false));
  EXPECT_EQ(RunCold(std::move(list)), ":20000\r\n");
}

TEST_F(ColdTurns, ManyFieldsAreReadSideBySide) {
  Store({"HSET", "b"});
  RequestList list;
  AddTo(list, WithNames({"HSET", "b"}, kNames, /*with_values=*/true));
  EXPECT_EQ(RunCold(std::move(list)), ":20000\r\n");
}

TEST_F(ColdTurns, ATransactionsKeysAreReadSideBySideBeneathItsOwnChanges) {
  Store({"MSET"});
  const auto multi = std::make_shared<Multi>();
  Bytes expected = fmt::format("*{}\r\n", 2 * kNames);
  for (int i = 0; i < 2 * kNames; ++i) {
    AddTo(multi->commands, {"INCR", fmt::format("{{b}}{}", i % kNames)});
    expected += fmt::format(":{}\r\n", 1 + i / kNames + (i % kNames < kNames / 2));
  }
  RequestList list;
  list.Add(multi, 0, Protocol::kResp2);
  EXPECT_TRUE(RunCold(std::move(list)) == expected);
}

TEST_F(ColdTurns, AScriptIsNotChargedForKeysThatItMayNeverRead) {
  RequestList list;
  const Bytes count = std::to_string(kNames);
  AddTo(list, WithNames({"EVAL", "return 1", count}, kNames, /*with_values=*/false));
  EXPECT_TRUE(HintsOfLongRequest(list, list.requests().front()).empty());
}

// See journal/bugs/write-of-many-cold-keys-stops-a-log.md.
using OpenBugOfTurns = SessionTest;
TEST_F(OpenBugOfTurns, LookupsOfShortStringsDoNotCount) {
  const auto workspace = Workspace::Create(*router.store(0).rows);
  Transaction& data = workspace->Begin(router.store(0).rows, WallNow());
  data.AllowRows(100);
  const auto look_up_many = [&] {
    for (int key = 0; key < 100'000; ++key) {
      data.Get(std::to_string(key));
    }
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(look_up_many(), TurnTooLong), "throws nothing");
}

// See journal/bugs/excess-writes-wait-in-their-clients.md.
using OpenBugOfOverload = SessionTest;
TEST_F(OpenBugOfOverload, WritesBeyondALogsRateWaitAndAreNotRefused) {
  Caller& caller = Connect();
  router.log(0).manual = true;
  caller.Send(boost::replace_all_copy(Bytes(200'000, 'x'), "x", "INCR b;"));
  for (int second = 0; second < 5; ++second) {
    world.RunFor(1s);
    router.log(0).RunNext();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(caller.unsent_bytes(), 0), "unsent_bytes");
}

}  // namespace
}  // namespace harbor::resp
