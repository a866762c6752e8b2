#pragma once

#include <array>
#include <list>

#include "cluster/members/records/meta_store.h"
#include "testkit/world/fabric.h"

namespace harbor::sim {

// One site's etcd. Its members differ only in which of their records are damaged.
class Etcd {
 public:
  static constexpr size_t kMembers = 3;

  // What its clients have asked of it.
  struct Counts {
    size_t calls = 0;
    size_t records = 0;  // In answers to watches and ranges.
  };

  Etcd(Rng& rng, SimLoop& loop) : rng_(rng), loop_(loop) {}

  // The store as one process sees it.
  std::unique_ptr<MetaStore> Connect(const Host& host, const SimLoop& loop);

  bool down = false;
  std::set<std::string> cut_off;  // Names of machines that cannot reach it.
  Duration latency = 1ms;         // At most, each way.
  double lost_reply_chance = 0;
  double late_commit_chance = 0;  // Takes effect some seconds after its caller has given up.
  double stale_reply_chance = 0;  // A watch or range yields the contents of an earlier revision.
  // Sees each transaction that was applied and put something.
  std::function<void(const MetaStore::Transaction&)> on_commit;

  // A member stops and starts in no time, and keeps its data.
  void Restart(size_t member) { ++runs_.at(member); }
  // Replaces it with an empty one, and so restarts all members.
  void Wipe();
  // Yields a function that puts the present contents back, as from a backup.
  std::function<void()> Backup();
  // Flips one bit of a member's copy of the present value. `bit` wraps around.
  void FlipBit(size_t member, const std::string& key, size_t bit);
  // Whether any member's copy of the present value has a flipped bit.
  bool IsDamaged(const std::string& key) const;
  // Takes the checksums off, as release 0.1.0 would have left the records.
  void Unseal();
  // Makes a record vanish, as damage to its name would.
  void Lose(const std::string& key);

  const Counts& counts() const { return counts_; }

  // These act at once, whatever the faults, and see values without their seals.
  MetaStore::Outcome Apply(const MetaStore::Transaction& transaction);
  MetaStore::Record Get(const std::string& key) const;
  const std::map<std::string, MetaStore::Record>& records() const { return records_; }

 private:
  class Client;

  struct Watcher {
    size_t member;
    std::string prefix;
    MetaStore::Revision since;
    Instant until;
    std::function<void(MetaStore::Changes)> reply;
  };

  // One value of a key, as stored.
  struct Version {
    MetaStore::Revision revision;
    Bytes value;
    std::map<size_t, Bytes> damaged;  // By member.

    const Bytes& On(size_t member) const;
  };

  MetaStore::Outcome ApplyStored(size_t member, const MetaStore::Transaction& transaction);
  MetaStore::Changes Read(size_t member, const std::string& prefix, MetaStore::Revision since,
                          MetaStore::Revision at) const;
  void AddWatcher(Watcher watcher);
  void AnswerWatchers();

  Rng& rng_;
  SimLoop& loop_;
  size_t wipes_ = 0;
  std::array<size_t, kMembers> runs_{};
  MetaStore::Revision revision_ = 1;
  std::map<std::string, MetaStore::Record> records_;
  std::map<std::string, std::vector<Version>> versions_;
  size_t clients_ = 0;
  Counts counts_;
  std::list<Watcher> watchers_;
};

}  // namespace harbor::sim
