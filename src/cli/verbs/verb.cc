#include "cli/verbs/verb.h"

#include <cerrno>
#include <cmath>
#include <cstdlib>

#include "cli/verbs/admin.h"
#include "cli/verbs/audited_run.h"

namespace harbor {
namespace {

std::string CheckFinite(const std::string& text) {
  return std::isfinite(std::strtod(text.c_str(), nullptr)) ? "" : text + " is not a finite number";
}

std::string CheckUnsigned(const std::string& text) {
  errno = 0;
  std::ignore = std::strtoull(text.c_str(), nullptr, 0);
  return errno != ERANGE && text.find('-') == std::string::npos
             ? ""
             : text + " is negative or too large";
}

Result<int> RunOrCatch(Verb& verb) {
  try {
    return verb.Run();
  } catch (const Error& error) {
    return error;
  } catch (const std::system_error& error) {
    return Error(Fault::kIo, error.what());
  }
}

int RunAndRecord(const KnownVerb& known, const Invocation& invocation) {
  std::optional<AuditedRun> audited;
  if (IsAudited(known.help.name, invocation)) audited.emplace(invocation);
  Result<int> outcome = RunOrCatch(*known.verb);
  if (!outcome.ok()) fmt::print(stderr, "harbor {}: {}\n", known.help.name, outcome.error().what());
  if (audited) audited->End(outcome);
  if (outcome.ok()) return *outcome;
  return outcome.Is(Fault::kInvalid) ? kExitUsage : kExitFailure;
}

}  // namespace

std::vector<KnownVerb>& KnownVerbs() {
  static std::vector<KnownVerb> verbs;
  return verbs;
}

int RunVerb(const KnownVerb& known, const Invocation& invocation) {
  const int exit_code = RunAndRecord(known, invocation);
  EndMainLoop();
  return exit_code;
}

void AddConfigOption(CLI::App& app, std::string& path) {
  app.add_option("-c,--config", path, "The cluster's TOML file")->required()->type_name("FILE");
}

void AddJsonFlag(CLI::App& app, bool& json) { app.add_flag("--json", json, "Report as JSON"); }

void RefuseFalseNumbers(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    if (option->get_type_name().starts_with("FLOAT")) option->check(CheckFinite);
    if (option->get_type_name().starts_with("UINT")) option->check(CheckUnsigned);
  }
  for (CLI::App* part : app.get_subcommands({})) {
    RefuseFalseNumbers(*part);
  }
}

}  // namespace harbor
