#include "front/web/server.h"

#include <boost/algorithm/string/predicate.hpp>
#include <filesystem>

#include "core/base/base64.h"
#include "front/resp/auth/authenticator.h"
#include "front/status/reporter.h"
#include "front/web/dashboard.h"
#include "front/web/http_port.h"
#include "front/web/metrics.h"
#include "front/web/shared_report.h"

namespace harbor {
namespace {

// "user:password" from an Authorization header, or empty if it holds none.
Bytes DecodeBasic(std::string_view header) {
  constexpr std::string_view kScheme = "Basic ";
  if (!boost::algorithm::istarts_with(header, kScheme)) return {};
  return FromBase64(header.substr(kScheme.size())).value_or("");
}

HttpReply ServeFile(std::string_view path) {
  static const std::map<std::string, std::string_view> kTypes = {
      {".html", "text/html; charset=utf-8"},
      {".css", "text/css; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".svg", "image/svg+xml"}};
  if (path == "/") path = "/index.html";
  const auto& files = DashboardFiles();
  const auto file = path.starts_with('/') ? files.find(path.substr(1)) : files.end();
  if (file == files.end()) {
    return TextReply(404,
                     "no such page; try /, /metrics, /healthz, /readyz, /primary or /api/status");
  }
  return {.content_type = kTypes.at(std::filesystem::path(file->first).extension()),
          .body = std::make_shared<std::string>(file->second)};
}

class Server final : public WebServer {
 public:
  Server(boost::asio::io_context& io, const Address& address, const WebOptions& options,
         TlsSource tls)
      : authenticator_(options.users),
        certificate_expiry_(options.certificate_expiry),
        port_(io, address, options, std::move(tls), std::bind_front(&Server::Answer, this)) {}

  void Attach(Core& core, const RespCounters& clients) override {
    node_.emplace(core, clients, certificate_expiry_);
  }
  void SetUsers(const std::vector<User>& users) override { authenticator_.SetUsers(users); }
  void RequireLogin() override { authenticator_.RequireLogin(); }
  uint16_t port() const override { return port_.port(); }

 private:
  struct Node {
    Node(Core& core, const RespCounters& clients, std::function<WallMs()> certificate_expiry)
        : core(core), clients(clients), reporter(core, std::move(certificate_expiry)) {}

    Core& core;
    const RespCounters& clients;
    Reporter reporter;
    SharedReport report{core.cluster()};
  };

  Task<HttpReply> Answer(HttpRequest request) {
    if (request.path == "/healthz") co_return TextReply(200, "alive");
    if (request.path == "/readyz") co_return Readiness();
    if (request.path == "/primary") co_return ReadinessAsPrimary();
    if (!co_await Admits(request)) {
      co_return TextReply(401, "give the name and password of one of the cluster's users");
    }
    if (request.path == "/metrics") co_return co_await Metrics();
    if (request.path != "/api/status") co_return ServeFile(request.path);
    co_return HttpReply{.content_type = "application/json", .body = co_await node().report.Get()};
  }

  Task<bool> Admits(const HttpRequest& request) {
    if (!authenticator_.required()) co_return true;
    const Bytes credentials = DecodeBasic(request.authorization);
    const size_t colon = credentials.find(':');
    if (colon == Bytes::npos) co_return false;
    const BytesView both = credentials;
    const auto user = co_await authenticator_.Check(both.substr(0, colon), both.substr(colon + 1),
                                                    request.caller);
    co_return user && user->access != Access::kNone;
  }

  // Anyone may ask, so the answer names nothing.
  HttpReply Readiness() {
    Cluster& cluster = node().core.cluster();
    const Member* self = cluster.view().Find(cluster.self());
    if (self == nullptr || !self->up) return TextReply(503, "the cluster counts this node as down");
    if (self->stopping) return TextReply(503, "stopping");
    if (self->duty == Duty::kEvicted) return TextReply(503, "evicted");
    const auto is_served = [](const LogStatus& log) { return log.open && !log.unreadable; };
    if (!std::ranges::all_of(node().core.Status().logs, is_served)) {
      return TextReply(503, "opening logs");
    }
    return TextReply(200, "ready");
  }

  HttpReply ReadinessAsPrimary() {
    const bool is_primary = node().core.cluster().settings().TakesWrites();
    if (is_primary && node().core.logs().LacksLease()) return TextReply(503, "no lease");
    return is_primary ? Readiness() : TextReply(503, "not the primary");
  }

  Task<HttpReply> Metrics() {
    Node& shown = node();
    const Mutex::Guard turn = co_await scraping_.Lock();
    const ProcessUsage process = co_await Blocking(&ReadProcessUsage);
    std::string text = MetricsText({.view = shown.core.cluster().view(),
                                    .reading = shown.reporter.Read(),
                                    .totals = shown.reporter.totals(),
                                    .clients = shown.clients,
                                    .process = process});
    co_return HttpReply{.content_type = "text/plain; version=0.0.4; charset=utf-8",
                        .body = std::make_shared<std::string>(std::move(text))};
  }

  Node& node() {
    if (!node_) Fail(Fault::kUnavailable, "starting: this node has not joined its cluster yet");
    return *node_;
  }

  resp::Authenticator authenticator_;
  std::function<WallMs()> certificate_expiry_;
  Mutex scraping_;  // Many scrapes at once take one thread, not one each.
  std::optional<Node> node_;
  HttpPort port_;
};

}  // namespace

std::unique_ptr<WebServer> WebServer::Listen(boost::asio::io_context& io, const Address& address,
                                             WebOptions options, TlsSource tls) {
  return std::make_unique<Server>(io, address, options, std::move(tls));
}

}  // namespace harbor
