#pragma once

#include <deque>

#include "front/resp/connection.h"

namespace harbor::resp {

// Tells clients that the node is full. With TLS that takes a handshake, and closing a socket with
// unread input could cost the client the error, so each keeps its descriptor for a moment.
class Refusals {
 public:
  static constexpr size_t kMostAtOnce = 32;

  ~Refusals() { CloseOlderThan(kNever); }

  // `tls` may be null.
  void Add(Connection::Socket socket, Connection::TlsContext tls);
  void CloseOlderThan(Instant time);

 private:
  class Refusal;

  void CloseOldest();

  std::deque<std::pair<Instant, std::weak_ptr<Refusal>>> refusals_;
};

}  // namespace harbor::resp
