#include "cli/operate/loss_request.h"

#include <algorithm>
#include <ranges>

#include "cluster/members/placement/landing_streams.h"

namespace harbor {

// One log's advice to use --empty must not cost another its keys.
AcceptedLoss LossRequest::LossOf(const LogStatus& status) const {
  const bool empties = empty && (log || status.remedy == AcceptedLoss::kWholeLog);
  return empties ? AcceptedLoss::kWholeLog : AcceptedLoss::kTail;
}

bool LossRequest::MayDropKeys(std::span<const LogStatus> lost) const {
  // A log that could be built again may turn out to need emptying, once it has begun.
  return empty || std::ranges::any_of(lost, &LogStatus::MayHaveLostKeys);
}

std::string LossRequest::Describe(std::span<const LogStatus> lost, const std::set<LogId>& waiting,
                                  bool keeps_history, const Branches& branches) const {
  std::string text;
  const auto add = [&](LogId id, std::string_view problem, AcceptedLoss loss) {
    const bool empties = loss == AcceptedLoss::kWholeLog;
    // A log looks at its tables only once its end is settled.
    const bool may_empty = empty && !empties && !IsLandingStream(id);
    text += fmt::format(
        "Log {}: {}{}\n", Raw(id), problem,
        may_empty ? ". If too little of it turns out to be left, --empty drops all of it" : "");
    if (IsLandingStream(id) || !keeps_history) return;
    text += empties ? "  This drops its history.\n"
                    : "  This drops the part of its history that needs what is lost.\n";
  };
  for (const LogStatus& one : lost) {
    const bool is_needless = LossOf(one) > std::max(one.remedy, AcceptedLoss::kTail);
    add(one.id,
        is_needless ? "it loses every key with --empty, which it does not need" : one.problem,
        LossOf(one));
  }
  for (const LogId id : waiting) {
    add(id, "its last writes may have been only in a stream that is lost", AcceptedLoss::kTail);
  }
  for (const Branch& branch : branches.all) {
    text += fmt::format(
        "Branch {} shares the data of these logs, and may be unreadable for good.\n", branch.name);
  }
  return text;
}

std::set<uint32_t> MayHaveLost(std::span<const LogStatus> logs, Code code) {
  std::set<uint32_t> ids;
  for (const LogStatus& log : logs) {
    const auto beyond_code = log.health.stripes_by_lost | std::views::drop(code.m + 1);
    if (log.has_lost || std::ranges::any_of(beyond_code, [](uint64_t count) { return count > 0; }))
      ids.insert(Raw(log.id));
  }
  return ids;
}

}  // namespace harbor
