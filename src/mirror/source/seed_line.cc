#include "mirror/source/seed_line.h"

namespace harbor {
namespace {

constexpr Duration kLookInterval = 500ms;
constexpr int kLooks = 4;
constexpr CallOptions kCall{Priority::kRepair, 2s};

}  // namespace

bool SeedLine::MayWait() const {
  const DirectoryState& state = open_log_.state();
  uint64_t bytes = 0;
  for (const auto& [name, file] : state.files) {
    bytes += file.size;
  }
  // Replies to confirming users wait for the next piece of a seed.
  return state.settings.level >= FormatLevel::kContinuity && bytes > small_bytes_ &&
         Now() >= open_log_.confirming_at + kPatience;
}

Task<bool> SeedLine::AwaitTurn(Position end) {
  // By then a first piece that any owner sent before has reached the peer, or has timed out.
  if (waiting_since_ && Now() >= *waiting_since_ + kPatience) open_log_.SetSeedStart(peer_, end);
  for (int look = 0; look < kLooks; ++look) {
    if (!MayWait() || co_await HasTurn()) {
      waiting_since_.reset();
      co_return true;
    }
    if (!waiting_since_) waiting_since_ = Now();
    co_await Sleep(kLookInterval);
  }
  co_return false;
}

// An heir that waits in line may have trimmed the entries after this owner's end.
Task<> SeedLine::ConfirmStart() {
  if (Raw(open_log_.id()) >= kLines) co_await open_log_.proof.Prove();
}

Task<bool> SeedLine::HasTurn() {
  Cluster& cluster = open_log_.context.cluster;
  for (; cleared_from_ >= kLines; cleared_from_ -= kLines) {
    const GetSeedStanding request{LogId{cleared_from_ - kLines}, peer_};
    const NodeId owner = cluster.view().OwnerOf(request.log).node;
    auto answer = co_await Try(cluster.Call(owner, request, kCall));
    const SeedStanding standing = answer.ok() ? *answer : SeedStanding::kUnknown;
    if (standing == SeedStanding::kQuick) break;
    if (standing == SeedStanding::kHeldBack) {
      unheard_since_.reset();
      co_return false;
    }
    if (standing == SeedStanding::kUnknown) {
      if (!unheard_since_) unheard_since_ = Now();
      if (Now() < *unheard_since_ + kPatience) co_return false;
    }
  }
  co_return true;
}

}  // namespace harbor
