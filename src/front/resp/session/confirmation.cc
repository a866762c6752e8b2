#include "front/resp/session/confirmation.h"

#include <algorithm>

namespace harbor::resp {

std::string WhyNothingIsConfirmed(const ServedLog& log, bool may_be_alone) {
  if (!log.settings().TakesWrites()) {
    return "READONLY this user's replies must be confirmed, and only the primary can do that";
  }
  if (log.settings().peers.size() > Keepers::kMostPeers) {
    return fmt::format("NOREPLICAS replies can be confirmed by at most {} peers; remove some",
                       Keepers::kMostPeers);
  }
  if (!log.settings().peers.empty() || (may_be_alone && log.AnswersAlone())) return {};
  return "NOREPLICAS this user's replies must be confirmed by a peer, and the cluster has none; "
         "add one, or see 'harbor user set --no-confirm'";
}

Confirmation::Confirmation(std::shared_ptr<ServedLog> log, bool may_be_alone)
    : log_(std::move(log)),
      may_be_alone_(may_be_alone),
      keepers_(std::make_shared<const Keepers>(*log_, IsAlone())),
      tenure_(log_->settings()),
      goal_(log_->committed() + 1) {}

void Confirmation::AskForEntry() {
  if (IsAlone()) return;
  entry_comes_ = entry_comes_ || goal_ <= log_->committed() || log_->Beat();
}

void Confirmation::Request(Duration timeout) {
  // The end may be past the job's own position: a read commits the time of an expiry that it shows.
  goal_ = std::max(goal_, log_->committed());
  was_alone_ = IsAlone();
  AskForEntry();
  deadline_ = entry_comes_ ? Now() + timeout : Now();
}

Task<Receipts> Confirmation::Await(std::span<const Keepers::Need> needs) const {
  HARBOR_CHECK(deadline_.has_value());
  Receipts receipts;
  const auto is_met = [&receipts](const Keepers::Need& need) { return receipts.Meet(need); };
  // Afterwards the goal could be another cluster's entry.
  while (!tenure_.EndedBy(log_->settings())) {
    if (was_alone_ || IsAlone()) co_return {.holding = keepers_->all()};
    receipts = keepers_->Count(*log_, goal_);
    if (std::ranges::all_of(needs, is_met) || log_->closed() || Now() >= *deadline_) break;
    co_await log_->watermark_moved().Wait(*deadline_);
  }
  co_return receipts;
}

std::string Confirmation::ErrorFor(const Keepers::Need& need, const Receipts& receipts) const {
  // A pause helps only if another peer has confirmed, and the wait was not cut short.
  const bool was_cut_short = log_->closed() || tenure_.EndedBy(log_->settings());
  if (was_cut_short || (need.of_all & receipts.holding).none()) return std::string(kUnconfirmed);
  return fmt::format(
      "UNCONFIRMED no receipt came from {}; this command may or may not have taken effect. To go "
      "on without a peer, see 'harbor peer pause'",
      keepers_->Names(need.of_any & receipts.late));
}

Task<Shown> Shown::By(std::function<Task<>()> work, std::shared_ptr<ServedLog> log,
                      Duration timeout, bool may_be_alone) {
  const std::string why = WhyNothingIsConfirmed(*log, may_be_alone);
  if (!why.empty()) throw Rejection(why);
  Confirmation confirmation(std::move(log), may_be_alone);
  const Keepers::Need keepers = confirmation.keepers()->OfWholeLog();
  if (keepers.of_all.none()) {
    Reject("NOREPLICAS every peer has a filter, so none could confirm a reply about a whole log");
  }
  co_await work();
  confirmation.Request(timeout);
  co_return Shown{std::move(confirmation), keepers};
}

Task<std::string> Shown::AwaitError() const {
  const Receipts receipts = co_await confirmation.Await({&keepers, 1});
  co_return receipts.Meet(keepers) ? "" : confirmation.ErrorFor(keepers, receipts);
}

}  // namespace harbor::resp
