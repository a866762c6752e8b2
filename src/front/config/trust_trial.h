#pragma once

#include "front/config/config.h"

namespace harbor {

// Lets two clusters trust each other, beside any that they trust under those names already, until
// it is known whether they may be peers. If neither call is made it stays so, to be deployed.
class TrustTrial {
 public:
  TrustTrial(Config one, Config other);

  // Ends the trust in the earlier bearers of their names.
  void Confirm() const;
  // Leaves both TLS folders as they were.
  void Withdraw() const;

 private:
  void Extend(const Config& config, const Config& peer);

  Config one_;
  Config other_;
  std::map<std::filesystem::path, std::optional<Bytes>> before_;
};

}  // namespace harbor
