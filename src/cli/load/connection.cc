#include "cli/load/connection.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

namespace harbor::load {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

std::shared_ptr<asio::ssl::context> TrustAuthority(const std::string& path) {
  auto tls = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  tls->set_verify_mode(asio::ssl::verify_peer);
  error_code error;
  path.empty() ? tls->set_default_verify_paths(error) : tls->load_verify_file(path, error);
  if (error) Fail(Fault::kInvalid, "{} is not a readable file of PEM certificates", path);
  return tls;
}

void ShowCertificate(asio::ssl::context& tls, const std::string& path,
                     const std::string& key_path) {
  error_code error;
  tls.use_certificate_chain_file(path, error);
  if (!error) tls.use_private_key_file(key_path, asio::ssl::context::pem, error);
  if (error)
    Fail(Fault::kInvalid, "{} and {} are not a PEM certificate and its key", path, key_path);
}

// Outlives the Connection until its operations have ended.
class Connection::Socket : public std::enable_shared_from_this<Socket> {
 public:
  Socket(asio::io_context& io, const Credentials& credentials, std::string address,
         Handlers handlers)
      : address(std::move(address)),
        credentials_(credentials),
        handlers_(std::move(handlers)),
        resolver_(io),
        tcp_(io) {}

  void Resolve() {
    const size_t colon = address.rfind(':');
    host_ = address.substr(0, colon);
    if (host_.starts_with('[')) host_ = host_.substr(1, host_.size() - 2);
    resolver_.async_resolve(host_, address.substr(colon + 1),
                            Then([this](const auto& endpoints) { Connect(endpoints); }));
  }

  void Flush() {
    if (ready && sending_.empty() && !output.empty()) {
      sending_.swap(output);
      Write();
    }
  }

  void Close() {
    closed_ = true;
    error_code ignored;
    tcp_.close(ignored);
  }

  const std::string address;
  bool ready = false;
  Bytes output;

 private:
  static constexpr size_t kReadBytes = 32 * kKiB;
  // Only a server that has no following users refuses this.
  static constexpr const char* kStayLocal = "HARBOR.LOCAL";
  static constexpr const char* kPositions = "HARBOR.POSITIONS";

  // A completion handler that runs `step` on success, and otherwise fails the connection.
  template <class Step>
  struct Completion {
    void operator()(error_code error, const auto&... results) {
      if (socket->closed_) return;
      try {
        if (error) Fail(Fault::kUnreachable, "{}", error.message());
        step(results...);
      } catch (const Error& failure) {
        socket->Abort(failure);
      }
    }
    std::shared_ptr<Socket> socket;
    Step step;
  };

  template <class Step>
  Completion<Step> Then(Step step) {
    return {shared_from_this(), std::move(step)};
  }

  void Abort(const Error& error) {
    if (closed_) return;
    Close();
    handlers_.on_failure(Error(error.fault(), fmt::format("{}: {}", address, error.what())));
  }

  void Connect(const tcp::resolver::results_type& endpoints) {
    asio::async_connect(tcp_, endpoints, Then([this](const tcp::endpoint&) {
                          error_code ignored;
                          tcp_.set_option(tcp::no_delay(true), ignored);
                          credentials_.tls ? Handshake() : Authenticate();
                        }));
  }

  void Handshake() {
    tls_.emplace(tcp_, *credentials_.tls);
    tls_->set_verify_callback(asio::ssl::host_name_verification(host_));
    tls_->async_handshake(asio::ssl::stream_base::client, Then([this] { Authenticate(); }));
  }

  void Authenticate() {
    Read();
    if (!credentials_.password.empty()) {
      Command auth = {"AUTH", credentials_.password};
      if (!credentials_.user.empty()) auth.insert(auth.begin() + 1, credentials_.user);
      // Or a following user would read the primary, and take that for a check of the standby.
      greetings_ = {auth, {kStayLocal}};
    }
    if (credentials_.database != 0)
      greetings_.push_back({"SELECT", std::to_string(credentials_.database)});
    if (credentials_.asks_for_positions) greetings_.push_back({kPositions, "ON"});
    for (const Command& greeting : greetings_) {
      AppendCommand(sending_, greeting);
    }
    greetings_.empty() ? BecomeReady() : Write();
  }

  void BecomeReady() {
    ready = true;
    Flush();
    handlers_.on_ready();
  }

  void Write() {
    auto done = Then([this](size_t) {
      sending_.clear();
      Flush();
      handlers_.on_sent();
    });
    // The default condition would cut the buffer into writes of 64 KiB.
    const auto all = [](error_code error, size_t) { return error ? 0 : kMaxMessageBytes; };
    if (tls_) return asio::async_write(*tls_, asio::buffer(sending_), all, std::move(done));
    asio::async_write(tcp_, asio::buffer(sending_), all, std::move(done));
  }

  void Read() {
    if (input_.size() < filled_ + kReadBytes) input_.resize(2 * filled_ + kReadBytes);
    const auto space = asio::buffer(input_) + filled_;
    auto done = Then([this](size_t size) {
      filled_ += size;
      Deliver();
      if (!closed_) Read();
    });
    if (tls_) return tls_->async_read_some(space, std::move(done));
    tcp_.async_read_some(space, std::move(done));
  }

  void Deliver() {
    BytesView rest(input_.data(), filled_);
    replies_.clear();
    while (std::optional<Reply> reply = TakeReply(rest)) {
      replies_.push_back(std::move(*reply));
    }
    if (replies_.size() < (ready ? 1 : greetings_.size())) return;
    std::memmove(input_.data(), rest.data(), rest.size());
    filled_ = rest.size();
    if (ready) return handlers_.on_replies(replies_);
    for (size_t i = 0; i < greetings_.size(); ++i) {
      const bool is_optional = greetings_[i][0] == kStayLocal || greetings_[i][0] == kPositions;
      if (!replies_[i].IsError() || is_optional) continue;
      // A server repeats the arguments of a command that it does not know, a password too.
      Bytes& text = replies_[i].text;
      text = text.substr(0, text.find(", with args"));
      Fail(replies_[i].MayPass() ? Fault::kUnreachable : Fault::kRefused, "{} failed: {}",
           greetings_[i][0], replies_[i].Describe());
    }
    BecomeReady();
  }

  const Credentials credentials_;
  const Handlers handlers_;
  std::string host_;
  std::vector<Command> greetings_;
  tcp::resolver resolver_;
  tcp::socket tcp_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_;
  bool closed_ = false;
  Bytes sending_;  // Empty unless a write is under way.
  Bytes input_;
  size_t filled_ = 0;
  std::vector<Reply> replies_;
};

Connection::Connection(asio::io_context& io, const Credentials& credentials, std::string address,
                       Handlers handlers)
    : socket_(std::make_shared<Socket>(io, credentials, std::move(address), std::move(handlers))) {
  socket_->Resolve();
}

Connection::~Connection() { socket_->Close(); }
bool Connection::ready() const { return socket_->ready; }
const std::string& Connection::address() const { return socket_->address; }
Bytes& Connection::output() { return socket_->output; }
void Connection::Flush() { socket_->Flush(); }

}  // namespace harbor::load
