#pragma once

// A node's record in etcd.

#include <map>

#include "core/base/fullness.h"
#include "core/base/level.h"
#include "core/runtime/rpc.h"

namespace harbor {

enum class Duty : uint8_t { kServing = 1, kDraining = 2, kEvicted = 3 };

// What makes a node slow.
enum class Symptom : uint8_t { kDisk = 1, kCpu = 2, kNetwork = 3 };

// Nodes of different ones refuse each other, and the earlier cannot read the later's records.
// It grows no more, since releases from 0.4.0 on differ only in their ceilings.
constexpr uint8_t kRelease = 4;

struct Member {
  std::string name;
  std::string domain;    // Its failure domain.
  Address address;       // For its own cluster.
  Address link_address;  // For other clusters.
  Address client_address;
  Address http_address;
  Incarnation incarnation{};
  bool up = false;
  WallMs since_ms = 0;    // When `up` last changed.
  bool stopping = false;  // Handing its logs over before it exits.
  Fullness fullness = Fullness::kRoomy;
  Duty duty = Duty::kServing;
  bool slow = false;                 // Much slower than the others, and so shunned.
  Symptom symptom = Symptom::kDisk;  // Why, while it is slow.
  bool warming = false;              // Has returned, and has not yet been seen to be quick.
  uint8_t release = 0;               // kRelease of the build that it last ran, or 0 before 0.3.0.
  uint32_t duty_changes = 0;  // Tells the later of two duties, even once etcd has been restored.
  uint32_t readmitted = 0;    // `duty_changes` when an empty disk last ended an eviction.
  bool left_no_directory = false;  // None that was in use when it was last evicted.
  Address dropped;                 // Keeps the place of a field that only 0.3.0 used.
  Empty bars_earlier_releases;     // 0.3.0 ignores a later `release`, but refuses one field more.
  // If set, the nodes that name it hold one block of a stripe between them. See domains.h.
  std::string machine;
  // Its logs write enough for a landing stream of its own. It decides only where batches go.
  bool busy = false;
  Headroom headroom = Headroom::kAmple;  // It decides only when history and branches give way.
  FormatLevel ceiling = FormatLevel::kUnknown;  // Of the build with which it last joined.
  // For each, the first revision of etcd at which it may have had another. See former_owners.h.
  Added<std::map<Address, int64_t>> former_client_addresses;

  NodeId id() const;
  void SetDuty(Duty to) { duty_changes += std::exchange(duty, to) != to ? 1 : 0; }
  void Readmit() {
    SetDuty(Duty::kServing);
    readmitted = duty_changes;
  }
  bool Full() const { return fullness >= Fullness::kFull; }
  bool Alive() const { return up && duty != Duty::kEvicted; }
  // Whether it can be given logs and new extents.
  bool TakesWork() const { return up && !stopping && duty == Duty::kServing; }
  // Whether it should be, while there is a choice.
  bool Fit() const { return TakesWork() && !slow && !warming; }
  HARBOR_FIELDS(name, domain, address, link_address, client_address, http_address, incarnation, up,
                since_ms, stopping, fullness, duty, slow, symptom, warming, release, duty_changes,
                readmitted, left_no_directory, dropped, bars_earlier_releases, machine, busy,
                headroom, ceiling, former_client_addresses);
};

NodeId NodeIdOf(std::string_view name);

}  // namespace harbor
