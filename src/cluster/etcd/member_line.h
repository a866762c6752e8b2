#pragma once

#include <deque>

#include "cluster/etcd/http_connection.h"

namespace harbor {

// A process's connections to one member of etcd, and how slow that member is. A handshake costs the
// member far more than a request does. If each late answer cost a connection, a busy member would
// only get busier, so those that their callers gave up on are kept too, and serve again once they
// have finished.
class MemberLine {
 public:
  MemberLine(AsioLoop& loop, TlsCredentials& credentials, std::string address)
      : loop_(loop), credentials_(credentials), address_(std::move(address)) {}

  // One with no request under way, though perhaps not yet secured. While the member still works on
  // several calls that were given up, this waits for one of them. Throws kTimeout at the deadline.
  Task<std::unique_ptr<HttpConnection>> Take(Instant deadline);
  void Keep(std::unique_ptr<HttpConnection> connection);
  void Clear();
  // One whose answers say nothing of the member's speed.
  std::unique_ptr<HttpConnection> ConnectForStream();

  // How long its answers have lately taken, including those that nobody awaited. Silence does not
  // count, so a member that is gone is left as soon as ever.
  Duration delay() const;
  // How long to wait for it before turning to another member.
  Duration patience() const;

 private:
  void NoteAnswer(Duration took);

  AsioLoop& loop_;
  TlsCredentials& credentials_;
  const std::string address_;
  std::deque<std::unique_ptr<HttpConnection>> spares_;  // Latest first.
  Duration delay_{};
  Instant answered_at_{};
  Signal freed_;
};

}  // namespace harbor
