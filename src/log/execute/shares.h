#pragma once

#include <unordered_map>

#include "log/state/job.h"

namespace harbor {

// What a job took of its log.
struct Cost {
  Duration time{};     // In the log's turn.
  uint64_t bytes = 0;  // Of its entries, and of the strings that their flush writes again.
};

// What each client has lately cost its log, which decides who goes first when not all can. Old
// charges fade. See journal/charging-work.md.
class Shares {
 public:
  void Charge(Account account, Cost cost);
  // Call it now and then, before asking.
  void Fade(Instant now);

  // Bytes count as the time that the log needs to store them, if that is longer.
  Duration UsedBy(Account account) const;
  // Whether it has stored so little that it need not wait for the flushes that others have caused.
  bool IsLight(Account account) const;

 private:
  std::unordered_map<Account, Cost> used_;
  Instant faded_at_;
};

}  // namespace harbor
