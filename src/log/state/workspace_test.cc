#include "log/state/workspace.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "log/state/overlay.h"
#include "log/state/row_map.h"
#include "log/state/sweep.h"

namespace harbor {
namespace {

using Type = Transaction::Type;
using Runs = std::vector<std::shared_ptr<const Run>>;

// Of the random batches. Deadlines come due often, but most hashes expire some ticks before theirs.
constexpr WallMs kTickMs = kDeadlineStepMs / 8;
constexpr WallMs kTicks = 200;

Rows AllRows(const Snapshot& snapshot) {
  Rows rows;
  snapshot.Scan("", "", [&](BytesView key, BytesView value) {
    rows.emplace_back(key, value);
    return true;
  });
  return rows;
}

// A primary whose engine applies only when told to.
class Primary {
 public:
  Transaction& Begin(WallMs now_ms) { return workspace->Begin(applied, now_ms); }
  std::shared_ptr<const Run> Finish(bool heartbeat = false) {
    auto run = workspace->Finish(heartbeat);
    if (run) log.push_back(run);
    return run;
  }
  std::shared_ptr<const Snapshot> At(Position position) {
    return Overlay(EmptySnapshot(), log, position);
  }
  void ApplyAll() { applied = At(workspace->last()); }

  std::shared_ptr<const Snapshot> applied = EmptySnapshot();
  std::unique_ptr<Workspace> workspace = Workspace::Create(*applied);
  Runs log;
};

// Keys as plain maps, with every call made on a Transaction too and the answers compared.
class Model {
 public:
  explicit Model(uint32_t seed) : random_(seed) {}

  void Change(Transaction& transaction) {
    const WallMs now_ms = transaction.time().now_ms;
    std::erase_if(keys, [&](const auto& item) { return item.second.deadline.IsReachedBy(now_ms); });
    const Bytes key = Pick({"", "a", "ab", "b", "\xff"});
    const Bytes field = Pick({"", "b", "c", "\xff"});
    const Bytes value = std::to_string(random_());
    const Deadline deadline =
        random_() % 2 ? Deadline() : transaction.time().After(random_() % 20 * kTickMs);
    const bool exists = keys.contains(key);
    const bool is_string = exists && keys[key].fields.empty();
    const uint32_t choice = random_() % 13;
    if (choice == 0) {
      transaction.SetString(key, value, deadline);
      keys[key] = {deadline, value};
    } else if (choice == 1) {
      ASSERT_EQ(transaction.Delete(key), keys.erase(key) > 0);
    } else if (choice == 2) {
      ASSERT_EQ(transaction.SetExpiry(key, deadline), exists);
      if (exists) keys[key].deadline = deadline;
    } else if (choice >= 10 && (is_string || !exists)) {
      Bytes& text = keys[key].text;
      const size_t offset = random_() % (text.size() + 400);
      transaction.SetRange(key, transaction.Get(key), offset, value);
      text.resize(std::max(text.size(), offset + value.size()));
      text.replace(offset, value.size(), value);
    } else if (choice <= 4 && !is_string) {
      ASSERT_EQ(transaction.DeleteField(key, field), keys[key].fields.erase(field) > 0);
      if (keys[key].fields.empty()) keys.erase(key);
    } else if (!is_string) {
      for (int i = random_() % 20 == 0 ? 40 : 0; i >= 0; --i) {
        const Bytes name = field + Bytes(i, 'x');
        ASSERT_EQ(transaction.SetField(key, name, value), keys[key].fields.contains(name));
        keys[key].fields[name] = value;
      }
    }
  }

  void Compare(Transaction& transaction) const {
    std::map<Bytes, Value> found;
    for (const Type type : {Type::kString, Type::kHash}) {
      transaction.ScanKeys(type, "", [&](BytesView key, Type) {
        const Transaction::Key got = transaction.Get(key);
        EXPECT_EQ(got.type, type);
        Value& value = found[Bytes(key)] = {got.deadline, got.value};
        if (type == Type::kString) return true;
        transaction.ScanFields(key, "", [&](BytesView field, BytesView text) {
          EXPECT_EQ(transaction.GetField(key, field), text);
          return value.fields.emplace(field, text).second;
        });
        EXPECT_EQ(got.field_count, value.fields.size());
        return true;
      });
    }
    auto live = keys;
    std::erase_if(live, [&](const auto& item) {
      return item.second.deadline.IsReachedBy(transaction.time().now_ms);
    });
    ASSERT_TRUE(found == live);
  }

