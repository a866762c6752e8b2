// Random outages, cuts and promotions on two or three sites, judged by true time.

#include <spdlog/spdlog.h>

#include "core/runtime/promise.h"
#include "testkit/simulator/clocks_fixture.h"
#include "testkit/simulator/expiry_judge.h"
#include "testkit/simulator/seed_range.h"

namespace harbor::simulate {
namespace {

// What an operator gives to `harbor outage --at-most`.
enum class Bounds : uint8_t { kNone, kTrue, kAny };

// How clocks may be wrong.
struct Errors {
  bool ahead = false;
  bool behind = false;
  bool while_running = false;
  bool for_good = false;  // Clocks that are ahead may stay so, though no right peer has seen them.
  bool unset = false;     // Machines may boot from their last date, until NTP sets them.
  Bounds bounds = Bounds::kNone;
};

constexpr Errors kAnyJumps{.ahead = true, .behind = true, .while_running = true};

// Whether each site ships to the next, or the first to two others.
enum class Shape : uint8_t { kLine, kFork };

// The sites are small, since a story lasts for minutes.
Plan PlanFor(uint64_t seed, Shape shape) {
  sim::Rng rng(~seed);
  const Topology line = rng.Chance(0.6) ? Topology::kChain : Topology::kPair;
  Plan plan = MakePlan(shape == Shape::kFork ? Topology::kFanOut : line);
  for (SitePlan& site : plan.sites) {
    site.code = {1, 1};
    site.nodes = 2;
  }
  // A cut then leaves a backlog of many batches.
  if (rng.Chance(0.6)) {
    plan.options.mirror.batch_bytes = 200;
    plan.options.mirror.window_bytes = 800;
    plan.ship_bytes_per_second = rng.OneOf<uint64_t>({0, kKiB});
  }
  return plan;
}

Task<> PromoteUntilDone(Operator& user, Site& site) {
  while (!(co_await Try(user.Promote(site, false))).ok()) {
    co_await Sleep(1s);
  }
}

class Story : public Clocks {
 public:
  Story(uint64_t seed, Errors errors, Shape shape = Shape::kLine)
      : Clocks(PlanFor(seed, shape), seed), errors_(errors), shape_(shape), dice_(seed) {
    for (Site& site : sites()) {
      places_.push_back({.site = &site,
                         .frailty = dice_.OneOf({0.0, 0.6, 1.0, 1.0}),
                         .cuts = dice_.OneOf({0.0, 0.2, 0.8}),
                         .started_ms = WallNow()});
      SetSynchronized(site, errors.unset);
    }
    if (dice_.Chance(0.4)) MakeTroubleRegional();
  }

  void Play() {
    WriteKey(places_.front());
    Pass(3s);
    Stir(dice_.Between(1, 4));
    if (shape_ == Shape::kFork) HearBothStandbysAndLoseOne();
    while (HasFollower() && dice_.Chance(0.85)) {
      LosePrimary();
      Stir(dice_.Between(0, 3));
      Promote();
      Stir(dice_.Between(0, 2));
    }
    Start(places_.front());
    do {
      Pass(5s);
    } while (in_doubt_);
  }
  bool HasPromoted() const { return keys_at_promotion_ > 0; }
  bool has_bounded() const { return has_bounded_; }

 private:
  struct Place {
    Site* site = nullptr;
    double frailty = 0;  // The share of outages that strike it.
    double cuts = 0;     // The share of events that cut it off.
    bool is_up = true;
    bool lost_power = false;
    bool ever_lost_power = false;
    bool is_cut_off = false;  // From the site before it.
    WallMs rewired_ms = 0;
    WallMs started_ms = 0;
    Instant halted_at{};
    Duration skew{};
    Instant correct_at = kNever;
    // Of its present clocks: the keys before them, and what it held at the last look.
    size_t first_key = 0;
    size_t held = 0;
    bool met_right_peer = false;
  };

  // Outages strike all sites but the last, and cut that off.
  void MakeTroubleRegional() {
    for (Place& place : places_) {
      place.frailty = &place == &places_.back() ? 0 : 1;
      place.cuts = 1 - place.frailty;
    }
  }

