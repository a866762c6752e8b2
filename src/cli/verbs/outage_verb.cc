#include "cli/verbs/admin.h"
#include "cli/verbs/verb.h"
#include "cluster/members/records/levels.h"
#include "front/config/units.h"
#include "front/status/words.h"
#include "node/messages/log_messages.h"

namespace harbor {
namespace {

class Outage : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("--at-most", at_most_,
                   "The longest that the site can have been off, such as 12min. With too little, "
                   "keys are served late")
        ->required();
    app.add_option("--last", last_, "Bound each of so many of the latest outages")
        ->check(CLI::Range(size_t{1}, Gaps::kMostRemembered))
        ->capture_default_str();
    app.add_option("--branch", branch_, "Bound this branch's outage instead of the cluster's");
  }

  int Run() override {
    const int64_t at_most_ms = ParseDuration(at_most_) / 1ms;
    Admin admin(path_);
    admin.Run(admin.Refresh());
    const std::vector<LogId> logs = Logs(admin.view());
    // A node of 0.4.1 would only say that it does not know the request.
    RequireLevel(admin.view().settings, FormatLevel::kContinuity);
    const auto bound = [&](size_t i) {
      return admin.CallOwner(BoundGaps{logs[i], last_, at_most_ms});
    };
    auto outcomes = admin.Run(Admin::ForEach<uint32_t>("outage", logs.size(), bound));
    const size_t bounded =
        std::ranges::count_if(outcomes, [](auto& outcome) { return outcome.ok() && *outcome > 0; });
    if (bounded > 0) {
      fmt::print("In {}, {} at most {}.\n", CountText(bounded, "log", "logs"),
                 last_ == 1 ? "the last outage counts as"
                            : fmt::format("each of the last {} outages counts as", last_),
                 SpanText(at_most_ms));
    }
    for (auto& outcome : outcomes) {
      if (!outcome.ok()) throw outcome.error();
    }
    if (bounded == 0) fmt::print("Nothing was changed: no such outage is unmeasured.\n");
    return kExitSuccess;
  }

 private:
  std::vector<LogId> Logs(const View& view) const {
    const Settings& settings = view.settings;
    const Branch* branch = branch_ ? settings.branches.Named(*branch_) : nullptr;
    if (branch_ && branch == nullptr) {
      Fail(Fault::kNotFound, "{} has no branch named {}", settings.name, *branch_);
    }
    if (!branch_ && !settings.TakesWrites()) {
      Fail(Fault::kRefused, "{} is not the primary, and only that bounds an outage", settings.name);
    }
    std::vector<LogId> logs(view.log_count());
    for (uint32_t log = 0; log < view.log_count(); ++log) {
      logs[log] = branch != nullptr ? branch->LogFor(LogId{log}) : LogId{log};
    }
    return logs;
  }

  std::string path_;
  std::string at_most_;
  uint32_t last_ = 1;
  std::optional<std::string> branch_;
};

const RegisterVerb<Outage> kOutage(
    {.name = "outage",
     .summary = "Bound an outage that no peer has measured, if wrong clocks make keys give errors",
     .example = "harbor outage -c demo/primary.toml --at-most 12min"});

}  // namespace
}  // namespace harbor
