#include "front/resp/connection.h"

#include <poll.h>

namespace harbor::resp {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr size_t kRestingBytes = 16 * kKiB;  // May gather in the socket without waking the loop.
constexpr size_t kLeastPaceBytes = 256 * kKiB;
constexpr Duration kLinger = 500ms;
// How long a waiting command is kept for a client that has stopped sending, and may be gone.
constexpr Duration kAbandonedWait = 1s;

std::string RemoteAddress(const Connection::Socket& socket) {
  error_code ignored;
  const auto remote = socket.remote_endpoint(ignored);
  return fmt::format("{}:{}", remote.address().to_string(), remote.port());
}

// Unlike a read, this sees the end of a client's input behind bytes that are not wanted yet.
bool HasHungUp(int socket) {
  pollfd asked{socket, POLLRDHUP};
  return poll(&asked, 1, 0) > 0;
}

bool HasInput(Connection::Socket& socket) {
  error_code ignored;
  return socket.available(ignored) > 0;
}

}  // namespace

Connection::Connection(Node& node, Socket socket, const TlsContext& tls,
                       std::function<void()> on_closed)
    : node_(node), stream_(std::move(socket), tls), on_closed_(std::move(on_closed)) {}

void Connection::Start() {
  stream_.Handshake([this, self = shared_from_this()](const error_code& error, size_t /*size*/) {
    if (error || closed_) return Close();
    session_.emplace(
        node_, RemoteAddress(socket_), [this] { Wake(); },
        [socket = socket_.native_handle()] { return HasHungUp(socket); });
    Turn();
  });
}

void Connection::Finish() {
  if (!session_) return lingering_since_ ? void() : Close();
  session_->EndInput();
  Wake();
}

void Connection::Close() {
  if (std::exchange(closed_, true)) return;
  const auto self = shared_from_this();
  session_.reset();
  error_code ignored;
  socket_.close(ignored);
  on_closed_();
}

void Connection::Wake() {
  if (std::exchange(woken_, true)) return;
  // Through Asio's queue, so that a busy connection waits its turn behind other sockets.
  asio::post(socket_.get_executor(), [this, self = shared_from_this()] {
    woken_ = false;
    Turn();
  });
}

void Connection::Turn() {
  if (!session_) return;
  if (session_->killed()) return Close();
  session_->Step();
  ever_logged_in_ |= session_->logged_in();
  if (output_.empty()) {
    output_ = session_->TakeOutput();
    if (output_.empty() && session_->finished()) return Linger();
    if (!output_.empty()) {
      if (kept_until_ != Instant{} && !HasInput(socket_)) kept_until_ = {};
      last_written_ = Now();
      Write();
    }
  }
  if (!reading_ && session_->WantsInput() && !Rest(drained_)) Read();
}

// Waking for each of a client's small packets would cost more than running what is in them.
bool Connection::Rest(bool drained) {
  const HeldInput held = pipelines_ ? session_->held() : HeldInput{};
  const Instant now = Now();
  if (drained && held.until <= now && now < held.then_until) kept_until_ = held.then_until;
  const Instant until = std::max(held.until, kept_until_);
  if (until <= now) {
    if (rest_) Loop::current->Cancel(*std::exchange(rest_, std::nullopt));
    return false;
  }
  if (rest_) return true;
  WakeFor(kRestingBytes);
  rest_ = Loop::current->At(until, [this, self = shared_from_this()] {
    rest_.reset();
    // Input comes first, so that it joins the requests that were waiting for this moment.
    session_ && !reading_ && session_->WantsInput() ? TakeInput() : Turn();
  });
  return true;
}

void Connection::WakeFor(int bytes) {
  if (std::exchange(wakes_for_bytes_, bytes) == bytes) return;
  error_code ignored;
  socket_.set_option(asio::socket_base::receive_low_watermark(bytes), ignored);
}

void Connection::Read() {
  reading_ = true;
  last_progress_ = Now();
  // A client that awaits each reply has sent nothing yet, so trying would waste a system call.
  if (!pipelines_ || drained_) return AwaitInput();
  asio::post(socket_.get_executor(), [this, self = shared_from_this()] { TakeInput(); });
}

