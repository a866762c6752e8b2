#include <unistd.h>

#include <iostream>

#include "cli/verbs/admin.h"
#include "cli/verbs/verb.h"
#include "front/status/json.h"
#include "front/status/key_advice.h"
#include "front/status/screen.h"

namespace harbor {
namespace {

constexpr Duration kWatchPeriod = 1s;
// A node whose ring does not fit its master key asks the key service each time.
constexpr Duration kRingsPeriod = 10s;
constexpr std::string_view kClearScreen = "\x1b[H\x1b[J";

class Status : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, config_path_);
    AddJsonFlag(app, json_);
    auto* watch = app.add_flag("--watch", watch_, "Report every second, until interrupted");
    app.add_flag("--check", check_, "Exit with 1 unless DR is current")->excludes(watch);
  }

  int Run() override {
    Admin admin(config_path_);
    if (watch_) admin.Run(Watch(admin));
    const Report report = admin.Run(Ask(admin));
    std::cout << Render(report);
    return check_ && !report.current ? kExitFailure : kExitSuccess;
  }

 private:
  Task<Report> Ask(Admin& admin) {
    std::vector<Address> addresses;
    for (const NodeConfig& node : admin.config().nodes) {
      addresses.push_back(node.address());
    }
    Survey survey = co_await SurveyFromOutside(admin.network(), admin.meta(), addresses);
    survey.listed = admin.config().core.listed_nodes;
    if (Now() >= rings_due_) {
      rings_ = co_await AskForRings(admin.network(), survey);
      rings_due_ = Now() + kRingsPeriod;
    }
    Report report = BuildReport(survey);
    AdviseOnRings(rings_, report);
    co_return report;
  }

  std::string Render(const Report& report) const {
    if (json_) return ReportJson(report) + "\n";
    return ReportScreen(report, terminal_ && std::getenv("NO_COLOR") == nullptr);
  }

  // Goes on through an outage, since that is when it is being watched.
  Task<> Watch(Admin& admin) {
    while (true) {
      const Instant next = Now() + kWatchPeriod;
      Result<Report> report = co_await Try(Ask(admin));
      if (!json_) std::cout << (terminal_ ? kClearScreen : "\n");
      if (report.ok()) std::cout << Render(*report);
      if (!std::cout.flush()) Fail(Fault::kIo, "cannot write to standard output");
      if (!report.ok()) std::cerr << report.error().what() << '\n';
      co_await SleepUntil(next);
    }
  }

  const bool terminal_ = isatty(STDOUT_FILENO);
  std::string config_path_;
  bool json_ = false;
  bool watch_ = false;
  bool check_ = false;
  NodeRings rings_;
  Instant rings_due_;
};

const RegisterVerb<Status> kStatus(
    {.name = "status",
     .summary = "Show whether DR is current, what is being repaired, and what to do",
     .example = "harbor status -c primary.toml --watch"});

}  // namespace
}  // namespace harbor
