#include "cli/migrate/write_gate.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace harbor::migrate {
namespace {

constexpr const char* kReplicas = "min-replicas-to-write";
constexpr const char* kTooMany = "1000000";
// While this is 0, the other has no effect.
constexpr const char* kLag = "min-replicas-max-lag";

constexpr const char* kRemedy =
    "use --follow alone, stop the source's writers yourself, and then press Ctrl-C";

bool Succeeds(load::Client& client, const std::string& shard, const load::Command& command) try {
  Demand(client, shard, command);
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace

WriteGate::WriteGate(Source& source) try : client_(source.router().credentials()) {
  if (source.is_harbor()) Fail(Fault::kRefused, "no client can stop a Harbor cluster's writes");
  for (const std::string& shard : source.shards()) {
    const Bytes replicas = Demand(client_, shard, {"CONFIG", "GET", kReplicas}).At(1).text;
    const Bytes lag = Demand(client_, shard, {"CONFIG", "GET", kLag}).At(1).text;
    Demand(client_, shard, {"CONFIG", "SET", kReplicas, replicas});
    Demand(client_, shard, {"CLIENT", "PAUSE", "0", "WRITE"});
    reopening_[shard] = {"CONFIG", "SET", kReplicas, replicas, kLag, lag};
  }
} catch (const Error& error) {
  if (error.fault() == Fault::kRefused)
    Fail(Fault::kRefused, "cannot cut over, since {}; {}", error.what(), kRemedy);
}

void WriteGate::Pause(Duration length) {
  for (const auto& [shard, command] : reopening_) {
    Demand(client_, shard, {"CLIENT", "PAUSE", std::to_string(length / 1ms), "WRITE"});
  }
}

void WriteGate::Close() {
  for (const auto& [shard, command] : reopening_) {
    Demand(client_, shard, {"CONFIG", "SET", kReplicas, kTooMany, kLag, "10"});
  }
}

void WriteGate::EndPause() {
  for (const auto& [shard, command] : reopening_) {
    Succeeds(client_, shard, {"CLIENT", "UNPAUSE"});
  }
}

bool WriteGate::Reopen() {
  bool all_did = true;
  for (const auto& [shard, command] : reopening_) {
    all_did = Succeeds(client_, shard, command) && all_did;
  }
  return all_did;
}

// If an earlier cutover closed the source, Reopen leaves it so.
std::string WriteGate::ReopeningCommand() const {
  load::Command command = reopening_.begin()->second;
  std::ranges::replace(command, Bytes(kTooMany), "0");
  return fmt::to_string(fmt::join(command, " "));
}

}  // namespace harbor::migrate
