#include "front/server/listeners.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <boost/asio/ip/tcp.hpp>

#include "core/base/slots.h"
#include "core/system/host_port.h"
#include "front/config/machines.h"
#include "storage/blocks/local_cache.h"
#include "storage/blocks/open_tables.h"

namespace harbor {

namespace asio = boost::asio;
using asio::ip::tcp;

std::string ListenIp(const Config& config, const std::string& host) {
  const std::string& name = config.listen_host.empty() ? host : config.listen_host;
  asio::io_context io;
  boost::system::error_code error;
  const auto found = tcp::resolver(io).resolve(name, "", tcp::resolver::flags(), error);
  // Not a mistake in the file: the name servers may start after this machine.
  if (error) Fail(Fault::kUnreachable, "cannot resolve the host '{}': {}", name, error.message());
  const asio::ip::address ip = found.begin()->endpoint().address();
  // Debian's installer writes "127.0.1.1 NAME" in /etc/hosts.
  if (ip.is_loopback() && !NamesLoopback(name)) {
    Fail(Fault::kInvalid,
         "the host '{}' resolves to {} here, which no other machine can reach; correct /etc/hosts, "
         "or set 'listen = \"0.0.0.0\"' under [cluster] in {}",
         name, ip.to_string(), config.path.string());
  }
  return ip.to_string();
}

bool IsLoopbackIp(const std::string& ip) { return asio::ip::make_address(ip).is_loopback(); }

void RequireFreePort(const std::string& ip, uint16_t port, std::string_view purpose) {
  const tcp::endpoint endpoint(asio::ip::make_address(ip), port);
  asio::io_context io;
  tcp::acceptor probe(io);
  boost::system::error_code error;
  probe.open(endpoint.protocol(), error);
  if (!error) probe.set_option(tcp::acceptor::reuse_address(true), error);
  if (!error) probe.bind(endpoint, error);
  if (error) {
    Fail(Fault::kIo, "cannot listen on {}, {}: {}", JoinAddress(ip, port), purpose,
         error.message());
  }
}

void RequireFreePorts(const Config& config, const NodeConfig& node) {
  const std::string ip = ListenIp(config, node.host);
  RequireFreePort(ip, node.client_port, "the client port of " + node.name);
  RequireFreePort(ip, node.http_port, "the HTTP port of " + node.name);
  RequireFreePort(ip, node.port, "the node port of " + node.name);
}

void RequireFreePorts(const Config& config, const EtcdMember& member) {
  const std::string ip = ListenIp(config, member.host);
  RequireFreePort(ip, member.port, "the client port of " + member.name);
  RequireFreePort(ip, member.peer_port, "the peer port of " + member.name);
}

bool IsListening(const Address& address) {
  const HostPort parts = ParseHostPort(address);
  asio::io_context io;
  boost::system::error_code error;
  const tcp::endpoint endpoint(asio::ip::make_address(parts.host, error), parts.port);
  if (!error) tcp::socket(io).connect(endpoint, error);
  return !error;
}

void RaiseFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

ConnectionLimits FitToFileLimit(ConnectionLimits wanted, size_t nodes) {
  // The journal's open copies, the disk's threads, etcd, clients being refused, the cache and
  // tables.
  constexpr size_t kFixed = 448 + LocalCache::kMaxOpenFiles + OpenTables::kMaxOpenFiles;
  // Three connections each way, and those of a peer cluster of twice the size.
  constexpr size_t kPerNode = 12;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const size_t files = limit.rlim_cur;
  const size_t own = kFixed + kPerNode * nodes;
  // A node seldom needs all of its own at once, so even too low a limit leaves users a little.
  const size_t left = std::max(files - std::min(files, own), files / 16);
  const size_t http = std::min(wanted.http, left / 8);
  ConnectionLimits fitted{.clients = std::min(wanted.clients, left - http), .http = http};
  const size_t unused = left - http - fitted.clients;
  // A node may hold an open extent of every log.
  fitted.extra_open_copies = std::min<size_t>(unused / 2, kSlots);
  const size_t spare = std::max(unused - fitted.extra_open_copies, files / 16);
  fitted.branch_clients = std::min(wanted.clients, spare / kMostBranches);
  if (fitted.clients < wanted.clients) {
    spdlog::warn("a limit of {} open files leaves room for {} clients; {} need `ulimit -n {}`",
                 files, fitted.clients, wanted.clients, own + wanted.http + wanted.clients);
  }
  return fitted;
}

}  // namespace harbor
