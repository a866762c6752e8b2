#include "cli/chaos/chaos.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>

#include "cli/chaos/traffic.h"
#include "cli/load/report.h"

namespace harbor::load {
namespace {

constexpr Workload kWorkloads[] = {Workload::kPayments,     Workload::kCounters,
                                   Workload::kTransactions, Workload::kHashes,
                                   Workload::kSetNx,        Workload::kPaymentTxns};

// Series of the run's seed.
enum Series : uint64_t { kLinkSeries, kRoundSeries, kFirstClusterSeries };

struct Side {
  Side(PairFolder& pair, const std::string& name, const ChaosOptions& options, uint64_t series)
      : site(name, pair.ClientAddresses(name)),
        nemesis(pair, name, options.tolerances.at(name), Dice(options.seed, series),
                options.patience) {}

  const std::string& name() const { return site.name(); }

  Site site;
  Nemesis nemesis;
};

// A bench's record, and whether all that it had acknowledged must be kept or only what was covered.
struct Written {
  Record record;
  bool lossless;
};

bool Promotes(std::optional<Mishap> ending) {
  return ending == Mishap::kPromote || ending == Mishap::kAbandon;
}

class Chaos {
 public:
  Chaos(PairFolder& pair, const ChaosOptions& options, Control& control)
      : pair_(pair), options_(options), control_(control) {
    for (const auto& [name, tolerance] : options.tolerances) {
      std::unique_ptr<Side>& side = pair.Status(name)["role"] == "primary" ? source_ : standby_;
      if (side) Fail(Fault::kRefused, "one cluster must be the primary and the other its standby");
      side = std::make_unique<Side>(pair, name, options, kFirstClusterSeries + Crc32c(name));
    }
    for (const Mishap mishap : options.mishaps) {
      if (mishap < Mishap::kLink) node_mishaps_.push_back(mishap);
      if (mishap > Mishap::kLink && mishap < Mishap::kRival) endings_.push_back(mishap);
    }
  }

  Findings Run() {
    const Duration round_trip = pair_.RoundTrip();
    do {
      Recorder recorder(fmt::format("chaos:{}", SinceUnixEpoch().count()), source_->site,
                        standby_->site);
      Attempt([&] { Round(recorder); });
      std::ofstream evidence(pair_.folder() / "chaos-evidence.txt");
      recorder.Check(findings_, evidence);
      NoteCrashes();
      pair_.Note(fmt::format("round {} checked: {} handoffs, {} violations",
                             ++findings_.counts["rounds"], Handoffs(), findings_.violations.count));
    } while (findings_.violations.count == 0 && !Enough(fault_time_));

    pair_.SetRoundTrip(round_trip);
    // Later faults must not have harmed what earlier rounds wrote.
    for (size_t i = 0; i + 1 < written_.size() && findings_.violations.count == 0; ++i) {
      ReadBackOnBothSites(written_[i]);
    }
    findings_.counts["handoffs"] = Handoffs();
    findings_.counts["seconds_of_faults"] = fault_time_ / 1s;
    return findings_;
  }

 private:
  uint64_t Handoffs() const { return source_->site.handoffs() + standby_->site.handoffs(); }

  bool Enough(Duration fault_time) const {
    return control_.stop || (fault_time >= options_.length && Handoffs() >= options_.handoffs);
  }

  void Violation(const std::string& text) {
    pair_.Note("VIOLATION " + text);
    const std::lock_guard lock(mutex_);
    findings_.violations.Add(text);
    broken_ = true;
  }

  void Count(Mishap mishap) {
    const std::lock_guard lock(mutex_);
    ++findings_.counts["fault_" + NameOf(mishap)];
  }

  void NoteCrashes() {
    for (const std::string& crash : pair_.Crashes()) {
      Violation(crash);
    }
  }

  void Attempt(const std::function<void()>& step) {
    try {
      step();
    } catch (const std::exception& error) {
      Violation(error.what());
    }
  }

