#pragma once

#include "cli/migrate/notes.h"
#include "cli/migrate/succession.h"

namespace harbor::migrate {

// A key that the source has evicted looks like one that a client has deleted, but the import's copy
// of it is the last. Thread-safe.
//
// Invariant: without consent, a copy is deleted only if, after the key was found missing, its
// server showed that it had evicted nothing since the import began, in any of its runs.
class Evictions {
 public:
  // Throws kRefused if even the import's connections might make a server evict keys.
  Evictions(const Source& source, const Succession& succession, Notes& notes, bool are_allowed);

  // Throws kRefused if the server has evicted keys since it was last checked. It needs the
  // sections `server` and `stats`.
  void RequireNoMore(const ServerInfo& info);
  void RequireNoMore(const Source& source);
  // Whether a key that the source lacks must be kept, since an earlier run met evictions.
  bool ForbidDeletes() const { return !are_allowed_ && notes_.has_met_evictions(); }

 private:
  Notes& notes_;
  const bool are_allowed_;
};

}  // namespace harbor::migrate
