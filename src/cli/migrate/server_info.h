#pragma once

// Single calls to a server of the source.

#include "cli/load/client.h"

namespace harbor::migrate {

constexpr Duration kSourcePatience = 30s;

// Yields the reply of a command that must succeed. An error that may pass is thrown as
// kUnavailable, and any other as kRefused.
load::Reply Demand(load::Client& client, const std::string& server, const load::Command& command);
// The same, but it tries again for a few seconds.
void Insist(load::Client& client, const std::string& server, const load::Command& command);

// A reply to INFO. Whatever it lacks reads as empty, or as 0.
class ServerInfo {
 public:
  ServerInfo() = default;
  explicit ServerInfo(const std::string& text);

  std::string Text(const std::string& name) const;
  int64_t Number(const std::string& name) const;
  // These two are for a line such as "db0:keys=3,expires=1".
  std::string Text(const std::string& name, const std::string& part) const;
  int64_t Number(const std::string& name, const std::string& part) const;
  std::vector<std::string> NamesFrom(std::string_view prefix) const;
  // The name of each listed replica's line, by its address.
  std::map<std::string, std::string> ReplicaLines() const;
  int64_t CallsOf(const std::string& command) const {
    return Number("cmdstat_" + command, "calls");
  }

 private:
  std::map<std::string, std::string> lines_;
};

// The number that starts there, or 0.
int64_t NumberAt(const std::string& text, size_t at = 0);

}  // namespace harbor::migrate
