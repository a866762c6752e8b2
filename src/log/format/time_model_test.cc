// Three sites pass a log round, lose power, and tell each other its leads over slow links. The real
// Gaps, Leads, LogTime and stamps are held against true time. The model stands in for LogClock and
// ClockComparison, and has one ruler a site; testkit/model/deadlines.pml has the rulers.

#include <gtest/gtest.h>

#include <random>

#include "log/format/history.h"
#include "log/format/leads.h"
#include "log/state/stamps.h"

namespace harbor {
namespace {

using enum LogTime::Fate;

struct Faults {
  bool peers_fail = false;  // They lose power, or are out of reach.
  bool dates_are_wrong = false;
  bool operator_guesses = false;
};

class TimeModel {
 public:
  TimeModel(uint64_t seed, Faults faults) : random_(seed), faults_(faults) {
    std::ranges::for_each(sites_, std::bind_front(&TimeModel::Boot, this));
    BeginSpell({}, 0);
    TellPeers();
  }

  uint32_t gaps() const { return term().gaps.count(); }

  void Step() {
    SetKey();
    true_ms_ += Span();
    if (faults_.dates_are_wrong && OneIn(3)) date_error_ms_ = Span() - Span();
    if (faults_.peers_fail && OneIn(4)) Boot(AnyPeer());
    OneIn(2) ? HandTo(AnyPeer(), /*boots=*/false) : HandTo(*primary_, /*boots=*/true);
    CheckKeys();
    TellPeers();
    EXPECT_TRUE(faults_.peers_fail || !term().gaps.HasOpen());
    if (faults_.operator_guesses && OneIn(4)) term().gaps.Bound(1 + random_() % 3, Span() - 1);
    CheckKeys();
  }

 private:
  struct Site {
    TimeBase base;
    int64_t over_truth_ms = 0;  // Its steady time.
    Leads leads;
  };
  // One that never runs out stands for all lives.
  struct Key {
    Deadline set_at;
    WallMs true_ms = 0;
    int64_t delays_before_ms = 0;
    WallMs stamp = 0;
    int64_t first_age_ms = 0;
  };

  bool OneIn(uint64_t count) { return random_() % count == 0; }
  int64_t Span() {
    const uint64_t longest = 1 << random_() % 22;
    return static_cast<int64_t>(1 + random_() % longest);
  }
  Site& AnyPeer() { return sites_[(primary_ - sites_.data() + 1 + random_() % 2) % sites_.size()]; }
  Term& term() { return history_.terms.back(); }
  const Term& term() const { return history_.terms.back(); }
  void Boot(Site& site) { site = {{.id = ++last_id_}, Span(), site.leads}; }

  LogTime Time() const {
    LogTime time(true_ms_ + primary_->over_truth_ms + term().lead_ms);
    time.ahead_of_date_ms = time.now_ms - true_ms_ - date_error_ms_;
    time.gaps = term().gaps;
    return time;
  }

  void BeginSpell(Gaps gaps, int64_t lead_ms) {
    gaps.spell = SpellId{++last_id_};
    if (history_.terms.size() > 4) history_.terms.erase(history_.terms.begin());
    history_.terms.push_back({.lead_ms = lead_ms, .gaps = std::move(gaps)});
  }

  void HandTo(Site& site, bool boots) {
    LogTime last = Time();
    true_ms_ += Span();
    delays_ms_ += 2 * kSlowestMs;
    if (boots) Boot(site);
    primary_ = &site;
    const std::optional<int64_t> lead_ms = site.leads.Of(term().spell(), site.base);
    EXPECT_TRUE(lead_ms || boots || faults_.peers_fail) << "an outage that never was";
    if (!lead_ms) last.gaps.Add({term().spell(), last.now_ms, last.ahead_of_date_ms}, {});
    BeginSpell(last.gaps, lead_ms.value_or(last.now_ms + 1 - true_ms_ - site.over_truth_ms));
    true_ms_ += std::max<int64_t>(last.now_ms + 1 - Time().now_ms, 0);
  }

  void Tell(const Site& from, Site& to, const std::vector<Lead>& leads) {
    const int64_t least_ms = from.over_truth_ms - to.over_truth_ms - Span() % kSlowestMs;
    for (const Lead& lead : leads) {
      to.leads.Hear(to.base, {lead.spell, lead.ms + least_ms}, {},
                    WantedSpells(history_, term(), {}));
    }
  }

