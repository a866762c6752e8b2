#pragma once

#include <map>

#include "core/runtime/rpc.h"
#include "core/system/frames.h"
#include "core/system/tls_credentials.h"

namespace harbor {

class AsioLoop;

// A network's outgoing connections: for each address, one for commits, one for reads and one for
// bulk, each made when first needed.
class RpcCaller {
 public:
  RpcCaller(AsioLoop& loop, TlsCredentials& credentials);
  ~RpcCaller();

  void Send(const Callee& to, WireMessage request, Duration timeout, Future<Bytes> reply);
  // Closes connections that have long been idle, are no longer trusted, or lead to an address that
  // their name has left.
  void Tidy(bool credentials_changed);
  size_t connections() const;

 private:
  class Connection;
  enum Traffic { kCommits, kReads, kBulk, kKinds };

  // Of the slowest recent one, which shows how busy this machine and its fellows are.
  Duration HandshakeTime() const;
  void NoteHandshake(Duration took);

  AsioLoop& loop_;
  TlsCredentials& credentials_;
  std::array<std::map<Address, std::unique_ptr<Connection>>, kKinds> by_traffic_;
  // These take no new calls, and close when theirs are done.
  std::list<std::unique_ptr<Connection>> retired_;
  Duration handshake_time_{};
  Instant handshake_at_{};
};

// The error of a call that had no answer in time.
Error TimeoutError(const Address& to, Duration timeout);

}  // namespace harbor
