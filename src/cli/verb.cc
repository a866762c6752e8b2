#include "cli/verb.h"

#include <cmath>
#include <cstdlib>

namespace harbor {

std::vector<KnownVerb>& KnownVerbs() {
  static std::vector<KnownVerb> verbs;
  return verbs;
}

void AddConfigOption(CLI::App& app, std::string& path) {
  app.add_option("-c,--config", path, "The cluster's TOML file")->required()->type_name("FILE");
}

CLI::Validator Finite() {
  const auto check = [](const std::string& text) {
    return std::isfinite(std::strtod(text.c_str(), nullptr)) ? ""
                                                             : text + " is not a finite number";
  };
  return {check, ""};
}

void AddJsonFlag(CLI::App& app, bool& json) { app.add_flag("--json", json, "Report as JSON"); }

}  // namespace harbor
