#pragma once

// What passes between a log's owner, its peer's landers and its relay. All of it needs
// FormatLevel::kContinuity. See mirror/relay/watermark_relay.h.

#include "core/runtime/party.h"
#include "core/runtime/trust.h"
#include "log/format/grant.h"

namespace harbor {

// The owner's watermark. Now and then one goes with a batch, and comes back with its receipt.
struct RelayBase {
  Position position = 0;
  WallMs as_of_ms = 0;  // By the source's steady time. No entry above `position` is older.
  uint64_t settings_version = 0;
  Address relay;  // Where the lander is to copy the log's receipts. It does not copy this.
  HARBOR_FIELDS(position, as_of_ms, settings_version, relay);
};

// A lander's receipt for one batch.
struct LandedRange {
  LogId log{};
  GrantId grant;
  Position first = 0;
  Position last = 0;
  Added<RelayBase> base;
  HARBOR_FIELDS(log, grant, first, last, base);
};

// The receipts of one commit of a lander, for one relay.
struct CopyReceipts {
  static constexpr std::string_view kMethod = "mirror.receipts";
  using Reply = Empty;

  ClusterId from{};
  ClusterId to{};
  std::vector<LandedRange> ranges;
  Signer signer;  // Not sent: the relay notes it.

  void CheckSender(const Signer& caller) { signer = caller; }
  HARBOR_FIELDS(from, to, ranges);
};

// From a log's owner, to every node that may be or have been its relay: a peer may no longer have
// what it confirmed.
struct EndRelaying {
  static constexpr std::string_view kMethod = "relay.end";
  using Reply = Empty;

  LogId log{};
  ClusterId peer{};
  HARBOR_FIELDS(log, peer);
};

}  // namespace harbor
