#pragma once

#include "front/status/reading.h"

namespace harbor {

// Chooses what a node writes to its log about its own troubles: each once it has lasted a few
// seconds, and then rarely, however many logs or stripes have it and however it comes and goes.
class Complaints {
 public:
  // The lines that are due. Call it about once a second.
  std::vector<std::string> Review(const NodeReading& reading, Code code, Instant now);

 private:
  struct Trouble {
    Instant since = kNever;
    Instant quiet_until{};

    bool IsDue(bool present, Instant now, Duration repeat);
  };

  Trouble unreadable_;
  Trouble unwritable_;
  Trouble stalled_;
  Trouble expiring_;
};

}  // namespace harbor
