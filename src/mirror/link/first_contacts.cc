#include "mirror/link/first_contacts.h"

namespace harbor {
namespace {

constexpr size_t kUnderWayInSite = 1200;
// So that one silent address holds nothing up.
constexpr size_t kLeastUnderWay = 2;
constexpr Duration kPatiencePerNode = 15ms;
// Less than an idle connection is kept.
constexpr Duration kStaysConnected = 100s;
constexpr Duration kAnswerCounts = 5s;
constexpr Duration kLongestTrip = 2s;
constexpr int kTripsToTimeOut = 2;
// A new connection and its first answer take three round trips.
constexpr Duration kLongKnock = 8s;
constexpr int kPatiencesPerLongKnock = 2;
constexpr Duration kSlowAnswerCounts = 15s;

}  // namespace

Duration FirstContacts::patience() const {
  return std::max(kLocateTimeout, kPatiencePerNode * std::ssize(cluster_.view().members));
}

bool FirstContacts::IsHeard() const { return Now() < heard_until_; }

bool FirstContacts::HasAnswered(const Address& node) const {
  const auto answered = answered_at_.find(node);
  return answered != answered_at_.end() && Now() < answered->second + kStaysConnected;
}

Task<Location> FirstContacts::Knock(Callee callee) {
  if (Now() < next_long_knock_) return Ask(std::move(callee), {});
  next_long_knock_ = Now() + kPatiencesPerLongKnock * patience();
  return Ask(std::move(callee), {}, kLongKnock);
}

Task<Location> FirstContacts::Ask(Callee callee, Locate request, Duration least_timeout) {
  const Address& node = callee.address;
  const size_t most =
      std::max(kLeastUnderWay, kUnderWayInSite / (cluster_.view().members.size() + 1));
  const Instant give_up = Now() + patience();
  while (!HasAnswered(node) && !under_way_.contains(node) && under_way_.size() >= most) {
    if (!co_await ended_.Wait(give_up)) Fail(Fault::kTimeout, "the peer's nodes do not answer");
  }
  const Question question{node, request.log, request.past, request.wait_ms, least_timeout};
  const auto [awaited, is_new] = awaited_.try_emplace(question, std::make_shared<Answer>());
  const std::shared_ptr<Answer> answer = awaited->second;
  // The handshake goes on even if the caller gives up.
  if (is_new) scope_.Spawn(Call(std::move(callee), request, least_timeout, question));
  if (!answer->result) co_await answer->arrived.Wait();
  co_return **answer->result;
}

Task<> FirstContacts::Call(Callee callee, Locate request, Duration least_timeout,
                           Question question) {
  const Address& node = callee.address;
  const bool is_first = !HasAnswered(node);
  if (is_first) ++under_way_[node];
  const Instant due = Now() + 1ms * request.wait_ms;
  const Duration usual = (is_first ? patience() : kLocateTimeout) +
                         kTripsToTimeOut * std::max(round_trip(), slow_trip());
  const Duration timeout = 1ms * request.wait_ms + std::max(usual, least_timeout);
  auto result = co_await Try(cluster_.network().Call(callee, request, {.timeout = timeout}));
  if (result.Is(Fault::kTimeout) || result.Is(Fault::kUnreachable)) {
    answered_at_.erase(node);
  } else {
    answered_at_[node] = Now();
  }
  if (result.ok() && Now() >= due) {
    const Duration took = Now() - due;
    slow_trip_ = took > kLocateTimeout ? std::min(took, kLongKnock) : Duration{};
    slow_until_ = Now() + kSlowAnswerCounts;
  }
  // One that needed a handshake, or that a move has cut short, tells no time.
  if (result.ok() && !is_first && Now() >= due) NoteAnswer(node, Now() - due);
  if (is_first && --under_way_.at(node) == 0) under_way_.erase(node);
  ended_.Notify();
  const std::shared_ptr<Answer> answer = std::move(awaited_.extract(question).mapped());
  answer->result.emplace(std::move(result));
  answer->arrived.Notify();
}

// It falls faster than it rises, since a cut delays a few answers by as long as it lasts.
void FirstContacts::NoteAnswer(const Address& node, Duration took) {
  const Duration error = std::min(took, kLongestTrip) - round_trip();
  round_trip_ = round_trip() + error / (error > 0s ? 8 : 2);
  last_to_answer_ = node;
  heard_until_ = Now() + kAnswerCounts;
}

}  // namespace harbor
