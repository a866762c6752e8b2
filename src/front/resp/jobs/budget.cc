#include "front/resp/jobs/budget.h"

#include <utility>

namespace harbor::resp {

bool Budget::TryTake(size_t bytes) {
  if (used_.fetch_add(bytes) + bytes <= limit_) return true;
  used_ -= bytes;
  return false;
}

void Budget::SetLimit(size_t limit, bool takes_large_values) {
  const bool grew = limit > limit_.exchange(limit) && used_ < limit;
  const bool opened = !std::exchange(takes_large_values_, takes_large_values) && takes_large_values;
  if (grew || opened) WakeWaiting();
}

size_t Budget::Allowance() const {
  return std::clamp<size_t>(limit_ / 2 / accounts_, 4 * kKiB, 64 * kKiB);
}

void Budget::WakeWaiting() {
  for (Account* account : std::exchange(waiting_, {})) {
    account->place_in_line_.reset();
    account->wake_();
  }
}

Budget::Account::~Account() { Leave(); }

void Budget::Account::Leave() {
  if (const auto place = std::exchange(place_in_line_, std::nullopt)) {
    budget_->waiting_.erase(*place);
  }
  Hold(0);
  --budget_->accounts_;
}

void Budget::Account::MoveTo(Budget& budget) {
  if (&budget == budget_) return;
  const size_t held = held_;
  Leave();
  budget_ = &budget;
  ++budget.accounts_;
  Hold(held);
}

void Budget::Account::Hold(size_t bytes) {
  if (bytes == held_ && budget_->overdrawn_ != this) return;
  const bool shrank = bytes < held_;
  const size_t modest = bytes <= kLargeValueBytes ? bytes - std::min(bytes, allowance()) : 0;
  const bool frees_reserve = modest < modest_;
  budget_->modest_ += modest - std::exchange(modest_, modest);
  budget_->used_ += bytes - std::exchange(held_, bytes);
  const bool has_room = budget_->used_ < budget_->limit_;
  const bool repaid = budget_->overdrawn_ == this && (has_room || held_ <= allowance());
  if (repaid) budget_->overdrawn_ = nullptr;
  if (repaid || frees_reserve || (shrank && has_room)) budget_->WakeWaiting();
}

bool Budget::Account::MayGrow(size_t by_bytes) {
  if (held_ + by_bytes <= allowance()) return true;
  if (budget_->used_ + by_bytes < budget_->limit_) return true;
  const bool modest = by_bytes > 0 && held_ + by_bytes <= kLargeValueBytes;
  if (modest && budget_->modest_ + by_bytes <= budget_->reserve_) return true;
  if (budget_->overdrawn_ == nullptr) budget_->overdrawn_ = this;
  if (budget_->overdrawn_ == this) return true;
  JoinLine();
  return false;
}

bool Budget::Account::MayReceive(size_t bytes) {
  if (bytes <= kLargeValueBytes || budget_->takes_large_values_) return MayGrow(bytes);
  JoinLine();
  return false;
}

void Budget::Account::JoinLine() {
  if (!place_in_line_) place_in_line_ = budget_->waiting_.insert(budget_->waiting_.end(), this);
}

}  // namespace harbor::resp
