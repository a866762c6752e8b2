#include "cli/verbs/other_cluster.h"

#include "front/config/units.h"

namespace harbor {

void OtherCluster::Declare(CLI::App& app, const std::string& option,
                           const std::string& description) {
  app.add_option(option, name_, description)->type_name("NAME")->required();
  app.add_option("--peer-config", path_, "That cluster's file (default: NAME.toml beside -c FILE)")
      ->type_name("FILE");
}

Config LoadOtherConfig(const Config& own, const std::string& name, const std::string& path) {
  const std::filesystem::path beside = own.path.parent_path() / (ParseName(name) + ".toml");
  if (path.empty() && !std::filesystem::exists(beside)) {
    Fail(Fault::kInvalid, "there is no {}; name the file of {} with --peer-config", beside.string(),
         name);
  }
  Config other = LoadConfig(path.empty() ? beside.string() : path);
  if (other.name() != name) {
    Fail(Fault::kInvalid, "{} describes cluster {}, not {}", other.path.string(), other.name(),
         name);
  }
  return other;
}

std::unique_ptr<Admin> OtherCluster::Open(const Config& own) const {
  return std::make_unique<Admin>(LoadOtherConfig(own, name_, path_).path);
}

}  // namespace harbor
