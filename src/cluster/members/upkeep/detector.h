#pragma once

#include <array>

#include "cluster/members/site/cluster.h"
#include "cluster/members/upkeep/detector_options.h"
#include "cluster/members/upkeep/hail.h"
#include "cluster/members/upkeep/pulse.h"

namespace harbor {

struct Pong {
  uint32_t generation = 0;  // That the node has joined.
  bool saturated = false;   // It has more work than it can do, and may stall without warning.
  Bytes echo;
  // It answers, but can serve none of its logs, and perhaps cannot tell etcd. Mark it down.
  Added<bool> resigns;
  HARBOR_FIELDS(generation, saturated, echo, resigns);
};

struct Ping {
  static constexpr std::string_view kMethod = "cluster.ping";
  using Reply = Pong;

  // The answer waits this long. A ping is then always under way, and fails the moment a node dies.
  uint32_t hold_ms = 0;
  NodeId watcher{};  // Set by one.
  Bytes echo;        // Comes back.
  HARBOR_FIELDS(hold_ms, watcher, echo);
};

struct Testimony {
  bool reached = false;
  int64_t noise_us =
      0;  // How late the witness, or most of those that it watches, have lately been.
  HARBOR_FIELDS(reached, noise_us);
};

// Asks for a second opinion on a silent node.
struct Witness {
  static constexpr std::string_view kMethod = "cluster.witness";
  using Reply = Testimony;

  NodeId node{};
  HARBOR_FIELDS(node);
};

// From another thread of a node whose loop is too busy to answer pings.
struct StillWorking {
  static constexpr std::string_view kMethod = "cluster.still_working";
  using Reply = Empty;

  NodeId node{};
  HARBOR_FIELDS(node);
};

// Keeps each member's `up` current. Every node pings the next few in id order and marks them down
// in etcd, so a killed node is noticed without waiting out a lease. Silence is judged against how
// late other nodes are. Being wrong costs only time.
class Detector {
 public:
  Detector(Cluster& cluster, const Pulse& pulse, DetectorOptions options)
      : cluster_(cluster), pulse_(pulse), options_(options) {}

  // Ends on meeting a node of a later generation.
  Task<> Run();
  Task<Pong> Answer(Ping ping, bool saturated);
  // This node opens no more logs. It resigns if etcd names it for one, and never disputes that.
  void NoteLeft() { has_left_ = true; }
  void NoteWorking(NodeId node);
  // The nodes that ping this one.
  static std::vector<NodeId> Watchers(const Cluster& cluster);
  Task<Testimony> Testify(Witness request);
  // How late the latest pings of most watched nodes were, or are.
  Duration lateness() const;

 private:
  static constexpr size_t kWatched = 3;

  struct Watched {
    NodeId node{};  // 0 if there are too few.
    Instant due = kNever;
    Duration lateness{};
    RecentPeak peak;
    bool saturated = false;
    Instant works_until{};
  };

  const Member& Self() const { return *cluster_.view().Find(cluster_.self()); }
  Duration least_silence() const { return options_.silence_limit / 5; }
  Duration longest_silence() const { return 4 * options_.silence_limit; }
  // The last two thirds of the least silence are spent on asking witnesses.
  Duration round() const { return 2 * least_silence() / 3; }
  Duration Noise() const;
  Duration HoldFor(NodeId node, size_t place) const;

  Task<> WatchSuccessor(size_t place);
  // Yields the node's answer, or nothing if it is to be marked down.
  Task<std::optional<Pong>> Probe(Watched& watched, Duration hold);
  Task<> KeepPinging(NodeId node, Gather<Pong>& pings, std::optional<Pong>& pong);
  Task<> OutlastPatience(const Watched& watched);
  Task<Duration> PatienceOfWitnesses(NodeId node);
  std::vector<NodeId> WatchersSince(Instant time) const;
  Task<> WatchOwnCalls();
  // False at once if it has had an answer within `silence`.
  Task<bool> CannotCallOut(Duration silence);
  bool is_mute() const { return found_mute_at_ > last_pong_; }
  Task<> MarkDown(Member seen);
  Task<> DisputeBeingDown();
  Task<bool> MayReturn();
  Task<bool> ReachesOthers();

  Cluster& cluster_;
  const Pulse& pulse_;
  DetectorOptions options_;
  std::array<Watched, kWatched> watched_;
  Hail hail_{cluster_, 2 * longest_silence()};
  Instant last_pong_{};
  Instant found_mute_at_{};  // Unable to call out. Forgotten once it is marked down.
  bool has_left_ = false;
  std::map<NodeId, Instant> last_pings_;  // Of this node, by each watcher.
};

}  // namespace harbor
