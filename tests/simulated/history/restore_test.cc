#include "cli/operate/restore.h"

#include "cli/operate/frozen_branch.h"
#include "cli/operate/key_source.h"
#include "log/state/slot_note.h"
#include "log/state/unfinished.h"
#include "node/requests/guarded_writes.h"
#include "testkit/fakes/sample_keys.h"
#include "testkit/simulator/command.h"
#include "testkit/simulator/past_fixture.h"
#include "testkit/simulator/upgrades.h"

namespace harbor::simulate {
namespace {

using Step = RestorePlan::Step;
using Keys = std::vector<Bytes>;

const Bytes kLarge = "{b}large";

// Keys of every type, which a bad deploy changes after the moment `order.time`.
class BadDeploy : public Pasts {
 public:
  explicit BadDeploy(Plan plan = TwoLogs(), uint64_t seed = 1, bool has_large_key = false)
      : Pasts(std::move(plan), seed) {
    Do(primary(), true, [&](Transaction& data) {
      for (const KeyType type : kAllKeyTypes) {
        const Bytes key = fmt::format("{{b}}\xff{}", TypeName(type));
        StorePart(data, SampleKey(key, type, 3));
        data.SetExpiry(key, data.time().After(24h / 1ms));
      }
      if (has_large_key)
        StorePart(data, SampleKey(kLarge, KeyType::kList, 25, Bytes(100'000, 'v')));
      data.SetString("{b}acct", "100", 0);
    });
    good = Contents(primary());
    order.time = Mark();
    Do(primary(), true, [&](Transaction& data) {
      for (const auto& [key, state] : good) {
        data.Delete(key);
      }
      StorePart(data, SampleKey("{b}\xffstring", KeyType::kSet, 2));
      data.SetString("{b}acct", "0", 0);
      data.SetString("{b}new", "", 0);
    });
    RunFor(2s);
    order.show_plan = [this](const RestorePlan& shown) { plan_shown = shown; };
  }

  PastTime Mark() {
    RunFor(300ms);
    const WallMs date_ms = WallNow();
    RunFor(300ms);
    return {date_ms};
  }

  std::map<Bytes, KeyState> Contents(Site& site) {
    std::map<Bytes, KeyState> all;
    Do(site, false, [&](Transaction& data) {
      all.clear();
      for (const KeyType type : {KeyType::kString, KeyType::kHash}) {
        data.ScanKeys(type, "{b}", [&](BytesView key, KeyType) {
          if (key.starts_with("{b}")) all[Bytes(key)];
          return true;
        });
      }
      for (auto& [key, state] : all) {
        state = {DigestOf(data, key), data.Get(key).deadline};
        state.digest.expires_ms = 0;
      }
    });
    return all;
  }

  void Set(Site& site, const Bytes& key, const Bytes& value) {
    Do(site, true, [&](Transaction& data) { data.SetString(key, value, 0); });
  }
  Bytes Get(Site& site, const Bytes& key) {
    Transaction::Key found;
    Do(site, false, [&](Transaction& data) { found = data.Get(key); });
    return found.type == KeyType::kNone ? "nil" : found.value;
  }

  Result<Restored> Restore(Site& site, Site& source) {
    harbor::Site own = Console(site);
    harbor::Site other = Console(source);
    return Attempt(harbor::Restore(own, &site == &source ? own : other, order));
  }
  Result<Restored> Restore() { return Restore(primary(), dr()); }

  Task<> Run(Command& command) {
    restored = co_await harbor::Restore(command.Open(primary()), command.Open(dr()), order);
  }
  // Starts a restore, and lets it run to that step.
  std::unique_ptr<Command> RunTo(size_t step) {
    auto command = std::make_unique<Command>(std::bind_front(&BadDeploy::Run, this), step);
    Await("that step", [&] { return command->suspended() || command->ended(); });
    return command;
  }
  Result<> Finish(Command& command) {
    command.Resume();
    Await("the restore's end", [&] { return command.ended(); });
    return command.outcome();
  }

  size_t BranchesOf(Site& site) {
    harbor::Site console = Console(site);
    *Attempt(console.Refresh());
    return console.settings().branches.all.size();
  }

  std::map<Bytes, KeyState> good;
  RestoreOrder order;
  std::optional<RestorePlan> plan_shown;
  Restored restored;
  Operator user{*this};
};

TEST(Restores, PutBackEveryTypeWithItsDeadlineAndCanBeUndone) {
  BadDeploy deploy(TwoLogs(), 1, /*has_large_key=*/true);
  const auto bad = deploy.Contents(deploy.primary());
  deploy.TrimAll(deploy.primary());
  deploy.TrimAll(deploy.dr());

  deploy.order.only_plans = true;
  EXPECT_EQ(deploy.Restore()->written, 0);
  EXPECT_EQ(deploy.plan_shown->logs[0].keys.size(), deploy.good.size() + 1);
  EXPECT_EQ(deploy.Contents(deploy.primary()), bad);

  deploy.order.only_plans = false;
  EXPECT_EQ(deploy.Restore()->written, deploy.good.size() + 1);
  EXPECT_EQ(deploy.Contents(deploy.primary()), deploy.good);
  const PastTime undo{deploy.plan_shown->undo_date_ms};
  EXPECT_EQ(deploy.Restore()->written, 0);
  EXPECT_EQ(deploy.Contents(deploy.dr()), deploy.good);

  deploy.order.time = undo;
  EXPECT_EQ(deploy.Restore()->skipped, Keys());
  EXPECT_EQ(deploy.Contents(deploy.primary()), bad);
  EXPECT_EQ(deploy.BranchesOf(deploy.dr()), 0);
}

TEST(Restores, GiveNoKeyALongerLife) {
  BadDeploy deploy;
  deploy.SetFor(deploy.primary(), "{b}kept", 3s);
  deploy.SetFor(deploy.primary(), "{b}used", 3s);
  deploy.order.time = deploy.Mark();
  deploy.Do(deploy.primary(), true, [](Transaction& data) {
    data.SetExpiry("{b}kept", 0);
    data.Delete("{b}used");
  });
  deploy.RunFor(4s);
  EXPECT_EQ(deploy.Restore()->written, 1);
  EXPECT_EQ(deploy.plan_shown->logs[0].steps, std::vector{Step::kExpire});
  EXPECT_EQ(deploy.Get(deploy.primary(), "{b}kept"), "nil");
  EXPECT_EQ(deploy.Get(deploy.primary(), "{b}used"), "nil");
}

void SpoilALargeKeyThatExpires(BadDeploy& deploy, Duration life) {
  deploy.Do(deploy.primary(), true, [&](Transaction& data) {
    StorePart(data, SampleKey(kLarge, KeyType::kList, 50, Bytes(100'000, 'v')));
    data.SetExpiry(kLarge, data.time().After(life / 1ms));
  });
  deploy.order.time = deploy.Mark();
  deploy.Set(deploy.primary(), kLarge, "bad");
}

TEST(Restores, LeaveNoPartOfALargeKeyWithoutItsDeadline) {
  for (const Duration life : {3s, 3600s}) {
    BadDeploy deploy;
    SpoilALargeKeyThatExpires(deploy, life);
    deploy.RunFor(4s);
    const auto command = deploy.RunTo(1);
    for (command->Resume(); !command->ended();) {
      Transaction::Key found;
      deploy.Do(deploy.primary(), false, [&](Transaction& data) {
        const UnfinishedKeysShown shown;
        found = data.Get(kLarge);
      });
      ASSERT_TRUE(found.type != KeyType::kList || (life > 3s && !found.deadline.never()));
      deploy.RunFor(1ms);
    }
    EXPECT_EQ(deploy.restored.written, 1);
  }
}

TEST(Restores, LeaveALargeKeyToExpireIfTheyAreKilled) {
  BadDeploy deploy;
  SpoilALargeKeyThatExpires(deploy, 1min);
  const auto read_type = [&] {
    std::optional<KeyType> type;
    deploy.Do(deploy.primary(), false, [&](Transaction& data) {
      try {
        type = data.Get(kLarge).type;
      } catch (const Error& error) {
        EXPECT_TRUE(FailedWith(Result<>(error), Fault::kUnavailable, "partly restored"));
      }
    });
    return type;
  };
  auto command = deploy.RunTo(1);
  for (command->Resume(); read_type(); deploy.RunFor(1ms)) {
    ASSERT_FALSE(command->ended());
  }
  command.reset();
  deploy.RunFor(30s);
  EXPECT_FALSE(read_type());
  deploy.RunFor(30s);
  EXPECT_EQ(read_type(), KeyType::kNone);
  deploy.RunFor(1min);
  deploy.order.time = deploy.Mark();
  EXPECT_EQ(deploy.Contents(deploy.dr()).count(kLarge), 0);
}

TEST(Restores, ShowNoLargeKeyHalfDoneThoughTheyAreKilled) {
  for (const KeyType type : {KeyType::kList, KeyType::kHash, KeyType::kStream}) {
    BadDeploy deploy;
    Transaction::Key good;
    deploy.Do(deploy.primary(), true, [&](Transaction& data) {
      StorePart(data, SampleKey(kLarge, type, 500, Bytes(10'000, 'v')));
      good = data.Get(kLarge);
    });
    deploy.order.time = deploy.Mark();
    deploy.Set(deploy.primary(), kLarge, "bad");
    const auto read = [&] {
      std::optional<Transaction::Key> found;
      deploy.Do(deploy.primary(), false, [&](Transaction& data) {
        try {
          found = data.Get(kLarge);
        } catch (const Error& error) {
          EXPECT_TRUE(FailedWith(Result<>(error), Fault::kUnavailable, "partly restored"));
        }
      });
      return found;
    };
    auto command = deploy.RunTo(1);
    for (command->Resume(); const auto found = read(); deploy.RunFor(1ms)) {
      ASSERT_EQ(found->type, KeyType::kString);
    }
    command.reset();
    deploy.primary().Boot(deploy.Owner(deploy.primary()));
    deploy.RunFor(5s);
    EXPECT_FALSE(read());
    const PastTime half_done = deploy.Mark();
    EXPECT_EQ(deploy.Restore()->written, 1);
    const Transaction::Key restored = read().value_or(Transaction::Key());
    EXPECT_EQ(restored.field_count, good.field_count);
    EXPECT_EQ(restored.deadline, good.deadline);
    deploy.order.time = half_done;
    EXPECT_EQ(deploy.Restore()->without_past, Keys{kLarge});
    EXPECT_TRUE(read());
  }
}

TEST(Restores, ShowNoLargeKeyHalfDoneOnASiteThatCameFromBelowTheFloor) {
  Plan plan = TwoLogs();
  plan.ceiling = kBelowFloor;
  BadDeploy deploy(plan, 1, /*has_large_key=*/true);
  StopAndUpgrade(deploy.dr());
  StopAndUpgrade(deploy.primary());
  deploy.RunFor(10s);
  const uint64_t all = deploy.good.at(kLarge).digest.elements;
  const auto command = deploy.RunTo(1);
  for (command->Resume(); !command->ended(); deploy.RunFor(1ms)) {
    deploy.Do(deploy.primary(), false, [&](Transaction& data) {
      try {
        EXPECT_EQ(data.Get(kLarge).field_count % all, 0);
      } catch (const Error& error) {
        EXPECT_TRUE(FailedWith(Result<>(error), Fault::kUnavailable, "partly restored"));
      }
    });
  }
  EXPECT_EQ(deploy.Contents(deploy.primary()), deploy.good);
}

TEST(Restores, ExpireNothingByADateThatHasJumped) {
  BadDeploy deploy;
  Clocks::Skew(deploy.primary(), 720h);
  Clocks::Skew(deploy.dr(), 720h);
  deploy.RunFor(kNtpWait);
  EXPECT_EQ(deploy.Restore()->skipped, Keys());
  EXPECT_EQ(deploy.Contents(deploy.primary()), deploy.good);
}

TEST(Restores, UndoWritesThatTheStandbyLacks) {
  BadDeploy deploy;
  deploy.TrimAll(deploy.primary());
  deploy.world().fabric().Cut("primary", "dr");
  deploy.Set(deploy.primary(), "{b}unshipped", "1");
  EXPECT_EQ(deploy.Restore()->skipped, Keys());
  EXPECT_EQ(deploy.Contents(deploy.primary()), deploy.good);
}

TEST(Restores, LeaveAloneWhatAFilteredCopyNeverHeld) {
  Plan plan = TwoLogs();
  plan.sites[1].filter = {{"{b}acct"}};
  BadDeploy deploy(plan);
  auto expected = deploy.Contents(deploy.primary());
  expected["{b}acct"] = deploy.good["{b}acct"];
  EXPECT_EQ(deploy.Restore()->written, 1);
  EXPECT_EQ(deploy.plan_shown->filter, plan.sites[1].filter);
  EXPECT_EQ(deploy.plan_shown->straddling, 1);
  deploy.order.filter = {{"{b}new"}};
  EXPECT_TRUE(deploy.Restore().Is(Fault::kRefused));
  EXPECT_EQ(deploy.Contents(deploy.primary()), expected);
}

TEST(Restores, UseAPromotedSitesOwnHistoryButNoMomentThatItNeverHad) {
  BadDeploy deploy;
  deploy.world().fabric().Cut("primary", "dr");
  deploy.Set(deploy.primary(), "{b}acct", "stranded");
  const PastTime stranded = deploy.Mark();
  deploy.RunFor(2s);
  deploy.user.Complete("promote", [&] { return deploy.user.Promote(deploy.dr(), false); });
  deploy.Set(deploy.dr(), "{b}later", "1");
  EXPECT_EQ(deploy.Restore(deploy.dr(), deploy.dr())->skipped, Keys());
  EXPECT_EQ(deploy.Contents(deploy.dr()), deploy.good);

  deploy.order.time = stranded;
  EXPECT_TRUE(deploy.Restore(deploy.dr(), deploy.primary()).Is(Fault::kNotFound));
  EXPECT_EQ(deploy.Contents(deploy.dr()), deploy.good);
  EXPECT_EQ(deploy.BranchesOf(deploy.primary()), 0);
}

TEST(Restores, AreRefusedOnAStandby) {
  BadDeploy deploy;
  EXPECT_TRUE(deploy.Restore(deploy.dr(), deploy.dr()).Is(Fault::kRefused));
}

TEST(Restores, FinishWhenRunAgainAfterAKillAtAnyStep) {
  for (size_t step = 1, ended = 0; ended == 0; step += 3) {
    SCOPED_TRACE(step);
    BadDeploy deploy(TwoLogs(), step, /*has_large_key=*/true);
    ended = deploy.RunTo(step)->ended() ? 1 : 0;
    EXPECT_EQ(deploy.Restore()->skipped, Keys());
    EXPECT_EQ(deploy.Contents(deploy.primary()), deploy.good);
    EXPECT_EQ(deploy.BranchesOf(deploy.dr()), 0);
  }
}

TEST(Restores, GoOnThroughTheCrashOfBothOwnersAtAnyStep) {
  for (size_t step = 1, ended = 0; ended == 0; ++step) {
    SCOPED_TRACE(step);
    BadDeploy deploy(TwoLogs(), step);
    const auto command = deploy.RunTo(step);
    ended = command->ended() ? 1 : 0;
    command->Resume();
    deploy.RunFor(1us * deploy.rng().Below(10'000));
    deploy.primary().Boot(deploy.Owner(deploy.primary()));
    deploy.dr().Boot(deploy.Owner(deploy.dr()));
    *deploy.Finish(*command);
    EXPECT_EQ(deploy.restored.skipped, Keys());
    EXPECT_EQ(deploy.Contents(deploy.primary()), deploy.good);
  }
}

TEST(Restores, NeverUndoAWriteThatFollowsThePlan) {
  size_t skipped = 0;
  size_t torn = 0;
  for (size_t step = 0, ended = 0; ended == 0; ++step) {
    SCOPED_TRACE(step);
    BadDeploy deploy(TwoLogs(), step + 1, /*has_large_key=*/true);
    const auto command = deploy.RunTo(1);
    command->Resume();
    deploy.Await("the plan", [&] { return deploy.plan_shown.has_value(); });
    command->Resume(step / 2);
    deploy.Await("that step", [&] { return command->suspended() || command->ended(); });
    ended = command->ended() ? 1 : 0;
    deploy.Set(deploy.primary(), "{b}acct", "paid");
    deploy.Set(deploy.primary(), kLarge, "paid");
    if (step % 2 == 1) deploy.TrimAll(deploy.primary());
    *deploy.Finish(*command);
    EXPECT_EQ(deploy.Get(deploy.primary(), "{b}acct"), "paid");
    EXPECT_EQ(deploy.Get(deploy.primary(), kLarge), "paid");
    EXPECT_EQ(deploy.Get(deploy.primary(), "{b}new"), "nil");
    skipped += std::ranges::count(deploy.restored.skipped, "{b}acct");
    torn += std::ranges::count(deploy.restored.torn, kLarge);
  }
  EXPECT_GT(skipped, 0);
  EXPECT_GT(torn, 0);
}

// One comes between the owner's search of its log and its write.
TEST(Restores, NeverUndoAWriteThatRacesWithTheirOwn) {
  Pasts pasts;
  harbor::Site console = Pasts::Console(pasts.primary());
  std::set<WriteOutcomes::Outcome> outcomes;
  for (Duration delay{}; delay < 20ms; delay += 100us) {
    const LogDescription log = *pasts.Attempt(console.CallOwner(DescribeLog{}));
    const RestoreParts request{
        {}, {log.end.position, log.history.IdAt(log.end.position)}, {{{.key = "{b}"}}}};
    Scope scope;
    const Future<WriteOutcomes> reply = Start(scope, console.CallOwner(request));
    pasts.RunFor(delay);
    pasts.SetFor(pasts.primary(), "{b}", 1h);
    outcomes.insert(pasts.Attempt(reply.Get())->outcomes.at(0));
    ASSERT_TRUE(pasts.Has(pasts.primary(), "{b}")) << delay.count();
  }
  EXPECT_EQ(outcomes.size(), 2);
}

void ExpectNoRacingDeleteUndone(const std::function<void(Transaction&)>& note) {
  Pasts pasts;
  harbor::Site console = Pasts::Console(pasts.primary());
  std::set<WriteOutcomes::Outcome> outcomes;
  for (Duration delay{}; delay < 20ms; delay += 100us) {
    const LogDescription log = *pasts.Attempt(console.CallOwner(DescribeLog{}));
    const RestoreParts request{{},
                               {log.end.position, log.history.IdAt(log.end.position)},
                               {{SampleKey("{b}", KeyType::kString, 1)}}};
    Scope scope;
    const Future<WriteOutcomes> reply = Start(scope, console.CallOwner(request));
    pasts.RunFor(delay);
    pasts.Do(pasts.primary(), true, [&](Transaction& data) {
      if (!data.Delete("{b}")) note(data);
    });
    outcomes.insert(pasts.Attempt(reply.Get())->outcomes.at(0));
    ASSERT_FALSE(pasts.Has(pasts.primary(), "{b}")) << delay.count();
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST(Restores, NeverUndoARacingWriteThatChangesNothing) {
  ExpectNoRacingDeleteUndone(
      [](Transaction& data) { data.AddNote({EffectKind::kNoteWrite, "{b}"}); });
  ExpectNoRacingDeleteUndone([](Transaction& data) { NoteWholeSlot(data, SlotOf("b")); });
}

Task<> ReadAll(harbor::Site& site, Filter filter, std::map<Bytes, KeyState>& all, Branch branch) {
  KeySource source(site, branch.LogFor(Pasts::kLog), std::move(filter));
  for (std::vector<HeldPart> page; !(page = co_await source.Next()).empty();) {
    for (HeldPart& held : page) {
      held.part.expires_ms = 0;
      EXPECT_EQ(held.part.first, !all.contains(held.part.key));
      all[held.part.key].digest.Add(held.part);
      all[held.part.key].deadline = held.deadline;
    }
  }
}

TEST(KeySource, GivesEachKeyOfAFrozenBranchOnce) {
  BadDeploy deploy(TwoLogs(), 1, /*has_large_key=*/true);
  harbor::Site console = Pasts::Console(deploy.dr());
  std::map<Bytes, KeyState> all;
  const auto read =
      std::bind_front(ReadAll, std::ref(console), Filter{{"{b}a", "{b}", "{c}"}}, std::ref(all));
  *deploy.Attempt(
      WithFrozenBranch(console, {"read", *deploy.Moment(deploy.dr(), deploy.order.time)}, read));
  EXPECT_EQ(all, deploy.good);

  all.clear();
  const PastMoment before_any_entry{.points = {{}, {}}};
  *deploy.Attempt(WithFrozenBranch(console, {"read", before_any_entry}, read));
  EXPECT_TRUE(all.empty());
}

}  // namespace
}  // namespace harbor::simulate
