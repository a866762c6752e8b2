#include "front/resp/guards/expected_writes.h"

#include "log/owner/served_log.h"

namespace harbor::resp {
namespace {

constexpr size_t kMostWrites = 65'536;

}  // namespace

Task<> ExpectedWrites::Announce(std::map<NodeId, std::vector<uint64_t>> writes) {
  Gather<Empty> calls;
  for (const auto& [owner, own] : writes) {
    calls.Add(0, send_(owner, own));
  }
  while (co_await calls.Next()) {
  }
}

Instant ExpectedWrites::ExpectedUntil(uint64_t write) const {
  const auto found = until_.find(write);
  return found == until_.end() ? Instant() : found->second;
}

void ExpectedWrites::Expect(std::span<const uint64_t> writes) {
  const Instant now = Now();
  for (; !order_.empty() && order_.front().first <= now; order_.pop_front()) {
    if (ExpectedUntil(order_.front().second) <= now) until_.erase(order_.front().second);
  }
  for (const uint64_t write : writes.first(std::min(writes.size(), kMostWrites - order_.size()))) {
    until_[write] = order_.emplace_back(now + kLifetime, write).first;
  }
}

void ExpectedWrites::NoteAnswered(uint64_t write) {
  if (until_.erase(write) > 0) answered_.Notify();
}

Task<bool> ExpectedWrites::Await(uint64_t write, Instant deadline) {
  const Instant latest = ExpectedUntil(write);
  while (Now() < std::min(latest, ExpectedUntil(write))) {
    if (Now() >= deadline) co_return false;
    co_await answered_.Wait(std::min(latest, deadline));
  }
  co_return true;
}

}  // namespace harbor::resp
