#include "cli/operate/replay.h"

#include <nlohmann/json.hpp>

#include "log/state/entry_json.h"
#include "log/state/slot_note.h"
#include "log/state/unfinished.h"
#include "testkit/simulator/command.h"
#include "testkit/simulator/past_fixture.h"

namespace harbor::simulate {
namespace {

using enum LostWrite::Fate;
using Fates = std::vector<LostWrite::Fate>;

std::string Put(std::string_view key, std::string_view value) {
  return fmt::format(R"({{"op":"set","key":"{{b}}{}","value":"{}"}})", key, value);
}

// The header of the hash `h`. A deadline of a few ms has long passed.
std::string Header(int fields, WallMs expires_ms = 0) {
  return fmt::format(R"({{"op":"set_hash","key":"{{b}}h","field_count":{}{}}})", fields,
                     expires_ms == 0 ? "" : fmt::format(R"(,"expires_ms":{})", expires_ms));
}

std::string Session(WallMs expires_ms) {
  return fmt::format(R"({{"op":"set","key":"{{b}}session","value":"","expires_ms":{}}})",
                     expires_ms);
}

std::string Field(std::string_view name) {
  return fmt::format(R"({{"op":"set_field","key":"{{b}}h","field":"{}","value":""}})", name);
}

// A primary, and writes that it lacks since a fork at the time of MarkFork.
class Aftermath : public Pasts {
 public:
  explicit Aftermath(uint64_t seed = 1) : Pasts(TwoLogs(), seed) {
    Keep(primary(), 24h);
    MarkFork();
  }

  void MarkFork() {
    const LogDescription log = *Attempt(console.CallOwner(DescribeLog{}));
    lost.fork = {log.end.position, log.history.IdAt(log.end.position)};
  }
  LostWrite& Lose(const std::string& effects) {
    lost.writes.push_back({{lost.writes.size() + 1},
                           false,
                           ParseEffects(nlohmann::ordered_json::parse("[" + effects + "]"))});
    lost.writes.back().position = lost.writes.size();
    return lost.writes.back();
  }
  void Set(const Bytes& key, const Bytes& value) {
    Do(primary(), true, [&](Transaction& data) { data.SetString("{b}" + key, value, 0); });
  }
  Bytes Get(const Bytes& key) {
    Transaction::Key found;
    Do(primary(), false, [&](Transaction& data) { found = data.Get("{b}" + key); });
    return found.type == KeyType::kNone ? "nil" : found.value;
  }

  void ForkWithHash() {
    Do(primary(), true, [](Transaction& data) { data.SetField("{b}h", "a", ""); });
    MarkFork();
  }
  Bytes FieldsOfHash() {
    Bytes names;
    Do(primary(), false, [&](Transaction& data) {
      names.clear();
      if (data.Get("{b}h").type != KeyType::kHash) return;
      data.ScanFields("{b}h", "", [&](BytesView name, BytesView) {
        names += name;
        return true;
      });
    });
    return names;
  }

  Task<> RunOn(harbor::Site& site) {
    LostLog log = lost;
    co_await harbor::Replay(site, std::span(&log, 1), [] { return true; }, [](uint64_t) {});
    fates.clear();
    std::ranges::transform(log.writes, std::back_inserter(fates), &LostWrite::fate);
  }
  Fates Replay() {
    *Attempt(RunOn(console));
    return fates;
  }
  std::unique_ptr<Command> RunTo(size_t step) {
    auto command = std::make_unique<Command>(
        [this](Command& own) { return RunOn(own.Open(primary())); }, step);
    Await("that step", [&] { return command->suspended() || command->ended(); });
    return command;
  }

