#include "log/execute/sweep_gate.h"

namespace harbor {
namespace {

constexpr int64_t kDeletesPerDeadline = 2;
// Enough that a modest load does not wait while a round finds its first keys.
constexpr int64_t kMostDebt = 8192;
// Senders that store little go on with this much between them, each time that it shuts.
constexpr size_t kMostLightBytes = 256 * kKiB;
// A sweep that is stuck, as on a table that is out of reach, must not stop all writes.
constexpr Duration kLongestStandstill = 1s;

}  // namespace

bool SweepGate::IsShut() const { return debt_ && *debt_ > kMostDebt; }

void SweepGate::Add(JobLine::Waiting waiting, const Shares& shares) {
  const Job& job = *waiting.ready.job;
  if (!IsShut() || job.upkeep()) return pass_(std::move(waiting));
  if (shares.IsLight(job.account()) && light_bytes_ + waiting.bytes() <= kMostLightBytes &&
      !held_senders_.contains(job.sender())) {
    light_bytes_ += waiting.bytes();
    return pass_(std::move(waiting));
  }
  if (held_.empty()) moved_at_ = Now();
  held_senders_.insert(job.sender());
  held_.push_back(std::move(waiting));
  if (scope_.size() == 0) scope_.Spawn(OpenAtStandstills());
}

void SweepGate::SetLate(bool late) {
  debt_ = late ? std::optional(debt_.value_or(0)) : std::nullopt;
  if (!IsShut()) PassAll();
}

void SweepGate::Note(DeadlineChanges changes) {
  if (!debt_) return;
  *debt_ += kDeletesPerDeadline * changes.added - changes.swept;
  if (changes.swept > 0) moved_at_ = Now();
  if (!IsShut()) PassAll();
}

void SweepGate::PassAll() {
  light_bytes_ = 0;
  held_senders_.clear();
  for (JobLine::Waiting& waiting : std::exchange(held_, {})) {
    pass_(std::move(waiting));
  }
}

Task<> SweepGate::OpenAtStandstills() {
  while (!held_.empty()) {
    co_await SleepUntil(moved_at_ + kLongestStandstill);
    if (Now() >= moved_at_ + kLongestStandstill) PassAll();
  }
}

}  // namespace harbor
