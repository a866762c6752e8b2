#include "cluster/members/records/pact_rules.h"

#include <gtest/gtest.h>

#include "cluster/members/records/role_transition.h"

namespace harbor {
namespace {

constexpr ClusterId kA{1};
constexpr ClusterId kB{2};
constexpr uint64_t kRun = 7;
constexpr Reign kFirst{kA, 1};
constexpr Reign kSecond{kA, 2, Reign::kOrderedStamp};

using Change = std::function<void(Settings&)>;

Change Take(const RoleEvent& event) {
  return [event](Settings& settings) { settings = Transition(settings, event); };
}

Settings After(Settings settings, const Change& change) {
  ChangeSettings(settings, change);
  return settings;
}

bool IsRefused(const std::function<void()>& action) try {
  action();
  return false;
} catch (const Error& error) {
  return error.fault() == Fault::kRefused;
}

class PactRules : public testing::Test {
 protected:
  const WitnessEntry entry{"witness", "w:1", "a", "b"};
  const Settings free =
      After({.version = 1,
             .id = kA,
             .name = "a",
             .role = Role::kPrimary,
             .era = 1,
             .peers = {{.name = "b", .id = kB}, {.name = "c", .id = ClusterId{3}}},
             .level = FormatLevel::kContinuity},
            [this](Settings& own) { own.witness = entry; });
  const Pact pact = NextPact(free, kRun, 0);
  const Settings bound = After(free, [this](Settings& own) { own.pact = pact; });
  const Settings released = After(bound, [](Settings& own) { own.pact.reset(); });
  const Pact later = NextPact(released, kRun, 0);
  const Settings heir{.version = 1,
                      .id = kB,
                      .name = "b",
                      .followed = kFirst,
                      .level = FormatLevel::kContinuity,
                      .witness = entry};
};

TEST_F(PactRules, APactIsNumberedByTheChangeThatMakesIt) {
  EXPECT_EQ(pact.number, (Ruling{kFirst, 0, bound.version}));
  EXPECT_TRUE(later.number.IsAfter(pact.number));
  EXPECT_GT(WaitAfterClosing(pact), pact.lease());
}

TEST_F(PactRules, TheWordCarriesTheWitnessAndNoPact) {
  EXPECT_EQ(free.awaited->witness, entry);
  EXPECT_EQ(released.awaited->ruled, free.awaited->ruled);
  const Settings without = After(released, [](Settings& own) { own.witness.reset(); });
  EXPECT_TRUE(without.awaited->ruled.IsAfter(free.awaited->ruled));
  EXPECT_FALSE(without.awaited->witness);
}

TEST_F(PactRules, TheOldPrimaryIsTheNextHeir) {
  EXPECT_EQ(entry.HeirOf("a"), "b");
  EXPECT_EQ(entry.HeirOf("b"), "a");
  EXPECT_EQ(entry.HeirOf("c"), "b");
}

TEST_F(PactRules, SomeChangesWaitForItsEnd) {
  const std::vector<std::tuple<std::string, Change, bool>> cases{
      {"pause the heir", [](Settings& own) { own.peers[0].paused = true; }, true},
      {"remove it", [](Settings& own) { own.peers.erase(own.peers.begin()); }, true},
      {"replace it", [](Settings& own) { own.peers[0].id = ClusterId{9}; }, true},
      {"name another", [](Settings& own) { own.witness->heir = "c"; }, true},
      {"move the witness", [](Settings& own) { own.witness->address = "x:1"; }, true},
      {"remove the witness", [](Settings& own) { own.witness.reset(); }, true},
      {"switch to the heir", Take(role_events::Pause{"b", kSecond}), true},
      {"switch to a third", Take(role_events::Pause{"c", kSecond}), true},
      {"pause a third", [](Settings& own) { own.peers[1].paused = true; }, false},
      {"move the heir", [](Settings& own) { own.peers[0].addresses = {"y:1"}; }, false},
      {"be deposed", Take(role_events::Hear{kSecond, "b"}), false}};
  for (const auto& [name, change, waits] : cases) {
    EXPECT_EQ(IsRefused([&] { After(bound, change); }), waits) << name;
    EXPECT_FALSE(IsRefused([&] { After(released, change); })) << name;
  }
}

TEST_F(PactRules, ALogNeedsALeaseUntilItsNodeKnowsThatThePactHasEnded) {
  const Settings deposed = After(bound, Take(role_events::Hear{kSecond, "b"}));
  Settings stranger = released;
  stranger.id = kB;
  const std::vector<std::tuple<std::string, Settings, bool>> cases{
      {"the same", bound, true},
      {"an old etcd", free, true},
      {"an empty one", {}, true},
      {"another cluster's", stranger, true},
      {"another change", After(bound, [](Settings& own) { ++own.losses; }), true},
      {"deposed", deposed, true},
      {"promoted again", After(deposed, Take(role_events::Crown{kSecond})), true},
      {"ended", released, false},
      {"the next pact", After(released, [this](Settings& own) { own.pact = later; }), false}};
  for (const auto& [name, latest, needs] : cases) {
    EXPECT_EQ(PactToObey(bound, latest) != nullptr, needs) << name;
  }
  EXPECT_FALSE(deposed.pact);
  EXPECT_EQ(PactToObey(free, bound), nullptr);
}

TEST_F(PactRules, OnlyTheHeirAsAStandbyOfThatReignRenewsOrEnds) {
  const std::vector<std::tuple<std::string, Change, bool>> cases{
      {"as it is", [](Settings&) {}, true},
      {"closed", Take(role_events::Close{.granted_pact = pact.number}), false},
      {"of a later reign", Take(role_events::Hear{kSecond, "c"}), false},
      {"another cluster", [](Settings& own) { own.id = ClusterId{3}; }, false},
      {"not finalized", [](Settings& own) { own.level = FormatLevel::kSafeguards; }, false}};
  for (const auto& [name, change, may] : cases) {
    Settings own = heir;
    change(own);
    EXPECT_EQ(IsRefused([&] { RequireHeir(own, pact); }), !may) << name;
    EXPECT_EQ(IsRefused([&] { EndAsHeir(own, pact); }), !may) << name;
    EXPECT_EQ(own.ended_pact.has_value(), may) << name;
  }
}

TEST_F(PactRules, AnHeirClosesOnlyUnderAPactThatItHasNotEnded) {
  Settings ended = heir;
  EndAsHeir(ended, later);
  EndAsHeir(ended, pact);
  Settings unwitnessed = heir;
  unwitnessed.witness.reset();
  const std::vector<std::tuple<Settings, role_events::Close, bool>> cases{
      {heir, {.granted_pact = pact.number}, true},
      {heir, {}, false},
      {heir, {.may_be_unfenced = true}, true},
      {ended, {.granted_pact = pact.number}, false},
      {ended, {.granted_pact = later.number, .may_be_unfenced = true}, false},
      {unwitnessed, {}, true}};
  for (size_t i = 0; const auto& [own, event, may] : cases) {
    EXPECT_EQ(IsRefused([&] { After(own, Take(event)); }), !may) << i++;
  }
}

TEST_F(PactRules, AnHeirClosesUnaskedOnlyUnderThePolicyInForce) {
  using enum FailoverPolicy::Mode;
  const FailoverPolicy automatic{kAutomatic, 30'000};
  const FailoverPolicy report{kReport, 30'000};
  const std::vector<std::tuple<FailoverPolicy, role_events::Close, bool>> cases{
      {automatic, {.granted_pact = pact.number, .failover = automatic}, true},
      {automatic, {.may_be_unfenced = true, .failover = automatic}, false},
      {{kAutomatic, 20'000}, {.granted_pact = pact.number, .failover = automatic}, false},
      {{kManual, 30'000}, {.granted_pact = pact.number, .failover = automatic}, false},
      {report, {.granted_pact = pact.number, .failover = report}, false}};
  for (size_t i = 0; const auto& [in_force, event, may] : cases) {
    Settings own = heir;
    own.witness->failover = in_force;
    EXPECT_EQ(IsRefused([&] { After(own, Take(event)); }), !may) << i++;
  }
}

TEST_F(PactRules, AWitnessEitherEndsOrGrants) {
  // Each letter is a request about the first pact, or in capitals the later one.
  const std::vector<std::pair<std::string, std::string>> cases{
      {"rg", "+-"},     {"arg", "+++"},     {"agrea", "++---"}, {"agg", "+++"},
      {"aegr", "++-+"}, {"eag", "++-"},     {"agRAG", "+++++"}, {"aAg", "++-"},
      {"AaG", "+++"},   {"aeAGr", "++++-"}, {"aEeg", "+++-"}};
  for (const auto& [requests, expected] : cases) {
    PactLedger ledger{kRun};
    std::string answers;
    for (const char letter : requests) {
      const Pact& one = std::isupper(letter) != 0 ? later : pact;
      bool agrees = true;
      const auto ask = [&, request = std::tolower(letter)] {
        if (request == 'r') ledger.Renew(one);
        if (request == 'a') ledger.Arm(one);
        if (request == 'e') ledger.End(one);
        if (request == 'g') agrees = ledger.Grant(one);
      };
      answers += !IsRefused(ask) && agrees ? '+' : '-';
    }
    EXPECT_EQ(answers, expected) << requests;
  }
}

TEST_F(PactRules, AWitnessThatHasRestartedKnowsNoEarlierPact) {
  PactLedger ledger{kRun + 1};
  EXPECT_TRUE(IsRefused([&] { ledger.Renew(pact); }));
  EXPECT_TRUE(IsRefused([&] { ledger.Arm(pact); }));
  EXPECT_TRUE(IsRefused([&] { ledger.End(pact); }));
  EXPECT_FALSE(ledger.Grant(pact));
}

TEST_F(PactRules, AWitnessThatHasHeardOfALaterReignGrantsNoEarlierPact) {
  PactLedger ledger{.run = kRun, .armed = pact, .latest = kFirst};
  ledger.Hear(kSecond, "c");
  ledger.latest = kFirst;
  EXPECT_FALSE(ledger.Grant(pact));
}

TEST_F(PactRules, APromotionSaysWhyItCannotFence) {
  using Alter = std::function<void(Settings&, PactLedger&)>;
  const std::vector<std::pair<std::string, Alter>> cases{
      {"no pact", [](Settings&, PactLedger& ledger) { ledger.armed.reset(); }},
      {"no pact", [](Settings& own, PactLedger&) { own.followed = kSecond; }},
      {"later promotion", [](Settings&, PactLedger& ledger) { ledger.Hear(kSecond, "c"); }},
      {"not the primary's heir", [](Settings& own, PactLedger&) { own.id = ClusterId{3}; }},
      {"has ended", [this](Settings&, PactLedger& ledger) { ledger.End(pact); }},
      {"has ended", [this](Settings& own, PactLedger&) { EndAsHeir(own, pact); }}};
  const PactLedger armed{.run = kRun, .armed = pact, .latest = kFirst};
  EXPECT_EQ(WhyNoGrant(heir, armed), "");
  for (const auto& [words, alter] : cases) {
    Settings own = heir;
    PactLedger ledger = armed;
    alter(own, ledger);
    EXPECT_PRED_FORMAT2(testing::IsSubstring, words, WhyNoGrant(own, ledger));
  }
}

}  // namespace
}  // namespace harbor
