#include "cluster/etcd/http_connection.h"

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

namespace harbor {
namespace {

namespace http = boost::beast::http;

constexpr size_t kMaxUnreadBytes = 256 * kMiB;

}  // namespace

struct HttpConnection::Parser : http::response_parser<http::string_body> {};

HttpConnection::HttpConnection(AsioLoop& loop, TlsCredentials& credentials,
                               const std::string& address, std::function<void(Duration)> on_answer)
    : address_(address),
      on_answer_(std::move(on_answer)),
      channel_(std::make_shared<TlsChannel>(loop, credentials, static_cast<User&>(*this))) {
  channel_->Connect(ParseHostPort(address), /*check_host=*/true);
}

HttpConnection::~HttpConnection() { channel_->Close(); }

void HttpConnection::Send(std::string_view method, std::string_view path, std::string_view json) {
  began_ = Now();
  parser_ = std::make_unique<Parser>();
  parser_->eager(true);
  parser_->body_limit(std::numeric_limits<uint64_t>::max());  // A watch never ends.
  // With "hasleader", a member that is cut off refuses requests and ends watches.
  request_ = fmt::format(
      "{} {} HTTP/1.1\r\nHost: {}\r\nContent-Type: application/json\r\n"
      "Grpc-Metadata-Hasleader: true\r\nContent-Length: {}\r\n\r\n{}",
      method, path, address_, json.size(), json);
  channel_->WantToWrite();
}

Task<> HttpConnection::AwaitSecured(Instant deadline) {
  while (closed_ || !channel_->secured()) {
    co_await AwaitChange(deadline);
  }
}

Task<Bytes> HttpConnection::AwaitBody(Instant deadline) {
  while (!parser_->is_done()) {
    co_await AwaitChange(deadline);
  }
  co_return std::move(parser_->get().body());
}

Task<Bytes> HttpConnection::AwaitLine(Duration longest_silence) {
  Bytes& body = parser_->get().body();
  size_t searched = 0;
  size_t end = 0;
  while ((end = body.find('\n', searched)) == Bytes::npos) {
    if (parser_->is_done()) Fail(Fault::kUnreachable, "the stream ended: {}", body);
    searched = body.size();
    co_await AwaitChange(Now() + longest_silence);
  }
  Bytes line = body.substr(0, end);
  body.erase(0, end + 1);
  co_return line;
}

Task<> HttpConnection::AwaitChange(Instant deadline) {
  if (closed_) throw Error(*closed_);
  if (!co_await changed_.Wait(deadline)) Fail(Fault::kTimeout, "no answer in time");
}

unsigned HttpConnection::status() const { return parser_->get().result_int(); }

bool HttpConnection::reusable() const {
  const bool is_idle = !parser_ || (parser_->is_done() && parser_->keep_alive());
  return !closed_ && is_idle && channel_->secured() &&
         channel_->trust() == TlsChannel::Trust::kOwnCluster;
}

void HttpConnection::OnSecured() {
  if (channel_->trust() != TlsChannel::Trust::kOwnCluster) {
    Fail(Fault::kUnreachable, "its certificate is not of this cluster");
  }
  on_answer_(Now() - began_);
  changed_.Notify();
}

void HttpConnection::OnBytes(BytesView bytes) {
  unparsed_ += bytes;
  while (!unparsed_.empty()) {
    if (!parser_ || parser_->is_done()) Fail(Fault::kUnreachable, "it sent bytes unasked");
    boost::system::error_code error;
    unparsed_.erase(0, parser_->put(boost::asio::buffer(unparsed_), error));
    if (error == http::error::need_more) break;
    if (error) Fail(Fault::kUnreachable, "it does not speak HTTP: {}", error.message());
  }
  if (unparsed_.size() + parser_->get().body().size() > kMaxUnreadBytes) {
    Fail(Fault::kUnreachable, "its response is too large");
  }
  if (parser_->is_done()) on_answer_(Now() - began_);
  changed_.Notify();
}

bool HttpConnection::Fill(Bytes& out, size_t limit) {
  out.append(request_, 0, limit);
  request_.erase(0, limit);
  return !request_.empty();
}

void HttpConnection::OnClosed(const Error& why) {
  closed_ = why;
  changed_.Notify();
}

}  // namespace harbor
