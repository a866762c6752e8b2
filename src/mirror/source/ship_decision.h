#pragma once

// What a shipper does once a sink has answered its probe. No I/O.

#include "mirror/wire/admission.h"
#include "mirror/wire/peer_status.h"

namespace harbor {

enum class ShipState : uint8_t {
  kProbing,    // Finding the sink, and asking where it stands.
  kSeeding,    // Copying rows, since the sink cannot follow on from the log's entries.
  kStreaming,  // Sending batches of entries. Only this state has receipts.
  kBlocked,    // The sink has answered, and nothing may be sent. It is probed again after a pause.
};

// Why shipping is not moving as the settings ask. The text is empty if there is nothing to report.
struct ShipProblem {
  std::string text;
  Obstacle obstacle = Obstacle::kOther;
};

// Whether this log can finish the sink's seed. One that has no unfinished seed counts as kFits.
enum class SeedFit : uint8_t {
  kFits,
  kNotYet,  // It has rows from entries that this standby may still receive.
  kNever,
};

// The source's side of the decision.
struct SourceFacts {
  bool takes_entries = false;  // It is a standby too, and so a relay.
  FormatLevel level{};
  Filter filter;                 // Of its own copy.
  bool sink_is_behind = false;   // It lacks entries that the log had when it was asked.
  bool sink_needs_seed = false;  // It cannot start from the entries that may be shipped.
  SeedFit seed_fit = SeedFit::kFits;
  std::optional<ReignStanding> standing;  // Of the log's reign at the sink, if it has one.
  bool asked_to_join = false;             // The standing is the answer to that.
};

struct ShipDecision {
  // kProbing is to ask the sink's cluster to join the log's reign, and then to decide again.
  ShipState next = ShipState::kBlocked;
  // What the sink's copy keeps. Only kBlocked may be without it.
  std::optional<Filter> filter;
  ShipProblem problem;  // Shown at once.
  // Only of kBlocked. The conversation fails with it, so it is retried with a backoff, and is shown
  // if it lasts.
  std::optional<Error> error;
  Obstacle error_obstacle = Obstacle::kOther;
};

// For a sink that is the expected cluster, is undamaged, and shares the log's history.
ShipDecision DecideShipping(const Peer& peer, const SourceFacts& source, const SinkState& sink);

}  // namespace harbor
