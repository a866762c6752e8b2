#pragma once

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "cli/load/client.h"

namespace harbor::load {

struct SlotRange {
  uint32_t first = 0;
  uint32_t end = 0;
};

// Who serves each slot, as far as clients know. Thread-safe. A standalone server has all slots.
class Router {
 public:
  // Reads the map from the first server that answers. Throws if none does.
  Router(std::vector<std::string> servers, Credentials credentials);

  const Credentials& credentials() const { return credentials_; }
  // Harbor's logs, or another server's shards.
  const std::vector<SlotRange>& logs() const { return logs_; }
  bool is_harbor() const { return is_harbor_; }

  std::string Owner(uint32_t slot) const;
  // Whether the cluster counted the server as up when the map was last read again.
  bool IsUp(const std::string& server) const;
  // Learns from `reply`, and returns true, if it is a redirection.
  bool Follow(uint32_t slot, const Reply& reply);
  // Has the map read again soon, in the background.
  void Doubt();

 private:
  std::vector<SlotRange> ReadMap(Client& client, const std::string& server, Duration patience);
  // Yields whether the map may differ from the one that it last read.
  bool ReadWhoIsUp(Client& client, const std::string& server);
  void FindLogs(Client& client, const std::string& server);
  void RefreshWhenDoubted(std::stop_token stop);
  // Needs the mutex.
  size_t IndexOf(const std::string& server);

  const Credentials credentials_;
  std::vector<SlotRange> logs_;
  bool is_harbor_ = false;

  mutable std::mutex mutex_;
  std::vector<std::string> servers_;         // All that were ever named.
  std::vector<uint32_t> owners_;             // By slot, an index into servers_.
  std::optional<std::set<std::string>> up_;  // Empty until it has been read.
  Bytes last_nodes_;                         // Their list, with their slots, as of the last map.
  bool doubted_ = false;
  std::condition_variable_any wake_;
  std::jthread refresher_;
};

// Appends three characters that put `key`, which has no hash tag, into `slot`.
void SteerToSlot(Bytes& key, uint32_t slot);
Bytes KeyInSlot(Bytes prefix, uint32_t slot);

}  // namespace harbor::load
