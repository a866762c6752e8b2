#pragma once

#include <map>
#include <set>

#include "core/base/log_map.h"
#include "node/messages/core_options.h"
#include "testkit/fakes/memory_engine.h"
#include "testkit/world/rng.h"

namespace harbor::simulate {

struct SitePlan {
  std::string name;
  Code code;
  size_t nodes = 0;
  std::vector<std::string> ships_to;
  Filter filter;  // What the site keeps.
  // The failure domains of some nodes, by name. Any other is a domain of its own.
  std::map<std::string, std::string> domains;
  // The machines that some nodes share, by the node's name.
  std::map<std::string, std::string> machines;

  std::string NodeName(size_t number) const { return fmt::format("{}-{}", name, number); }
};

// The clusters of one run. The first site is the primary.
struct Plan {
  std::vector<SitePlan> sites;
  uint32_t logs = 1;  // The first ones.
  Splits splits;      // Every site has these children from its start.
  uint64_t ship_bytes_per_second = 0;
  size_t large_value_bytes = 12000;   // At most. One value in fifty is large.
  size_t every_value_bytes = 0;       // If set, all values have this size instead.
  bool compressible = false;          // Whether values are.
  double expiring_share = 0.2;        // Of writes, those whose keys expire soon.
  Duration first_compaction_delay{};  // For each engine, after a table's first extent.
  CoreOptions options;
  MemoryEngineOptions engine;
  double cold_share = 0;  // Of lookups, those that miss the caches.
  Duration longest_cold_read{};
  int cpu_percent = 0;          // Of a core, which each node seems to use.
  bool places_by_load = false;  // Each machine then seems to have one core.
  bool drills = false;          // Whether branches are made and dropped beside the story.
  bool encrypted = false;       // Whether each site has a ring of keys from its start.
  FormatLevel ceiling = FormatLevel::kNewest;  // Of the nodes at first, and so the sites' level.

  LogMap log_map() const { return {logs, splits}; }
};

enum class Topology : uint8_t { kAlone, kPair, kFanOut, kChain, kRing, kDiamond };

// Sites named "primary", "dr", "far" and "last", as many as the topology has. The primary keeps
// three copies; the others use `code`. Each has two nodes more than a stripe needs.
Plan MakePlan(Topology topology = Topology::kPair, Code code = {2, 2});

// A random topology and codes, with limits shrunk at random so that rare paths run often. In
// some pairs nothing ships yet, so that the standby can be seeded.
Plan DrawPlan(sim::Rng& rng);

// Gives the site a few more nodes, and puts all in random failure domains that can hold a stripe.
void DrawDomains(sim::Rng& rng, SitePlan& site);

// Makes each of the site's nodes a machine, and gives most of them further nodes.
void DrawMachines(sim::Rng& rng, SitePlan& site);

// How many blocks of a stripe some nodes may hold, given the domain of each.
size_t RoomIn(const std::multiset<std::string>& domains, Code code);

}  // namespace harbor::simulate
