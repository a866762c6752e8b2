#pragma once

#include "log/owner/open_log.h"

namespace harbor {

// Measures the age of the oldest entry of a log that a peer may lack.
class LagMeter {
 public:
  LagMeter(OpenLog& open_log, std::string peer);

  // `not_before_ms` is a time that the entry is known not to precede, or 0.
  std::optional<int64_t> LagMs(WallMs not_before_ms) const;

 private:
  Position Oldest() const;
  void Note(Position position, WallMs not_before_ms) const;
  Task<> ReadTimeOnceStuck();

  OpenLog& open_log_;
  const std::string peer_;
  const Instant started_at_ = Now();
  mutable Applied oldest_;  // The entry may leave memory while it waits, so its time is kept.
  Scope scope_;
};

}  // namespace harbor
