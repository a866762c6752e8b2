#pragma once

// A source's word that its standby's log lacks entries which it had confirmed.
// testkit/model/arrears.pml checks the rule.
//
// Invariant: a site with an open log that was told so, and has not got those entries, is promoted
// only by force. The word is kept in etcd, since a log below full width can store nothing.

#include <map>

#include "cluster/members/records/meta_store.h"
#include "cluster/members/records/reign.h"
#include "core/runtime/promise.h"
#include "log/format/directory_state.h"

namespace harbor {

struct KnownLack {
  Reign reign;  // The source's.
  Position confirmed = 0;

  // Whether it is still true of a log whose last entry is of the reign `held`.
  bool AppliesTo(const Reign& held, Position last) const {
    return last < confirmed && !held.Supersedes(reign) && !held.IsForeignTo(reign);
  }
  HARBOR_FIELDS(reign, confirmed);
};

// Stores what one log is told, without holding up its caller.
class LackRecorder {
 public:
  LackRecorder(MetaStore& meta, LogId log) : meta_(meta), log_(log) {}

  // Tries until etcd has that, or more. Does nothing for position 0.
  void Note(KnownLack lack);

 private:
  MetaStore& meta_;
  LogId log_;
  KnownLack noted_;
  Scope scope_;
};

// The most that each log was ever told. Throws kRefused if a record is damaged.
Task<std::map<LogId, KnownLack>> ReadKnownLacks(MetaStore& meta);

}  // namespace harbor
