#pragma once

#include "log/owner/open_log.h"
#include "mirror/relay/relay_table.h"

namespace harbor {

// Tells all of this site's landers at once. The result, which need not be awaited, ends once they
// have heard, or soon. Any that do not hear answer until their base lapses.
Task<> EndRelayingOf(Cluster& cluster, LogId log, ClusterId peer);

// What a log's owner tells its relay of one peer's watermark.
class RelayFeed {
 public:
  // Both must outlive it.
  RelayFeed(OpenLog& open_log, const Peer& peer) : open_log_(open_log), peer_(peer) {}

  // For a batch that is about to go, if a base is due. `lag_ms` is the log's present lag.
  Added<RelayBase> BaseFor(FormatLevel sink_level, int64_t lag_ms);
  // Before the move is made.
  void NoteMove(const WatermarkMove& move);

 private:
  OpenLog& open_log_;
  const Peer& peer_;
  Instant due_at_{};
  // A relay may answer until then. At first that is by an earlier owner's base.
  Instant relayed_until_ = Now() + kRelayLapse;
};

}  // namespace harbor
