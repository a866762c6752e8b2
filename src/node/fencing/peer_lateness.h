#pragma once

// How a primary's peers keep up, from polls of its logs' owners. No I/O.

#include <deque>
#include <map>

#include "core/base/pack.h"

namespace harbor {

struct LogProgress {
  LogId log{};
  uint32_t generation = 0;  // These two are of the settings that it has bound.
  uint64_t version = 0;
  Position committed = 0;
  std::map<std::string, Position> watermarks;
  HARBOR_FIELDS(log, generation, version, committed, watermarks);
};

// A log that does not answer makes no peer late, and none current.
class PeerLateness {
 public:
  // In the order of the polls. Each must be asked for after the one before has ended.
  void Add(const std::vector<LogProgress>& poll);

  // Whether it lacks what some log held two polls ago.
  bool IsLate(const std::string& peer) const;
  // Whether it holds what each log held at the last poll but one, in which all had bound at least
  // these settings.
  bool IsCurrent(const std::string& peer, uint32_t logs, uint32_t generation = 0,
                 uint64_t version = 0) const;

 private:
  using Poll = std::map<LogId, LogProgress>;

  std::deque<Poll> polls_{3};  // The latest first.
};

}  // namespace harbor
