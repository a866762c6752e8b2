#pragma once

// What one run of `accept-loss` gives up, and how it says so beforehand. No I/O.

#include <set>

#include "node/messages/status_messages.h"

namespace harbor {

struct LossRequest {
  bool empty = false;
  std::optional<uint32_t> log;  // Only this one.

  AcceptedLoss LossOf(const LogStatus& status) const;
  // Whether it may cost any of these logs more than history.
  bool MayDropKeys(std::span<const LogStatus> lost) const;
  // Lines that name the most that each log can lose. The `waiting` ones wait for lost streams.
  std::string Describe(std::span<const LogStatus> lost, const std::set<LogId>& waiting,
                       bool keeps_history, const Branches& branches = {}) const;
};

// The logs that have lost data, or cannot read some, and so may soon say that they have.
std::set<uint32_t> MayHaveLost(std::span<const LogStatus> logs, Code code);

}  // namespace harbor
