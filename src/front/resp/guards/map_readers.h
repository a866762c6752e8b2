#pragma once

#include <set>
#include <unordered_map>

#include "log/owner/served_log.h"

namespace harbor::resp {

// What a node last did for one sender.
struct LastVisits {
  std::optional<uint64_t> map_age_ms;
  std::set<NodeId> owners;  // In that slot map.
  std::optional<uint64_t> scan_age_ms;
  uint64_t span_ms = 0;  // How far back it remembers.
  HARBOR_FIELDS(map_age_ms, owners, scan_age_ms, span_ms);
};

// A client scans the nodes that its slot map names. Nodes hand out the maps, so together they know
// the newest that a user and host can have.
class MapReaders {
 public:
  using Ask = std::function<Task<LastVisits>(NodeId, uint64_t sender)>;
  enum class Verdict : uint8_t {
    kSound,
    kMayBeOvertaken,  // It is given once for each move.
    kLacksOwner,
  };

  explicit MapReaders(LogRouter& router) : router_(router) {}

  // Until then, every map passes.
  void Connect(Ask ask) { ask_ = std::move(ask); }
  void NoteNewView() { owners_.reset(); }
  // A log has left this node.
  void NoteMove() { last_move_ = Now(); }
  void NoteRead(uint64_t sender);
  // Of a map that another site handed out.
  void NoteRead(uint64_t sender, std::set<NodeId> owners);
  LastVisits VisitsOf(uint64_t sender) const;
  // For a `SCAN 0`. Unless it `knows_past`, this node cannot tell which scans it had before its
  // start.
  Task<Verdict> Judge(uint64_t sender, bool knows_past);

 private:
  using Owners = std::shared_ptr<const std::set<NodeId>>;
  struct Reader {
    Owners owners;  // Null if it has read no map here.
    Instant read_at;
    std::optional<Instant> scanned_at;
    // The moves since which it has been warned, and found to lack no owner.
    std::optional<Instant> warned_of;
    std::optional<Instant> cleared_of;
  };

  Reader& ReaderOf(uint64_t sender);
  const Owners& PresentOwners();
  // Yields false if a live node did not answer.
  Task<bool> AskAll(uint64_t sender, std::map<NodeId, LastVisits>& visits);

  LogRouter& router_;
  Ask ask_;
  Owners owners_;
  std::unordered_map<uint64_t, Reader> readers_;
  const Instant started_ = Now();
  Instant last_move_ = started_;  // The last process lost its logs.
};

}  // namespace harbor::resp
