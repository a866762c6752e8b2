#pragma once

#include <list>

#include "cluster/meta_store.h"
#include "sim/fabric.h"

namespace harbor::sim {

// One site's etcd.
class Etcd {
 public:
  Etcd(Rng& rng, SimLoop& loop) : rng_(rng), loop_(loop) {}

  // The store as one process sees it.
  std::unique_ptr<MetaStore> Connect(const Host& host, const SimLoop& loop);

  bool down = false;
  std::set<std::string> cut_off;  // Names of machines that cannot reach it.
  Duration latency = 1ms;         // At most, each way.
  double lost_reply_chance = 0;
  double late_commit_chance = 0;  // Takes effect some seconds after its caller has given up.
  // Sees each transaction that was applied and put something.
  std::function<void(const MetaStore::Transaction&)> on_commit;

  // Replaces it with an empty one.
  void Wipe();
  // Acts at once, whatever the faults.
  MetaStore::Outcome Apply(const MetaStore::Transaction& transaction);
  MetaStore::Record Get(const std::string& key) const;
  const std::map<std::string, MetaStore::Record>& records() const { return records_; }

 private:
  class Client;

  struct Watcher {
    std::string prefix;
    MetaStore::Revision since;
    Instant until;
    std::function<void(MetaStore::Changes)> reply;
  };

  MetaStore::Changes ChangesSince(const std::string& prefix, MetaStore::Revision since) const;
  void AddWatcher(Watcher watcher);
  void AnswerWatchers();

  Rng& rng_;
  SimLoop& loop_;
  size_t wipes_ = 0;
  MetaStore::Revision revision_ = 1;
  std::map<std::string, MetaStore::Record> records_;
  std::list<Watcher> watchers_;
};

}  // namespace harbor::sim