  void Stir(size_t events) {
    while (events-- > 0) {
      Place& place = dice_.Pick(places_);
      const uint64_t draw = dice_.Below(100);
      if (draw < 50) {
        Outage();
      } else if (draw < 65) {
        Halt(place, /*loses_power=*/false);
        Start(place);
      } else if (draw < 72 && place.is_up) {
        spdlog::info("story: the owner in {} restarts", place.site->name());
        place.site->Boot(Owner(*place.site));
      } else if (draw < 80) {
        SwitchOver();
      } else if (draw < 92 && errors_.while_running) {
        Step(place);
      } else {
        Start(place);
      }
      Rewire();
      Pass(Pause());
    }
  }

  Duration Pause() {
    if (dice_.Chance(0.1)) return kNtpWait + dice_.Between(0s, 10s) - 5s;
    return dice_.Between(100ms, dice_.OneOf<Duration>({2s, 10s, 20s, 50s}));
  }

  void Outage() {
    std::vector<Place*> struck;
    for (Place& place : places_) {
      if (dice_.Chance(place.frailty)) struck.push_back(&place);
    }
    Rewire();
    for (Place* place : struck) {
      Halt(*place, /*loses_power=*/true);
    }
    Pass(Pause());
    dice_.Shuffle(struck);
    for (Place* place : struck) {
      if (dice_.Chance(0.9)) Start(*place);
      if (dice_.Chance(0.25)) Pass(Pause());
    }
  }

  void Rewire(bool heals_all = false) {
    world().fabric().Heal();
    for (size_t i = 1; i < places_.size(); ++i) {
      Place& place = places_[i];
      const double change = place.is_cut_off ? heals_ : place.cuts;
      if (heals_all ? place.is_cut_off : dice_.Chance(change)) {
        place.is_cut_off = !place.is_cut_off;
        place.rewired_ms = WallNow();
        spdlog::info("story: {} is cut off: {}", place.site->name(), place.is_cut_off);
      }
      const Place& source = places_[shape_ == Shape::kFork ? 0 : i - 1];
      if (place.is_cut_off) world().fabric().Cut(source.site->name(), place.site->name());
    }
  }

  void Halt(Place& place, bool loses_power) {
    if (!place.is_up) return;
    spdlog::info("story: {} {}", place.site->name(), loses_power ? "loses power" : "stops");
    Stop(*place.site, loses_power);
    place.is_up = false;
    place.halted_at = Now();
    place.lost_power |= loses_power;
    place.ever_lost_power |= loses_power;
    if (loses_power) judge_.NotePowerLoss();
    if (!IsPrimary(place)) return;
    ++run_;
    if (loses_power) missed_a_spell_ |= std::exchange(spell_is_unheard_, true);
  }

  void Start(Place& place) {
    if (place.is_up) return;
    spdlog::info("story: {} starts", place.site->name());
    if (were_wrong_) judge_.ExcuseOutages();
    if (std::exchange(place.lost_power, false)) {
      errors_.unset ? BootFromLastDate(place)
                    : SetClocks(place, dice_.OneOf({Duration{}, place.skew, DrawSkew()}));
    }
    place.is_up = true;
    place.started_ms = WallNow();
    place.site->BootStopped();
    if (IsPrimary(place) && dice_.Chance(0.5)) WriteInFirstBatch(place);
  }

  void BootFromLastDate(Place& place) {
    Skew(*place.site, place.skew -= Now() - place.halted_at);
    spdlog::info("story: the clocks of {} are unset", place.site->name());
    SetSynchronized(*place.site, false);
    place.correct_at = Now() + dice_.Between(1s, 40s);
    judge_.NoteUnsetClocks();
  }

