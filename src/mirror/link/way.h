#pragma once

#include <map>

#include "core/runtime/future.h"
#include "mirror/wire/forwarding.h"

namespace harbor {

// The node through which calls go. At most one field is set, and none on the direct way.
struct Relay {
  NodeId fellow{};  // Of this cluster.
  Address door;     // Of the peer.

  bool operator==(const Relay&) const = default;
};

// A node's way to a whole peer, or to one of its addresses: the calls that are under way, whether
// they get answers, and whether they take a detour.
class Way {
 public:
  using CallId = uint64_t;

  // Ids must grow.
  void NoteCall(CallId id, Future<Bytes> reply);
  void NoteEnd(CallId id, bool is_answered);
  Instant heard_at() const { return heard_at_; }
  Instant used_at() const { return used_at_; }
  // Since when calls have had no answer, or kNever.
  Instant silent_since() const { return silent_since_; }
  bool IsSilentFor(Duration time) const { return silent_since_ <= Now() - time; }
  // The calls so far have been looked into, and are no reason to look again.
  void NoteReview() { reviewed_through_ = last_call_; }
  bool has_unreviewed_calls() const { return last_call_ > reviewed_through_; }
  // For a silence that had another cause.
  void ForgetSilence();

  struct Detour {
    Relay relay;
    Reached reached;         // What answered through it, and not directly.
    Instant needed_at{};     // When that was last so.
    int times_in_a_row = 1;  // 0 if the relay itself has since failed.
  };
  const std::optional<Detour>& detour() const { return detour_; }
  // If the relay is a new one, the calls that are under way fail, so that their callers try again.
  void NoteNeedOf(const Relay& relay, Reached reached);
  void NoteNoRelay();
  void GoDirect() { detour_.reset(); }

  bool is_in_review = false;

 private:
  std::map<CallId, Future<Bytes>> calls_;
  CallId last_call_ = 0;
  CallId reviewed_through_ = 0;
  Instant heard_at_ = Instant::min();
  Instant used_at_ = Instant::min();
  Instant silent_since_ = kNever;
  std::optional<Detour> detour_;
};

}  // namespace harbor
