#pragma once

#include "cluster/members/site/cluster.h"
#include "mirror/wire/relay_messages.h"

namespace harbor {

// Copies the receipts of this node's landers to the relays that the logs' bases have lately named.
// Those of one turn of the loop go in one message to each relay, and none is sent again.
class ReceiptCopier {
 public:
  explicit ReceiptCopier(Cluster& cluster) : cluster_(cluster) {}

  // The lander has confirmed this range of the cluster `source`.
  void Copy(ClusterId source, LandedRange range);

 private:
  using Recipient = std::pair<ClusterId, Address>;
  struct Named {
    Recipient relay;
    Instant until{};
  };

  Task<> SendNextTurn();
  Task<> Send(Address relay, CopyReceipts receipts);

  Cluster& cluster_;
  std::map<LogId, Named> relays_;
  std::map<Recipient, std::vector<LandedRange>> waiting_;
  std::map<Address, Instant> failed_until_;
  Scope scope_;
};

}  // namespace harbor