void Connection::AwaitInput() {
  WakeFor(1);
  stream_.AwaitInput([this, self = shared_from_this()](const error_code& error) {
    error ? Close() : TakeInput();
  });
}

void Connection::TakeInput() {
  if (closed_) return;
  constexpr size_t kMost = ClientStream::kMostReadBytes;
  error_code error;
  const size_t limit = session_ ? std::min(session_->InputRoom(), kMost) : kMost;
  const BytesView input = stream_.Read(limit, error);
  if (error == asio::error::would_block) {
    kept_until_ = {};
    reading_ = !session_ || !Rest(/*drained=*/true);
    return reading_ ? AwaitInput() : void();
  }
  reading_ = false;
  if (lingering_since_) return error ? Close() : Read();
  // The second is how TLS ends if the client closes its socket without a word.
  if (error == asio::error::eof || error == asio::error::connection_aborted) session_->NoteHangUp();
  if (error == asio::error::eof) {
    input_ended_ = Now();
    session_->EndInput();
    return Turn();
  }
  if (error) return Close();
  node_.counters.bytes_in += input.size();
  paced_bytes_ += input.size();
  pipelines_ = !session_->idle() || kept_until_ != Instant{};
  session_->Feed(input, kept_until_);
  // TLS gives one record at a time.
  drained_ = !stream_.has_tls() && input.size() < limit;
  if (drained_) kept_until_ = {};
  Turn();
  drained_ = false;
}

void Connection::Write() {
  const auto done = [this, self = shared_from_this()](const error_code& error, size_t size) {
    OnWritten(error, size);
  };
  stream_.Write(BytesView(output_).substr(output_sent_), done);
}

void Connection::OnWritten(const error_code& error, size_t size) {
  if (error || closed_) return Close();
  node_.counters.bytes_out += size;
  paced_bytes_ += size;
  last_written_ = last_progress_ = Now();
  output_sent_ += size;
  if (output_sent_ < output_.size()) return Write();
  Bytes().swap(output_);
  output_sent_ = 0;
  session_->OutputSent();
  Turn();
}

// Closing a socket with unread input resets it, which can cost the client its last replies.
void Connection::Linger() {
  session_.reset();
  lingering_since_ = Now();
  error_code error;
  socket_.shutdown(Socket::shutdown_send, error);
  if (error || input_ended_) return Close();
  if (!reading_) Read();
}

void Connection::CheckTimeouts(Instant now) {
  if (lingering_since_) {
    if (now - *lingering_since_ > kLinger) Close();
  } else if (input_ended_ && session_->blocked() && now - *input_ended_ > kAbandonedWait) {
    Close();
  } else if (TimedOut(now) || Dawdles(now)) {
    ++node_.counters.connections_timed_out;
    Close();
  }
}

bool Connection::TimedOut(Instant now) const {
  const RespOptions& options = node_.options;
  if (!ever_logged_in_) return now - accepted_ > options.login_timeout;
  if (!output_.empty()) return now - last_written_ > options.stall_timeout;
  const Duration quiet = now - last_progress_;
  const bool behind_wait = reading_ && session_->awaits_peer() && session_->awaits_rest();
  if (behind_wait || (AwaitsRequest() && session_->expects_more()))
    return quiet > options.stall_timeout;
  // With no read under way, the end of a waiting client would never be noticed.
  const bool unwatched = session_->blocked() && !reading_;
  return (AwaitsRequest() || unwatched) && options.idle_timeout != 0s &&
         quiet > options.idle_timeout;
}

// While others wait for the memory that a client holds, a trickle does not count as progress.
bool Connection::Dawdles(Instant now) {
  const bool in_the_way = session_ && session_->in_the_way() &&
                          (!output_.empty() || AwaitsRequest() || session_->awaits_peer());
  if (!in_the_way || paced_bytes_ >= kLeastPaceBytes) {
    paced_since_ = now;
    paced_bytes_ = 0;
  }
  return now - paced_since_ > node_.options.stall_timeout / 5;
}

}  // namespace harbor::resp
