#include "cli/verb.h"

namespace harbor {

std::vector<KnownVerb>& KnownVerbs() {
  static std::vector<KnownVerb> verbs;
  return verbs;
}

void AddConfigOption(CLI::App& app, std::string& path) {
  app.add_option("-c,--config", path, "The cluster's TOML file")->required()->type_name("FILE");
}

void AddJsonFlag(CLI::App& app, bool& json) { app.add_flag("--json", json, "Report as JSON"); }

}  // namespace harbor
