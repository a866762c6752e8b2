#include "cli/verbs/verb.h"

#include <cerrno>
#include <cmath>
#include <cstdlib>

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

}  // namespace

std::vector<KnownVerb>& KnownVerbs() {
  static std::vector<KnownVerb> verbs;
  return verbs;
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
