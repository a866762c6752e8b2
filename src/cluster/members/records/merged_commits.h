#pragma once

#include <deque>

#include "cluster/members/records/meta_store.h"
#include "core/runtime/future.h"

namespace harbor {

// Makes one transaction of those that a node's logs begin together, or while an earlier one is
// under way. A node that takes over many logs then costs etcd little more than one with a single
// log. Unlike JointCommits it waits for no round, and for no other node. See journal/many-logs.md.
//
// Invariant: a part takes effect, and reads, only as its own commit could have. It keeps all of its
// conditions, and is sent after its caller asked. If one part's conditions fail, each goes alone.
class MergedCommits {
 public:
  using Send = std::function<Task<MetaStore::Outcome>(MetaStore::Transaction)>;

  explicit MergedCommits(Send send) : send_(std::move(send)) {}

  // It may be sent twice, so it must expect the revision of each key that it puts.
  Task<MetaStore::Outcome> Commit(MetaStore::Transaction transaction);

  struct Part {
    MetaStore::Transaction transaction;
    Future<MetaStore::Outcome> outcome;
  };
  static MetaStore::Transaction Join(const std::vector<Part>& parts);
  // Gives each part its own records.
  static void Answer(const std::vector<Part>& parts, Result<MetaStore::Outcome> joint);

 private:
  Task<> SendAll();
  std::vector<Part> TakeSome();
  Task<> SendTogether(std::vector<Part> parts, Future<> ended);
  Task<> SendAlone(Part part);

  const Send send_;
  std::deque<Part> waiting_;
  bool sending_ = false;
  Scope scope_;
};

// etcd refuses such a pair in one transaction.
bool PutTheSameKey(const MetaStore::Transaction& one, const MetaStore::Transaction& other);

}  // namespace harbor
