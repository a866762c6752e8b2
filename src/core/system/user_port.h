#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "core/runtime/rpc.h"

namespace harbor {

// Listens on `address`, an "ip:port". `name` is how errors call the port. Throws kIo if it cannot,
// and kRefused beyond loopback unless it is `secured` by both TLS and users.
boost::asio::ip::tcp::acceptor OpenUserPort(boost::asio::io_context& io, const Address& address,
                                            std::string_view name, bool secured);

}  // namespace harbor
