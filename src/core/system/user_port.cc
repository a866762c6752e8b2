#include "core/system/user_port.h"

#include "core/base/error.h"
#include "core/system/host_port.h"

namespace harbor {

using boost::asio::ip::tcp;

tcp::acceptor OpenUserPort(boost::asio::io_context& io, const Address& address,
                           std::string_view name, bool secured) {
  const HostPort where = ParseHostPort(address);
  try {
    const tcp::endpoint endpoint =
        *tcp::resolver(io).resolve(where.host, std::to_string(where.port)).begin();
    if (!secured && !endpoint.address().is_loopback()) {
      Fail(Fault::kRefused, "the {} port {} is beyond loopback, so it needs TLS and users", name,
           address);
    }
    return tcp::acceptor(io, endpoint);
  } catch (const boost::system::system_error& error) {
    Fail(Fault::kIo, "cannot open the {} port {}: {}", name, address, error.code().message());
  }
}

}  // namespace harbor
