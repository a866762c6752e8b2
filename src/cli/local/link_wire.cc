#include "cli/local/link_wire.h"

#include <algorithm>

namespace harbor {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr uint64_t kSlicesPerSecond = 4000;
constexpr size_t kSmallestSlice = 1500;
// Turns are given this far ahead of the wire, so that one wake-up serves several.
constexpr Duration kLookAhead = 500us;
// A busy wire makes up for a late wake-up of at most this long.
constexpr Duration kMostCredit = 20ms;
// Arrivals this close together share a wake-up.
constexpr Duration kArrivalGrain = 200us;
constexpr size_t kSmallestWindow = 8 * kMiB;
constexpr size_t kLargestWindow = 256 * kMiB;

}  // namespace

void LinkFlow::AwaitSender() {
  // Unlike a wait for readiness, a peek finishes at once on bytes that are already there.
  thread_local char peeked;
  from_->async_receive(asio::buffer(&peeked, 1), tcp::socket::message_peek,
                       [self = shared_from_this()](error_code error, size_t) {
                         if (error) return self->wire_.Send(self, {});
                         self->wire_.JoinLine(self);
                       });
}

void LinkFlow::TakeTurn(asio::mutable_buffer buffer) {
  if (broken_) return;
  error_code error;
  const size_t size = from_->read_some(buffer, error);
  if (error == asio::error::would_block) return AwaitSender();

  wire_.Send(shared_from_this(), Bytes(static_cast<const char*>(buffer.data()), size));
  if (error) return;
  held_bytes_ += size;
  window_full_ = held_bytes_ >= wire_.WindowBytes();
  if (window_full_) return;
  if (size < buffer.size()) return AwaitSender();
  wire_.JoinLine(shared_from_this());
}

LinkFlow::Clock::time_point LinkFlow::ArrivalOf(Clock::time_point departure,
                                                const LinkState& state) {
  last_arrival_ = std::max(last_arrival_, departure + Duration(state.RoundTripUs(node_port_) / 2));
  return last_arrival_;
}

void LinkFlow::Arrive(Bytes bytes) {
  if (broken_) return;
  arrived_.push_back(std::move(bytes));
  if (arrived_.size() == 1) Flush();
}

void LinkFlow::Flush() {
  if (wire_.IsPartlyCut(node_port_)) {
    auto timer = std::make_shared<asio::steady_timer>(to_->get_executor(), LinkWire::kHealCheck);
    return timer->async_wait([self = shared_from_this(), timer](error_code) { self->Flush(); });
  }
  error_code error;
  while (!arrived_.empty() && !error) {
    const Bytes& front = arrived_.front();
    if (front.empty()) {
      to_->shutdown(tcp::socket::shutdown_send, error);
      arrived_.clear();
      return;
    }
    const size_t size = to_->write_some(asio::buffer(front) + front_written_, error);
    held_bytes_ -= size;
    front_written_ += size;
    if (front_written_ == front.size()) {
      arrived_.pop_front();
      front_written_ = 0;
    }
  }

  if (error == asio::error::would_block) {
    to_->async_wait(tcp::socket::wait_write,
                    [self = shared_from_this()](error_code) { self->Flush(); });
  } else if (error) {
    broken_ = true;
    arrived_.clear();
    return;
  }
  if (window_full_ && held_bytes_ < wire_.WindowBytes()) {
    window_full_ = false;
    AwaitSender();
  }
}

size_t LinkWire::WindowBytes() const {
  const uint64_t round_trip_bytes = state_.bytes_per_second / 1000 * state_.round_trip_us / 1000;
  return std::clamp(round_trip_bytes, kSmallestWindow, kLargestWindow);
}

void LinkWire::JoinLine(std::shared_ptr<LinkFlow> flow) {
  line_.push_back(std::move(flow));
  if (giving_turns_) return;
  giving_turns_ = true;
  free_at_ = std::max(free_at_, Clock::now());
  GiveTurns();
}

void LinkWire::GiveTurns() {
  const Clock::time_point now = Clock::now();
  const uint64_t rate = state_.bytes_per_second;
  const bool cut = state_.cut != 0;
  const size_t slice = rate == 0
                           ? buffer_.size()
                           : std::clamp(rate / kSlicesPerSecond, kSmallestSlice, buffer_.size());
  free_at_ = std::max(free_at_, rate == 0 || cut ? now : now - kMostCredit);

  while (!cut && !line_.empty() && free_at_ <= now + kLookAhead) {
    const std::shared_ptr<LinkFlow> flow = std::move(line_.front());
    line_.pop_front();
    flow->TakeTurn(asio::buffer(buffer_, slice));
  }
  giving_turns_ = !line_.empty();
  if (!giving_turns_) return;
  turn_timer_.expires_at(cut ? now + kHealCheck : free_at_);
  turn_timer_.async_wait([this](error_code) { GiveTurns(); });
}

void LinkWire::Send(std::shared_ptr<LinkFlow> flow, Bytes bytes) {
  if (const uint64_t rate = state_.bytes_per_second; rate != 0) {
    free_at_ += std::chrono::nanoseconds(bytes.size() * 1'000'000'000 / rate);
  }
  const auto arrival = flow->ArrivalOf(std::max(free_at_, Clock::now()), state_);
  if (crossing_.empty() || arrival < crossing_.begin()->first) DeliverAt(arrival);
  crossing_.emplace(arrival, Packet{std::move(flow), std::move(bytes)});
}

void LinkWire::DeliverAt(Clock::time_point when) {
  arrival_timer_.expires_at(when);
  arrival_timer_.async_wait([this](error_code cancelled) {
    if (!cancelled) Deliver();
  });
}

void LinkWire::Deliver() {
  const Clock::time_point now = Clock::now();
  // What a cut catches on the wire arrives after the healing, as TCP would send it again.
  if (state_.cut != 0) return DeliverAt(now + kHealCheck);

  while (!crossing_.empty() && crossing_.begin()->first <= now) {
    Packet packet = std::move(crossing_.extract(crossing_.begin()).mapped());
    state_.bytes_delivered[direction_] += packet.bytes.size();
    packet.flow->Arrive(std::move(packet.bytes));
  }
  if (!crossing_.empty()) DeliverAt(std::max(crossing_.begin()->first, now + kArrivalGrain));
}

}  // namespace harbor
