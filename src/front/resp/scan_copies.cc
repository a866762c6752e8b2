#include "front/resp/scan_copies.h"

namespace harbor::resp {
namespace {

constexpr Duration kPause = 200ms;

}  // namespace

void ScanCopies::Connect(Send send) {
  send_ = std::move(send);
  scope_.Spawn(SendChanges());
  scope_.Spawn(GiveBack());
}

void ScanCopies::Receive(CopyScans copy) {
  if (copy.of.first == router_.self()) return scans_.Inherit(copy.history);
  kept_[copy.of] = {std::move(copy.history), Now()};
}

Task<> ScanCopies::SendChanges() {
  if (scans_.changes() == 0) co_await scans_.changed().Wait();
  while (true) {
    co_await SendOwn();
    co_await Sleep(kPause);
  }
}

Task<> ScanCopies::SendOwn() {
  const std::optional<Process> keeper = NextLiveProcess(router_);
  if (!send_ || !keeper || scans_.changes() == 0) co_return;
  const std::pair due(*keeper, scans_.changes());
  if (due == sent_) co_return;
  const NodeId self = router_.self();
  const CopyScans copy{{self, router_.view().Find(self)->incarnation}, scans_.History()};
  if ((co_await Try(send_(keeper->first, copy))).ok()) sent_ = due;
}

Task<> ScanCopies::GiveBack() {
  const auto has_successor = [this](const auto& kept) {
    const Member* member = router_.view().Find(kept.first.first);
    return member != nullptr && member->up && member->incarnation != kept.first.second;
  };
  while (true) {
    const auto due = std::ranges::find_if(kept_, has_successor);
    if (due == kept_.end()) {
      co_await router_.changed().Wait();
      continue;
    }
    CopyScans copy{due->first, due->second.history};
    copy.history.Age(Now() - due->second.received_at);
    if ((co_await Try(send_(copy.of.first, copy))).ok()) {
      kept_.erase(copy.of);
    } else {
      co_await Sleep(kPause);
    }
  }
}

}  // namespace harbor::resp
