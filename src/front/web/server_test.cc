#include "front/web/server.h"

#include <gtest/gtest.h>

#include "core/system/asio_loop.h"
// Asio's headers need the one above.
#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>

#include "core/system/certificates.h"
#include "core/system/tls_credentials.h"
#include "testkit/fakes/fake_readings.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

#define EXPECT_HAS(text, part) EXPECT_PRED_FORMAT2(testing::IsSubstring, part, text)

std::string Request(std::string_view path, std::string_view headers = "") {
  return fmt::format("GET {} HTTP/1.1\r\nConnection: close\r\n{}\r\n", path, headers);
}

class WebServerTest : public testing::Test {
 protected:
  void Listen(WebOptions options = {}, WebServer::TlsSource tls = {}) {
    server_ = WebServer::Listen(loop_.context(), "127.0.0.1:0", std::move(options), std::move(tls));
  }

  tcp::socket Connect() {
    tcp::socket socket(client_io_);
    socket.connect({asio::ip::address_v4::loopback(), server_->port()});
    return socket;
  }

  // All that the server sends before it closes.
  template <class Stream>
  std::string Exchange(Stream&& stream, const std::string& request) {
    return loop_.Run(Blocking([&] {
      std::string reply;
      boost::system::error_code ended;
      asio::write(stream, asio::buffer(request), ended);
      asio::read(stream, asio::dynamic_buffer(reply), ended);
      return reply;
    }));
  }

  std::string Get(std::string_view path, std::string_view headers = "") {
    return Exchange(Connect(), Request(path, headers));
  }

  sim::World world_;  // Lends the core a network and an etcd, which these tests never call.
  AsioLoop loop_;
  asio::io_context client_io_;
  fakes::FakeCore core_{world_.network(), world_.meta(), fakes::HealthySurvey(Role::kPrimary, 3),
                        0};
  RespCounters clients_;
  std::unique_ptr<WebServer> server_;
};

TEST_F(WebServerTest, IsAliveAtOnceAndReadyWhenItsLogsAreOpen) {
  Listen();
  EXPECT_HAS(Get("/healthz"), " 200 ");
  EXPECT_HAS(Get("/readyz"), " 503 ");
  EXPECT_HAS(Get("/metrics"), "has not joined");
  server_->Attach(core_, clients_);
  EXPECT_HAS(Get("/readyz?probe=1"), " 200 ");
  core_.status.logs[0].open = false;
  EXPECT_HAS(Get("/readyz"), "opening logs");
}

TEST_F(WebServerTest, MetricsEscapeNamesAndLeaveOutWhatIsUnknown) {
  Listen();
  server_->Attach(core_, clients_);
  core_.status.logs[0].peers["a\"} 1\nb\\"] = {};
  clients_.write_latency[0] = 2;
  clients_.write_latency.back() = 1;
  const std::string text = Get("/metrics");
  EXPECT_HAS(text, R"(harbor_peer_lag_seconds{cluster="east",node="n0",log="0",peer="dr"} 0.04)");
  const std::string odd = R"({cluster="east",node="n0",log="0",peer="a\"} 1\nb\\"})";
  EXPECT_HAS(text, "harbor_peer_stalled" + odd);
  EXPECT_EQ(text.find("harbor_peer_lag_seconds" + odd), std::string::npos);
  EXPECT_HAS(text, R"(le="10"} 2)");
  EXPECT_HAS(text, R"(le="+Inf"} 3)");
}

TEST_F(WebServerTest, ServesOnlyItsOwnFiles) {
  Listen();
  EXPECT_HAS(Get("/"), "<title>Harbor</title>");
  EXPECT_HAS(Get("/main.js"), "text/javascript");
  EXPECT_HAS(Get("/../server.cc"), " 404 ");
  EXPECT_HAS(Get("?"), " 404 ");
}

TEST_F(WebServerTest, KeepsAConnectionAliveAndSendsNoBodyForHead) {
  Listen();
  const std::string replies = Exchange(Connect(), "HEAD / HTTP/1.1\r\n\r\n" + Request("/healthz"));
  EXPECT_HAS(replies, "\r\n\r\nHTTP/1.1 200");
  EXPECT_TRUE(replies.ends_with("alive\n"));
}

