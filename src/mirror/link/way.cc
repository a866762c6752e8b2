#include "mirror/link/way.h"

namespace harbor {

void Way::NoteCall(CallId id, Future<Bytes> reply) {
  HARBOR_CHECK(id > last_call_);
  calls_.emplace_hint(calls_.end(), id, std::move(reply));
  last_call_ = id;
  used_at_ = Now();
  silent_since_ = std::min(silent_since_, used_at_);
}

void Way::NoteEnd(CallId id, bool is_answered) {
  calls_.erase(id);
  if (!is_answered) return;
  heard_at_ = Now();
  const bool awaits_more = !calls_.empty() && calls_.rbegin()->first > reviewed_through_;
  silent_since_ = awaits_more ? heard_at_ : kNever;
}

void Way::ForgetSilence() {
  NoteReview();
  silent_since_ = kNever;
}

void Way::NoteNeedOf(const Relay& relay, Reached reached) {
  if (detour_ && detour_->relay == relay) {
    detour_ = {relay, std::move(reached), Now(), detour_->times_in_a_row + 1};
    return;
  }
  detour_ = {relay, std::move(reached), Now()};
  ForgetSilence();
  for (const auto& [id, reply] : std::exchange(calls_, {})) {
    reply.Set(Error(Fault::kUnreachable, "the way to the peer has failed, and another is taken"));
  }
}

void Way::NoteNoRelay() {
  if (detour_) detour_->times_in_a_row = 0;
}

}  // namespace harbor
