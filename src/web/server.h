#pragma once

#include <functional>
#include <memory>

#include "node/core.h"

namespace boost::asio::ssl {
class context;
}

namespace harbor {

class AsioLoop;

// One figure for /metrics from a layer that Core does not cover.
struct ExtraMetric {
  enum class Kind : uint8_t { kCounter, kGauge };

  std::string name;
  std::string help;
  Kind kind = Kind::kCounter;
  double value = 0;
};

struct WebOptions {
  Address listen;
  // The context for each new connection, so that certificates can change. Unset is plain HTTP.
  std::function<std::shared_ptr<boost::asio::ssl::context>()> tls;
  // Whether this user may look. Unset lets everyone in. The two health checks never ask.
  std::function<bool(std::string_view user, std::string_view password)> check_password;
  std::function<std::vector<ExtraMetric>()> extra_metrics;

  size_t max_connections = 256;
  Duration request_timeout = 10s;  // To send a request, and again to take its answer.
};

// A node's HTTP port: /metrics, /healthz, /readyz, /api/status and the dashboard.
class WebServer {
 public:
  // Listens at once. Throws if the port is taken, or is beyond loopback without TLS and passwords.
  static std::unique_ptr<WebServer> Start(AsioLoop& loop, WebOptions options);
  virtual ~WebServer() = default;

  // The node to show. Until then, and with null, it is alive but not ready. Destroy this server or
  // attach null before destroying the Core.
  virtual void Attach(Core* core) = 0;
  virtual uint16_t port() const = 0;
};

}  // namespace harbor
