#pragma once

#include "cluster/members/site/cluster.h"
#include "log/owner/served_log.h"
#include "mirror/relay/relay_table.h"

namespace harbor {

// The first lander of `streams` that is up and is not the `owner` of the log. Null if none is.
const Member* RelayAmong(const View& view, std::span<const LogId> streams, NodeId owner);

// Answers for the watermarks of other nodes' logs, which their owners cannot while they are silent.
// A primary's landers do this, from copies of the receipts of the peer's landers.
//
//   RelayFeed --a base, with a batch--> ReceiptCopier --the base, and receipts--> WatermarkRelay
//
// See journal/relays.md.
class WatermarkRelay final : public RelayedWatermarks {
 public:
  explicit WatermarkRelay(Cluster& cluster) : cluster_(cluster) {}

  void Serve(RpcServer& server);

  std::optional<RelayedWatermark> Find(LogId log, std::string_view peer) const override;
  const Member* RelayOf(LogId log) const override;
  Signal& moved() override { return moved_; }
  std::vector<RelayedWatermark> All();

 private:
  Task<Empty> Hear(CopyReceipts receipts);
  Task<Empty> End(EndRelaying request);
  bool MayAnswer() const;
  std::optional<RelayedWatermark> Known(LogId log, const Peer& peer) const;

  Cluster& cluster_;
  RelayTable table_;
  Signal moved_;
};

}  // namespace harbor
