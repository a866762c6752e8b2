#include "cli/chaos/chaos.h"

#include "cli/load/report.h"
#include "cli/verbs/load_support.h"
#include "cli/verbs/verb.h"
#include "core/base/slots.h"

namespace harbor {
namespace {

// Small limits, so that a short run flushes, compacts, trims, and changes extents and directories.
const std::vector<std::string> kBusySettings = {
    "log.retention=2s",        "log.flush_interval=5s", "log.extent_size=64KiB",
    "log.directory_size=8KiB", "log.tail_size=64KiB",   "storage.journal_size=256KiB"};

class Chaos : public Verb {
 public:
  void Declare(CLI::App& app) override {
    app.option_defaults()->always_capture_default();
    app.add_option("--dir", folder_, "A folder of 'harbor up', or a new one; its disks get damaged")
        ->required();
    app.add_option("--seed", seed_, "Fixes the choice of faults; by default a fresh one");
    app.add_option("--seconds", seconds_, "Cause faults for at least this long")
        ->check(InRange(0.0, 1e6));
    app.add_option("--handoffs", options_.handoffs,
                   "Go on until logs have changed owner this often");
    app.add_option("--faults", faults_, "The kinds to use; by default all")
        ->delimiter(',')
        ->default_str("")
        ->check(CLI::IsMember(load::MishapsByName()));
    app.add_option("--round-seconds", round_seconds_, "Heal and check this often")
        ->check(InRange(1.0, 600.0));
    app.add_option("--patience-seconds", patience_seconds_, "The wait for progress after healing")
        ->check(InRange(1.0, 1e6));
    app.add_option("--users", options_.users, "Clients whose every call is recorded")
        ->check(InRange(1, 1000));
    app.add_option("--rate", options_.rate, "Writes a second of the bench beside them")
        ->check(InRange(0.0, 1e9));
    app.add_option("--logs", logs_, "For a new folder; more logs give more handoffs")
        ->check(InRange(1U, kSlots));
    app.add_option("--set", settings_, "A setting, as for 'harbor up'; repeatable")
        ->default_str("")
        ->type_name("KEY=VALUE");
    app.add_option("--base-port", base_port_, "For a new folder: the first client port")
        ->check(InRange(1, 65535));
    AddJsonFlag(app, json_);
  }

  int Run() override {
    options_.seed = seed_.value_or(FreshSeed());
    options_.length = load::FromSeconds(seconds_);
    options_.round = load::FromSeconds(round_seconds_);
    options_.patience = load::FromSeconds(patience_seconds_);
    ChooseMishaps();

    load::PairFolder pair(folder_, UpArguments());
    pair.Note(fmt::format("seed {}", options_.seed));
    load::Findings findings;
    try {
      findings = Torment(pair);
    } catch (const Error&) {
      Leave(pair);
      throw;
    }
    Print(findings);
    Leave(pair);
    return findings.violations.count == 0 ? kExitSuccess : kExitFailure;
  }

 private:
  void ChooseMishaps() {
    using load::Mishap;
    for (const auto& [name, mishap] : load::MishapsByName()) {
      if (faults_.empty() || std::ranges::count(faults_, name) > 0) options_.mishaps.insert(mishap);
    }
    if (options_.handoffs > 0 && *options_.mishaps.begin() > Mishap::kRollback) {
      Fail(Fault::kInvalid, "--handoffs needs one of the faults kill, stop, pause, wipe, rollback");
    }
  }

  std::vector<std::string> UpArguments() const {
    std::vector<std::string> arguments;
    if (!std::filesystem::exists(folder_ / "processes.json")) {
      arguments = {fmt::format("--logs={}", logs_), fmt::format("--base-port={}", base_port_)};
      for (const std::string& setting : kBusySettings) {
        arguments.push_back("--set=" + setting);
      }
    }
    for (const std::string& setting : settings_) {
      arguments.push_back("--set=" + setting);
    }
    return arguments;
  }

  load::Findings Torment(load::PairFolder& pair) {
    for (const char* cluster : {"primary", "dr"}) {
      options_.tolerances[cluster] = LoadConfig(pair.ConfigOf(cluster)).core.initial.code.m;
    }
    load::Control control;
    load::Findings findings;
    RunInterruptibly("chaos", "handoffs", control,
                     [&] { findings = load::RunChaos(pair, options_, control); });
    return findings;
  }

  // Running or not, as it was found.
  static void Leave(load::PairFolder& pair) {
    if (pair.was_running()) return pair.Revive();
    pair.OnFolder({"down"});
  }

  void Print(const load::Findings& findings) const {
    const bool ok = findings.violations.count == 0;
    if (json_) {
      load::Json report = {{"ok", ok}, {"seed", options_.seed}};
      report.update(load::Json(findings.counts));
      report["error_replies"] = load::ToJson(findings.errors);
      report["violations"] = load::ToJson(findings.violations);
      return fmt::print("{}", load::Dump(report));
    }
    for (const auto& [name, count] : findings.counts) {
      fmt::print("{:<18} {}\n", name, count);
    }
    for (const auto& [text, times] : findings.violations.examples) {
      fmt::print("violation: {}\n", text);
    }
    if (ok) return fmt::print("PASS: every promise held, with seed {}\n", options_.seed);
    fmt::print(
        "FAIL: {} violations with seed {}; see chaos.log, chaos-evidence.txt and logs/ in {}\n",
        findings.violations.count, options_.seed, folder_.string());
  }

  load::ChaosOptions options_;
  std::filesystem::path folder_;
  std::optional<uint64_t> seed_;
  double seconds_ = 60;
  double round_seconds_ = 20;
  double patience_seconds_ = 60;
  std::vector<std::string> faults_;
  std::vector<std::string> settings_;
  uint32_t logs_ = 16;
  uint16_t base_port_ = 7000;
  bool json_ = false;
};

const RegisterVerb<Chaos> kChaos(
    {.name = "chaos",
     .summary = "Cause faults in local clusters under load, and check what clients saw",
     .example = "harbor chaos --dir /tmp/chaos --seconds 60\n"
                "harbor chaos --dir /tmp/chaos2 --logs 128 --handoffs 5000 --faults kill,pause"});

}  // namespace
}  // namespace harbor
