#pragma once

#include <variant>

#include "core/base/types.h"

namespace harbor::resp {

// Says whether a node's reads wait for a tick, so that they share a proof of ownership and a trip
// to each socket. That is only for clients that send as many reads all the same. It finds out by
// trying, and comparing the rates. A lone client is never held back. No I/O, and no clock.
// See journal/cheap-reads.md.
class ReadPacer {
 public:
  static constexpr Duration kPeriod = 8ms;
  // Reads are taken so long before a tick of the site, on which its commits begin.
  static constexpr Duration kLead = 500us;
  static constexpr size_t kEnoughReads = 64;  // Worth a proof of their own.

  bool Gathers(Instant now) const;
  // For the reads of one job. `received` is when the first of them came.
  void NoteAnswered(size_t reads, Instant received, Instant now);

 private:
  struct Count {
    Instant since{};
    size_t reads = 0;

    // Reads in a period, with `errors` standard errors added.
    double Rate(Instant now, double errors) const;
  };
  struct Free {
    Count recent;
    Instant until{};
    bool has_overlaps = false;
  };
  struct Gathering {
    Count recent;
    Count all;
    double least_free_rate = 0;
  };

  void Review(Free& state, Instant now);
  void Review(Gathering& state, Instant counted_until, Instant now);

  std::variant<Free, Gathering> state_ = Free{};
  Instant last_answer_{};
  Duration pause_{};  // After the last try, if that failed.
};

}  // namespace harbor::resp
