#include "cli/operate/primary_guard.h"

#include "cli/operate/switchover.h"
#include "core/runtime/poll.h"
#include "node/requests/promotion_requests.h"

namespace harbor {
namespace {

constexpr Duration kAskAgain = 100ms;
constexpr Duration kRoundLimit = IsLeading::kPatience + 1s;
// A switchover that still runs has ended its pause by then, and a log has found its next owner.
constexpr Duration kLongestDoubt = kLongestPause + 1s;
// A primary that was silent this long ago may be back.
constexpr Duration kSilenceLasts = 10s;

}  // namespace

PrimaryGuard::PrimaryGuard(RoleChange& change, bool force)
    : change_(change), force_(force), was_standby_(change.settings().TakesEntries()) {}

// Yields all that the answers say, and leaves in `unled` the logs for which no primary answered.
Task<LivePrimary> PrimaryGuard::AskOnce(std::vector<LogId>& unled) {
  const auto ask = [&](size_t i) {
    return change_.site().CallOwner(NameLivePrimary{unled[i]}, {.timeout = kRoundLimit}, kAskAgain);
  };
  auto results = co_await ForEach<LivePrimary>(unled.size(), unled.size(), ask);
  Poll<LogId, LivePrimary> poll;
  for (size_t i = 0; i < unled.size(); ++i) {
    poll.Note(unled[i], std::move(results[i]));
  }
  // The silence of this cluster's own nodes tells nothing of the primary.
  const auto is_unsettled = [](const LivePrimary& one) { return one.is_unsettled.value_or(false); };
  LivePrimary all{.is_unsettled = poll.Any(is_unsettled) != Truth::kNo};
  unled.assign(poll.silent().begin(), poll.silent().end());
  for (const auto& [log, answer] : poll.answers()) {
    if (answer.hand_over) all.hand_over = answer.hand_over;
    if (answer.name.empty()) {
      unled.push_back(log);
    } else {
      all.name = answer.name;
    }
  }
  co_return all;
}

Task<LivePrimary> PrimaryGuard::Look(std::vector<LogId> logs) {
  const bool is_recent = Now() < asked_at_ + kSilenceLasts;
  if (force_ || (is_recent && was_slow_)) co_return {};
  if (!is_recent) waited_ = {};
  for (bool leads_some = false;; co_await Sleep(kAskAgain)) {
    asked_at_ = Now();
    const LivePrimary found = co_await AskOnce(logs);
    if (logs.empty()) co_return {.name = found.name};
    // A promotion of either of its clusters voids a switchover. That of a third would not.
    if (found.hand_over && found.hand_over->heir != change_.settings().name) {
      co_return {.name = found.hand_over->from, .hand_over = found.hand_over};
    }
    // Time for which this command was suspended does not count.
    waited_ += std::min<Duration>(Now() - asked_at_, kRoundLimit) + kAskAgain;
    const bool is_paused = found.hand_over || change_.settings().role.Is<roles::Pausing>();
    was_slow_ = waited_ >= IsLeading::kPatience / 2 && !is_paused;
    leads_some = leads_some || !found.name.empty();
    const bool is_in_doubt = leads_some || is_paused || found.is_unsettled.value_or(false);
    if (!is_in_doubt || waited_ >= kLongestDoubt) co_return {};
  }
}

Task<> PrimaryGuard::RefuseIfBackBy(Instant end, std::vector<LogId> logs) {
  co_await SleepUntil(end - IsLeading::kPatience);
  asked_at_ = Instant::min();
  co_await RefuseBesidePrimary(std::move(logs));
}

Task<> PrimaryGuard::RefuseBesidePrimary(std::vector<LogId> logs) {
  const LivePrimary primary = co_await Look(std::move(logs));
  if (primary.name.empty()) co_return;
  const bool stays_standby = was_standby_ && !change_.settings().role.Is<roles::GoingBack>();
  if (stays_standby && change_.settings().IsFrozen())
    co_await change_.Commit(role_events::Reopen{});
  if (primary.hand_over) {
    Fail(
        Fault::kRefused,
        "{0} is handing over to {1} in a switchover. If that command has stopped, run it again, or "
        "promote one of those two. To depose both anyway, and leave their newest writes behind, "
        "add --force",
        primary.name, primary.hand_over->heir);
  }
  if (!stays_standby) {
    Fail(Fault::kRefused,
         "{} is a healthy primary, and answers for every log. To follow it, use `harbor "
         "rejoin`. To depose it anyway, and leave its writes behind, add --force",
         primary.name);
  }
  Fail(Fault::kRefused,
       "{0} is a healthy primary, and answers for every log. To swap the roles "
       "and lose nothing, run `harbor switchover --to {1}` on the primary. To depose it anyway, "
       "and leave its newest writes behind, add --force",
       primary.name, change_.site().name());
}

}  // namespace harbor
