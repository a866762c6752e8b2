#pragma once

#include "cli/operate/key_writer.h"
#include "node/key_reads.h"

namespace harbor::migrate {

// The cluster that an import writes to. It is made on the site's loop, and its calls block other
// threads while that loop runs.
class Target {
 public:
  explicit Target(Site& site) : site_(site), logs_(site.settings().logs) {}

  uint32_t logs() const { return logs_; }
  std::vector<KeyOutcome> Write(std::vector<KeyWrite> writes);
  KeyDigests Digest(std::vector<Bytes> keys);
  KeyNames List(const ListKeyNames& request);
  WallMs Date();

 private:
  template <class T>
  T Await(const std::function<Task<T>()>& start);

  Site& site_;
  const uint32_t logs_;
  Loop& loop_ = *Loop::current;
  Scope scope_;
};

}  // namespace harbor::migrate
