#include "front/resp/session/blocked_request.h"

namespace harbor::resp {
namespace {

// A log takes new settings a little after its node has heard of them.
constexpr Duration kLookInterval = 500ms;
// An owner that is cut off hears of no heir. Only a proof of ownership, as in a try, shows that.
constexpr Duration kLongestSleep = 5s;

}  // namespace

BlockedRequest::BlockedRequest(Node& node, LogId log, const std::function<void()>& wake)
    : node_(node), log_(log), wake_(wake) {
  ++node_.counters.blocked;
}

void BlockedRequest::Sleep(BlockingState tried, std::shared_ptr<ServedLog> served,
                           Position position) {
  state_ = std::move(tried);
  const BlockingState::Wish wish = std::exchange(state_.wish, std::nullopt).value();
  const bool first = served_ == nullptr;
  if (served != served_ || !waiter_) {
    served_ = std::move(served);
    waiter_.emplace(served_->waiters(), wish.type, wish.keys, wish.group,
                    [this] { return Wake(); });
    // Nobody was in line for the entries since the try.
    woken_ |= served_->committed() != position;
  }
  asleep_ = !woken_;
  slept_at_ = Now();
  if (!first) return;
  versions_ = SettingsVersions();
  if (wish.timeout != 0s) deadline_ = Now() + wish.timeout;
  scope_.Spawn(WatchLogAndTime());
}

BlockingState BlockedRequest::NextTry() {
  woken_ = false;
  state_.again = true;
  state_.timed_out = Now() >= deadline_;
  return state_;
}

std::pair<uint64_t, uint64_t> BlockedRequest::SettingsVersions() const {
  return {node_.view().settings.version, served_->settings().version};
}

Task<> BlockedRequest::WatchLogAndTime() {
  while (Now() < deadline_) {
    const bool has_left = served_->closed() || node_.router.Find(log_) != served_;
    const bool has_changed = std::exchange(versions_, SettingsVersions()) != SettingsVersions();
    const bool is_due = Now() >= slept_at_ + kLongestSleep;
    if (has_left || has_changed || (is_due && !(waiter_ && waiter_->MayOvertake()))) {
      Wake();
    } else if (is_due && proving_.size() == 0) {
      proving_.Spawn(WakeUnlessOwned());
    }
    co_await node_.router.changed().Wait(std::min(deadline_, Now() + kLookInterval));
  }
  Wake();
}

Task<> BlockedRequest::WakeUnlessOwned() {
  slept_at_ = Now();
  const std::shared_ptr<ServedLog> served = served_;
  if (!(co_await Try(served->ConfirmLast())).ok()) Wake();
}

bool BlockedRequest::Wake() {
  woken_ = true;
  const bool was_asleep = std::exchange(asleep_, false);
  if (was_asleep) wake_();
  return was_asleep;
}

}  // namespace harbor::resp
