#pragma once

#include "log/owner/open_log.h"
#include "mirror/source/seed_pace.h"

namespace harbor {

// To a log's owner, from that of a later log in its line. Needs FormatLevel::kContinuity.
struct GetSeedStanding {
  static constexpr std::string_view kMethod = "log.seed_standing";
  using Reply = SeedStanding;

  LogId log{};
  std::string peer;
  HARBOR_FIELDS(log, peer);
};

// A log keeps all its entries while it is seeded, so seeds that share a full link should go one
// after another, and not side by side. The logs stand in a few lines, by their numbers. One begins
// its seed when the nearest seed ahead of it in its line is quick, or there is none.
//
// Invariant, which testkit/model/seed_line.pml checks: a log that waits is trimmed only through an
// end that it had when its peer was empty and needed a seed. Any seed that it or an heir begins
// starts there or later. The line only decides when, so nothing of it is stored.
class SeedLine {
 public:
  static constexpr uint32_t kLines = 4;
  // So long a log waits for one ahead of it that says nothing, as while that changes hands.
  static constexpr Duration kPatience = 1min;

  // A log whose files take no more than `small_bytes` never waits.
  SeedLine(OpenLog& open_log, std::string peer, uint64_t small_bytes)
      : open_log_(open_log), peer_(std::move(peer)), small_bytes_(small_bytes) {}

  // The peer is empty and needs a seed, by its answer to a probe sent when the log ended at `end`.
  // Waits a little for this log's turn, and yields whether it has come. If not, probe again.
  Task<bool> AwaitTurn(Position end);
  // Between reading a seed's first piece and sending it. Throws unless this node owns the log.
  Task<> ConfirmStart();

 private:
  bool MayWait() const;
  Task<bool> HasTurn();

  OpenLog& open_log_;
  const std::string peer_;
  const uint64_t small_bytes_;
  std::optional<Instant> waiting_since_;
  uint32_t cleared_from_ =
      Raw(open_log_.id());  // No log of the line from this one on stands in the way.
  std::optional<Instant> unheard_since_;
};

}  // namespace harbor
