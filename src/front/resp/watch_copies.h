#pragma once

#include "front/resp/lost_watches.h"
#include "front/resp/next_process.h"

namespace harbor::resp {

struct CopyWatches {
  static constexpr std::string_view kMethod = "clients.copy_watches";
  using Reply = Empty;

  NodeId from{};
  Incarnation incarnation{};
  bool whole = false;              // They replace all earlier ones.
  std::vector<LostWatch> changes;  // One that is settled has ended.
  HARBOR_FIELDS(from, incarnation, whole, changes);
};

// A node that dies cannot report its clients' watches. So the next live node keeps a copy of them,
// and reports them as lost once that process is down or replaced. No client waits for the copy.
class WatchCopies {
 public:
  using Send = std::function<Task<Empty>(NodeId, const CopyWatches&)>;

  struct Release {
    uint64_t id;
    void operator()(WatchCopies* copies) const { copies->End(id); }
  };
  using Copy = std::unique_ptr<WatchCopies, Release>;

  WatchCopies(LogRouter& router, LostWatches& lost) : router_(router), lost_(lost) {}

  // Until then, and on a branch's port, nothing is copied.
  void Connect(Send send);
  Copy Make(const LostWatch& watch);
  void Keep(const CopyWatches& copies);

 private:
  using Watches = std::map<uint64_t, LostWatch>;  // By id.

  void End(uint64_t id);
  Task<> SendChanges();
  Task<> ReportTheDead();

  LogRouter& router_;
  LostWatches& lost_;
  Send send_;
  Watches own_;
  Watches unsent_;
  Signal made_;
  std::map<Process, Watches> kept_;
  Scope scope_;
};

}  // namespace harbor::resp
