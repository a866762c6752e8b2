#include "mirror/relay/receipt_copier.h"

namespace harbor {
namespace {

// Long, so that a log's second lander copies from the first batch that it gets, which has no base.
constexpr Duration kNamedFor = 60s;
constexpr CallOptions kCopyCall{Priority::kCommit, 5s};
constexpr Duration kFailedFor = 1s;
// Bounds what waits for relays that are silent.
constexpr size_t kMostCalls = 4096;

}  // namespace

void ReceiptCopier::Copy(ClusterId source, LandedRange range) {
  const Instant now = Now();
  if (range.base) {
    relays_[range.log] = {{source, std::exchange(range.base->relay, {})}, now + kNamedFor};
  }
  const auto named = relays_.find(range.log);
  if (named == relays_.end() || now >= named->second.until) return;
  if (named->second.relay.first != source) return;
  if (waiting_.empty()) scope_.Spawn(SendNextTurn());
  waiting_[named->second.relay].push_back(std::move(range));
}

Task<> ReceiptCopier::SendNextTurn() {
  co_await NextTurn();
  std::erase_if(failed_until_, [now = Now()](const auto& one) { return now >= one.second; });
  for (auto& [relay, ranges] : std::exchange(waiting_, {})) {
    const auto& [source, address] = relay;
    if (failed_until_.contains(address) || scope_.size() >= kMostCalls) continue;
    scope_.Spawn(Send(address, {cluster_.settings().id, source, std::move(ranges)}));
  }
}

// It names no peer: no answer counts, and a silent relay is not worth a detour.
Task<> ReceiptCopier::Send(Address relay, CopyReceipts receipts) {
  Task<Empty> call = cluster_.network().Call(relay, std::exchange(receipts, {}), kCopyCall);
  if (!(co_await Try(std::move(call))).ok()) failed_until_[relay] = Now() + kFailedFor;
}

}  // namespace harbor
