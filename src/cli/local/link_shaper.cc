#include "cli/local/link_shaper.h"

#include "core/base/error.h"

namespace harbor {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// The queue in front of the cap, for each connection.
constexpr int kQueueBytes = 256 * kKiB;
constexpr int kBacklog = 1024;
constexpr Duration kAcceptPause = 20ms;

tcp::endpoint Loopback(uint16_t port) { return {asio::ip::address_v4::loopback(), port}; }

}  // namespace

LinkShaper::LinkShaper(asio::io_context& io, LinkState& state)
    : io_(io),
      state_(state),
      to_dr_(io, state, LinkState::kToDr),
      to_primary_(io, state, LinkState::kToPrimary) {}

uint16_t LinkShaper::Relay(const Route& route, Chooser choose) {
  tcp::acceptor acceptor(io_);
  try {
    acceptor.open(tcp::v4());
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    acceptor.set_option(tcp::acceptor::receive_buffer_size(kQueueBytes));
    acceptor.bind(Loopback(route.port));
    acceptor.listen(kBacklog);
  } catch (const boost::system::system_error& error) {
    Fail(Fault::kIo, "cannot listen on 127.0.0.1:{}, a port of the link: {}", route.port,
         error.code().message());
  }
  Listener& listener = listeners_.emplace_back(
      Listener{route, std::move(acceptor), asio::steady_timer(io_), std::move(choose)});
  Accept(listener);
  return listener.acceptor.local_endpoint().port();
}

void LinkShaper::Accept(Listener& listener) {
  // Callers wait in the kernel's backlog, and hear nothing.
  if (state_.cut != 0 && !listener.choose) return AcceptLater(listener);
  listener.acceptor.async_accept([this, &listener](error_code error, tcp::socket caller) {
    if (error) return AcceptLater(listener);
    LinkShaper& carrier =
        listener.choose ? listener.choose(caller.remote_endpoint(error).port()) : *this;
    carrier.Connect(listener.route, std::make_shared<tcp::socket>(std::move(caller)));
    Accept(listener);
  });
}

void LinkShaper::AcceptLater(Listener& listener) {
  listener.pause.expires_after(kAcceptPause);
  listener.pause.async_wait([this, &listener](error_code) { Accept(listener); });
}

void LinkShaper::Connect(const Route& route, LinkFlow::Socket caller) {
  auto node = std::make_shared<tcp::socket>(io_);
  node->async_connect(Loopback(route.node_port),
                      [this, route, caller = std::move(caller), node](error_code) {
                        // After a refusal the first read fails, and that news crosses the link.
                        Join(route, caller, node);
                      });
}

void LinkShaper::Join(const Route& route, const LinkFlow::Socket& caller,
                      const LinkFlow::Socket& node) {
  error_code ignored;
  for (const LinkFlow::Socket& socket : {caller, node}) {
    socket->non_blocking(true, ignored);
    socket->set_option(tcp::no_delay(true), ignored);
    socket->set_option(tcp::socket::receive_buffer_size(kQueueBytes), ignored);
  }
  const bool node_in_dr = route.toward_node == LinkState::kToDr;
  std::make_shared<LinkFlow>(node_in_dr ? to_dr_ : to_primary_, caller, node, route.node_port)
      ->AwaitSender();
  std::make_shared<LinkFlow>(node_in_dr ? to_primary_ : to_dr_, node, caller, route.node_port)
      ->AwaitSender();
}

}  // namespace harbor
