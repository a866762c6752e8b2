#include "front/resp/guards/scan_copies.h"

#include <set>

namespace harbor::resp {
namespace {

constexpr Duration kPause = 200ms;

}  // namespace

ScanHistory ScanCopies::Kept::AsOfNow() const {
  ScanHistory aged = history;
  aged.Age(Now() - received_at);
  return aged;
}

void ScanCopies::Connect(Send send) {
  send_ = std::move(send);
  scope_.Spawn(SendChanges());
  scope_.Spawn(GiveBack());
}

void ScanCopies::Receive(CopyScans copy) {
  if (copy.of.first == router_.self()) return scans_.Inherit(copy.history);
  kept_[copy.of] = {std::move(copy.history), Now()};
}

std::vector<ScanHistory> ScanCopies::OfFormerOwners() const {
  std::set<NodeId> owners;
  for (uint32_t log = 0; log < router_.view().settings.logs; ++log) {
    owners.insert(router_.view().OwnerOf(LogId{log}).node);
  }
  std::vector<ScanHistory> histories;
  for (const auto& [process, kept] : kept_) {
    if (!owners.contains(process.first)) histories.push_back(kept.AsOfNow());
  }
  return histories;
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
    const CopyScans copy{due->first, due->second.AsOfNow()};
    if ((co_await Try(send_(copy.of.first, copy))).ok()) {
      kept_.erase(copy.of);
    } else {
      co_await Sleep(kPause);
    }
  }
}

}  // namespace harbor::resp
