#include "cli/other_cluster.h"

#include "config/units.h"

namespace harbor {

void OtherCluster::Declare(CLI::App& app, const std::string& option,
                           const std::string& description) {
  app.add_option(option, name_, description)->type_name("NAME")->required();
  app.add_option("--peer-config", path_, "That cluster's file (default: NAME.toml beside -c FILE)")
      ->type_name("FILE");
}

std::unique_ptr<Admin> OtherCluster::Open(const Config& own) const {
  const std::filesystem::path beside = own.path.parent_path() / (ParseName(name_) + ".toml");
  if (path_.empty() && !std::filesystem::exists(beside)) {
    Fail(Fault::kInvalid, "there is no {}; name the file of {} with --peer-config", beside.string(),
         name_);
  }
  auto other = std::make_unique<Admin>(path_.empty() ? beside.string() : path_);
  if (other->config().name() != name_) {
    Fail(Fault::kInvalid, "{} describes cluster {}, not {}", other->config().path.string(),
         other->config().name(), name_);
  }
  return other;
}

}  // namespace harbor