TEST_F(WebServerTest, NamesWhatIsWrongWithABadRequest) {
  Listen();
  EXPECT_HAS(Exchange(Connect(), "*1\r\n$4\r\nPING\r\n"), "not an HTTP request");
  EXPECT_HAS(Exchange(Connect(), "DELETE / HTTP/1.1\r\n\r\n"), " 405 ");
  EXPECT_HAS(Get("/", "Content-Length: 99999999999\r\n"), " 413 ");
  EXPECT_HAS(Get("/", "Cookie: " + std::string(20'000, 'x') + "\r\n"), " 431 ");
}

TEST_F(WebServerTest, ClosesAConnectionThatStallsMidRequest) {
  Listen({.request_timeout = 50ms});
  EXPECT_EQ(Exchange(Connect(), "GET /healthz HT"), "");
}

TEST_F(WebServerTest, IdleConnectionsGiveWayToNewOnes) {
  Listen({.max_connections = 4, .request_timeout = 1h});
  std::vector<tcp::socket> idle;
  for (int i = 0; i < 20; ++i) {
    idle.push_back(Connect());
  }
  EXPECT_HAS(Get("/healthz"), " 200 ");
  EXPECT_EQ(Exchange(idle.front(), ""), "");
}

TEST_F(WebServerTest, AsksForAPasswordForAllButTheHealthChecks) {
  Listen({.users = {{"ann", HashPassword("pa:ss")}, {"off", HashPassword("x"), Access::kNone}}});
  server_->Attach(core_, clients_);
  EXPECT_HAS(Get("/healthz"), " 200 ");
  EXPECT_HAS(Get("/readyz"), " 200 ");
  for (const char* path : {"/", "/metrics", "/api/status", "/main.js"}) {
    EXPECT_HAS(Get(path), "WWW-Authenticate: Basic");
  }
  const auto as = [&](std::string_view encoded) {
    return Get("/metrics", fmt::format("Authorization: Basic {}\r\n", encoded));
  };
  EXPECT_HAS(as("YW5uOnBhOnNz"), " 200 ");  // ann:pa:ss
  EXPECT_HAS(as("YW5uOnBhOnNz"), " 200 ");
  EXPECT_HAS(as("YW5uOng="), " 401 ");      // ann:x
  EXPECT_HAS(as("Ym9iOnBhOnNz"), " 401 ");  // bob:pa:ss
  EXPECT_HAS(as("b2ZmOng="), " 401 ");      // off:x
  EXPECT_HAS(as("=="), " 401 ");
}

TEST_F(WebServerTest, SpeaksTlsAndNothingElseWhenGivenACertificate) {
  const std::filesystem::path dir = fmt::format("{}web-{}", testing::TempDir(), Random());
  const KeyPairFiles authority{dir / "ca.crt", dir / "ca.key"};
  const KeyPairFiles node{dir / "node.crt", dir / "node.key"};
  CreateAuthority("east", authority);
  IssueCertificate(authority, {.name = "n0", .hosts = {"127.0.0.1"}}, node);
  TlsCredentials credentials({node.certificate, node.key, authority.certificate});
  Listen({}, [&] { return credentials.ServerContext(); });

  asio::ssl::context trust(asio::ssl::context::tls_client);
  trust.load_verify_file(authority.certificate);
  trust.set_verify_mode(asio::ssl::verify_peer);
  asio::ssl::stream<tcp::socket> stream(Connect(), trust);
  loop_.Run(Blocking([&] { stream.handshake(asio::ssl::stream_base::client); }));
  EXPECT_HAS(Exchange(stream, Request("/healthz")), "alive");
  EXPECT_EQ(Get("/healthz").find("alive"), std::string::npos);
  std::filesystem::remove_all(dir);
}

TEST_F(WebServerTest, RefusesATakenPortAndAnOpenPortBeyondLoopback) {
  const auto refusal = [&](const Address& address, WebOptions options, WebServer::TlsSource tls) {
    try {
      WebServer::Listen(loop_.context(), address, std::move(options), std::move(tls));
    } catch (const Error& error) {
      return std::string(error.what());
    }
    return std::string();
  };
  Listen();
  // The port is taken, so this test could not listen beyond loopback even if the guard failed.
  const Address wide = fmt::format("0.0.0.0:{}", server_->port());
  EXPECT_HAS(refusal(wide, {.users = {{"ann", HashPassword("x")}}}, {}), "needs TLS and users");
  EXPECT_HAS(refusal(wide, {}, [] { return nullptr; }), "needs TLS and users");
  EXPECT_HAS(refusal(fmt::format("127.0.0.1:{}", server_->port()), {}, {}), "already in use");
}

}  // namespace
}  // namespace harbor
