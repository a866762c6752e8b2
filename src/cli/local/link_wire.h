#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <map>

#include "cli/local/link_state.h"
#include "core/base/types.h"

namespace harbor {

class LinkWire;

// One direction of one connection. It lives while a wire or a socket operation refers to it.
class LinkFlow : public std::enable_shared_from_this<LinkFlow> {
 public:
  using Socket = std::shared_ptr<boost::asio::ip::tcp::socket>;

  using Clock = std::chrono::steady_clock;

  // Both sockets are non-blocking.
  LinkFlow(LinkWire& wire, Socket from, Socket to, uint16_t node_port)
      : wire_(wire), from_(std::move(from)), to_(std::move(to)), node_port_(node_port) {}

  // Joins the wire's line once the sender has something.
  void AwaitSender();
  // Its turn on the wire: reads up to `buffer`'s size, and sends it.
  void TakeTurn(boost::asio::mutable_buffer buffer);
  // When bytes that leave then arrive, which is never before earlier ones.
  Clock::time_point ArrivalOf(Clock::time_point departure, const LinkState& state);
  // What it sent has crossed. No bytes stand for the end of the stream.
  void Arrive(Bytes bytes);

 private:
  void Flush();

  LinkWire& wire_;
  const Socket from_;
  const Socket to_;
  const uint16_t node_port_;
  Clock::time_point last_arrival_;
  size_t held_bytes_ = 0;     // Read, and not yet written.
  bool window_full_ = false;  // Reading resumes when the receiver takes more.
  bool broken_ = false;
  std::deque<Bytes> arrived_;
  size_t front_written_ = 0;
};

// One direction of the link. Flows take turns, a short slice of the capped rate each, and what they
// send arrives after the delay. Bytes that wait for a turn stay in their own socket's buffer, so a
// busy flow adds at most a slice to the delay of a quiet one.
class LinkWire {
 public:
  LinkWire(boost::asio::io_context& io, LinkState& state, LinkState::Direction direction)
      : state_(state), direction_(direction), turn_timer_(io), arrival_timer_(io) {}

  void JoinLine(std::shared_ptr<LinkFlow> flow);
  void Send(std::shared_ptr<LinkFlow> flow, Bytes bytes);
  // The most that one flow may hold: enough to fill the link alone.
  size_t WindowBytes() const;
  bool IsPartlyCut(uint16_t node_port) const { return state_.IsPartlyCut(direction_, node_port); }

  // How often a cut link looks whether it has been healed.
  static constexpr Duration kHealCheck = 5ms;

 private:
  using Clock = LinkFlow::Clock;

  struct Packet {
    std::shared_ptr<LinkFlow> flow;
    Bytes bytes;
  };

  void GiveTurns();
  void Deliver();
  void DeliverAt(Clock::time_point when);

  LinkState& state_;
  const LinkState::Direction direction_;
  std::deque<std::shared_ptr<LinkFlow>> line_;
  bool giving_turns_ = false;
  Clock::time_point free_at_;  // When all that was sent has left, at the capped rate.
  std::multimap<Clock::time_point, Packet> crossing_;  // By arrival.
  boost::asio::steady_timer turn_timer_;
  boost::asio::steady_timer arrival_timer_;
  std::array<char, 64 * kKiB> buffer_;
};

}  // namespace harbor
