#include "cli/operate/fence_guard.h"

#include "cli/operate/first_answer.h"
#include "mirror/sites/reign_news.h"
#include "node/fencing/heir_runs.h"

namespace harbor {
namespace {

constexpr Duration kAskAgain = 100ms;
constexpr CallOptions kConsultCall{.timeout = kPactCall.timeout + 500ms};
// The primary's last calls may still have been on their way.
constexpr Duration kLongestLook = WitnessReport::kSilence + 500ms;
// A witness that has just answered is more likely to be syncing the grant than to be gone.
constexpr Duration kLongestGrant = 20s;

}  // namespace

Task<FenceOutlook> FenceGuard::Ask(std::optional<Pact> claim, Duration patience) {
  const Settings& own = change_.settings();
  const ReignNews news = NewsOf(own);
  const ConsultWitness request{
      own.witness.value(),
      {.latest = news.latest, .leader = news.leader, .claim = claim, .force = force_}};
  const Instant give_up = Now() + patience;
  auto report = co_await Try(FirstAnswer(change_.site(), request, kConsultCall));
  while (!report.ok() && Now() < give_up) {
    co_await Sleep(kAskAgain);
    report = co_await Try(FirstAnswer(change_.site(), request, kConsultCall));
  }
  FenceOutlook outlook{.has_witness = true};
  if (!report.ok()) {
    outlook.obstacle = fmt::format("the witness at {} does not answer: {}", request.witness.address,
                                   report.error().what());
    co_return outlook;
  }
  ledger_ = report->ledger;
  outlook.obstacle = WhyNoGrant(own, ledger_);
  // It renews no more for a primary whose pact it has granted to an earlier run.
  outlook.hears_primary =
      outlook.obstacle.empty() ? report->Renews(ledger_.armed->number) : report->hears_primary;
  if (claim && outlook.obstacle.empty() && ledger_.granted != claim->number) {
    outlook.obstacle = "the primary has just changed its pact";
  }
  if (!claim && outlook.obstacle.empty()) outlook.obstacle = co_await AskIfInDoubt();
  co_return outlook;
}

// Silence is no answer, and the nodes that were asked may be about to be marked down.
Task<std::string> FenceGuard::AskIfInDoubt() {
  const RecallRun request{ledger_.armed.value().heir_run};
  for (const Instant give_up = Now() + kLongestLook;; co_await Sleep(kAskAgain)) {
    const auto recalls = co_await Try(FirstAnswer(change_.site(), request, kPactCall));
    if (recalls.ok() || Now() >= give_up) co_return WhyInDoubt(change_.settings(), recalls);
    co_await change_.site().Refresh();
  }
}

Task<FenceOutlook> FenceGuard::Look() {
  if (!change_.settings().witness) co_return {};
  for (const Instant give_up = Now() + kLongestLook;; co_await Sleep(kAskAgain)) {
    FenceOutlook outlook = co_await Ask(std::nullopt, 0s);
    if (force_ || !outlook.hears_primary || Now() >= give_up) co_return outlook;
  }
}

void FenceGuard::RequireFlags(const FenceOutlook& outlook) const {
  if (outlook.hears_primary && !force_) {
    Fail(Fault::kRefused,
         "the witness still hears from the primary, so that may be well, and only cut off from {}. "
         "To depose it anyway, and leave its newest writes behind, add --force",
         change_.settings().name);
  }
  if (outlook.obstacle.empty() || may_be_unfenced_) return;
  Fail(Fault::kRefused,
       "the old primary cannot be fenced: {}. If it is running, it goes on acknowledging writes "
       "that {} will never have. And if it has paused or removed {} unheard, confirmed writes are "
       "lost too, as are any that it has answered alone. Make sure that it has stopped, and then "
       "add --unfenced",
       outlook.obstacle, change_.settings().name, change_.settings().name);
}

Task<FenceOutlook> FenceGuard::RefuseUnlessFlagged() {
  FenceOutlook outlook = co_await Look();
  RequireFlags(outlook);
  co_return outlook;
}

Task<FenceOutlook> FenceGuard::Close(bool keeps_cut, std::optional<FailoverPolicy> policy) {
  FenceOutlook outlook = co_await RefuseUnlessFlagged();
  const std::optional<Pact> pact = outlook.is_fenced() ? ledger_.armed : std::nullopt;
  // An automatic failover begins again by itself, and then checks its limits anew.
  if (pact) outlook = co_await Ask(pact, policy ? 0s : kLongestGrant);
  RequireFlags(outlook);
  role_events::Close close{
      .keeps_cut = keeps_cut, .may_be_unfenced = may_be_unfenced_, .failover = policy};
  if (outlook.is_fenced()) close.granted_pact = pact->number;
  co_await change_.Commit(close);
  if (outlook.is_fenced()) leases_end_at_ = Now() + WaitAfterClosing(*pact);
  co_return outlook;
}

Task<> FenceGuard::OutwaitLeases(FenceOutlook& outlook) {
  while (Now() < leases_end_at_) {
    co_await SleepUntil(leases_end_at_);
  }
  if (!outlook.is_fenced()) co_return;
  outlook.obstacle = co_await AskIfInDoubt();
  RequireFlags(outlook);
}

}  // namespace harbor
