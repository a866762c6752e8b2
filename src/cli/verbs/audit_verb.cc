#include <algorithm>

#include "cli/verbs/admin.h"
#include "cli/verbs/past_time.h"
#include "cli/verbs/verb.h"
#include "cluster/members/records/audit_trail.h"

namespace harbor {
namespace {

// The first event of each run, with the result of its last.
AuditTrail RunsIn(const AuditTrail& trail) {
  AuditTrail runs;
  for (const AuditEvent& event : trail) {
    const auto run = std::ranges::find(runs, event.run, &AuditEvent::run);
    if (run == runs.end()) {
      runs.push_back(event);
    } else if (!event.result.empty()) {
      run->result = event.result;
    }
  }
  return runs;
}

void PrintTable(const AuditTrail& runs) {
  if (runs.empty()) return fmt::print("No command has been recorded.\n");
  size_t width = std::string_view("operator").size();
  for (const AuditEvent& run : runs) {
    width = std::max(width, run.operator_name.size());
  }
  constexpr std::string_view kRow = "{:<24}  {:<{}}  {:<16}  {:<10}  {}\n";
  fmt::print(kRow, "time", "operator", width, "certificate", "result", "command");
  for (const AuditEvent& run : runs) {
    fmt::print(kRow, Rfc3339Text(run.time_ms), run.operator_name, width, run.certificate,
               run.result.empty() ? "unfinished" : run.result, run.command);
  }
}

class Audit : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
  }

  int Run() override {
    Admin admin(path_);
    const AuditTrail trail = TrailIn(admin.Run(admin.meta().Read(std::string(kAuditPrefix))));
    if (!json_) {
      PrintTable(RunsIn(trail));
      return kExitSuccess;
    }
    for (const AuditEvent& event : trail) {
      fmt::print("{}\n", AuditJson(event));
    }
    return kExitSuccess;
  }

 private:
  std::string path_;
  bool json_ = false;
};

const RegisterVerb<Audit> kAudit(
    {.name = "audit",
     .summary = "List the commands that changed the cluster: when, by whom, and with what result",
     .example = "harbor audit -c demo/dr.toml"});

}  // namespace
}  // namespace harbor
