#pragma once

#include "front/resp/guards/lost_watches.h"
#include "log/owner/served_log.h"

namespace harbor::resp {

// Passes each lost watch on to whichever node owns its log, until it is too old to matter.
class WatchRelay {
 public:
  using Tell = std::function<Task<Empty>(NodeId, const std::vector<LostWatch>&)>;

  WatchRelay(LogRouter& router, LostWatches& watches);

  // Until then, watches stay on this node.
  void Connect(Tell tell) { tell_ = std::move(tell); }
  // Tries each owner once.
  Task<> TellOwners();

 private:
  Task<> Run();

  LogRouter& router_;
  LostWatches& watches_;
  Tell tell_;
  Scope scope_;
};

}  // namespace harbor::resp
