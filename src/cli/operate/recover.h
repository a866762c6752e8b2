#pragma once

#include "cli/operate/site.h"

namespace harbor {

struct Recovery {
  bool needed = true;  // False if etcd already matched the nodes.
  uint32_t generation = 0;
  uint32_t logs_found = 0;
  std::vector<std::string> nodes_missing;
};

// Rebuilds etcd's contents from the blocks of `nodes` and of the members that those know, of which
// up to m may be gone. `initial` gives the code and the number of first logs. With `force`, also
// replaces contents that look right, as after etcd was restored from a backup. Safe to run again
// after a crash at any step.
Task<Recovery> Recover(Site& site, Settings initial, std::vector<Member> nodes, bool force);

// For a node that finishes the work of a command that was killed.
Task<> RecoverAsDeputy(Network& network, MetaStore& meta, StripeKeys keys, Settings initial,
                       std::vector<Member> nodes);

// Recover's last step: takes effect whole, or throws. There is a pointer for each log, then for
// the first streams, and then for each log of a branch.
Task<> ReplaceContents(MetaStore& meta, const View& before, Settings settings,
                       std::vector<Member> nodes, std::vector<Bytes> pointers, Splits splits = {});

}  // namespace harbor
