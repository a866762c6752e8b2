#pragma once

#include <deque>

#include "blocks/block_store.h"
#include "cluster/cluster.h"

namespace harbor {

// Yields the longest commit wait, in microseconds, that `count` of the node's `latest` samples have
// reached. Empty if it has too few.
struct GetCommitWait {
  static constexpr std::string_view kMethod = "node.commit_wait";
  using Reply = std::optional<int64_t>;

  uint32_t count = 0;
  uint32_t latest = 0;
  HARBOR_FIELDS(count, latest);
};

// Yields ProbeDisk's time in microseconds.
struct GetProbeTime {
  static constexpr std::string_view kMethod = "node.probe";
  using Reply = int64_t;
  HARBOR_FIELDS();
};

// Decides whether this node's disk is slow. It is judged against other nodes' disks, so that an
// overload of all is no alarm. While commits are quick it sends no messages.
class DiskWatch {
 public:
  DiskWatch(Cluster& cluster, BlockStore& store, std::shared_ptr<Disk> disk, Duration slow_wait)
      : cluster_(cluster), store_(store), disk_(std::move(disk)), slow_wait_(slow_wait) {}

  // Starts watching, and answering other nodes. The view must be filled.
  void Start(RpcServer& server);
  bool slow() const { return slow_; }

 private:
  struct Sample {
    Instant taken;
    Duration longest_wait;
  };

  Task<> TakeSamples();
  std::optional<Duration> WaitOf(GetCommitWait question) const;
  std::vector<NodeId> DrawFellows(size_t count) const;
  Task<Duration> FellowsWait(GetCommitWait question);
  Task<> Judge();
  Task<> AwaitSlowness();
  Task<> AwaitRecovery();
  Task<bool> PassesProbe();
  Task<Duration> Probe();

  Task<GetCommitWait::Reply> AnswerWait(GetCommitWait question);
  Task<GetProbeTime::Reply> AnswerProbe();

  Cluster& cluster_;
  BlockStore& store_;
  std::shared_ptr<Disk> disk_;
  Duration slow_wait_;
  std::deque<Sample> samples_;  // Newest first.
  Signal waited_long_;
  Mutex probing_;
  bool slow_ = false;
  Scope scope_;
};

}  // namespace harbor
