#pragma once

// What a census asks of every node, and what comes back.

#include "cluster/members/site/etcd_memory.h"
#include "core/erasure/stripe.h"

namespace harbor {

// Asks for the copies that a directory with this last extent cannot account for.
struct CopiesBeyond {
  CopyId last_extent;
  uint32_t before_generation = 0;  // Later generations descend from that directory.

  auto operator<=>(const CopiesBeyond&) const = default;
  HARBOR_FIELDS(last_extent, before_generation);
};

struct Questions {
  std::vector<LogId> directories_of;  // In order.
  std::vector<CopiesBeyond> beyond;   // In order. Only these take a node's disk.
  bool patient = false;               // Waits for slow nodes too.

  void Add(const Questions& more);
  bool AreAbout(LogId log) const;
  HARBOR_FIELDS(directories_of, beyond, patient);
};

// The answers of some nodes. A node is either here with all of its answer, or is silent.
struct Tally {
  struct Heard {
    NodeId node{};
    Incarnation incarnation{};
    HARBOR_FIELDS(node, incarnation);
  };
  struct Copy {
    NodeId node{};
    CopyId id;
    HARBOR_FIELDS(node, id);
  };

  std::vector<Heard> heard;  // In order.
  std::vector<Copy> copies;
  PooledMemories memories;

  // `more` is of other nodes.
  void Add(Tally more);
  // Without the copies of other logs.
  Tally For(const Questions& questions) const;
  // Nothing if the node is silent.
  std::optional<Incarnation> IncarnationOf(NodeId node) const;
  HARBOR_FIELDS(heard, copies, memories);
};

// A node to be asked. Any process of it may answer, since etcd may not know the one that runs.
struct Seat {
  NodeId node{};
  Address address;
  Incarnation awaited{};  // The process that is known to be well. If 0, it gets only a moment.
  HARBOR_FIELDS(node, address, awaited);
};

// Up the tree: asks for a round that begins after this arrives.
struct JoinCensus {
  static constexpr std::string_view kMethod = "census.join";
  using Reply = Tally;

  Questions questions;
  HARBOR_FIELDS(questions);
};

// Down the tree: asks the callee to hear these nodes, of which it is one.
struct RelayCensus {
  static constexpr std::string_view kMethod = "census.relay";
  using Reply = Tally;

  ClusterId cluster{};
  Questions questions;
  std::vector<Seat> seats;
  HARBOR_FIELDS(cluster, questions, seats);
};

// One node's directories and memory of etcd. Uses no disk, and is answered even before joining.
struct AnswerCensus {
  static constexpr std::string_view kMethod = "census.answer";
  using Reply = Tally;

  std::vector<LogId> directories_of;
  HARBOR_FIELDS(directories_of);
};

// Of tables it names only the latest, which shows as much as all. Leaves out the logs that it
// cannot list within kListingTime.
struct ListCopiesBeyond {
  static constexpr std::string_view kMethod = "census.beyond";
  static constexpr Duration kListingTime = 5s;
  using Reply = std::vector<CopyId>;

  std::vector<CopiesBeyond> beyond;
  HARBOR_FIELDS(beyond);
};

}  // namespace harbor
