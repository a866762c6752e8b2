#pragma once

// Keeps a source's word that its standby's log lacks entries which it had confirmed.
// testkit/model/arrears.pml checks the rules.
//
// 1. A source lowers a watermark only on the answer to a probe that named it, and the log gives
// that
//    answer only once the word is stored. So one of the two sites always knows of the loss.
// 2. A log that was told so, and has not got those entries, is not read, and its site is promoted
//    only by force.
//
// The word is kept in etcd, since a log below full width can store nothing.

#include <map>

#include "log/owner/open_log.h"

namespace harbor {

class LackKeeper {
 public:
  // Reads what earlier owners were told, if the log has arrears.
  explicit LackKeeper(OpenLog& open_log);

  // Tries until etcd has that, or more. Does nothing if the log lacks none of it, or if an operator
  // has accepted the loss.
  void Note(const KnownLack& told);
  // Yields whether etcd has all that was noted and is still lacking, by `give_up`.
  Task<bool> AwaitStored(Instant give_up);

 private:
  Task<> Load();
  Task<> Store(KnownLack lack);
  void Learn(const KnownLack& lack);

  OpenLog& open_log_;
  KnownLack noted_;
  size_t storing_ = 0;
  Signal stored_;
  Scope scope_;
};

// The most that each log was ever told. Throws kRefused if a record is damaged.
Task<std::map<LogId, KnownLack>> ReadKnownLacks(MetaStore& meta);

}  // namespace harbor
