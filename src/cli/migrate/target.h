#pragma once

#include <set>

#include "cli/operate/key_writer.h"
#include "node/requests/key_reads.h"

namespace harbor::migrate {

// The cluster that an import writes to. It is made on the site's loop, and its calls block other
// threads while that loop runs.
class Target {
 public:
  explicit Target(Site& site) : site_(site), at_start_(site.settings()) {}

  // Of its history, so the same in every cluster that mirrors it.
  ClusterId founder() const { return at_start_.founder(); }
  // That one, itself and its peers.
  std::set<ClusterId> kin() const;
  uint64_t era() const { return at_start_.era; }
  bool was_promoted() const { return era() > 1; }

  // Throws kRefused unless every log is of the same cluster as at first, and of a primary. Throws
  // kUnavailable if one may have lost writes since the last call. For one thread.
  void RequireUnchanged();

  std::vector<KeyOutcome> Write(std::vector<KeyWrite> writes);
  KeyDigests Digest(std::vector<Bytes> keys);
  // Shows all keys, a page at a time, while `take` yields true.
  void ListKeys(const std::function<bool(const std::vector<Bytes>&)>& take);
  WallMs Date();

  // etcd names the notes of each import that has begun and not succeeded.
  // Invariant: a run that lacks those notes can tell that they are missing.
  std::set<std::string> Unfinished();
  void NoteBegun(const std::string& notes);
  // For that same import. It never throws, since a name that stays costs only a question.
  void NoteFinished();

 private:
  void ChangeUnfinished(const std::function<void(std::set<std::string>&)>& change);
  template <class T>
  T Await(const std::function<Task<T>()>& start);

  Site& site_;
  const Settings at_start_;
  std::vector<LogDescription> logs_;  // At the last check.
  std::string notes_;
  Loop& loop_ = *Loop::current;
  Scope scope_;
};

}  // namespace harbor::migrate
