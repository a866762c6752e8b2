#pragma once

#include "log/owner/open_log.h"

namespace harbor {

// Keeps `context.has_lost` of an open log true to what repair knows of its sealed extents.
class LossWatch {
 public:
  explicit LossWatch(OpenLog& open_log) : open_log_(open_log) { scope_.Spawn(Run()); }

 private:
  Task<> Run();
  std::vector<CopyId> FindLost() const;

  OpenLog& open_log_;
  Scope scope_;
};

}  // namespace harbor
