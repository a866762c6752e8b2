#pragma once

#include <atomic>
#include <thread>

#include "cli/load/clock.h"
#include "cli/load/connection.h"
#include "cli/load/exposure.h"

namespace harbor::load {

struct Standby {
  std::vector<std::string> nodes;  // All of them, since any may commit a log's entries.
  Credentials credentials;
};

// Asks each node of a standby, on a thread of its own, when it committed which entries, and tells
// each log's Exposure in the time of the run.
class CommitWatcher {
 public:
  // The logs are those whose number leaves `part` when divided by `parts`. It sets `stop_run` if a
  // node refuses the question.
  CommitWatcher(Standby standby, uint32_t part, uint32_t parts, std::map<uint32_t, Exposure*> logs,
                Instant start, std::atomic<bool>& stop_run);
  ~CommitWatcher();

  // Waits for the news of the last moments. Throws if a node refused the question.
  void Finish();

 private:
  class NodeWatch;

  const Standby standby_;
  const uint32_t part_;
  const uint32_t parts_;
  const std::map<uint32_t, Exposure*> logs_;
  const Instant start_;
  const std::unique_ptr<boost::asio::io_context> io_;
  std::vector<std::unique_ptr<NodeWatch>> nodes_;
  std::optional<Error> refusal_;
  std::jthread thread_;
};

}  // namespace harbor::load
