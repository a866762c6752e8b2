#pragma once

#include "mirror/sink/sink.h"
#include "mirror/source/shipper.h"

namespace harbor {

// One log's part in mirroring: its sink, and a shipper for each peer that its directory names.
class LogMirror {
 public:
  LogMirror(OpenLog& open_log, PeerLinks& links, const MirrorOptions& options);
  ~LogMirror();

  Sink& sink() { return sink_; }
  // Drops the peer's watermark, and any answers from it that are on their way.
  void Forget(const std::string& peer);
  // The same, for the peer with this id, but remembers how much it had confirmed.
  void NoteLossAt(ClusterId peer);
  // For the log's heir.
  Task<> StoreWatermarks();
  std::map<std::string, PeerStatus> status() const;
  SeedStanding SeedStandingAt(const std::string& peer) const;
  // Returns once every peer to which entries are flowing holds them all.
  Task<> AwaitShipped();
  // The worst lag that this log's traffic shows, in either direction.
  Duration active_lag() const;

 private:
  Task<> FollowPeers();
  Task<> RecordWhatIsKept();
  void StartShipper(const Peer& peer);
  void RestartShipper(const std::string& peer);

  OpenLog& open_log_;
  PeerLinks& links_;
  const MirrorOptions& options_;
  Sink sink_;
  std::map<std::string, std::unique_ptr<Shipper>> shippers_;
  Scope scope_;
};

}  // namespace harbor