  struct Value {
    Deadline deadline;
    Bytes text;
    std::map<Bytes, Bytes> fields;
    bool operator==(const Value&) const = default;
  };
  std::map<Bytes, Value> keys;
  int sweeps = 0;  // That found a key.

 private:
  Bytes Pick(std::vector<Bytes> choices) { return choices[random_() % choices.size()]; }

  std::mt19937 random_;
};

void RunRandomBatches(Primary& primary, Model& model, uint32_t seed) {
  std::mt19937 random(seed);
  for (WallMs tick = 1; tick < kTicks; tick += random() % 4) {
    Transaction& transaction = primary.Begin(tick * kTickMs);
    for (int entries = random() % 4; entries > 0; --entries) {
      const auto before = model.keys;
      for (int changes = random() % 4; changes > 0; --changes) {
        model.Change(transaction);
      }
      if (random() % 8 == 0) {
        transaction.AbandonEntry();
        model.keys = before;
      } else {
        transaction.EndEntry();
      }
      if (random() % 4 == 0) model.Compare(transaction);
    }
    if (random() % 10 == 0) transaction.TidyHashes(std::vector<Bytes>{"", "ab", "b"}, {});
    // What the trailing engine shows as due may have changed since.
    if (random() % 4 > 0) {
      Sweep sweep = Sweep::OfDeadlines(*primary.applied, DeadlineRowKey(0, ""));
      model.sweeps += !sweep.empty();
      sweep.Run(transaction);
    }
    primary.Finish(random() % 2);
    if (random() % 3 > 0) continue;
    const Position from = primary.applied->applied().position;
    primary.applied = primary.At(from + random() % (primary.workspace->last() - from + 1));
  }
}

TEST(Workspace, MatchesAModelWhileTheEngineTrails) {
  int sweeps = 0;
  for (uint32_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Primary primary;
    Model model(seed);
    RunRandomBatches(primary, model, seed);
    primary.ApplyAll();
    model.Compare(Reading::Create(primary.applied, kTicks * kTickMs)->transaction());
    for (const auto& run : primary.log) {
      EXPECT_EQ(ParseRun(run->first, run->entries).last, run->last);
    }
    sweeps += model.sweeps;
  }
  EXPECT_GT(sweeps, 100);
}

TEST(Overlay, ReplayMakesAFuzzyCopyExact) {
  for (uint32_t seed = 1; seed <= 50; ++seed) {
    Primary primary;
    Model model(seed);
    RunRandomBatches(primary, model, seed);
    const Position last = primary.workspace->last();
    std::mt19937 random(seed);
    const Position start = random() % last;
    // Each row comes from a later snapshot than the one before it.
    auto copy = std::make_shared<RowMap>();
    std::optional<Bytes> next = "";
    for (Position at = start; next; at = std::min(last, at + random() % 8)) {
      primary.At(at)->Scan(*std::exchange(next, {}), "", [&](BytesView key, BytesView value) {
        copy->Set(key, Bytes(value));
        next = Bytes(key) + '\0';
        return false;
      });
    }
    const auto replayed = Overlay(Layered(EmptySnapshot(), copy, {start}), primary.log, last);
    EXPECT_EQ(AllRows(*replayed), AllRows(*primary.At(last))) << seed;
  }
}

TEST(Overlay, RefusesPositionsThatItCannotReach) {
  Primary primary;
  for (int i = 0; i < 3; ++i) {
    primary.Begin(1);
    primary.Finish(true);
  }
  EXPECT_THROW(primary.At(4), Error);
  EXPECT_THROW(Overlay(primary.At(2), primary.log, 1), Error);
  EXPECT_THROW(Overlay(EmptySnapshot(), {primary.log[0], primary.log[2]}, 3), Error);
}

class Unreadable final : public Snapshot {
 public:
  Applied applied() const override { return {}; }
  std::optional<Bytes> Get(BytesView) const override { Fail(Fault::kUnavailable, "read"); }
  void Scan(BytesView, BytesView, const RowVisitor&) const override { Get(""); }
};

TEST(Workspace, SetsReadNothingUntilThereIsAHash) {
  Primary primary;
  Transaction& transaction = primary.workspace->Begin(std::make_shared<Unreadable>(), 1);
  transaction.SetString("a", "1", 0);
  transaction.EndEntry();
  primary.Finish();
  EXPECT_TRUE(primary.workspace->SetsAreBlind());

  primary.Begin(1).SetField("h", "f", "1");
  transaction.EndEntry();
  primary.Finish();
  EXPECT_FALSE(primary.workspace->SetsAreBlind());
  primary.ApplyAll();
  EXPECT_FALSE(Workspace::Create(*primary.applied)->SetsAreBlind());
}

TEST(Workspace, ALargeHashCostsLittleToChangeOrDelete) {
  Primary primary;
  Transaction& transaction = primary.Begin(1);
  for (int i = 0; i < 10000; ++i) {
    transaction.SetField("h", std::to_string(i), "v");
  }
  transaction.EndEntry();
  EXPECT_LT(primary.Finish()->entries.size(), 10000 * 11);
  primary.Begin(1).SetField("h", "new", "v");
  transaction.Delete("h");
  transaction.EndEntry();
  EXPECT_LT(primary.Finish()->entries.size(), 32);
  primary.ApplyAll();
  EXPECT_EQ(AllRows(*primary.applied), Rows());
}

TEST(Workspace, APageOfFieldsCountsDeletedOnes) {
  Primary primary;
  Transaction& transaction = primary.Begin(1);
  for (int field = 100'000; field <= 125'000; ++field) {
    transaction.SetField("h", std::to_string(field), "v");
  }
  for (int field = 100'000; field < 125'000; ++field) {
    transaction.DeleteField("h", std::to_string(field));
  }
  transaction.EndEntry();
  primary.Finish();
  primary.ApplyAll();
  const auto reading = Reading::Create(primary.applied, 1);
  std::vector<Bytes> found;
  int pages = 0;
  for (std::optional<Bytes> from = ""; from; ++pages) {
    from = reading->transaction().ScanFieldPage("h", *from, [&](BytesView field, BytesView) {
      found.emplace_back(field);
      return true;
    });
  }
  EXPECT_EQ(found, std::vector<Bytes>{"125000"});
  EXPECT_EQ(pages, 3);
}

TEST(Workspace, ChangingPartOfALongStringShipsThatPart) {
  Primary primary;
  Transaction& transaction = primary.Begin(1);
  transaction.SetString("k", Bytes(kMiB, 'v'), 0);
  transaction.EndEntry();
  primary.Finish();
  primary.Begin(1).SetRange("k", transaction.Get("k"), kMiB, "more");
  transaction.SetExpiry("k", 9);
  transaction.EndEntry();
  EXPECT_LT(primary.Finish()->entries.size(), 32);
  primary.ApplyAll();
  EXPECT_TRUE(primary.applied->Get("sk") == "\x09" + Bytes(kMiB, 'v') + "more");
}

// Every limit on memory counts the bytes of entries.
TEST(Workspace, AnEntryIsAsLargeAsWhatItAddsToAString) {
  Primary primary;
  Transaction& transaction = primary.Begin(1);
  transaction.SetString("k", Bytes(300, 'v'), 0);
  transaction.SetRange("k", transaction.Get("k"), kMiB, "more");
  transaction.EndEntry();
  EXPECT_GT(primary.Finish()->entries.size(), kMiB);
  primary.ApplyAll();
  EXPECT_TRUE(primary.applied->Get("sk") ==
              '\0' + Bytes(300, 'v') + Bytes(kMiB - 300, '\0') + "more");
}

// Sweeps as a new owner would, with no place kept. Yields whether there may be more.
bool SweepOnce(Primary& primary, WallMs now_ms, bool unfiled = false) {
  primary.Begin(now_ms);
  primary.Finish(/*heartbeat=*/true);
  primary.ApplyAll();
  Sweep sweep = unfiled ? Sweep::OfUnfiled(*primary.applied)
                        : Sweep::OfDeadlines(*primary.applied, DeadlineRowKey(0, ""));
  sweep.Run(primary.Begin(now_ms));
  primary.Finish();
  primary.ApplyAll();
  return sweep.more();
}

TEST(Sweep, FreesExpiredHashesWithoutKeepingAPlace) {
  Primary primary;
  Transaction& transaction = primary.Begin(1);
  for (int i = 0; i < 1000; ++i) {
    const Bytes key = std::to_string(i);
    transaction.SetField(key, Bytes(i % 200, 'f'), "v");
    transaction.SetExpiry(key, 500);
    if (i % 2 == 0) transaction.SetExpiry(key, 5000);
    transaction.EndEntry();
  }
  primary.Finish();
  const auto watch = primary.Begin(1000).Watch("1");
  primary.Finish();
  while (SweepOnce(primary, 1000)) {
  }
  EXPECT_EQ(AllRows(*primary.applied).size(), 500 * 3);
  EXPECT_FALSE(primary.Begin(1000).Changed(*watch));
  primary.Finish();
  while (SweepOnce(primary, 5000)) {
  }
  EXPECT_EQ(AllRows(*primary.applied), Rows());
}

TEST(Sweep, KeepsPaceWithExpiringHashes) {
  constexpr int kHashesInAStep = 500;
  constexpr int kRowsOfAHash = 3;
  Primary primary;
  for (int step = 1; step <= 30; ++step) {
    const WallMs now_ms = step * kDeadlineStepMs;
    Transaction& transaction = primary.Begin(now_ms);
    for (int i = 0; step <= 20 && i < kHashesInAStep; ++i) {
      const Bytes key = fmt::format("{}:{}", i, step);
      transaction.SetField(key, "f", "v");
      transaction.SetExpiry(key, transaction.time().After(1));
      transaction.EndEntry();
    }
    primary.Finish();
    // Two sweeps take a step's hashes, unless one wastes its quota.
    if (SweepOnce(primary, now_ms)) EXPECT_FALSE(SweepOnce(primary, now_ms));
    EXPECT_LE(AllRows(*primary.applied).size(), kRowsOfAHash * kHashesInAStep);
  }
  EXPECT_EQ(AllRows(*primary.applied), Rows());
}

TEST(Sweep, SparesAHashThatWasMadeAgainSinceItWasFound) {
  Primary primary;
  Transaction& transaction = primary.Begin(1);
  transaction.SetField("h", "old", "v");
  transaction.SetExpiry("h", 2);
  transaction.EndEntry();
  primary.Finish();
  primary.Begin(1000);
  primary.Finish(/*heartbeat=*/true);
  Sweep sweep = Sweep::OfDeadlines(*primary.At(2), DeadlineRowKey(0, ""));
  ASSERT_FALSE(sweep.empty());
  primary.Begin(1000).SetField("h", "new", "v");
  transaction.EndEntry();
  sweep.Run(transaction);
  primary.Finish();
  primary.ApplyAll();
  EXPECT_EQ(AllRows(*primary.applied), (Rows{{"f\1hnew", "v"}, {"hh", Bytes("\0\1\3new", 6)}}));
}

TEST(Sweep, FindsTheHashesOfTheFirstReleaseOnce) {
  Bytes effects;
  for (int i = 0; i < 1000; ++i) {
    const Bytes key = std::to_string(i);
    AppendEffect(effects, {.kind = EffectKind::kPutField, .key = key, .field = "f", .value = "v"});
    AppendEffect(effects, {.kind = EffectKind::kPutHash,
                           .key = key,
                           .field_count = 1,
                           .deadline = {i % 2 ? 5 : 5000, 0}});
  }
  Bytes entry;
  AppendEntry(entry, 1, effects);
  Primary primary;
  primary.log = {std::make_shared<harbor::Run>(ParseRun(1, entry))};
  primary.applied = primary.At(1);
  primary.workspace = Workspace::Create(*primary.applied);
  while (SweepOnce(primary, 1000, /*unfiled=*/true)) {
  }
  EXPECT_EQ(AllRows(*primary.applied).size(), 500 * 3 + 1);
  EXPECT_FALSE(Sweep::OfUnfiled(*primary.applied).more());
  while (SweepOnce(primary, 5000)) {
  }
  EXPECT_EQ(AllRows(*primary.applied), (Rows{{"i", "i"}}));
}

TEST(Workspace, AnEntryOverALimitLeavesNoTrace) {
  Primary primary;
  Transaction& transaction = primary.Begin(1);
  const Bytes value(kMaxValueBytes, 'v');
  for (const char* key : {"a", "b", "c"}) {
    transaction.SetString(key, value, 0);
    transaction.Get("a");
  }
  EXPECT_THROW(transaction.EndEntry(), Error);
  transaction.SetField("a", Bytes(kMaxFieldBytes + 1, 'f'), "v");
  EXPECT_THROW(transaction.EndEntry(), Error);
  EXPECT_EQ(transaction.Get("a").type, Type::kNone);
  EXPECT_EQ(primary.Finish(), nullptr);
}

TEST(Workspace, NorDoesAHeaderThatItPutAndTookBack) {
  for (const bool in_attempt : {false, true}) {
    Primary primary;
    Transaction& transaction = primary.Begin(1);
    transaction.SetField("h", "f", "v");
    transaction.SetExpiry("h", 100'900);
    transaction.EndEntry();
    const auto change = [&] {
      transaction.SetExpiry("h", 100'400);
      transaction.SetField("h", "g", Bytes(kMaxValueBytes + 1, 'v'));
      if (in_attempt) Fail(Fault::kInvalid, "the script has failed");
      transaction.EndEntry();
    };
    EXPECT_THROW(in_attempt ? transaction.Attempt(change) : change(), Error);
    EXPECT_EQ(transaction.Get("h").deadline.at_ms, 100'900);
  }
}

TEST(Workspace, WhileDeletesWaitReadsAndHeartbeatsGoOn) {
  Primary primary;
  Transaction& transaction = primary.Begin(1);
  transaction.SetString("a", "v", 0);
  transaction.EndEntry();
  primary.Finish();

  primary.Begin(2);
  primary.workspace->SetDeletesWait(true);
  transaction.Delete("a");
  EXPECT_THROW(transaction.CheckEntry(), Error);
  EXPECT_THROW(transaction.EndEntry(), Error);
  EXPECT_EQ(transaction.Get("a").value, "v");
  EXPECT_NO_THROW(transaction.EndEntry());
  EXPECT_EQ(primary.Finish(/*heartbeat=*/true)->last, 2);
}

TEST(Workspace, WhileDeletesWaitSoDoesTheSweepOfExpiredHashes) {
  Primary primary;
  Transaction& transaction = primary.Begin(1);
  transaction.SetField("a", "f", "v");
  transaction.SetExpiry("a", 2);
  transaction.EndEntry();
  primary.Finish();

  const std::vector<Bytes> keys{"a"};
  primary.workspace->SetDeletesWait(true);
  EXPECT_THROW(primary.Begin(3).TidyHashes(keys, std::nullopt), Error);
  EXPECT_EQ(transaction.Get("a").type, Type::kNone);
  EXPECT_EQ(primary.Finish(), nullptr);

  primary.workspace->SetDeletesWait(false);
  primary.Begin(4).TidyHashes(keys, std::nullopt);
  primary.Finish();
  primary.ApplyAll();
  EXPECT_EQ(AllRows(*primary.applied), Rows());
}

TEST(Workspace, WatchesSeeChangesExpiryAndOtherOwners) {
  Primary primary;
  Transaction& transaction = primary.Begin(1);
  transaction.SetString("expiring", "1", 5);
  transaction.EndEntry();
  const auto expiring = transaction.Watch("expiring");
  const auto missing = transaction.Watch("missing");
  transaction.SetString("missing", "1", 0);
  transaction.AbandonEntry();
  transaction.SetString("other", "1", 0);
  transaction.EndEntry();
  EXPECT_FALSE(transaction.Changed(*missing));
  EXPECT_TRUE(Primary().Begin(1).Changed(*missing));

  transaction.SetString("missing", "1", 0);
  transaction.Delete("missing");
  transaction.EndEntry();
  EXPECT_TRUE(transaction.Changed(*missing));
  EXPECT_FALSE(transaction.Changed(*expiring));
  primary.Finish();
  EXPECT_TRUE(primary.Begin(5).Changed(*expiring));
  EXPECT_EQ(primary.workspace->latest_expiry_seen(), 5);
}

TEST(Reading, ReportsTheExpiryThatHidAKey) {
  Primary primary;
  Transaction& transaction = primary.Begin(1);
  transaction.SetString("a", "1", 5);
  transaction.EndEntry();
  primary.Finish();
  primary.ApplyAll();
  for (const WallMs now_ms : {4, 5, 6}) {
    const auto reading = Reading::Create(primary.applied, now_ms);
    EXPECT_EQ(reading->transaction().Get("a").type, now_ms < 5 ? Type::kString : Type::kNone);
    EXPECT_EQ(reading->latest_expiry_seen(), now_ms < 5 ? 0 : 5);
  }
}

}  // namespace
}  // namespace harbor
