#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "cluster/members/placement/move_pacing.h"
#include "node/load/load_survey.h"
#include "node/load/map_pacing.h"

namespace harbor {
namespace {

// A host's stolen time goes with this power of its work. The runs do not show which is right.
enum class Theft : uint8_t { kFixed = 0, kProportional = 1, kSteep = 3 };

// A keeper on a model of a standby at a tenth of the full size, whose hosts are overbooked. Its
// figures are from runs on separate machines. See journal/placing-by-load.md.
class NoisySite {
 public:
  static constexpr size_t kHosts = 17;
  static constexpr uint32_t kLogs = 40;
  static constexpr Duration kRound = 2s;

  struct Outcome {
    size_t moves = 0;
    size_t late = 0;  // Rounds in which a log was over a second behind, summed over logs.
    double worst_seconds = 0;
  };

  // `spikes` is the deviation of the logarithm of each reading.
  NoisySite(uint32_t seed, Theft theft, double spikes)
      : theft_(theft), spikes_(spikes), random_(seed), move_dice_(seed) {
    view_.settings.logs = kLogs;
    view_.settings.role = Role::kStandby;
    for (size_t number = 0; number < kHosts; ++number) {
      const std::string name = fmt::format("host-{}", number);
      view_.members[NodeIdOf(name)] = {.name = name, .up = true};
      hosts_[NodeIdOf(name)] = {.lasting = normal_(random_), .spell = normal_(random_)};
    }
    for (const Move& move : PlanMoves(view_, true)) {
      SetOwner(move.log, move.to);
    }
  }

  void Promote() {
    view_.settings.role = Role::kPrimary;
    survey_.ForgetRates();
    pacing_ = {};
  }
  // Under load, about two thirds of its time is stolen from now on.
  void StarveAnOwner() { hosts_.at(view_.OwnerOf(LogId{0}).node).forced = 2.7; }

  Outcome Run(Duration time) {
    Outcome outcome;
    for (const Instant end = now_ + time; now_ < end;) {
      now_ += kRound;
      for (auto& [id, host] : hosts_) {
        survey_.Note(id, Work(id, host), now_);
      }
      for (const double behind : behind_) {
        outcome.late += behind > 1;
        outcome.worst_seconds = std::max(outcome.worst_seconds, behind);
      }
      Publish();
      EndMoves(outcome);
      for (const Move& move : MovesToBegin(view_, PlanMoves(view_, true))) {
        const auto rounds = static_cast<int>(1 + move_dice_() % 3);
        begun_.try_emplace(move.log, move.to, now_ + rounds * kRound);
      }
    }
    return outcome;
  }

 private:
  static constexpr double kSeconds = kRound / 1s;
  static constexpr double kWrites = 5000;
  static constexpr uint32_t kSpeed = 1000;
  // Shares of a host's two cores. Even one that falls behind is idle for the rest.
  static constexpr double kUsable = 0.895;
  static constexpr double kHolding = 0.2;
  static constexpr double kLogAsPrimary = 0.13;
  static constexpr double kLogAsStandby = 0.06;
  static constexpr double kShareOfNode = 0.55;  // The kernel does the rest.
  static constexpr double kSecondsOfAMove = 0.8;

  struct Host {
    // Standard normal. They make its noise for the whole run, and for about half a minute.
    double lasting = 0;
    double spell = 0;
    std::optional<double> forced;  // In place of those.
    int64_t cpu_us = 0;
  };

  struct Begun {
    NodeId heir;
    Instant ends_at;
  };

  // What is stolen for each unit of work, in a host that wants to be so busy.
  double TheftOf(Host& host, double wanted) {
    constexpr double kKept = 0.93;
    host.spell = kKept * host.spell + std::sqrt(1 - kKept * kKept) * normal_(random_);
    const double noise = std::exp(spikes_ * normal_(random_));
    const double usual =
        host.forced.value_or(0.16 * std::exp(0.7 * host.lasting + 0.55 * host.spell));
    return usual * noise * std::pow(wanted / 0.5, static_cast<int>(theft_) - 1);
  }

