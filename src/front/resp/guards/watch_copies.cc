#include "front/resp/guards/watch_copies.h"

namespace harbor::resp {
namespace {

// The end of a watch waits so long for the next watch's call.
constexpr Duration kPause = 50ms;
constexpr Duration kPatience = 500ms;
// Each gives a lost watch a new lifetime.
constexpr uint8_t kMostDeaths = 2;

}  // namespace

void WatchCopies::Connect(Send send) {
  send_ = std::move(send);
  scope_.Spawn(SendChanges());
  scope_.Spawn(CopyTheLost());
  scope_.Spawn(ReportTheDead());
}

WatchCopies::Copy WatchCopies::Make(const LostWatch& watch) {
  if (!send_) return nullptr;
  ++last_made_;
  own_[last_made_] = unsent_[last_made_] = watch;
  made_.Notify();
  return Copy(this, {last_made_});
}

Task<> WatchCopies::AwaitKept() {
  const uint64_t wanted = last_made_;
  const Instant deadline = Now() + kPatience;
  while (last_kept_ < wanted && !is_keeper_silent_) {
    if (!co_await tried_.Wait(deadline)) is_keeper_silent_ = true;
  }
}

void WatchCopies::End(uint64_t id) {
  own_.erase(id);
  unsent_[id] = {.settled = true};
}

Task<> WatchCopies::SendChanges() {
  std::optional<Process> in_step;
  while (true) {
    const std::optional<Process> keeper = NextLiveProcess(router_);
    const Watches unsent = std::exchange(unsent_, {});
    const uint64_t made = last_made_;
    if (keeper && (!unsent.empty() || (keeper != in_step && !own_.empty()))) {
      const NodeId self = router_.self();
      CopyWatches request{self, router_.view().Find(self)->incarnation, keeper != in_step};
      request.changes = request.whole ? own_ : unsent;
      is_keeper_silent_ = !(co_await Try(send_(keeper->first, request))).ok();
      in_step = is_keeper_silent_ ? std::nullopt : keeper;
    }
    last_kept_ = made;
    tried_.Notify();
    if (is_keeper_silent_) co_await Sleep(kPause);
    const auto has_ended = [](const auto& one) { return one.second.settled; };
    if (std::ranges::all_of(unsent_, has_ended)) {
      co_await made_.Wait(own_.empty() && unsent_.empty() ? kNever : Now() + kPause);
    }
  }
}

Task<> WatchCopies::CopyTheLost() {
  std::map<uint64_t, Copy> copies;
  while (true) {
    std::map<uint64_t, Copy> before = std::exchange(copies, {});
    for (const LostWatch& watch : lost_.Unsettled()) {
      if (watch.deaths >= kMostDeaths) continue;
      copies[watch.id] = before.contains(watch.id) ? std::move(before[watch.id]) : Make(watch);
    }
    before.clear();
    co_await lost_.noted().Wait(copies.empty() ? kNever : Now() + kPause);
  }
}

void WatchCopies::Keep(const CopyWatches& copies) {
  Watches& kept = kept_[{copies.from, copies.incarnation}];
  if (copies.whole) kept.clear();
  for (const auto& [id, watch] : copies.changes) {
    watch.settled ? void(kept.erase(id)) : void(kept[id] = watch);
  }
}

Task<> WatchCopies::ReportTheDead() {
  while (true) {
    co_await router_.changed().Wait();
    std::erase_if(kept_, [this](const auto& kept) {
      const auto& [node, incarnation] = kept.first;
      const Member* member = router_.view().Find(node);
      if (member == nullptr || (member->up && member->incarnation == incarnation)) return false;
      for (auto [id, watch] : kept.second) {
        ++watch.deaths;
        lost_.Note(watch);
      }
      return true;
    });
  }
}

}  // namespace harbor::resp
