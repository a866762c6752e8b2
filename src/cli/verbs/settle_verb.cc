#include "cli/verbs/admin.h"
#include "cli/verbs/verb.h"
#include "front/config/units.h"
#include "front/status/clock_advice.h"
#include "front/status/words.h"
#include "node/log_messages.h"

namespace harbor {
namespace {

class SettleOutage : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("--outage", outage_,
                   "How long the site was off in all, such as 12min, if its dates do not tell. "
                   "If you are unsure, give too little");
    app.add_flag("--yes", yes_, "Confirm: keys whose deadlines fell in that time expire for good");
  }

  int Run() override {
    std::optional<int64_t> outage_ms;
    if (outage_) outage_ms = ParseDuration(*outage_) / 1ms;
    Admin admin(path_);
    const std::vector<LogStatus> logs = LogsWithGaps(admin);
    if (logs.empty()) {
      fmt::print("No log has an outage to settle.\n");
      return kExitSuccess;
    }
    Describe(logs, outage_ms);
    if (!yes_) Fail(Fault::kRefused, "nothing was changed; confirm that length with --yes");

    const auto settle = [&](size_t i) {
      return admin.CallOwner(SettleGaps{logs[i].id, logs[i].open_gaps.value().spell, outage_ms});
    };
    size_t settled = 0;
    for (const auto& outcome : admin.Run(Admin::ForEach<Empty>("settle", logs.size(), settle))) {
      settled += outcome.ok();
      if (!outcome.ok()) fmt::print(stderr, "{}\n", outcome.error().what());
    }
    fmt::print("Settled {} of {}.\n", settled, CountText(logs.size(), "log", "logs"));
    return settled == logs.size() ? kExitSuccess : kExitFailure;
  }

 private:
  static std::vector<LogStatus> LogsWithGaps(Admin& admin) {
    std::vector<LogStatus> logs = admin.Run(admin.site().HeldLogs());
    const Settings& settings = admin.view().settings;
    if (!settings.TakesWrites()) {
      Fail(Fault::kRefused, "{} is not the primary, and only that settles an outage",
           settings.name);
    }
    const auto is_open = [&](const LogStatus& log) {
      return log.open && Raw(log.id) < settings.logs;
    };
    if (std::cmp_less(std::ranges::count_if(logs, is_open), settings.logs)) {
      Fail(Fault::kUnavailable, "not every log is open; see `harbor status`");
    }
    std::erase_if(logs, [](const LogStatus& log) { return !log.open_gaps; });
    return logs;
  }

  static void Describe(const std::vector<LogStatus>& logs, std::optional<int64_t> outage_ms) {
    const auto by_date = [](const LogStatus& log) { return log.open_gaps.value().by_date_ms; };
    const OpenGaps longest = std::ranges::max(logs, {}, by_date).open_gaps.value();
    fmt::print("{} {}.\n", CountText(logs.size(), "log has", "logs have"), GapsText(longest));
    if (outage_ms) {
      fmt::print("The outage will count as {}.\n", SpanText(*outage_ms));
    } else {
      fmt::print("It will count as the dates say. If they are ahead, keys will expire early.\n");
    }
  }

  std::string path_;
  std::optional<std::string> outage_;
  bool yes_ = false;
};

const RegisterVerb<SettleOutage> kSettleOutage(
    {.name = "settle-outage",
     .summary = "Say how long an outage lasted that no peer has measured, so that expiry is exact",
     .example = "harbor settle-outage -c demo/primary.toml --yes\n"
                "harbor settle-outage -c demo/primary.toml --outage 12min --yes"});

}  // namespace
}  // namespace harbor
