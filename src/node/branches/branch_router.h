#pragma once

#include "log/owner/served_log.h"

namespace harbor {

// Shows a branch as a cluster of its own: a primary with no peers, whose logs are numbered from 0
// and whose nodes have the branch's ports. So a server on it can name no other address.
class BranchRouter final : public LogRouter {
 public:
  // `site` outlives it.
  BranchRouter(LogRouter& site, Branch branch);

  // Null too unless the branch is open.
  std::shared_ptr<ServedLog> Find(LogId log) override;
  const View& view() const override { return view_; }
  NodeId self() const override { return site_.self(); }
  WallMs Date() const override { return site_.Date(); }
  Signal& changed() override { return changed_; }

 private:
  Task<> Follow();

  LogRouter& site_;
  const Branch branch_;
  View view_;
  Signal changed_;
  Scope scope_;
};

// Answers once the node listens on the branch's port. kIo says why it cannot.
struct CheckBranchPort {
  static constexpr std::string_view kMethod = "branch.port";
  using Reply = Empty;

  uint32_t branch = 0;
  HARBOR_FIELDS(branch);
};

}  // namespace harbor