  void MaybeBound(const Place& place) {
    if (errors_.bounds == Bounds::kNone || !dice_.Chance(0.2)) return;
    // No outage is longer than the story.
    Duration at_most = world().elapsed();
    if (errors_.bounds == Bounds::kAny) {
      at_most = dice_.Between(0s, dice_.OneOf<Duration>({1ms, 1min, 48h}));
      judge_.ExcuseOutages();
    }
    spdlog::info("story: the outage was at most {} ms", at_most / 1ms);
    judge_.NoteBound();
    Result<uint32_t> bounded = BoundOutage(*place.site, at_most, dice_.Between(1, 3));
    has_bounded_ |= bounded.ok() && *bounded > 0;
  }

  Duration DrawSkew() {
    const Duration size = dice_.Between(8s, dice_.OneOf<Duration>({20s, 3min, 2h}));
    if (errors_.ahead && (!errors_.behind || dice_.Chance(0.5))) return size;
    return errors_.behind ? -size : Duration{};
  }

  void Step(Place& one) {
    const Duration skew = DrawSkew();
    const bool all = dice_.Chance(0.3);
    for (Place& place : places_) {
      if (place.is_up && place.skew == 0s && (all || &place == &one)) SetClocks(place, skew);
    }
  }

  void SetClocks(Place& place, Duration skew) {
    spdlog::info("story: the clocks of {} are {} ms ahead", place.site->name(), skew / 1ms);
    Skew(*place.site, place.skew = skew);
    place.first_key = judge_.count();
    place.met_right_peer = false;
    place.correct_at = skew == 0s ? kNever : Now() + dice_.Between(1s, kNtpWait - 20s);
    were_wrong_ |= skew != 0s;
    if (were_wrong_) judge_.NoteWrongClocks();
    if (skew < 0s) judge_.ExcuseOutages();
  }

  void CorrectClocks(Place& place) {
    if (Now() < place.correct_at) return;
    place.correct_at = kNever;
    if (errors_.unset) {
      SetClocks(place, {});
      return SetSynchronized(*place.site, true);
    }
    const bool may_stay = errors_.for_good || place.skew < 0s || place.met_right_peer;
    if (!may_stay || dice_.Chance(0.5)) SetClocks(place, {});
  }

  static bool IsReady(const Place& place) { return place.is_up && !place.is_cut_off; }
  bool IsPrimary(const Place& place) const { return has_primary_ && &place == &places_.front(); }

  // Promoting a site that has missed a promotion would make two rivals.
  bool HasFollower() const { return places_.size() > 1 && places_[1].held >= keys_at_promotion_; }

  void SwitchOver() {
    if (sites().size() != 2 || std::ranges::count_if(places_, IsReady) != 2) return;
    spdlog::info("story: a switchover to {}", places_[1].site->name());
    Operator user(*this);
    user.Complete("switchover",
                  [&] { return user.Switchover(*places_[0].site, *places_[1].site); });
    ++run_;
    std::swap(places_[0], places_[1]);
    places_[0].started_ms = WallNow();
  }

  // Neither ships to the other, so only one can outlast the primary.
  void HearBothStandbysAndLoseOne() {
    Rewire(/*heals_all=*/true);
    Pass(Pause());
    Stir(dice_.Between(0, 2));
    if (dice_.Chance(0.5)) std::swap(places_[1], places_[2]);
    Halt(places_.back(), /*loses_power=*/false);
    places_.pop_back();
  }

  void LosePrimary() {
    Halt(places_.front(), /*loses_power=*/false);
    spdlog::info("story: {} is lost", places_.front().site->name());
    places_.pop_front();
    has_primary_ = false;
  }

  void Promote() {
    if (places_.size() > 1 && dice_.Chance(0.7)) {
      Rewire(/*heals_all=*/true);
      Pass(Pause());
    }
    if (places_.size() > 1 && dice_.Chance(0.6)) LosePrimary();
    Site& site = *places_.front().site;
    Start(places_.front());
    spdlog::info("story: {} is promoted", site.name());
    Operator user(*this);
    Scope scope;
    const Future<> promoted = harbor::Start(scope, PromoteUntilDone(user, site));
    has_primary_ = true;
    WriteInFirstBatch(places_.front());
    *Attempt(promoted.Get());
    places_.front().started_ms = WallNow();
    keys_at_promotion_ = judge_.count();
    Pass(Pause());
  }

