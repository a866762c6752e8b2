#pragma once

#include <functional>
#include <memory>

#include "cli/load/reply.h"
#include "core/base/error.h"

namespace boost::asio {
class io_context;
namespace ssl {
class context;
}
}  // namespace boost::asio

namespace harbor::load {

// How to get into a server.
struct Credentials {
  std::shared_ptr<boost::asio::ssl::context> tls;  // Null for plain TCP.
  std::string user;                                // Empty for the default user.
  std::string password;                            // Empty to send no AUTH.
  uint32_t database = 0;
  bool asks_for_positions = false;  // In replies. A server may refuse.
};

// Trusts servers whose certificates come from the authority in this file, or with no file from one
// of the system's. Throws kInvalid.
std::shared_ptr<boost::asio::ssl::context> TrustAuthority(const std::string& path);
// For servers that ask their clients for one. Throws kInvalid.
void ShowCertificate(boost::asio::ssl::context& tls, const std::string& path,
                     const std::string& key_path);

// A pipelined connection, used on the thread that runs its io_context. Handlers never run inside
// a call to it, nor after it is destroyed, and they may destroy it.
class Connection {
 public:
  struct Handlers {
    // Connected and authenticated. Nothing is sent before.
    std::function<void()> on_ready = [] {};
    // The replies that one read completed. If this throws an Error, the connection fails.
    std::function<void(std::vector<Reply>&)> on_replies;
    // The last call: kRefused for bad credentials, kCorrupt for bad replies, or kUnreachable.
    std::function<void(const Error&)> on_failure;
    std::function<void()> on_sent = [] {};  // The socket has taken what was flushed.
  };

  Connection(boost::asio::io_context& io, const Credentials& credentials, std::string address,
             Handlers handlers);
  Connection(const Connection&) = delete;
  ~Connection();

  bool ready() const;
  const std::string& address() const;
  // Append commands here, then call Flush.
  Bytes& output();
  void Flush();

 private:
  class Socket;
  std::shared_ptr<Socket> socket_;
};

}  // namespace harbor::load
