#pragma once

#include "log/owner/open_log.h"

namespace harbor {

// Notices a log that should be committing and is not. It looks at the outcome, so it needs no list
// of the causes.
class StallWatch {
 public:
  explicit StallWatch(OpenLog& open_log) : open_log_(open_log) { scope_.Spawn(Run()); }

  // For how long a commit has been due, once that is long enough to be no hiccup; otherwise 0.
  Duration stalled_for() const;

 private:
  Task<> Run();

  OpenLog& open_log_;
  Instant due_since_ = kNever;
  Scope scope_;
};

}  // namespace harbor