  void Pass(Duration time) {
    for (const Instant end = Now() + time; Now() < end;) {
      const Instant next = std::min(end, Now() + 4s);
      if (shape_ == Shape::kFork) ReadWhileInDoubt(next);
      if (Now() < next) RunFor(next - Now());
      for (Place& place : places_) {
        CorrectClocks(place);
        if (!place.is_up) continue;
        if (IsPrimary(place)) WriteKey(place);
        if (IsPrimary(place)) MaybeBound(place);
        Look(place);
      }
    }
  }

  // Often enough to fall between the answers of two standbys.
  void ReadWhileInDoubt(Instant end) {
    const Place& place = places_.front();
    bool doubts = places_.size() == 3 && std::ranges::all_of(places_, IsReady);
    while (doubts && Now() < end) {
      Do(*place.site, false, [&](Transaction& data) { doubts = AwaitsPeer(data.time()); });
      RunFor(5ms);
    }
  }

  int64_t DateErrorMs(const Place& place) {
    Node& owner = Owner(*place.site);
    const WallMs true_ms = WallNow();
    const auto entered = owner.machine.Enter();
    return owner.core->cluster().clock().Civil() - true_ms;
  }

  // Whether the log has a new gap, which a peer may yet measure.
  static bool AwaitsPeer(const LogTime& time) {
    return time.gaps.HasOpen() && time.now_ms < time.gaps.remembered.back().at_ms + kNtpWait / 1ms;
  }

  void WriteKey(const Place& place) {
    constexpr std::array<Duration, 4> kLives{24h, 10s, 24h, 90s};
    ExpiryJudge::Key key{.life_ms = kLives[judge_.count() % kLives.size()] / 1ms, .run = run_};
    Bytes filler(kKiB, 0);
    std::ranges::generate(filler, [] { return static_cast<char>(Random()); });
    const auto write = [&](Transaction& data) {
      judge_.WriteNext(data, key.life_ms);
      data.SetString("filler", filler, 0);
      in_doubt_ = AwaitsPeer(data.time());
    };
    Await("a write", [&] {
      key.asked_ms = WallNow();
      return Try(*place.site, true, write).ok();
    });
    key.answered_ms = WallNow();
    spdlog::info("story: key {} is written", judge_.count());
    judge_.Wrote(key);
  }

  void WriteInFirstBatch(const Place& place) {
    AwaitOpeningAsPrimary(*place.site);
    WriteKey(place);
  }

  ExpiryJudge::Sight Read(Site& site) {
    ExpiryJudge::Sight sight;
    Do(site, false, [&](Transaction& data) { sight = ExpiryJudge::LookAtAll(data); });
    return sight;
  }

  bool PrimaryHasWitness() const {
    constexpr int64_t kAnswerMs = 10'000;
    if (HasPromoted() || missed_a_spell_ || places_.size() < 2) return false;
    const Place& peer = places_[1];
    const WallMs since_ms = std::max({places_[0].started_ms, peer.started_ms, peer.rewired_ms});
    return IsReady(peer) && !peer.ever_lost_power && WallNow() >= since_ms + kAnswerMs;
  }

  void Look(Place& place) {
    const WallMs asked_ms = WallNow();
    const bool has_witness = PrimaryHasWitness();
    if (has_witness && IsPrimary(place)) spell_is_unheard_ = false;
    const ExpiryJudge::Sight sight = Read(*place.site);
    judge_.Check(
        {place.site->name(), IsPrimary(place), place.started_ms, asked_ms, WallNow(), has_witness},
        sight);
    const size_t before = std::exchange(place.held, sight.size());
    if (!has_primary_ || IsPrimary(place)) return;
    if (shape_ == Shape::kLine && &place != &places_[1]) return;
    Place& primary = places_[0];
    const bool keeps_up = before + 1 == place.held && place.held + 1 >= judge_.count();
    if (!primary.is_up || !keeps_up || before <= std::max(primary.first_key, place.first_key)) {
      return;
    }
    place.met_right_peer |= IsRight(primary);
    primary.met_right_peer |= IsRight(place);
  }

