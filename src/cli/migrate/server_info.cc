#include "cli/migrate/server_info.h"

#include <fmt/ranges.h>

#include <sstream>
#include <thread>

#include "cli/load/clock.h"

namespace harbor::migrate {

load::Reply Demand(load::Client& client, const std::string& server, const load::Command& command) {
  load::Reply reply = client.Call(server, command, kSourcePatience);
  if (!reply.IsError()) return reply;
  Fail(reply.MayPass() ? Fault::kUnavailable : Fault::kRefused, "{} answered {} with {}", server,
       fmt::join(command, " "), reply.Describe());
}

void Insist(load::Client& client, const std::string& server, const load::Command& command) {
  for (const Instant give_up = load::Now() + 5s;; std::this_thread::sleep_for(50ms)) {
    try {
      Demand(client, server, command);
      return;
    } catch (const Error&) {
      if (load::Now() > give_up) throw;
    }
  }
}

ServerInfo::ServerInfo(const std::string& text) {
  std::istringstream lines(text);
  for (std::string line; getline(lines >> std::ws, line, '\r');) {
    const size_t colon = line.find(':');
    if (colon != std::string::npos) lines_[line.substr(0, colon)] = line.substr(colon + 1);
  }
}

std::string ServerInfo::Text(const std::string& name) const {
  const auto line = lines_.find(name);
  return line == lines_.end() ? "" : line->second;
}

std::string ServerInfo::Text(const std::string& name, const std::string& part) const {
  std::istringstream parts(Text(name));
  for (std::string one; getline(parts, one, ',');) {
    if (one.starts_with(part + "=")) return one.substr(part.size() + 1);
  }
  return "";
}

int64_t ServerInfo::Number(const std::string& name) const { return NumberAt(Text(name)); }

int64_t ServerInfo::Number(const std::string& name, const std::string& part) const {
  return NumberAt(Text(name, part));
}

std::vector<std::string> ServerInfo::NamesFrom(std::string_view prefix) const {
  std::vector<std::string> names;
  for (const auto& [name, value] : lines_) {
    if (name.starts_with(prefix)) names.push_back(name);
  }
  return names;
}

std::map<std::string, std::string> ServerInfo::ReplicaLines() const {
  std::map<std::string, std::string> found;
  for (const std::string& line : NamesFrom("slave")) {
    // A tool that only takes a copy has no port.
    if (Number(line, "port") != 0) found[Text(line, "ip") + ":" + Text(line, "port")] = line;
  }
  return found;
}

int64_t NumberAt(const std::string& text, size_t at) {
  return std::strtoll(text.c_str() + at, nullptr, 10);
}

}  // namespace harbor::migrate
