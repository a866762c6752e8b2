#include "mirror/first_contacts.h"

#include "core/runtime/promise.h"

namespace harbor {
namespace {

constexpr size_t kUnderWayInSite = 1200;
// So that one silent address holds nothing up.
constexpr size_t kLeastUnderWay = 2;
constexpr Duration kPatiencePerNode = 15ms;
// Less than an idle connection is kept.
constexpr Duration kStaysConnected = 100s;

}  // namespace

Duration FirstContacts::patience() const {
  return std::max(kLocateTimeout, kPatiencePerNode * std::ssize(cluster_.view().members));
}

bool FirstContacts::HasAnswered(const Address& node) const {
  const auto answered = answered_at_.find(node);
  return answered != answered_at_.end() && Now() < answered->second + kStaysConnected;
}

Task<Location> FirstContacts::Ask(Callee callee, Locate request) {
  const Address& node = callee.address;
  const size_t most =
      std::max(kLeastUnderWay, kUnderWayInSite / (cluster_.view().members.size() + 1));
  const Instant give_up = Now() + patience();
  while (!HasAnswered(node) && !under_way_.contains(node) && under_way_.size() >= most) {
    if (!co_await ended_.Wait(give_up)) Fail(Fault::kTimeout, "the peer's nodes do not answer");
  }
  // The handshake goes on even if the caller gives up.
  co_return co_await Start(scope_, Call(std::move(callee), request)).Get();
}

Task<Location> FirstContacts::Call(Callee callee, Locate request) {
  const Address& node = callee.address;
  const bool is_first = !HasAnswered(node);
  if (is_first) ++under_way_[node];
  const Duration timeout = 1ms * request.wait_ms + (is_first ? patience() : kLocateTimeout);
  auto answer = co_await Try(cluster_.network().Call(callee, request, {.timeout = timeout}));
  if (answer.Is(Fault::kTimeout) || answer.Is(Fault::kUnreachable)) {
    answered_at_.erase(node);
  } else {
    answered_at_[node] = Now();
  }
  if (is_first && --under_way_.at(node) == 0) under_way_.erase(node);
  ended_.Notify();
  co_return std::move(*answer);
}

}  // namespace harbor
