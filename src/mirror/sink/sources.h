#pragma once

#include "core/runtime/poll.h"
#include "log/owner/open_log.h"
#include "mirror/sites/leading.h"
#include "mirror/wire/messages.h"

namespace harbor {

// The clusters that ship to one log, of which the primary comes first. See testkit/model/sites.pml.
//
// 1. While the primary ships here, no other source fills the log when it is empty. The primary
//    counts on this cluster for what it has confirmed, and a relay may be behind by any amount.
//    Nor does one go first after a `rejoin`, since it may hold the fork that was dropped.
// 2. The log's origin is the primary while this is its peer, and otherwise a source that ships.
class Sources {
 public:
  explicit Sources(OpenLog& open_log);

  void NoteCall(ClusterId id, Origin source);
  // Throws kRefused if the route has the id of a source for which its sender may not speak.
  void RequireSender(const Route& route) const;
  // Its entries follow the log, whether or not they are new.
  void NoteShipment(ClusterId id);
  // For new entries or rows. Throws kUnavailable if a log that ends at `end` awaits the primary's.
  void RequireMayFill(ClusterId id, Position end = 0);

  // What the log records when that source begins a term or a seed.
  Origin OriginAfter(ClusterId id, const Filter& filter) const;
  // Stores where the origin is now, if this is the origin and its log has moved.
  void RefreshOrigin(ClusterId id);
  Upstream upstream() const;
  // Whether this owner has heard from a source besides that one.
  bool HasOther(ClusterId id) const { return known_.size() > known_.count(id); }

 private:
  struct Word {
    Truth ships_here = Truth::kUnknown;
    Instant asked_at = Instant::min();
    uint64_t demotions = 0;
    bool is_paused = false;
  };

  bool IsPrimary(const std::string& name) const;
  bool IsPrimary(ClusterId id) const;
  Truth PrimaryShipsHere();
  Task<> AskPrimary();
  Task<> RecordOrigin(ClusterId id);
  bool HasMoved(ClusterId id) const;
  Task<> RecordAddresses(ClusterId id);

  OpenLog& open_log_;
  std::map<ClusterId, Origin> known_;
  Instant origin_shipped_at_ = Now();
  uint64_t demotions_ = 0;
  // Where the last of those left the log. A new owner takes that to be where it found the log.
  Position rejoined_at_ = 0;
  Word word_;  // Of the primary.
  bool asking_ = false;
  bool recording_ = false;
  Scope scope_;
};

}  // namespace harbor
