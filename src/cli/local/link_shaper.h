#pragma once

#include <functional>
#include <list>
#include <span>

#include "cli/local/link_wire.h"

namespace harbor {

// A TCP relay on loopback that stands in for the link between two sites.
class LinkShaper {
 public:
  struct Route {
    uint16_t port = 0;  // Where it listens; 0 lets the system choose.
    uint16_t node_port = 0;
    LinkState::Direction toward_node{};
  };

  // Runs on `io`, which must stop before this is destroyed.
  LinkShaper(boost::asio::io_context& io, LinkState& state);

  // Yields the shaper, on the same `io`, that is to carry a connection from that port.
  using Chooser = std::function<LinkShaper&(uint16_t caller_port)>;

  // Returns the port. Throws kIo if it is taken.
  uint16_t Relay(const Route& route, Chooser choose = {});

 private:
  struct Listener {
    Route route;
    boost::asio::ip::tcp::acceptor acceptor;
    boost::asio::steady_timer pause;
    Chooser choose;
  };

  void Accept(Listener& listener);
  void AcceptLater(Listener& listener);
  void Connect(const Route& route, LinkFlow::Socket caller);
  void Join(const Route& route, const LinkFlow::Socket& caller, const LinkFlow::Socket& node);

  boost::asio::io_context& io_;
  LinkState& state_;
  LinkWire to_dr_;
  LinkWire to_primary_;
  std::list<Listener> listeners_;
};

}  // namespace harbor
