#pragma once

#include "cluster/members/placement/landing_streams.h"
#include "core/runtime/backoff.h"
#include "log/commit/warm_tails.h"
#include "log/landing/lander.h"
#include "mirror/log_mirror.h"
#include "mirror/relay/receipt_copier.h"
#include "mirror/relay/watermark_relay.h"
#include "mirror/sites/following.h"
#include "node/host/comparison.h"
#include "node/host/consent_desk.h"
#include "node/host/loss_watch.h"
#include "node/host/recall_desk.h"
#include "node/host/stall_watch.h"
#include "node/messages/core_options.h"
#include "node/messages/handoff_messages.h"
#include "node/messages/log_messages.h"
#include "node/messages/status_messages.h"

namespace harbor {

// Claims, opens, serves and hands over this node's logs, as the view says it should.
class LogHost final : public LogRouter {
 public:
  struct Hosted {
    Hosted(LogContext& context, TakenOver taken, LogHost& host);
    OpenLog open_log;
    LogMirror mirror;
    Comparisons comparisons{open_log};
    StallWatch stalls{open_log};
    LossWatch losses{open_log};
  };

  LogHost(Cluster& cluster, EngineFactory& engines, Repairer& repairer, const BlockStore& store,
          const CoreOptions& options)
      : cluster_(cluster), engines_(engines), repairer_(repairer), options_(options) {
    share_->disk_reserve = [&store] { return store.usage().reserve_bytes; };
    share_->disk_free = [&store] { return store.usage().free_bytes; };
    share_->warm_tails = &warm_tails_;
    if (options.open_log.landing_bytes > 0) share_->sender = &sender_;
  }

  // Never ends. Cancelling it closes every log.
  Task<> Run();
  // Closes the logs that found no heir, and records where they end. Takes a moment at most.
  Task<> Stop();

  std::shared_ptr<ServedLog> Find(LogId log) override;
  std::optional<Wait> WaitOf(LogId log) const override;
  RelayedWatermarks* relayed() override { return &relay_; }
  const View& view() const override { return cluster_.view(); }
  WallMs Date() const override { return cluster_.clock().Civil(); }
  bool LacksLease() const override { return cluster_.lease().HasLapsed(); }
  NodeId self() const override { return cluster_.self(); }
  Signal& changed() override { return changed_; }

  // Throws kNotOwner. The result is good until the caller next waits.
  Hosted& Get(LogId log);
  Lander& GetLander(LogId stream);
  Task<Appended> Append(AppendPieces request);
  Task<Collected> Answer(Collect request);
  Task<Recalled> Answer(Recall request);
  // Whether this node holds the log, and knows it to have lost committed data.
  bool HasLost(LogId log) const;
  // Whether its takeover waits for a landing stream that has.
  bool AwaitsLostStream(LogId log) const;
  // Returns once the log is open here, or soon if it is not about to be.
  Task<> WaitIfOpening(LogId log);

  // Throws kNotOwner until the log is open, and kRefused if the request is not enough for that.
  Position Accept(const AcceptLoss& request);

  // Ahead of inheriting the log. Returns soon even if a peer is silent.
  Task<> ConnectToSinks(LogId log);

  EngineFactory& engines() { return engines_; }
  WatermarkRelay& relay() { return relay_; }
  ReceiptCopier& copier() { return copier_; }
  NodeShare& share() { return *share_; }
  size_t log_count() const { return held_.size(); }
  std::vector<LogStatus> Status() const {
    return StatusWhere([](LogId log) { return !IsLandingStream(log) && !IsBranchLog(log); });
  }
  std::vector<LogStatus> StreamStatus() const { return StatusWhere(IsLandingStream); }
  std::vector<LogStatus> BranchStatus() const { return StatusWhere(IsBranchLog); }
  Duration active_lag() const;

 private:
  // A log or a landing stream from before its claim until it is closed.
  struct Held {
    const Instant since = Now();
    std::optional<LogContext> context;
    std::unique_ptr<Hosted> open;
    std::unique_ptr<Lander> lander;
    std::weak_ptr<FoundPieces> found;  // Until the lander opens.
    NodeId heir{};                     // Set once it is being handed over.
    bool quiet = false;                // No commit is in flight, and none will start.
    bool recording_ends = false;       // From then until it is let go, a stop waits for it.

    // Null until it is open.
    LogStore* store() const {
      return open ? static_cast<LogStore*>(&open->open_log) : lander.get();
    }
    void Close() {
      open.reset();
      lander.reset();
    }
  };

  std::vector<LogStatus> StatusWhere(bool (*is_wanted)(LogId)) const;
  [[noreturn]] void FailNotOpen(LogId log, Fault fault = Fault::kNotOwner) const;
  Task<> ForwardViewChanges();
  void Reconcile(Scope& logs, bool balance);
  Duration PauseAfterFailing(LogId log);
  Task<> Hold(LogId log);
  Task<> ClaimAndServe(LogId log, Held& held);
  Task<> Serve(Held& held);
  Task<> UntilClaimedAnew(LogContext& context);
  Task<> AwaitHeir(Held& held);
  Task<> HandOver(Held& held);
  Task<> PrepareHeir(Held& held);
  Task<> UntilStopped(Held& held);
  static Task<> Quiesce(Held& held);
  static Task<> RecordEnds(Held& held);

  Cluster& cluster_;
  EngineFactory& engines_;
  Repairer& repairer_;
  const CoreOptions& options_;
  const std::shared_ptr<NodeShare> share_ = std::make_shared<NodeShare>();
  PeerLinks links_{cluster_};
  WarmTails warm_tails_{engines_};
  WatermarkRelay relay_{cluster_};
  ReceiptCopier copier_{cluster_};
  RecallDesk recalls_{cluster_, links_};
  StreamSender sender_{cluster_, std::bind_front(&LogHost::Append, this)};
  std::map<LogId, Held> held_;
  std::map<LogId, Instant> ownerless_since_;
  std::map<LogId, Backoff> retries_;  // Of logs that have failed here since they were last open.
  ConsentDesk consents_;
  bool stopped_ = false;
  Signal changed_;
};

}  // namespace harbor
