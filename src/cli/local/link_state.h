#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

namespace harbor {

// The link's conditions and counters: a small file that the shaper and `harbor link` both map. So a
// change holds from the moment it is stored, and everything outlasts a restart.
struct LinkState {
  enum Direction : uint8_t { kToDr, kToPrimary };

  // The connections to one node take longer.
  struct SlowPath {
    std::atomic<uint64_t> node_port;
    std::atomic<uint64_t> extra_round_trip_us;
  };

  std::atomic<uint64_t> version;
  std::atomic<uint64_t> round_trip_us;
  std::atomic<uint64_t> bytes_per_second;  // In each direction; 0 is no cap.
  std::atomic<uint64_t> cut;
  std::atomic<uint64_t> bytes_delivered[2];  // By direction.
  SlowPath slow_paths[2];                    // By the direction in which the node lies.
  // A cut of only one node's connections, of only one direction, or both.
  std::atomic<uint64_t> cut_node_port;  // 0 for all nodes.
  std::atomic<uint64_t> cut_directions[2];

  bool IsPartlyCut(Direction direction, uint16_t node_port) const;
  void SetMbit(double mbit);
  uint64_t RoundTripUs(uint16_t node_port) const;
  std::string Describe() const;
};

// Creates the file if it is missing.
std::shared_ptr<LinkState> MapLinkState(const std::filesystem::path& file);

}  // namespace harbor
