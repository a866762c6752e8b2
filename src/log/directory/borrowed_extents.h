#pragma once

// A branch's directory names the extents of its parent's tables, but not their holders: the parent
// alone repairs them, so only it knows those. Holders that are out of date give no wrong bytes,
// since every checksum covers the extent's id.

#include <set>

#include "cluster/members/site/cluster.h"
#include "core/runtime/backoff.h"
#include "storage/stream/extent_table.h"

namespace harbor {

// Yields them in the same order. kNotFound if the log no longer has one.
struct LocateExtents {
  static constexpr std::string_view kMethod = "branch.locate";
  using Reply = std::vector<Extent>;

  LogId log{};
  std::vector<CopyId> extents;
  HARBOR_FIELDS(log, extents);
};

// Calls the owner of `request.log`, and outwaits a takeover of it.
template <class Request>
Task<typename Request::Reply> AskParent(Cluster& cluster, Request request, CallOptions options) {
  const Instant give_up = Now() + 10s;
  for (Backoff backoff(20ms, 500ms);; co_await backoff.Wait()) {
    const NodeId owner = cluster.view().OwnerOf(request.log).node;
    auto reply = co_await Try(cluster.Call(owner, request, options));
    if (reply.ok() || reply.Is(Fault::kNotFound)) co_return std::move(*reply);
    if (Now() < give_up) continue;
    Fail(Fault::kUnavailable, "log {}, from which the branch borrows, does not answer: {}",
         Raw(request.log), reply.error().what());
  }
}

class BorrowedExtents {
 public:
  BorrowedExtents(Cluster& cluster, LogId parent);

  // Asks the parent where these are now. Throws kUnavailable.
  Task<> Locate(std::vector<CopyId> ids);
  // It must have been located.
  Extent at(const CopyId& id) const;

 private:
  Task<> FollowRepairs();

  Cluster& cluster_;
  const LogId parent_;
  ExtentTable extents_;
  mutable std::set<CopyId> lately_read_;
  Scope scope_;
};

}  // namespace harbor