  void TellPeers() {
    const auto heard_by = [](const Site& site) {
      return site.leads.base.IsSameAs(site.base) ? site.leads.known : std::vector<Lead>{};
    };
    for (Site& peer : sites_) {
      if (&peer == primary_ || (faults_.peers_fail && OneIn(2))) continue;
      Tell(peer, *primary_, heard_by(peer));
      std::vector<Lead> known = heard_by(*primary_);
      known.push_back({term().spell(), term().lead_ms});
      Tell(*primary_, peer, known);
    }
    term().gaps.Measure([this](SpellId spell) {
      const std::optional<int64_t> lead_ms = primary_->leads.Of(spell, primary_->base);
      return lead_ms ? std::optional(*lead_ms - term().lead_ms) : std::nullopt;
    });
  }

  void SetKey() {
    const LogTime time = Time();
    const int64_t age_ms = OneIn(2) ? 0 : Span();
    const Key key{time.After(0), true_ms_, delays_ms_, StampOfDate(time.Date() - age_ms, time),
                  age_ms};
    // The first few stay, and so outlive every gap.
    (keys_.size() < 12 ? keys_.emplace_back() : keys_[4 + random_() % 8]) = key;
  }

  void CheckKeys() const {
    const LogTime time = Time();
    for (const Key& key : keys_) {
      const auto fate_of = [&](int64_t life_ms) {
        return time.Judge({key.set_at.at_ms + life_ms, key.set_at.gaps});
      };
      const int64_t age_ms = true_ms_ - key.true_ms;
      const int64_t delays_ms = delays_ms_ - key.delays_before_ms;
      ASSERT_NE(fate_of(age_ms + 1), kExpired) << "early";
      if (faults_.operator_guesses) continue;
      if (faults_.dates_are_wrong && (faults_.peers_fail || time.gaps.HasOpen())) continue;
      ASSERT_NE(fate_of(age_ms - delays_ms), kLive) << "late";
      const int64_t stamps_age_ms = time.Date() - DateOfStamp(key.stamp, time) - key.first_age_ms;
      if (key.set_at.gaps >= time.gaps.forgotten) {
        ASSERT_EQ(fate_of(age_ms + kDateMarginMs + 1), kLive);
        ASSERT_EQ(stamps_age_ms, std::clamp(stamps_age_ms, age_ms - delays_ms, age_ms));
      }
      if (faults_.peers_fail || time.gaps.HasOpen()) continue;
      ASSERT_EQ(fate_of(age_ms + 1), kLive);
      ASSERT_EQ(fate_of(age_ms - delays_ms), kExpired) << "in doubt, though all is measured";
    }
  }

  static constexpr int64_t kSlowestMs = 50;

  std::mt19937_64 random_;
  const Faults faults_;
  WallMs true_ms_ = 1'800'000'000'000;
  int64_t date_error_ms_ = 0;
  int64_t delays_ms_ = 0;  // What promotions and measures may have lost, in all.
  uint64_t last_id_ = 0;
  std::array<Site, 3> sites_;
  Site* primary_ = sites_.data();
  History history_;
  std::vector<Key> keys_;
};

void Play(Faults faults) {
  for (uint64_t seed = 0; seed < 40 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    TimeModel model(seed, faults);
    while (model.gaps() < Gaps::kMostRemembered + Gaps::kMostLengths &&
           !testing::Test::HasFailure()) {
      model.Step();
    }
  }
}

TEST(TimeModel, PeersThatStayUpKeepEveryKeyOnTime) { Play({}); }
TEST(TimeModel, TheyDoSoWhateverTheDates) { Play({.dates_are_wrong = true}); }
TEST(TimeModel, RightDatesServeNoKeyLate) { Play({.peers_fail = true}); }
TEST(TimeModel, NothingExpiresAKeyEarly) { Play({.peers_fail = true, .dates_are_wrong = true}); }
TEST(TimeModel, NorDoesAnOperator) {
  Play({.peers_fail = true, .dates_are_wrong = true, .operator_guesses = true});
}

}  // namespace
}  // namespace harbor
