#pragma once

#include "cluster/members/site/cluster.h"
#include "storage/blocks/messages.h"
#include "storage/stream/byte_window.h"
#include "storage/stream/extent.h"

namespace harbor {

// The reads of all of a node's rebuilds. They share a window, since a dozen helpers can send far
// faster than one node's link takes it.
class Intake {
 public:
  Intake(Cluster& cluster, std::function<bool()> busy)
      : cluster_(cluster), window_(std::move(busy)) {}

  // As ReadFromHolder, a piece at a time. Keeps `asked` at the time since which it has waited for
  // the holder: kNever while it waits its turn.
  Task<Bytes> Read(Holder holder, std::vector<ByteRange> ranges, Instant* asked = nullptr);
  ByteWindow& window() { return window_; }

  // A disk whose reads alone are slow is never shunned, and each rebuild would wait to find it out.
  // Only the last node is kept: going around one costs more reads, which is no cure if all are
  // slow.
  void NoteSlow(NodeId node);
  bool IsSlow(NodeId node) const;

 private:
  Task<Bytes> ReadPiece(Holder holder, std::vector<ByteRange> ranges, Instant* asked);

  Cluster& cluster_;
  ByteWindow window_;
  Duration usual_time_ = 100ms;  // For a piece.
  NodeId slow_node_{};
  Instant slow_until_{};
};

}  // namespace harbor