  harbor::Site console = Console(primary());
  LostLog lost;
  Fates fates;
};

TEST(Replays, WithholdWhatConflictsOrIsUncertainAndAllThatBuildsOnIt) {
  Aftermath after;
  after.Lose(Put("a", "1"));
  after.Lose(Put("a", "2") + "," + Put("taken", "lost"));
  after.Lose(Put("a", "3") + "," + Put("c", "1"));
  after.Lose(Put("d", "1")).fate = kUncertain;
  after.Lose(Put("d", "2"));
  after.Lose(Put("repeated", "1"));
  after.Lose(Put("repeated", "2"));
  after.Set("taken", "new");
  after.Set("repeated", "1");
  after.TrimAll(after.primary());

  const Fates expected{kApplied, kConflict, kBlocked, kUncertain, kBlocked, kConflict, kConflict};
  EXPECT_EQ(after.Replay(), expected);
  EXPECT_EQ(
      after.Get("a") + after.Get("taken") + after.Get("c") + after.Get("d") + after.Get("repeated"),
      "1newnilnil1");

  after.Set("a", "later");
  EXPECT_EQ(after.Replay(),
            (Fates{kPresent, kConflict, kConflict, kUncertain, kBlocked, kConflict, kConflict}));
  EXPECT_EQ(after.Get("a"), "later");
}

TEST(Replays, ApplyNothingUnlessTheLogReachesTheFork) {
  Aftermath after;
  after.Lose(Put("a", "1"));
  const LogPoint fork = *after.lost.fork;
  after.lost.fork->term = TermId{7};
  EXPECT_EQ(after.Replay(), Fates{kUnchecked});
  after.lost.fork = fork;
  Pasts::Keep(after.primary(), 0s);
  after.Set("a", "new");
  after.TrimAll(after.primary());
  EXPECT_EQ(after.Replay(), Fates{kUnchecked});
  EXPECT_EQ(after.Get("a"), "new");
}

TEST(Replays, ReviveNoKeyThatHasExpired) {
  Aftermath after;
  after.Do(after.primary(), true, [](Transaction& data) {
    data.SetField("{b}session", "user", "ann");
    data.SetExpiry("{b}session", data.time().After(1000));
  });
  after.MarkFork();
  after.Lose(R"({"op":"set_field","key":"{b}session","field":"user","value":"bob"},)" +
             Put("a", "1"));
  after.Lose(Put("a", "2"));
  after.Lose(R"({"op":"set_range","key":"{b}text","offset":300,"value":"x"})");
  after.Lose(R"({"op":"set","key":"{b}token","value":"1","expires_ms":5})");
  after.RunFor(5s);
  EXPECT_EQ(after.Replay(), (Fates{kUnfit, kBlocked, kUnfit, kApplied}));
  EXPECT_EQ(after.Get("session") + after.Get("a") + after.Get("text") + after.Get("token"),
            "nilnilnilnil");
  EXPECT_EQ(after.Replay().back(), kPresent);
}

TEST(Replays, KnowTheirOwnWritesThoughTheyHadOtherEffects) {
  Aftermath after;
  for (const char* paid : {"1", "2"}) {
    after.Lose(R"({"op":"set","key":"{b}lock","value":"","expires_ms":5})");
    after.Lose(R"({"op":"delete","key":"{b}lock"},)" + Put("paid", paid));
  }
  EXPECT_EQ(after.Replay(), Fates(4, kApplied));
  EXPECT_EQ(after.Replay(), Fates(4, kPresent));
}

TEST(Replays, UndoNoNewerWriteThatChangedNothing) {
  Aftermath after;
  after.Lose(Put("session", "1"));
  after.Do(after.primary(), true,
           [](Transaction& data) { data.AddNote({EffectKind::kNoteWrite, "{b}session"}); });
  after.TrimAll(after.primary());
  EXPECT_EQ(after.Replay(), Fates{kConflict});
}

TEST(Replays, UndoNoNewerWriteThatNotedOnlyItsSlot) {
  Aftermath after;
  after.Lose(Put("session", "1"));
  after.Lose(R"({"op":"set","key":"","value":"in slot 0"})");
  after.Do(after.primary(), true, [](Transaction& data) { NoteWholeSlot(data, SlotOf("b")); });
  EXPECT_EQ(after.Replay(), (Fates{kConflict, kApplied}));
}

TEST(Replays, DeleteNoKeyByADeadlineThatWasPutOff) {
  Aftermath after;
  after.ForkWithHash();
  after.Lose(Header(1, 5));
  // A clock has stepped, but these writes show that the key was there.
  after.Lose(Field("a")).time_ms = WallNow();
  after.Lose(Field("b") + "," + Header(2, 5)).time_ms = WallNow();
  LostWrite& persist = after.Lose(Header(2));
  persist.fate = kUncertain;
  EXPECT_EQ(after.Replay(), (Fates{kBlocked, kBlocked, kBlocked, kUncertain}));
  EXPECT_EQ(after.FieldsOfHash(), "a");
  persist.fate = kPlanned;
  EXPECT_EQ(after.Replay(), Fates(4, kApplied));
  EXPECT_EQ(after.FieldsOfHash(), "ab");
}

TEST(Replays, ExpireNoKeyEarlyOrLateThoughTheDateHasJumped) {
  for (const Duration skew : {24h, -24h}) {
    Aftermath after;
    after.ForkWithHash();
    after.Lose(Header(1, WallNow() + 5min / 1ms));
    Clocks::Skew(after.primary(), skew);
    Clocks::Skew(after.dr(), skew);
    after.RunFor(4min);
    EXPECT_EQ(after.Replay(), Fates{kApplied});
    EXPECT_EQ(after.FieldsOfHash(), "a");
    after.RunFor(61s);
    EXPECT_EQ(after.FieldsOfHash(), "");
  }
}

TEST(Replays, ExpireNoKeyEarlyThoughTheOldPrimarysDateWentBackAfterTheFork) {
  Aftermath after;
  after.ForkWithHash();
  after.Lose(Header(1, WallNow() + (10s - 1h) / 1ms)).dating = Dating{1h / 1ms};
  EXPECT_EQ(after.Replay(), Fates{kApplied});
  EXPECT_EQ(after.FieldsOfHash(), "a");
  after.RunFor(11s);
  EXPECT_EQ(after.FieldsOfHash(), "");
}

// The old primary was off for a minute after the fork, and its clocks stood still meanwhile.
TEST(Replays, ExpireNoKeyEarlyIfClocksHidAnOutageAfterTheFork) {
  Aftermath after;
  after.ForkWithHash();
  after.RunFor(1min);
  after.Lose(Header(1, WallNow() + (10s - 1min) / 1ms)).dating = Dating{.gaps = 1};
  after.Lose(Put("lasting", "1"));
  EXPECT_EQ(after.Replay(), (Fates{kUncertain, kApplied}));
  EXPECT_EQ(after.FieldsOfHash(), "a");
}

// Only the primary can tell that a write is unfit, and it has made the earlier ones by then.
TEST(Replays, LeaveNoKeyWithTheDeadlineOfAWriteThatIsLeftOut) {
  Aftermath after;
  after.ForkWithHash();
  after.Lose(Header(1, WallNow() + 10'000));
  after.Lose(R"({"op":"set","key":"{b}hold","value":"1","expires_ms":5})");
  after.Lose(Header(1) + R"(,{"op":"set_expiry","key":"{b}hold"},)" +
             R"({"op":"set_range","key":"{b}text","offset":300,"value":"x"})");
  EXPECT_EQ(after.Replay(), (Fates{kApplied, kApplied, kUnfit}));
  EXPECT_EQ(after.Get("hold") + after.FieldsOfHash(), "nila");
  after.RunFor(11s);
  EXPECT_EQ(after.FieldsOfHash(), "");
}

TEST(Replays, FollowAKeyThatIsAmendedExpiresAndIsMadeAnew) {
  Aftermath after;
  after.ForkWithHash();
  after.Lose(Header(1, 5));
  after.Lose(Field("a") + "," + Put("paid", "1"));
  after.Lose(Field("b") + "," + Header(1)).time_ms = WallNow();
  EXPECT_EQ(after.Replay(), Fates(3, kApplied));
  EXPECT_EQ(after.FieldsOfHash() + after.Get("paid"), "b1");
}

TEST(Replays, DeleteNoCollectionByTheRowOfAnExpiredString) {
  Aftermath after;
  after.Lose(Field("a") + "," + Header(1)).time_ms = WallNow();
  LostWrite& row = after.Lose(R"({"op":"set","key":"{b}h","value":"","expires_ms":5})");
  row.is_rows = true;
  row.time_ms = WallNow();
  EXPECT_EQ(after.Replay(), Fates(2, kApplied));
  EXPECT_EQ(after.FieldsOfHash(), "a");
}

TEST(Replays, PatchNoValueWhoseRowIsUncertain) {
  Aftermath after;
  after.Set("text", "old");
  after.MarkFork();
  after.Lose(R"({"op":"set_range","key":"{b}text","offset":1,"value":"x"})");
  LostWrite& row = after.Lose(Put("text", "nxw"));
  row.is_rows = true;
  row.fate = kUncertain;
  EXPECT_EQ(after.Replay(), (Fates{kBlocked, kUncertain}));
  row.fate = kPlanned;
  EXPECT_EQ(after.Replay(), (Fates{kApplied, kApplied}));
  EXPECT_EQ(after.Get("text"), "nxw");
}

TEST(Replays, MakeAllThatATrimmedLogTellsOfASlotOrNothing) {
  Aftermath after;
  after.lost.is_trimmed = true;
  after.Lose(Put("bob", "130"));
  LostWrite& debit = after.Lose(Put("alice", "70"));
  debit.is_rows = true;
  debit.fate = kUncertain;
  EXPECT_EQ(after.Replay(), (Fates{kBlocked, kUncertain}));
  debit.fate = kPlanned;
  after.Set("alice", "99");
  EXPECT_EQ(after.Replay(), Fates(2, kConflict));
  EXPECT_EQ(after.Get("bob"), "nil");
}

TEST(Replays, LeaveOutATrimmedWriteIfThePrimaryHasWrittenAnyKeyOfItsTag) {
  Aftermath after;
  after.lost.is_trimmed = true;
  after.Lose(Put("bob", "130")).is_rows = true;
  after.Set("alice", "70");
  EXPECT_EQ(after.Replay(), Fates{kConflict});
  after.lost.keeps_to_tags = true;
  EXPECT_EQ(after.Replay(), Fates{kConflict});
}

TEST(Replays, FindWhatWasReplayedOfATrimmedLogWithoutJoining) {
  Aftermath after;
  after.Lose(Put("bob", "130")).is_rows = true;
  after.Lose(Put("alice", "70")).is_rows = true;
  EXPECT_EQ(after.Replay(), Fates(2, kApplied));
  after.lost.is_trimmed = true;
  EXPECT_EQ(after.Replay(), Fates(2, kPresent));
}

// Each line may hide a key of one trimmed transaction. They are too many for one call.
void LoseManyOfAnOldExport(Aftermath& after) {
  after.lost.may_be_trimmed = true;
  after.Lose(Put("alice", "71"));
  for (int i = 0; i < 1100; ++i) {
    after.Lose(Put("count", std::to_string(i)));
  }
  after.Lose(Put("bob", "131"));
}

TEST(Replays, TearNoSlotOfAnOldExportWheneverAClientWrites) {
  for (size_t step = 1, ended = 0; ended == 0; ++step) {
    SCOPED_TRACE(step);
    Aftermath after;
    LoseManyOfAnOldExport(after);
    const auto command = after.RunTo(step);
    ended += command->ended();
    // In one transaction, since the replay's call may be on its way.
    Bytes bob;
    after.Do(after.primary(), true, [&](Transaction& data) {
      const Transaction::Key found = data.Get("{b}bob");
      bob = found.type == KeyType::kNone ? "nil" : found.value;
      data.SetString("{b}bob", "new", 0);
    });
    command->Resume();
    after.Await("its end", [&] { return command->ended(); });
    ASSERT_EQ(after.Get("alice") + " " + bob, bob == "nil" ? "nil nil" : "71 131");
  }
}

TEST(Replays, NameASlotOfAnOldExportThatWasBegunAndFinishItOnTheOperatorsWord) {
  Aftermath after;
  after.Lose(Put("alice", "71"));
  EXPECT_EQ(after.Replay(), Fates{kApplied});
  after.Lose(Put("bob", "131"));
  after.lost.may_be_trimmed = true;
  EXPECT_EQ(after.Replay(), (Fates{kPresent, kBegun}));
  after.lost.is_said_untrimmed = true;
  EXPECT_EQ(after.Replay(), (Fates{kPresent, kApplied}));
}

TEST(Replays, FindASlotOfAnOldExportAfterTheOperatorSaysThatItWasNotTrimmed) {
  Aftermath after;
  after.lost.may_be_trimmed = true;
  after.Lose(Put("alice", "71"));
  after.Lose(Put("alice", "72"));
  EXPECT_EQ(after.Replay(), Fates(2, kApplied));
  after.lost.is_said_untrimmed = true;
  EXPECT_EQ(after.Replay(), Fates(2, kPresent));
}

TEST(Replays, MakeACollectionThatFollowedAStringOfATrimmedLog) {
  Aftermath after;
  after.lost.is_trimmed = true;
  after.Lose(Put("x", "reserved"));
  const Bytes key = after.Lose(Field("c") + "," + Header(1)).effects[0].key;
  after.lost.writes[0].effects[0].key = key;
  EXPECT_EQ(after.Replay(), Fates(2, kApplied));
  EXPECT_EQ(after.FieldsOfHash(), "c");
}

TEST(Replays, KeepAKeyHiddenThatALostRestoreHadOnlyBegun) {
  for (const bool expires : {false, true}) {
    Aftermath after;
    LogTime time;
    after.Do(after.primary(), false, [&](Transaction& data) { time = data.time(); });
    Effect header{EffectKind::kPutHash, "{b}h"};
    header.field_count = 1;
    header.deadline = AsUnfinished(expires ? time.After(5000) : Deadline());
    nlohmann::ordered_json line{{"op", "set_hash"}};
    SetDetails(line, header, time);
    after.Lose(Field("c") + "," + line.dump());
    EXPECT_EQ(after.Replay(), Fates{kApplied});
    after.Do(after.primary(), false,
             [&](Transaction& data) { EXPECT_THROW(data.Get("{b}h"), Error); });
    after.RunFor(5s);
    if (expires) EXPECT_EQ(after.Get("h"), "nil");
  }
}

// A trimmed transaction may have deleted that key, which leaves no row.
TEST(Replays, LeaveOutATrimmedWriteIfThePrimaryHasWrittenAnotherTagOfItsSlot) {
  Aftermath after;
  after.lost.is_trimmed = true;
  after.Lose(Put("wallet", "50")).is_rows = true;
  int card = 0;
  while (SlotOf(std::to_string(card)) != SlotOf("{b}")) {
    ++card;
  }
  after.Do(after.primary(), true,
           [&](Transaction& data) { data.SetString(std::to_string(card), "40", 0); });
  EXPECT_EQ(after.Replay(), Fates{kConflict});
  after.lost.keeps_to_tags = true;
  EXPECT_EQ(after.Replay(), Fates{kApplied});
}

TEST(Replays, AreNotHeldUpByKeysThatHaveMerelyExpired) {
  Aftermath after;
  WallMs date_ms = 0;
  after.Do(after.primary(), true, [&](Transaction& data) {
    const Deadline soon = data.time().After(1000);
    date_ms = data.time().DateOf(soon);
    data.SetString("{b}session", "", soon);
    for (const BytesView key : {"{b}h", "{b}gone from both"}) {
      data.SetField(key, "a", "");
      data.SetExpiry(key, soon);
    }
  });
  after.MarkFork();
  after.lost.is_trimmed = true;
  after.Lose(Put("wallet", "50")).is_rows = true;
  for (const std::string& effects : {Session(date_ms), Header(1, date_ms) + "," + Field("a")}) {
    LostWrite& row = after.Lose(effects);
    row.is_rows = true;
    row.fate = kUncertain;
  }
  after.RunFor(1min);
  EXPECT_EQ(after.Replay(), Fates(3, kApplied));
  EXPECT_EQ(after.Get("wallet") + after.Get("session") + after.Get("h"), "50nilnil");
  EXPECT_EQ(after.Replay(), Fates(3, kPresent));
}

TEST(Replays, DeleteNoKeyByAnUncertainRowThatHasExpired) {
  Aftermath after;
  after.Set("session", "kept");
  after.MarkFork();
  after.lost.is_trimmed = true;
  after.Lose(Session(5)).is_rows = true;
  after.lost.writes[0].fate = kUncertain;
  EXPECT_EQ(after.Replay(), Fates{kUncertain});
}

TEST(Replays, FollowAKeyOfATrimmedLogThatExpiresAndIsMadeAnew) {
  Aftermath after;
  after.ForkWithHash();
  after.lost.is_trimmed = true;
  after.Lose(Field("b") + "," + Header(2, 5)).dating = Dating();
  after.Lose(Field("c") + "," + Header(1)).time_ms = WallNow();
  EXPECT_EQ(after.Replay(), Fates(2, kApplied));
  EXPECT_EQ(after.FieldsOfHash(), "c");
  EXPECT_EQ(after.Replay(), Fates(2, kPresent));
}

TEST(Replays, MakeEachWriteOnceThroughAKillOrACrashAtAnyStep) {
  constexpr int kWrites = 1100;
  for (size_t trial = 8, ended = 0; ended == 0; ++trial) {
    SCOPED_TRACE(trial);
    Aftermath after(trial);
    for (int i = 1; i <= kWrites; ++i) {
      after.Lose(fmt::format(R"({{"op":"set_element","key":"{{b}}","place":{0},"value":""}},)"
                             R"({{"op":"set_list","key":"{{b}}","count":{0}}})",
                             i));
    }
    auto command = after.RunTo(trial / 8);
    ended = command->ended() ? 1 : 0;
    if (trial % 8 == 0) {
      command.reset();
      after.Replay();
    } else {
      command->Resume();
      after.RunFor(1us * after.rng().Below(20'000));
      after.primary().Boot(after.Owner(after.primary()));
      after.Await("the replay's end", [&] { return command->ended(); });
    }
    EXPECT_EQ(std::ranges::count(after.fates, kApplied) + std::ranges::count(after.fates, kPresent),
              kWrites);
    EXPECT_EQ(after.Replay(), Fates(kWrites, kPresent));
  }
}

}  // namespace
}  // namespace harbor::simulate
