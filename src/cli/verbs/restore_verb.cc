#include <csignal>

#include "cli/operate/restore.h"
#include "cli/verbs/other_cluster.h"
#include "cli/verbs/past_time.h"
#include "cli/verbs/shown_keys.h"
#include "front/status/words.h"

namespace harbor {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kKeysShown = 5;

struct StepWords {
  const char* name;
  const char* text;
};
// By RestorePlan::Step.
constexpr std::array<StepWords, 4> kSteps{{{"replace", "to put back"},
                                           {"recreate", "to make again"},
                                           {"delete", "to delete, made since"},
                                           {"expire", "to delete, due to have expired since"}}};

volatile std::sig_atomic_t interrupted = 0;

// A second signal kills the command.
void NoteSignal(int number) {
  interrupted = 1;
  std::signal(number, SIG_DFL);
}

class RestoreVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
    source_.Declare(app, "--from", "The cluster whose history to read, which may be this one");
    app.add_option("--at", at_, "A date, such as 2027-01-05T13:46:12Z, or an age, such as 10m")
        ->type_name("TIME")
        ->required();
    app.add_option("--prefix", filter_.prefixes, "Restore only keys that start so; may be repeated")
        ->allow_extra_args(false);
    app.add_flag("--dry-run", dry_run_, "Show the plan and change no key");
    app.add_flag("--yes", yes_, "Confirm: all that was written to those keys since is undone");
  }

  int Run() override {
    RestoreOrder order{ParsePastTime(at_), filter_, dry_run_ || !yes_};
    Admin admin(path_);
    const bool is_own = source_.name() == admin.config().name();
    const std::unique_ptr<Admin> other = is_own ? nullptr : source_.Open(admin.config());
    order.show_plan = std::bind_front(&RestoreVerb::ShowPlan, this);
    order.progress = [this](uint64_t count, std::string_view words) {
      if (interrupted != 0) Fail(Fault::kRefused, "it was interrupted");
      progress_->Show(fmt::format("{} {}", CountText(count), words));
    };
    std::signal(SIGINT, NoteSignal);
    std::signal(SIGTERM, NoteSignal);
    progress_ = std::make_unique<Progress>("restore");
    Result<Restored> restored =
        admin.Run(Try(Restore(admin.site(), is_own ? admin.site() : other->site(), order)));
    progress_.reset();
    if (!restored.ok() && report_.contains("undo_at")) {
      Fail(Fault::kUnavailable,
           "the restore is unfinished: {}. To go on, run it again with --at {}\n{}",
           restored.error().what(), report_["at"].get<std::string>(), UndoText());
    }
    ShowResult(*restored, order.only_plans);
    if (!yes_ && !dry_run_)
      Fail(Fault::kInvalid, "no key was changed; confirm the plan with --yes");
    return restored->skipped.empty() && restored->torn.empty() && restored->without_past.empty()
               ? kExitSuccess
               : kExitFailure;
  }

 private:
  void ShowPlan(const RestorePlan& plan) {
    progress_ = std::make_unique<Progress>("restore");
    std::array<uint64_t, kSteps.size()> counts{};
    std::array<std::vector<Bytes>, kSteps.size()> shown;
    for (const RestorePlan::Log& log : plan.logs) {
      for (size_t i = 0; i < log.keys.size(); ++i) {
        const size_t step = Raw(log.steps[i]);
        if (++counts[step] <= kKeysShown || json_) shown[step].push_back(log.keys[i]);
      }
    }
    report_ = {{"at", Rfc3339Text(plan.date_ms)},
               {"prefixes", KeysToJson(plan.filter.prefixes, "prefix")},
               {"unchanged", plan.unchanged},
               {"straddling_writes", plan.straddling}};
    if (plan.undo_date_ms != 0) report_["undo_at"] = Rfc3339Text(plan.undo_date_ms);
    if (!json_)
      fmt::print("Plan to go back to {}, by the history of {}:\n", Rfc3339Text(plan.date_ms),
                 source_.name());
    for (size_t step = 0; step < kSteps.size(); ++step) {
      report_["plan"][kSteps[step].name] = KeysToJson(shown[step]);
      if (json_ || (counts[step] == 0 && step > 0)) continue;
      fmt::print("  {} {}{}{}{}\n", CountText(counts[step], "key", "keys"), kSteps[step].text,
                 counts[step] > 0 ? ": " : "", KeysText(shown[step]),
                 counts[step] > kKeysShown ? ", ..." : "");
    }
    if (!json_) PrintCautions(plan, counts[Raw(RestorePlan::Step::kDelete)] > 0);
    // The report comes only at the end.
    if (report_.contains("undo_at")) fmt::print(json_ ? stderr : stdout, "{}\n", UndoText());
    // So that even a run that is killed has said it.
    std::ignore = std::fflush(stdout);
  }

  void PrintCautions(const RestorePlan& plan, bool deletes) const {
    if (plan.unchanged > 0) {
      fmt::print("  {} written since, but already as then\n",
                 CountText(plan.unchanged, "key", "keys"));
    }
    if (!plan.filter.Covers(filter_)) {
      fmt::print(
          "A filtered copy held only the keys that start with one of {}. All others stay as they "
          "are.\n",
          KeysText(plan.filter.prefixes));
    }
    if (deletes) {
      fmt::print(
          "Warning: if it deletes an idempotency key, a repeat of that request will run again.\n");
    }
    if (plan.straddling > 0) {
      fmt::print(
          "Warning: {} also changed keys outside the prefixes, and will be undone only in part.\n",
          CountText(plan.straddling, "write", "writes"));
    } else if (!plan.filter.Keeps("")) {
      fmt::print(
          "Keys outside the prefixes keep their later values, and may not agree with these.\n");
    }
  }

  std::string UndoText() const {
    return "To undo this restore, run it again with --at " + report_["undo_at"].get<std::string>();
  }

  void ShowResult(const Restored& restored, bool only_planned) {
    if (json_) {
      report_.update({{"dry_run", only_planned},
                      {"restored", restored.written},
                      {"skipped", KeysToJson(restored.skipped)},
                      {"partly_written", KeysToJson(restored.torn)},
                      {"without_past", KeysToJson(restored.without_past)}});
      return fmt::print("{}\n", report_.dump());
    }
    if (only_planned) return;
    for (const Bytes& key : restored.skipped) {
      fmt::print("Skipped {}, which changed meanwhile.\n", KeysText({&key, 1}));
    }
    for (const Bytes& key : restored.without_past) {
      fmt::print("Skipped {}, which was only partly restored at that time.\n", KeysText({&key, 1}));
    }
    for (const Bytes& key : restored.torn) {
      fmt::print(
          "{} may be only partly restored, since it changed or its node failed meanwhile. Restore "
          "it again.\n",
          KeysText({&key, 1}));
    }
    fmt::print(
        "Restored {}, and skipped {}.\n", CountText(restored.written, "key", "keys"),
        CountText(restored.skipped.size() + restored.torn.size() + restored.without_past.size()));
  }

  std::string path_;
  OtherCluster source_;
  std::string at_;
  Filter filter_;
  bool json_ = false;
  bool dry_run_ = false;
  bool yes_ = false;
  std::unique_ptr<Progress> progress_;
  Json report_;
};

const RegisterVerb<RestoreVerb> kRestore(
    {.name = "restore",
     .summary = "Put keys back as they were at a past time, while mirroring goes on",
     .example = "harbor restore -c demo/primary.toml --from dr --at 10m --prefix acct: --dry-run\n"
                "harbor restore -c demo/primary.toml --from dr --at 2027-01-05T13:46:12Z --yes"});

}  // namespace
}  // namespace harbor
