#pragma once

#include "cli/verbs/admin.h"
#include "cli/verbs/verb.h"

namespace harbor {

// The file of cluster `name`: at `path`, or if that is empty, NAME.toml beside that of `own`.
Config LoadOtherConfig(const Config& own, const std::string& name, const std::string& path);

// The second cluster of a verb that changes or reads two. It takes that cluster's own file and
// operator certificate, since a peer's certificate may only ship.
class OtherCluster {
 public:
  // Adds the required `option NAME`, and --peer-config.
  void Declare(CLI::App& app, const std::string& option, const std::string& description);
  std::unique_ptr<Admin> Open(const Config& own) const;
  const std::string& name() const { return name_; }

 private:
  std::string name_;
  std::string path_;
};

}  // namespace harbor