  LoadReading Work(NodeId id, Host& host) {
    const double cost = view_.settings.TakesWrites() ? kLogAsPrimary : kLogAsStandby;
    std::vector<uint32_t> logs;
    double due = 0;  // In seconds of one log's writes.
    for (uint32_t log = 0; log < kLogs; ++log) {
      if (view_.OwnerOf(LogId{log}).node != id) continue;
      logs.push_back(log);
      due += behind_[log] += kSeconds;
    }
    const double steady = kHolding + cost * static_cast<double>(logs.size());
    const double theft = TheftOf(host, steady);
    const double wanted = kHolding + cost * due / kSeconds;
    const double busy = std::min(wanted, kUsable / (1 + theft));
    const double for_logs = busy - kHolding * std::min(busy / steady, 1.0);
    const double done = logs.empty() ? 0 : for_logs / (wanted - kHolding);
    const auto percent = [](double share) {
      return static_cast<uint32_t>(std::lround(100 * share));
    };
    host.cpu_us += std::llround(2 * busy * kShareOfNode * (kRound / 1us));
    LoadReading reading{Raw(id),
                        {.millicores = 2000,
                         .speed = kSpeed,
                         .stolen_percent = percent(busy * theft),
                         .busy_percent = percent(busy),
                         .loop_percent = percent(busy)},
                        host.cpu_us};
    for (const uint32_t log : logs) {
      work_[log] += std::llround(behind_[log] * done * kWrites);
      behind_[log] *= 1 - done;
      reading.logs.push_back({LogId{log}, view_.OwnerOf(LogId{log}).epoch, work_[log], kMiB});
    }
    return reading;
  }

  void Publish() {
    const double cores = 2 * kShareOfNode * (kHosts * kHolding + kLogs * kLogAsPrimary);
    const PrimaryLoad told{std::vector<uint64_t>(kLogs, kWrites),
                           static_cast<uint64_t>(cores * kSpeed)};
    const LoadMap published = LoadMapOf(view_);
    const LoadMap map = pacing_.Choose(
        view_, published,
        survey_.Draw(view_, published,
                     view_.settings.TakesWrites() ? survey_.OwnLoad(view_) : told),
        [this](LogId log) { return survey_.DataBytesOf(log); }, now_);
    if (map != published) view_.Merge({std::string(kLoadMapKey), PackMeta(map), ++revision_});
  }

  void SetOwner(LogId log, NodeId node) {
    ++revision_;
    view_.Merge({OwnerKey(log), PackMeta(Owner{node, Epoch(revision_)}), revision_});
  }

  void EndMoves(Outcome& outcome) {
    for (const auto& [log, move] : std::map(begun_)) {
      if (move.ends_at > now_) continue;
      SetOwner(log, move.heir);
      behind_[Raw(log)] += kSecondsOfAMove;
      ++outcome.moves;
      begun_.erase(log);
    }
  }

  const Theft theft_;
  const double spikes_;
  std::mt19937 random_;
  std::mt19937 move_dice_;  // Apart, so that moves do not change what is stolen.
  std::normal_distribution<> normal_;
  View view_;
  std::map<NodeId, Host> hosts_;
  std::array<double, kLogs> behind_{};  // In seconds.
  std::array<uint64_t, kLogs> work_{};
  std::map<LogId, Begun> begun_;
  LoadSurvey survey_;
  MapPacing pacing_;
  Instant now_ = Instant{} + 1h;
  MetaStore::Revision revision_ = 0;
};

class NoisySites : public testing::TestWithParam<Theft> {
 protected:
  static constexpr uint32_t kSites = 30;

  static NoisySite Promoted(uint32_t seed, double spikes = 0.15) {
    NoisySite site(seed, GetParam(), spikes);
    site.Run(140s);
    site.Promote();
    return site;
  }
};

TEST_P(NoisySites, AStandbyPlacesItsLogsForWhatWillBeStolenUnderLoad) {
  size_t late = 0;
  size_t moves = 0;
  for (uint32_t seed = 0; seed < kSites; ++seed) {
    const NoisySite::Outcome outcome = Promoted(seed).Run(40s);
    late += outcome.late;
    moves += outcome.moves;
  }
  EXPECT_LE(late, GetParam() == Theft::kSteep ? 220 : 90);
  EXPECT_LE(moves, 5 * kSites);
}

TEST_P(NoisySites, SpikesOfStolenTimeMoveFewLogs) {
  size_t moves = 0;
  for (uint32_t seed = 0; seed < kSites; ++seed) {
    moves += Promoted(seed, 0.6).Run(40s).moves;
  }
  EXPECT_LE(moves, (GetParam() == Theft::kSteep ? 7 : 5) * kSites);
}

TEST_P(NoisySites, AHostThatIsNewlyStarvedDoesNotWaitBecauseOfEarlierMoves) {
  size_t moves = 0;
  std::vector<double> worst_seconds;
  for (uint32_t seed = 0; seed < kSites; ++seed) {
    NoisySite site = Promoted(seed);
    moves += site.Run(5min).moves;
    site.StarveAnOwner();
    worst_seconds.push_back(site.Run(1min).worst_seconds);
  }
  std::ranges::sort(worst_seconds);
  EXPECT_LE(worst_seconds[kSites / 2], 10);
  EXPECT_LE(moves, 16 * kSites);
}

INSTANTIATE_TEST_SUITE_P(, NoisySites,
                         testing::Values(Theft::kFixed, Theft::kProportional, Theft::kSteep));

}  // namespace
}  // namespace harbor
