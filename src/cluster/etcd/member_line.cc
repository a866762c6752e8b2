#include "cluster/etcd/member_line.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr size_t kMostSpares = 8;
constexpr size_t kMostGivenUp = 4;
constexpr Duration kLeastPatience = 1s;
// A call that is repeated adds to the load. So patience grows steeply with the delay at first, and
// beyond that stays ahead of it.
constexpr int kPatienceInDelays = 8;
constexpr Duration kSteepPatience = 4s;
constexpr Duration kMostPatience = 16s;
constexpr Duration kLeastMemory = 10s;

}  // namespace

Task<std::unique_ptr<HttpConnection>> MemberLine::Take(Instant deadline) {
  while (true) {
    std::erase_if(spares_, [](const auto& spare) { return spare->closed(); });
    // What has been silent for longer is more likely lost than queued.
    const Instant lately = Now() - 2 * patience();
    const auto is_connecting = [&](const auto& spare) {
      return spare->connecting() && spare->began() > lately;
    };
    auto found = std::ranges::find_if(spares_, &HttpConnection::reusable);
    if (found == spares_.end()) found = std::ranges::find_if(spares_, is_connecting);
    if (found != spares_.end()) {
      std::unique_ptr<HttpConnection> connection = std::move(*found);
      spares_.erase(found);
      co_return connection;
    }
    const size_t queued =
        std::ranges::count_if(spares_, [&](const auto& spare) { return spare->began() > lately; });
    if (queued < kMostGivenUp) break;
    if (Now() >= deadline) Fail(Fault::kTimeout, "no answer in time");
    co_await freed_.Wait(std::min(deadline, Now() + patience() / 4));
  }
  co_return std::make_unique<HttpConnection>(loop_, credentials_, address_,
                                             std::bind_front(&MemberLine::NoteAnswer, this));
}

void MemberLine::Keep(std::unique_ptr<HttpConnection> connection) {
  if (connection->closed()) return;
  spares_.push_front(std::move(connection));
  if (spares_.size() > kMostSpares) spares_.pop_back();
  freed_.Notify();
}

void MemberLine::Clear() {
  spares_.clear();
  freed_.Notify();
}

std::unique_ptr<HttpConnection> MemberLine::ConnectForStream() {
  return std::make_unique<HttpConnection>(loop_, credentials_, address_);
}

Duration MemberLine::delay() const {
  return Now() < answered_at_ + std::max(kLeastMemory, 2 * delay_) ? delay_ : Duration{};
}

Duration MemberLine::patience() const {
  const Duration steep = std::clamp(kPatienceInDelays * delay(), kLeastPatience, kSteepPatience);
  return std::clamp(2 * delay(), steep, kMostPatience);
}

// Some kinds of call stay quick on a busy member, so one quick answer does not end the matter.
void MemberLine::NoteAnswer(Duration took) {
  delay_ = std::min(std::max(took, delay() / 2), kMostPatience / 2);
  answered_at_ = Now();
  freed_.Notify();
}

}  // namespace harbor
