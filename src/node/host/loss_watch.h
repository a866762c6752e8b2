#pragma once

#include "log/owner/open_log.h"

namespace harbor {

// Keeps an open log true to what repair knows of its sealed extents. It confirms nothing from the
// moment that one is suspect, and notes a loss once one is beyond rescue. The loss
// of one that only history or a pin needs stops nothing.
class LossWatch {
 public:
  explicit LossWatch(OpenLog& open_log);

 private:
  Task<> WatchForSuspects();
  Task<> WatchForLosses();
  Task<> ForgetLostPast();
  Task<> CheckInherited();
  Task<> RecordSuspects();
  std::vector<CopyId> FindSuspects() const;
  std::vector<CopyId> FindLost() const { return UnlessFading(open_log_.repair->LostExtents()); }
  std::vector<CopyId> UnlessFading(std::vector<CopyId> lost) const;

  OpenLog& open_log_;
  std::vector<CopyId> unchecked_;  // The suspects of earlier owners.
  Scope scope_;
};

}  // namespace harbor
