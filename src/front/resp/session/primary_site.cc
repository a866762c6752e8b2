#include "front/resp/session/primary_site.h"

#include "core/runtime/backoff.h"

namespace harbor::resp {
namespace {

constexpr Duration kFirstPause = 40ms;
constexpr Duration kRenewal = 400ms;
// So that a client that renews its map every few seconds finds the answer ready.
constexpr Duration kWantedFor = 10s;

}  // namespace

const SlotMap* PrimarySite::Map() {
  const Settings& settings = router_.view().settings;
  if (std::exchange(followed_, settings.followed) != settings.followed) {
    missing_since_.reset();
    if (found_ && !MayRedirectTo(settings, *found_)) found_.reset();
  }
  if (Now() >= found_at_ + kMapLife) found_.reset();
  if (!found_ && !missing_since_) {
    missing_since_ = Now();
    missed_.Notify();
  }
  if (!std::exchange(wanted_at_, Now())) scope_.Spawn(SearchWhileWanted());
  return found_ ? &found_->slots : nullptr;
}

Task<> PrimarySite::AwaitSearch() {
  while (!KeepsFollowers(router_.view().settings) && Map() == nullptr && !IsUnknown()) {
    co_await searched_.WaitFor(kFirstPause);
  }
}

Task<bool> PrimarySite::AwaitFreshMap() {
  const uint64_t before = answers_;
  const Instant give_up = Now() + kPatience;
  if (Map() != nullptr) missed_.Notify();
  while (!KeepsFollowers(router_.view().settings) && answers_ == before && Now() < give_up) {
    if (Map() == nullptr && IsUnknown()) break;
    co_await searched_.Wait(std::min(give_up, Now() + kFirstPause));
  }
  co_return answers_ != before;
}

Task<> PrimarySite::SearchWhileWanted() {
  Backoff pauses(kFirstPause, kRenewal);
  while (Now() < *wanted_at_ + kWantedFor && !KeepsFollowers(router_.view().settings)) {
    std::optional<PrimaryMap> found = co_await find_();
    // A deposed primary that is cut off from its heir still answers for itself.
    const bool is_outranked = found && found_ && found_->reign.Supersedes(found->reign);
    if (!found || is_outranked || !MayRedirectTo(router_.view().settings, *found)) {
      co_await missed_.WaitFor(pauses.Next());
      continue;
    }
    if (!found_ || found_->slots != found->slots) changed_();
    found_ = std::move(found);
    found_at_ = Now();
    ++answers_;
    missing_since_.reset();
    searched_.Notify();
    pauses.Reset();
    co_await missed_.WaitFor(kRenewal);
  }
  wanted_at_.reset();
  missing_since_.reset();
}

}  // namespace harbor::resp
