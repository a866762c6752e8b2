#include "log/directory/borrowed_extents.h"

namespace harbor {
namespace {

// So many take the parent's loop about a millisecond.
constexpr size_t kExtentsPerCall = 512;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kLookAgainInterval = 30s;

}  // namespace

BorrowedExtents::BorrowedExtents(Cluster& cluster, LogId parent)
    : cluster_(cluster), parent_(parent) {
  scope_.Spawn(FollowRepairs());
}

Task<> BorrowedExtents::Locate(std::vector<CopyId> ids) {
  for (std::span rest(ids); !rest.empty();) {
    const std::span some = rest.first(std::min(rest.size(), kExtentsPerCall));
    rest = rest.subspan(some.size());
    LocateExtents request{parent_, {some.begin(), some.end()}};
    auto found =
        co_await Try(AskParent(cluster_, std::move(request), {Priority::kRead, kCallTimeout}));
    // To an engine, kNotFound would say that the file does not exist.
    if (!found.ok()) throw Error(Fault::kUnavailable, found.error().what());
    for (const Extent& extent : *found) {
      extents_.Put(extent);
    }
  }
}

Extent BorrowedExtents::at(const CopyId& id) const {
  lately_read_.insert(id);
  return extents_.at(id);
}

// Reads would otherwise go on decoding around a holder that has long been replaced.
Task<> BorrowedExtents::FollowRepairs() {
  while (true) {
    co_await Sleep(kLookAgainInterval);
    const std::set<CopyId> read = std::exchange(lately_read_, {});
    std::ignore = co_await Try(Locate({read.begin(), read.end()}));
  }
}

}  // namespace harbor
