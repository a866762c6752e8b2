#include "front/resp/server.h"

#include <spdlog/spdlog.h>

#include "core/runtime/ticks.h"
#include "core/system/user_port.h"
#include "front/resp/connection.h"
#include "front/resp/fellow_ports.h"
#include "front/resp/refusals.h"

namespace harbor {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using resp::Budget;
using resp::Connection;

constexpr Duration kSweepPeriod = 250ms;
constexpr Duration kLongestRefusal = 2s;

class Server final : public RespServer {
 public:
  Server(tcp::acceptor acceptor, LogRouter& logs, RespOptions options, TlsSource tls)
      : node_(logs, std::move(options)),
        tls_(std::move(tls)),
        acceptor_(std::make_shared<tcp::acceptor>(std::move(acceptor))),
        port_(acceptor_->local_endpoint().port()) {
    scope_.Spawn(Sweep());
  }

  ~Server() override {
    if (fellows_ != nullptr) fellows_->Disconnect(node_);
    for (const auto& connection : Connections()) {
      connection->Close();
    }
  }

  void Join(resp::FellowPorts& fellows, std::optional<uint32_t> branch) override {
    fellows_ = &fellows;
    fellows.Connect(node_, branch);
  }

  uint16_t port() const override { return port_; }
  const RespCounters& counters() const override { return node_.counters; }
  size_t backlog_bytes() const override { return node_.backlog_bytes; }
  void SetUsers(const std::vector<User>& users) override { node_.SetUsers(users); }
  void RequireLogin() override { node_.authenticator.RequireLogin(); }

  void ScaleBuffers(double share, bool takes_large_values) override {
    const auto scale = [&](Budget& budget, size_t whole) {
      budget.SetLimit(static_cast<size_t>(static_cast<double>(whole) * share), takes_large_values);
    };
    scale(node_.jobs->budget, node_.options.node_buffer_bytes);
    scale(node_.jobs->confirming_budget, node_.options.confirming_buffer_bytes());
  }

  Task<> Drain(Duration limit) override {
    const Instant deadline = Now() + limit;
    acceptor_.reset();
    for (const auto& connection : Connections()) {
      connection->Finish();
    }
    while (!connections_.empty() && Now() < deadline) {
      co_await connection_closed_.Wait(deadline);
    }
    co_await node_.watch_relay.TellOwners();
  }

 private:
  // A copy, since closing one changes the map.
  std::vector<std::shared_ptr<Connection>> Connections() const {
    std::vector<std::shared_ptr<Connection>> all;
    for (const auto& [number, connection] : connections_) {
      all.push_back(connection);
    }
    return all;
  }

  void Accept() {
    accepting_ = true;
    acceptor_->async_accept(
        [this, open = std::weak_ptr(acceptor_)](const error_code& error, tcp::socket socket) {
          if (open.expired()) return;
          if (error) {
            // Most likely out of file descriptors. The next sweep tries again.
            spdlog::warn("cannot accept a client: {}", error.message());
            accepting_ = false;
            return;
          }
          MakeRoom() ? Admit(std::move(socket)) : refusals_.Add(std::move(socket), Tls());
          Accept();
        });
  }

  // Strangers must not be able to lock users out, so the oldest gives way.
  bool MakeRoom() {
    if (connections_.size() < node_.options.max_clients) return true;
    ++node_.counters.connections_refused;
    for (const auto& [number, connection] : connections_) {
      if (connection->ever_logged_in()) continue;
      connection->Close();
      return true;
    }
    return false;
  }

  Connection::TlsContext Tls() const { return tls_ ? tls_() : nullptr; }

  void Admit(tcp::socket socket) {
    const uint64_t number = ++node_.counters.connections_accepted;
    const auto connection =
        std::make_shared<Connection>(node_, std::move(socket), Tls(), [=, this] {
          connections_.erase(number);
          node_.counters.connections = connections_.size();
          connection_closed_.Notify();
        });
    connections_[number] = connection;
    node_.counters.connections = connections_.size();
    connection->Start();
  }

  Task<> Sweep() {
    while (true) {
      if (acceptor_ && !accepting_) Accept();
      const Instant now = Now();
      for (const auto& connection : Connections()) {
        connection->CheckTimeouts(now);
      }
      refusals_.CloseOlderThan(now - kLongestRefusal);
      node_.counters.buffered_bytes = node_.jobs->used_bytes();
      co_await SleepUntil(NextTick(kSweepPeriod));
    }
  }

  resp::Node node_;
  resp::FellowPorts* fellows_ = nullptr;
  const TlsSource tls_;
  // Shared only so that its handler can tell that it has gone.
  std::shared_ptr<tcp::acceptor> acceptor_;
  const uint16_t port_;
  bool accepting_ = false;
  std::map<uint64_t, std::shared_ptr<Connection>> connections_;
  resp::Refusals refusals_;
  Signal connection_closed_;
  Scope scope_;
};

}  // namespace

std::unique_ptr<RespServer> RespServer::Listen(asio::io_context& io, const Address& address,
                                               LogRouter& logs, RespOptions options,
                                               TlsSource tls) {
  tcp::acceptor acceptor =
      OpenUserPort(io, address, "client", /*secured=*/tls && !options.users.empty());
  options.tls = bool(tls);
  return std::make_unique<Server>(std::move(acceptor), logs, std::move(options), std::move(tls));
}

}  // namespace harbor
