#pragma once

#include "front/resp/client_stream.h"
#include "front/resp/session/session.h"

namespace harbor::resp {

// Moves bytes between a socket and its session. Pending socket operations keep it alive; after
// Close it touches nothing else.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  using Socket = ClientStream::Socket;
  using TlsContext = ClientStream::TlsContext;

  // `tls` may be null. `on_closed` is called once, from Close.
  Connection(Node& node, Socket socket, const TlsContext& tls, std::function<void()> on_closed);

  void Start();
  // Takes no more requests, and closes after the replies.
  void Finish();
  void Close();
  // Closes the connection if it has run out of time.
  void CheckTimeouts(Instant now);
  bool ever_logged_in() const { return ever_logged_in_; }

 private:
  void Wake();
  void Turn();
  // Yields whether input is to be left in the socket for now.
  bool Rest(bool drained);
  void WakeFor(int bytes);
  void Read();
  void AwaitInput();
  void TakeInput();
  void Write();
  void OnWritten(const boost::system::error_code& error, size_t size);
  void Linger();
  bool AwaitsRequest() const { return reading_ && session_->idle(); }
  bool TimedOut(Instant now) const;
  bool Dawdles(Instant now);

  Node& node_;
  ClientStream stream_;
  Socket& socket_ = stream_.socket();
  const std::function<void()> on_closed_;
  std::optional<Session> session_;  // From the handshake until the last reply is sent.

  Bytes output_;
  size_t output_sent_ = 0;
  bool woken_ = false;
  bool reading_ = false;
  bool drained_ = false;               // The read just now left nothing in the socket.
  bool pipelines_ = false;             // Its last input came while a request was unanswered.
  std::optional<Loop::TimerId> rest_;  // Until it reads again.
  // The end of a rest that began with a commit. It outlasts the replies only if input came first.
  Instant kept_until_{};
  int wakes_for_bytes_ = 1;
  bool closed_ = false;
  bool ever_logged_in_ = false;

  const Instant accepted_ = Now();
  Instant last_progress_ = accepted_;
  Instant last_written_ = accepted_;
  Instant paced_since_ = accepted_;
  size_t paced_bytes_ = 0;
  std::optional<Instant> input_ended_;
  std::optional<Instant> lingering_since_;
};

}  // namespace harbor::resp
