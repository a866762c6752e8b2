#pragma once

#include "cluster/members/records/view.h"

namespace harbor {

// Tells which of etcd's revisions are an hour old, by monotonic clocks alone. It errs only towards
// calling them younger.
class RevisionAges {
 public:
  // The revision exists by now.
  void NoteSeen(MetaStore::Revision revision);
  // Another node has found it to be an hour old.
  void NoteOld(MetaStore::Revision revision) { old_ = std::max(old_, revision); }

  // The latest that is known to be, or 0.
  MetaStore::Revision HourOld() const;

 private:
  MetaStore::Revision old_ = 0;
  std::map<Instant, MetaStore::Revision> old_from_;  // One for each minute.
};

}  // namespace harbor
