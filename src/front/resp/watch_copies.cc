#include "front/resp/watch_copies.h"

namespace harbor::resp {
namespace {

// The end of a watch waits so long for the next watch's call.
constexpr Duration kPause = 50ms;

}  // namespace

void WatchCopies::Connect(Send send) {
  send_ = std::move(send);
  scope_.Spawn(SendChanges());
  scope_.Spawn(ReportTheDead());
}

WatchCopies::Copy WatchCopies::Make(const LostWatch& watch) {
  if (!send_) return nullptr;
  own_[watch.id] = unsent_[watch.id] = watch;
  made_.Notify();
  return Copy(this, {watch.id});
}

void WatchCopies::End(uint64_t id) {
  own_.erase(id);
  unsent_[id] = {.id = id, .settled = true};
}

Task<> WatchCopies::SendChanges() {
  std::optional<Process> in_step;
  while (true) {
    const std::optional<Process> keeper = NextLiveProcess(router_);
    const Watches unsent = std::exchange(unsent_, {});
    if (keeper && (!unsent.empty() || (keeper != in_step && !own_.empty()))) {
      const NodeId self = router_.self();
      CopyWatches request{self, router_.view().Find(self)->incarnation, keeper != in_step};
      for (const auto& [id, watch] : request.whole ? own_ : unsent) {
        request.changes.push_back(watch);
      }
      in_step = keeper;
      if (!(co_await Try(send_(keeper->first, request))).ok()) {
        in_step.reset();
        co_await Sleep(kPause);
      }
    }
    const auto has_ended = [](const auto& one) { return one.second.settled; };
    if (std::ranges::all_of(unsent_, has_ended)) {
      co_await made_.Wait(own_.empty() && unsent_.empty() ? kNever : Now() + kPause);
    }
  }
}

void WatchCopies::Keep(const CopyWatches& copies) {
  Watches& kept = kept_[{copies.from, copies.incarnation}];
  if (copies.whole) kept.clear();
  for (const LostWatch& watch : copies.changes) {
    watch.settled ? void(kept.erase(watch.id)) : void(kept[watch.id] = watch);
  }
}

Task<> WatchCopies::ReportTheDead() {
  while (true) {
    co_await router_.changed().Wait();
    std::erase_if(kept_, [this](const auto& kept) {
      const auto& [node, incarnation] = kept.first;
      const Member* member = router_.view().Find(node);
      if (member == nullptr || (member->up && member->incarnation == incarnation)) return false;
      for (const auto& [id, watch] : kept.second) {
        lost_.Note(watch);
      }
      return true;
    });
  }
}

}  // namespace harbor::resp