  void Round(Recorder& recorder) {
    const uint64_t round = findings_.counts["rounds"];
    BenchOptions bench{.plan = {.seed = Mix(options_.seed ^ SinceUnixEpoch().count()),
                                .workload = kWorkloads[round % std::size(kWorkloads)],
                                .hot_keys = 100'000},
                       .rate = options_.rate,
                       .length = 24h,
                       .drain = 2s,
                       .burst = 5ms,
                       .probe = {.peer = standby_->name(), .interval = 100ms}};
    Traffic traffic(recorder, dice_.Below(UINT64_MAX), options_.users, bench);
    CauseFaults();
    if (broken_) return;
    DemandProgress(recorder);
    source_->nemesis.AwaitRepair();
    standby_->nemesis.AwaitRepair();

    // The endings take turns with each other, and with a plain one.
    const size_t turn = round % (endings_.size() + 1);
    const std::optional<Mishap> ending =
        turn < endings_.size() ? std::optional(endings_[turn]) : std::nullopt;
    const bool overrun = !ending && options_.mishaps.contains(Mishap::kOverrun);
    if (overrun) LoseAndReturnDisks(recorder);
    std::vector<Bytes> abandoned;
    if (ending) {
      traffic.StopInspecting();
      if (ending == Mishap::kSwitchover) SwitchOver();
      if (ending == Mishap::kPromote) Promote();
      if (ending == Mishap::kAbandon) abandoned = AbandonAndPromote();
      std::swap(source_, standby_);
      Count(*ending);
    }
    const std::optional<Record> record = traffic.Stop();
    if (Promotes(ending)) Rejoin(abandoned, !abandoned.empty());
    ReadEverything(recorder, ending);
    if (overrun) AcceptStandbysLoss();
    if (!ending && options_.mishaps.contains(Mishap::kRival)) PromoteBoth();
    if (record) CheckBench({*record, !Promotes(ending)});
    Retry(options_.patience,
          [&] { pair_.OnCluster(source_->name(), {"verify", "--peer", standby_->name()}); });
  }

  void CauseFaults() {
    const Instant start = Now();
    std::atomic<bool> over = false;
    const auto repeat = [&](std::function<void()> strike) {
      return std::jthread([this, &over, strike] {
        while (!over && !broken_) {
          Attempt(strike);
        }
      });
    };
    std::vector<std::jthread> threads;
    for (Side* side : {source_.get(), standby_.get()}) {
      if (node_mishaps_.empty()) break;
      threads.push_back(repeat([this, side] { Count(side->nemesis.Strike(node_mishaps_)); }));
    }
    if (options_.mishaps.contains(Mishap::kLink)) threads.push_back(repeat([&] { CutLink(over); }));

    while (!broken_ && Now() - start < options_.round && !Enough(fault_time_ + (Now() - start))) {
      std::this_thread::sleep_for(100ms);
      NoteCrashes();
      control_.done = Handoffs();
    }
    over = true;
    fault_time_ += Now() - start;
  }

  void CutLink(const std::atomic<bool>& over) {
    const Instant when = Now() + link_dice_.Between(2s, 12s);
    const Duration length = link_dice_.Between(100ms, 5s);
    std::vector<std::string> cut{"link", "--cut"};
    if (link_dice_.OneIn(2)) {
      const Side& side = link_dice_.OneIn(3) ? *source_ : *standby_;
      const std::vector<std::string> nodes = pair_.Names(side.name(), "node");
      cut.insert(cut.end(), {"--node", link_dice_.Pick(nodes)});
    }
    if (link_dice_.OneIn(3))
      cut.insert(cut.end(), {"--toward", link_dice_.OneIn(2) ? "dr" : "primary"});
    while (Now() < when) {
      if (over) return;
      std::this_thread::sleep_for(50ms);
    }
    pair_.Note(fmt::format("cut the link {}", fmt::join(cut.begin() + 2, cut.end(), " ")));
    pair_.OnFolder(cut);
    std::this_thread::sleep_for(length);
    pair_.Note("heal the link");
    pair_.OnFolder({"link", "--heal"});
    Count(Mishap::kLink);
  }

  void Insist(User& user, uint32_t log, std::string_view what,
              const std::function<bool()>& action) {
    Retry(options_.patience, [&] {
      if (action()) return;
      Fail(Fault::kUnavailable, "log {} allows no {}: {}", log, what, user.problem());
    });
  }

  void DemandProgress(Recorder& recorder) {
    pair_.Note("healed; demand progress");
    ForEachLog(recorder, [&](User& user, uint32_t log) {
      Insist(user, log, "write", [&] { return user.Write(log, 0, kCounter); });
      Insist(user, log, "shipping", [&] { return user.WaitForStandby(log); });
      Insist(user, log, "standby read", [&] { return user.ReadSnapshot(standby_->site, log, 0); });
    });
  }

  void LoseDisks(Side& side, Recorder& recorder) {
    side.nemesis.CopyAllDisks();
    DemandProgress(recorder);
    side.nemesis.RollAllDisksBack();
    Count(Mishap::kOverrun);
  }

  // Under load, so that the clients' histories show any answer that came from the old disks.
  void LoseAndReturnDisks(Recorder& recorder) {
    Side& side = dice_.OneIn(2) ? *source_ : *standby_;
    LoseDisks(side, recorder);
    side.nemesis.ReturnAllDisks();
    DemandProgress(recorder);
  }

  // The standby goes back, which no history allows. The round's last checks show that it recovers.
  void AcceptStandbysLoss() {
    Recorder unchecked(fmt::format("chaos:lost:{}", SinceUnixEpoch().count()), source_->site,
                       standby_->site);
    LoseDisks(*standby_, unchecked);
    standby_->nemesis.AcceptLoss();
    ForEachLog(unchecked, [&](User& user, uint32_t log) {
      Insist(user, log, "write", [&] { return user.Write(log, 0, kCounter); });
    });
    Retry(options_.patience, [&] {
      const nlohmann::json status = pair_.Status(source_->name());
      if (status["current"] == true) return;
      if (status["advice"].dump().find("rejoin --reseed") != std::string::npos) Rejoin({}, true);
      Fail(Fault::kUnavailable, "the standby is not current: {}", status["advice"].dump());
    });
    DemandProgress(unchecked);
  }

  void SwitchOver() {
    pair_.Note("switch over to " + standby_->name());
    pair_.OnCluster(source_->name(), {"switchover", "--to", standby_->name()});
  }

  // The old source either dies, or goes on taking writes behind a cut link.
  void Promote() {
    if (dice_.OneIn(2)) {
      pair_.Note("cut the link");
      pair_.OnFolder({"link", "--cut"});
    } else {
      pair_.Note("kill all of " + source_->name());
      pair_.End(pair_.Names(source_->name(), "node"), SIGKILL);
    }
    pair_.Note("promote " + standby_->name());
    pair_.OnCluster(standby_->name(), {"promote", "--yes"});
  }

  // Both sites trim all that they may behind a cut link. Returns keys that only the source has.
  std::vector<Bytes> AbandonAndPromote() {
    pair_.Note("cut the link, remove the peer and trim");
    pair_.OnFolder({"link", "--cut"});
    Recorder last(fmt::format("chaos:abandoned:{}", SinceUnixEpoch().count()), source_->site,
                  standby_->site);
    ForEachLog(last, [&](User& user, uint32_t log) {
      Insist(user, log, "write", [&] { return user.Write(log, 0, kCounter); });
    });
    pair_.OnCluster(source_->name(), {"peer", "remove", standby_->name()});
    for (const Side* side : {source_.get(), standby_.get()}) {
      Retry(options_.patience, [&] { pair_.OnCluster(side->name(), {"checkpoint"}); });
    }
    pair_.Note("promote " + standby_->name());
    pair_.OnCluster(standby_->name(), {"promote", "--consistent", "--dry-run"});
    pair_.OnCluster(standby_->name(), {"promote", "--yes"});
    std::vector<Bytes> keys;
    for (uint32_t log = 0; log < source_->site.logs(); ++log) {
      keys.push_back(last.Key(log, 0, kObjectNames[kCounter]));
    }
    return keys;
  }

  // Writes that were `abandoned` are trimmed from the log, and take a reseed.
  void Rejoin(const std::vector<Bytes>& abandoned, bool reseed) {
    pair_.Note("rejoin " + standby_->name());
    pair_.Revive();
    const std::filesystem::path exported = pair_.folder() / "chaos-export.jsonl";
    std::filesystem::remove(exported);
    std::vector<std::string> rejoin = {"rejoin",   "--from", source_->name(),
                                       "--export", exported, "--plain"};
    if (reseed) rejoin.emplace_back("--reseed");
    pair_.OnCluster(standby_->name(), rejoin);

    std::set<Bytes> missing(abandoned.begin(), abandoned.end());
    std::ifstream file(exported);
    for (std::string text; !missing.empty() && std::getline(file, text);) {
      const nlohmann::json line = nlohmann::json::parse(text);
      for (const nlohmann::json& effect : line.at("effects")) {
        missing.erase(effect.value("key", ""));
      }
    }
    if (!missing.empty()) Violation(*missing.begin() + " was dropped without being exported");
  }

  // Each site in turn is promoted behind a cut link. The other runs on, and must yield.
  void PromoteBoth() {
    for (const bool back : {false, true}) {
      const std::string& rising = (back ? source_ : standby_)->name();
      const std::string& yielding = (back ? standby_ : source_)->name();
      pair_.Note("cut the link, promote " + rising + ", and heal the link");
      pair_.OnFolder({"link", "--cut"});
      try {
        pair_.OnCluster(rising, {"promote", "--yes"});
      } catch (const Error& error) {
        // A deposed site may not have heard yet that its successor waits for it.
        const std::string_view said = error.what();
        if (!back || said.find("may lack confirmed writes") == said.npos) throw;
        pair_.Note(said);
        pair_.OnCluster(rising, {"promote", "--yes", "--force"});
      }
      pair_.OnFolder({"link", "--heal"});
      Retry(options_.patience, [&] {
        if (pair_.Status(yielding)["role"] == "deposed") return;
        Fail(Fault::kRefused, "{} and {} are both primaries", rising, yielding);
      });
    }
    Rejoin({}, false);
    Count(Mishap::kRival);
  }

  // A promotion may lose what was not covered, so then both sites only have to hold a prefix.
  void ReadEverything(Recorder& recorder, std::optional<Mishap> ending) {
    pair_.Note("read everything");
    ForEachLog(recorder, [&](User& user, uint32_t log) {
      if (!ending) Insist(user, log, "shipping", [&] { return user.WaitForStandby(log); });
      if (ending == Mishap::kSwitchover) recorder.AddCover(log, {Now(), Now()});
      const uint32_t groups = recorder.NewestGroup(log) + 1;
      for (uint32_t group = 0; group < groups; ++group) {
        Insist(user, log, "read",
               [&] { return user.ReadSnapshot(recorder.standby(), log, group); });
        if (Promotes(ending)) continue;
        for (const Object object : {kCounter, kList, kLedger, kRegister}) {
          Insist(user, log, "read", [&] { return user.Read(log, group, object); });
        }
      }
    });
  }

  void CheckBench(Written written) {
    for (const auto& [text, times] : written.record.measured.wrong.examples) {
      Violation("bench: " + text);
    }
    // After a change of roles the new standby may lack the newest entries for a moment.
    Recorder settled("chaos:settled", source_->site, standby_->site);
    ForEachLog(settled, [&](User& user, uint32_t log) {
      Insist(user, log, "shipping", [&] { return user.WaitForStandby(log); });
    });
    findings_.counts["bench_writes"] += ReadBackOnBothSites(written);
    written.record.measured = {};
    written_.push_back(std::move(written));
  }

  uint64_t ReadBackOnBothSites(const Written& written) {
    ReadBackResult result;
    for (Side* side : {source_.get(), standby_.get()}) {
      Control uninterrupted;
      result = ReadBack(side->site.router(), written.record,
                        {.all_acknowledged = written.lossless, .patience = options_.patience},
                        uninterrupted);
      if (result.ok()) continue;
      Violation(fmt::format("bench on {}: {}", side->name(), DescribeReadBack(Summarize(result))));
    }
    return result.writes_checked;
  }

  PairFolder& pair_;
  const ChaosOptions& options_;
  Control& control_;
  Dice dice_{options_.seed, kRoundSeries};
  Dice link_dice_{options_.seed, kLinkSeries};
  std::unique_ptr<Side> source_;
  std::unique_ptr<Side> standby_;
  std::vector<Mishap> node_mishaps_;
  std::vector<Mishap> endings_;
  Duration fault_time_ = 0s;
  std::vector<Written> written_;
  std::mutex mutex_;  // Guards findings_ while faults are being caused.
  Findings findings_;
  std::atomic<bool> broken_ = false;
};

}  // namespace

Findings RunChaos(PairFolder& pair, const ChaosOptions& options, Control& control) {
  return Chaos(pair, options, control).Run();
}

}  // namespace harbor::load
