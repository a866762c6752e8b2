#pragma once

#include <map>

#include "cli/load/connection.h"

namespace harbor::load {

// Blocking calls for one thread, over one connection to each server that it has called.
class Client {
 public:
  struct Exchange {
    std::vector<Reply> replies;    // Fewer than asked for, if there is a failure.
    std::optional<Error> failure;  // The connection is then closed.
    bool sent = false;             // If not, no command can have run.
  };

  explicit Client(Credentials credentials);
  ~Client();

  // Sends encoded commands, and waits for `count` replies or `patience` of silence.
  Exchange Send(const std::string& address, BytesView commands, size_t count, Duration patience);
  // The same, on the connection of the last call, which did not fail and may have begun a WATCH.
  Exchange Continue(BytesView commands, size_t count, Duration patience);
  // Starts to connect to those that it has no connection to, and does not wait.
  void Prepare(const std::vector<std::string>& addresses);
  void Disconnect(const std::string& address) { connections_.erase(address); }
  // Throws if there is no reply.
  Reply Call(const std::string& address, const Command& command, Duration patience);

 private:
  Connection& Connect(const std::string& address);

  const Credentials credentials_;
  const std::unique_ptr<boost::asio::io_context> io_;
  std::map<std::string, Connection> connections_;
  std::string last_address_;
  std::string calling_;
  Exchange exchange_;
};

}  // namespace harbor::load