  bool IsRight(const Place& place) {
    return place.skew == 0s && ClocksAgree(DateErrorMs(place), 0);
  }

  const Errors errors_;
  const Shape shape_;
  sim::Rng dice_;  // Not the world's, so that a change of the product leaves the story as it is.
  const double heals_ = dice_.OneOf({0.0, 0.4});
  ExpiryJudge judge_{verdict()};
  std::deque<Place> places_;  // The primary is first.
  bool has_primary_ = true;
  bool were_wrong_ = false;
  bool in_doubt_ = false;
  bool has_bounded_ = false;
  // A peer that never heard the spell between two gaps can measure neither.
  bool spell_is_unheard_ = false;
  bool missed_a_spell_ = false;
  int run_ = 0;
  size_t keys_at_promotion_ = 0;
};

void PlayStories(Errors errors, uint64_t count = 10, Shape shape = Shape::kLine) {
  const auto seeds = SeedRange("EXPIRY_SEEDS", count);
  bool promotes = false;
  bool bounds = false;
  for (const uint64_t seed : seeds) {
    try {
      Story story(seed, errors, shape);
      story.Play();
      promotes |= story.HasPromoted();
      bounds |= story.has_bounded();
    } catch (const Violation& violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.what();
    }
  }
  EXPECT_TRUE(promotes || seeds.size() < 5);
  EXPECT_TRUE(bounds || errors.bounds == Bounds::kNone || seeds.size() < 5);
}

TEST(ExpiryStories, WithRightClocks) { PlayStories({}, 60); }
TEST(ExpiryStories, WithBootsAhead) { PlayStories({.ahead = true}); }
TEST(ExpiryStories, WithBootsBehind) { PlayStories({.behind = true}); }
TEST(ExpiryStories, WithAnyJumps) { PlayStories(kAnyJumps); }
TEST(ExpiryStories, WithAnyJumpsThatMayNeverBeCorrected) {
  constexpr Errors kForGood{.ahead = true, .behind = true, .while_running = true, .for_good = true};
  PlayStories(kForGood);
  PlayStories(kForGood, 10, Shape::kFork);
}
TEST(ExpiryStories, WithBootsThatAwaitNtp) { PlayStories({.unset = true}); }
TEST(ExpiryStories, WithAnOperatorWhoGivesTrueBounds) { PlayStories({.bounds = Bounds::kTrue}); }
TEST(ExpiryStories, WithAnOperatorWhoGivesAnyBoundUnderAnyJumps) {
  Errors errors = kAnyJumps;
  errors.for_good = true;
  errors.bounds = Bounds::kAny;
  PlayStories(errors);
}
TEST(ExpiryStories, WithTwoStandbysAndRightClocks) { PlayStories({}, 20, Shape::kFork); }
TEST(ExpiryStories, WithTwoStandbysAndBootsAhead) {
  PlayStories({.ahead = true}, 10, Shape::kFork);
}

TEST(ExpiryStories, APeersDateCorrectsALeadFromBeforeTheBoot) {
  EXPECT_NO_THROW(Story(3224, kAnyJumps).Play());
}
TEST(ExpiryStories, ACorrectionWhileTheClocksAreReadIsNoticed) {
  EXPECT_NO_THROW(Story(3093, {.ahead = true}).Play());
}
TEST(ExpiryStories, ABootAheadWithNoRightPeerExpiresNothing) {
  EXPECT_NO_THROW(Story(3192, kAnyJumps).Play());
}
TEST(ExpiryStories, APromotedLogForgetsItsSourcesLead) {
  EXPECT_NO_THROW(Story(1158, kAnyJumps).Play());
}
TEST(ExpiryStories, AStepAheadBeforeAPromotionIsUndoneWithoutHarm) {
  EXPECT_NO_THROW(Story(1280, kAnyJumps).Play());
}

}  // namespace
}  // namespace harbor::simulate
