#pragma once

// The members of a cluster, and their duties. Only etcd decides those, but each node keeps a copy
// on its disk, for `harbor recover`.

#include "cluster/members/site/cluster.h"
#include "core/runtime/disk.h"

namespace harbor {

struct Roster {
  ClusterId cluster{};
  uint32_t generation = 0;
  MetaStore::Revision revision = 0;
  std::vector<Member> members;

  HARBOR_FIELDS(cluster, generation, revision, members);
};

Roster RosterOf(const View& view);
// All that two rosters of one cluster know.
Roster Merged(Roster one, Roster other);

// Answered even by a node that cannot join.
struct GetRoster {
  static constexpr std::string_view kMethod = "node.roster";
  using Reply = Roster;
  HARBOR_FIELDS();
};

// Most nodes have rosters that are alike, and `recover` reads only the latest of each kind.
struct RosterDigest {
  ClusterId cluster{};
  uint32_t generation = 0;
  MetaStore::Revision revision = 0;
  uint64_t gist = 0;  // A hash of what `recover` needs.
  HARBOR_FIELDS(cluster, generation, revision, gist);
};

RosterDigest DigestOf(const Roster& roster);

// Answered even by a node that cannot join.
struct GetRosterDigest {
  static constexpr std::string_view kMethod = "node.roster_digest";
  using Reply = RosterDigest;
  HARBOR_FIELDS();
};

class RosterKeeper {
 public:
  RosterKeeper(Cluster& cluster, std::shared_ptr<Disk> disk)
      : cluster_(cluster), disk_(std::move(disk)) {}

  // A file that is missing or damaged counts as knowing nothing.
  Task<> Load();
  Task<> Run();
  // What the view and the disk know.
  Roster Latest() const;

 private:
  Cluster& cluster_;
  std::shared_ptr<Disk> disk_;
  Roster saved_;
};

}  // namespace harbor
