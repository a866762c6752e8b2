#pragma once

#include "core/runtime/signal.h"
#include "core/system/tls_channel.h"

namespace harbor {

// An HTTP/1.1 connection to one etcd member, for one request at a time.
class HttpConnection final : private TlsChannel::User {
 public:
  // `on_answer` is told how long the handshake and each whole response took.
  HttpConnection(
      AsioLoop& loop, TlsCredentials& credentials, const std::string& address,
      std::function<void(Duration)> on_answer = [](Duration) {});
  ~HttpConnection();

  void Get(std::string_view path) { Send("GET", path, ""); }
  void Post(std::string_view path, std::string_view json) { Send("POST", path, json); }

  // These throw kUnreachable or kTimeout.
  Task<> AwaitSecured(Instant deadline);
  // Yields the whole body of the response.
  Task<Bytes> AwaitBody(Instant deadline);
  // Yields the next line of a streamed body.
  Task<Bytes> AwaitLine(Duration longest_silence);

  // Of the last response.
  unsigned status() const;
  bool closed() const { return closed_.has_value(); }
  bool connecting() const { return !closed_ && !channel_->secured(); }
  // When its handshake or its last request began.
  Instant began() const { return began_; }
  // Whether it is secured, and has no request under way.
  bool reusable() const;

 private:
  struct Parser;

  void Send(std::string_view method, std::string_view path, std::string_view json);
  void OnSecured() override;
  void OnBytes(BytesView bytes) override;
  bool Fill(Bytes& out, size_t limit) override;
  void OnClosed(const Error& why) override;
  Task<> AwaitChange(Instant deadline);

  const std::string address_;
  const std::function<void(Duration)> on_answer_;
  Instant began_ = Now();
  const std::shared_ptr<TlsChannel> channel_;
  std::unique_ptr<Parser> parser_;
  Bytes request_;
  Bytes unparsed_;
  std::optional<Error> closed_;
  Signal changed_;
};

}  // namespace harbor
