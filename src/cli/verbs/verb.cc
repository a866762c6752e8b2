#include "cli/verbs/verb.h"

#include <cerrno>
#include <cmath>
#include <cstdlib>

#include "cli/verbs/admin.h"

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

int RunOrPrintError(const KnownVerb& known) {
  try {
    return known.verb->Run();
  } catch (const Error& error) {
    fmt::print(stderr, "harbor {}: {}\n", known.help.name, error.what());
    return error.fault() == Fault::kInvalid ? kExitUsage : kExitFailure;
  } catch (const std::system_error& error) {
    fmt::print(stderr, "harbor {}: {}\n", known.help.name, error.what());
    return kExitFailure;
  }
}

}  // namespace

std::vector<KnownVerb>& KnownVerbs() {
  static std::vector<KnownVerb> verbs;
  return verbs;
}

int RunVerb(const KnownVerb& known) {
  const int exit_code = RunOrPrintError(known);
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
