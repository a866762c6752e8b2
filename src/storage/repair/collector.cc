#include "storage/repair/collector.h"

#include <algorithm>

#include "storage/blocks/messages.h"

namespace harbor {
namespace {

constexpr Duration kBatchTime = 200ms;
constexpr size_t kCopiesPerCall = 1024;

}  // namespace

Collector::Collector(Cluster& cluster, Catalog& catalog) : cluster_(cluster), catalog_(catalog) {
  scope_.Spawn(FlushNowAndThen());
}

void Collector::Discard(NodeId node, const CopyId& copy) {
  discarded_[node].push_back(copy);
  work_.Notify();
}

Task<> Collector::FlushNowAndThen() {
  while (true) {
    while (discarded_.empty()) {
      co_await work_.Wait();
    }
    co_await Sleep(kBatchTime);
    co_await Flush();
  }
}

Task<> Collector::Flush() {
  const Mutex::Guard turn = co_await flushing_.Lock();
  auto discarded = std::exchange(discarded_, {});
  while (!discarded.empty() && catalog_.writable()) {
    const std::vector<Extent> open = catalog_.open();
    Gather<Empty> deletes;
    for (auto& [node, copies] : discarded) {
      DeleteCopies request{catalog_.ids().epoch()};
      for (; !copies.empty() && request.copies.size() < kCopiesPerCall; copies.pop_back()) {
        if (IsGarbage(node, copies.back(), open)) request.copies.push_back(copies.back());
      }
      const Member* member = cluster_.view().Find(node);
      if (request.copies.empty() || member == nullptr || !member->Alive()) continue;
      deletes.Add(Raw(node), cluster_.Call(node, request, {Priority::kFlush, 20s}));
    }
    while (auto deleted = co_await deletes.Next()) {
      if (!deleted->result.ok()) discarded.erase(static_cast<NodeId>(deleted->tag));
    }
    std::erase_if(discarded, [](const auto& entry) { return entry.second.empty(); });
  }
}

bool Collector::IsGarbage(NodeId node, const CopyId& copy, std::span<const Extent> open) {
  const CopyIds& ids = catalog_.ids();
  if (copy.log != ids.log() || copy.epoch > ids.epoch() || ids.IsDraft(copy)) return false;
  const auto holds = [&](const Extent& extent) {
    return std::ranges::any_of(extent.holders, [&](const Holder& holder) {
      return holder.node == node && holder.copy == copy;
    });
  };
  const auto rebuilt = rebuilt_.find(copy);
  const auto sealed = catalog_.sealed().Find(rebuilt == rebuilt_.end() ? copy : rebuilt->second);
  if (sealed && holds(*sealed)) return false;
  if (std::ranges::any_of(open, holds)) return false;
  rebuilt_.erase(copy);
  return true;
}

}  // namespace harbor
