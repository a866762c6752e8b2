#pragma once

// No checksum covers a record's revision. A member on which one is damaged decides a conditional
// write otherwise than the rest, and then differs from them for good, in records that all pass
// their check. So an answer counts only if another member bears it out.

#include "cluster/etcd/etcd_gateway.h"
#include "cluster/members/records/meta_store.h"

namespace harbor {

class EtcdCrossCheck {
 public:
  using Members = std::vector<std::unique_ptr<EtcdGateway>>;
  // Reads the same keys again, through the given member.
  using Read = std::function<Task<MetaStore::Changes>(EtcdGateway&)>;

  // Answers come from `first`. Each of `members` talks to one member only.
  EtcdCrossCheck(const EtcdGateway& first, const Members& members)
      : first_(first), members_(members), preferred_(first.member()) {}

  // Whether some other member contradicts what `member` answered, and none bears it out. Throws
  // kUnreachable if there are others, and none answers.
  Task<bool> Refutes(size_t member, const MetaStore::Changes& answer, Read read);

  // The one that it would ask first about an answer of `member`. There must be another.
  size_t SecondTo(size_t member) const {
    return preferred_ != member ? preferred_ : (member + 1) % members_.size();
  }
  // How long it waits for one member before it asks another.
  Duration UsualWait() const;

 private:
  Task<bool> BearsOut(size_t other, size_t member, const MetaStore::Changes& answer,
                      const Read& read);

  const EtcdGateway& first_;
  const Members& members_;
  size_t preferred_;  // The last that bore an answer out.
};

}  // namespace harbor
