#pragma once

#include <set>

#include "cli/migrate/server_info.h"

namespace harbor::migrate {

// Servers that know about a source, and may be out of the import's reach: replicas or Sentinels.
class Bystanders {
 public:
  explicit Bystanders(load::Credentials credentials) : credentials_(std::move(credentials)) {}

  // Asks them all at once, by address. An error reply is yielded as kRefused. One that has timed
  // out is given kTimeout at once from then on, since a cutover's pause has no time for it.
  std::map<std::string, Result<load::Reply>> Ask(
      const std::map<std::string, load::Command>& questions);
  void ForgetSilence() { silent_.clear(); }

 private:
  const load::Credentials credentials_;
  std::set<std::string> silent_;
};

}  // namespace harbor::migrate
