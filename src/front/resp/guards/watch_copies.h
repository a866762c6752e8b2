#pragma once

#include "front/resp/guards/lost_watches.h"
#include "front/resp/guards/next_process.h"

namespace harbor::resp {

struct CopyWatches {
  static constexpr std::string_view kMethod = "clients.copy_watches";
  using Reply = Empty;

  NodeId from{};
  Incarnation incarnation{};
  bool whole = false;                     // They replace all earlier ones.
  std::map<uint64_t, LostWatch> changes;  // By copy. One that is settled has ended.
  std::optional<uint32_t> branch;
  HARBOR_FIELDS(from, incarnation, whole, changes, branch);
};

// A node that dies cannot report its clients' watches. So the next live node keeps a copy of them,
// and reports them as lost once that process is down or replaced. It also keeps those that are
// lost already.
class WatchCopies {
 public:
  using Send = std::function<Task<Empty>(NodeId, const CopyWatches&)>;

  struct Release {
    uint64_t id;
    void operator()(WatchCopies* copies) const { copies->End(id); }
  };
  using Copy = std::unique_ptr<WatchCopies, Release>;

  WatchCopies(LogRouter& router, LostWatches& lost) : router_(router), lost_(lost) {}

  // Until then, nothing is copied.
  void Connect(Send send);
  Copy Make(const LostWatch& watch);
  // Returns once the copies so far are kept. If the next node does not answer, it soon gives up:
  // only a second failure can then do harm.
  Task<> AwaitKept();
  // Of this node's watches, in force or lost.
  size_t size() const { return own_.size(); }
  void Keep(const CopyWatches& copies);

 private:
  using Watches = std::map<uint64_t, LostWatch>;  // By the number of the copy.

  void End(uint64_t id);
  Task<> SendChanges();
  Task<> CopyTheLost();
  Task<> ReportTheDead();

  LogRouter& router_;
  LostWatches& lost_;
  Send send_;
  Watches own_;
  Watches unsent_;
  uint64_t last_made_ = 0;
  uint64_t last_kept_ = 0;
  bool is_keeper_silent_ = false;
  Signal made_;
  Signal tried_;
  std::map<Process, Watches> kept_;
  Scope scope_;
};

}  // namespace harbor::resp
