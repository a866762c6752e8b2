#pragma once

#include "log/format/grant.h"

namespace harbor {

// An owner's leave for a lander of its own site to ship one batch, once it has committed that.
// It lives only in memory. testkit/model/own_grant.pml checks the rules, with WAYBILLS.
struct Waybill {
  ClusterId to{};
  GrantId grant;  // The peer's, as are the next two.
  TermId term{};
  std::vector<LogId> streams;
  // If set, the owner means to ship the batch itself, and has shipped all through here. The lander
  // then ships it only if no later waybill says so in time.
  std::optional<Position> owner_has_shipped;
  HARBOR_FIELDS(to, grant, term, streams, owner_has_shipped);
};

// What became of the batches that a lander shipped for one owner.
struct Deliveries {
  static constexpr std::string_view kMethod = "landing.deliveries";
  using Reply = Empty;

  struct One {
    LogId log{};
    Epoch owner{};
    ClusterId to{};
    GrantId grant;
    Position first = 0;
    Position last = 0;
    std::optional<uint32_t> on_link_us;  // Empty unless the peer has confirmed it.
    HARBOR_FIELDS(log, owner, to, grant, first, last, on_link_us);
  };
  std::vector<One> batches;
  HARBOR_FIELDS(batches);
};

}  // namespace harbor
