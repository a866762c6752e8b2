#pragma once

#include <deque>

#include "core/runtime/shared_rounds.h"
#include "log/owner/served_log.h"

namespace harbor::resp {

// The `SCAN 0`s that a node has had.
struct ScanHistory {
  struct Start {
    uint64_t scan = 0;  // A hash of its sender and its options.
    uint64_t age_ms = 0;
    bool refused = false;
    HARBOR_FIELDS(scan, age_ms, refused);
  };

  std::vector<Start> starts;
  uint64_t span_ms = 0;  // How far back it is complete.
  HARBOR_FIELDS(starts, span_ms);

  void Age(Duration by);
};

// A client scans the nodes one by one. If a log leaves this node after a scan has begun on another,
// and before it begins here, the scan is *overtaken*: it may never meet that log. This finds such
// scans, on whichever connection they come, as the starts that another node has seen more than
// this.
class BegunScans {
 public:
  // Yields the histories that the node keeps for nodes without logs, and unless it is this node,
  // its own.
  using Ask = std::function<Task<std::vector<ScanHistory>>(NodeId)>;

  static constexpr Duration kLongestScan = 1h;

  explicit BegunScans(LogRouter& router) : router_(router) {}

  // Until then, no scan counts as overtaken.
  void Connect(Ask ask) { ask_ = std::move(ask); }
  ScanHistory History() const;
  // Takes up the history of this node's last process. Of several copies, the latest counts.
  void Inherit(const ScanHistory& earlier);
  // These are of its history.
  bool knows_past() const { return complete_since_ < started_; }
  uint64_t changes() const { return changes_; }
  Signal& changed() { return changed_; }

  // A log has left, and scans that begin before `known_at` may not know of that.
  void NoteMove(Instant known_at);
  // Asks the other owners, if that is yet to be done since the last move, or the scan seems
  // overtaken.
  Task<> Count(uint64_t scan);
  // True also while an owner has not answered.
  bool MayBeOvertaken(uint64_t scan) const;
  void NoteStart(uint64_t scan, bool refused);

 private:
  enum class Kind : uint8_t { kElsewhere, kAnswered, kRefused };
  struct Start {
    Instant at;
    Kind kind;
    uint64_t scan;

    auto operator<=>(const Start&) const = default;
  };

  void NoteChange();
  Task<> AskOwners();
  std::map<uint64_t, int> Unmatched(const ScanHistory& other, Instant asked_at, Instant move) const;

  LogRouter& router_;
  Ask ask_;
  std::deque<Start> starts_;
  uint64_t changes_ = 0;
  Signal changed_;
  const Instant started_ = Now();
  Instant complete_since_ = started_;
  Instant last_move_ = started_;  // The last process lost its logs.
  bool is_counted_ = true;
  std::map<uint64_t, int> overtaken_;  // How many of each.
  SharedRounds rounds_{[this] { return AskOwners(); }};
};

}  // namespace harbor::resp
