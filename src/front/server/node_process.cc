#include "front/server/node_process.h"

#include <spdlog/spdlog.h>

#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <ctime>

#include "cluster/etcd/etcd_store.h"
#include "core/runtime/promise.h"
#include "core/system/asio_loop.h"
#include "core/system/cpu_quota.h"
#include "core/system/cpu_time.h"
#include "core/system/memory_keeper.h"
#include "core/system/ntp.h"
#include "core/system/posix_disk.h"
#include "core/system/power_meter.h"
#include "core/system/tls_network.h"
#include "front/config/key_files.h"
#include "front/config/tls_folder.h"
#include "front/resp/fellow_ports.h"
#include "front/resp/server.h"
#include "front/server/allocator.h"
#include "front/server/branch_ports.h"
#include "front/server/busy_loop.h"
#include "front/server/listeners.h"
#include "front/server/memory_governor.h"
#include "front/server/user_watch.h"
#include "front/server/users_in_force.h"
#include "front/web/server.h"
#include "log/rocks/rocks_engine.h"
#include "node/core.h"
#include "node/host/fill_pacer.h"
#include "node/joining/audit_keeper.h"
#include "node/requests/peer_catch_up.h"
#include "storage/blocks/local_cache.h"

namespace harbor {
namespace {

std::string SafeListenIp(const Config& config, const NodeConfig& node) {
  std::string ip = ListenIp(config, node.host);
  if (!IsLoopbackIp(ip) && (!config.client_tls || config.clients.users.empty())) {
    Fail(Fault::kInvalid,
         "{} would listen on {}, beyond loopback, which needs 'clients = true' under [tls] and a "
         "user (see 'harbor user add') in {}",
         node.name, ip, config.path.string());
  }
  return ip;
}

uint64_t FlushBytes(const Config& config) {
  return std::min(config.flush_bytes, config.memory_bytes / 8);
}

CoreOptions OptionsFor(const Config& config, const NodeConfig& node, ConnectionLimits limits,
                       std::shared_ptr<LocalCache> cache) {
  CoreOptions options = config.core;
  options.blocks.cache = std::move(cache);
  options.blocks.extra_open_copies = limits.extra_open_copies;
  options.blocks.flush_bytes = FlushBytes(config);
  options.trusted_clusters = TrustedClusters(config);
  options.self = node.AsMember();
  options.self.release = kRelease;
  options.self.ceiling = BuildCeiling();
  options.open_log.all_tails_bytes = config.memory_bytes / 16;
  // A commit is held about ten times over, by its owner and its holders.
  size_t& commit_bytes = options.open_log.commit_bytes;
  commit_bytes = std::min(commit_bytes, config.memory_bytes / 256);
  return options;
}

RespOptions ClientOptionsFor(const Config& config, ConnectionLimits limits) {
  RespOptions options = config.clients;
  options.max_clients = limits.clients;
  options.sizes = resp::SizeLimits::ForMemory(config.memory_bytes);
  options.node_buffer_bytes = std::min(options.node_buffer_bytes, config.memory_bytes / 4);
  // One connection may overdraw that, and its replies are held twice while their buffer grows.
  constexpr size_t kOtherBytes = 80 * kMiB;
  const size_t spare = config.memory_bytes - std::min(config.memory_bytes, kOtherBytes);
  options.max_unread_bytes =
      std::min(options.max_unread_bytes, std::max(spare / 2, config.memory_bytes / 8));
  return options;
}

// RocksDB gets half of the memory. The rest is for log tails, batches and clients.
RocksOptions RocksOptionsFor(const Config& config, std::shared_ptr<LocalCache> cache,
                             FillPacer& pacer) {
  const size_t memory = config.memory_bytes / 2;
  return {.memory_bytes = memory,
          .buffer_bytes = FlushBytes(config),
          .compaction_threads = static_cast<int>(config.compaction_threads),
          .local_cache = std::move(cache),
          .admit_fill = std::bind_front(&FillPacer::Admit, &pacer)};
}

class NodeProcess {
 public:
  NodeProcess(AsioLoop& loop, const Config& config, const NodeConfig& node, std::string ip)
      : loop_(loop),
        io_(loop.context()),
        config_(config),
        node_(node),
        ip_(std::move(ip)),
        limits_(FitToFileLimit({config.clients.max_clients, WebOptions{}.max_connections},
                               config.nodes.size())),
        signals_(io_, SIGTERM, SIGINT),
        credentials_(MemberTlsFiles(config, node.name)),
        keys_(OpenKeyring(config)),
        disk_(std::make_shared<PosixDisk>(node.data_dir)),
        cache_(std::make_shared<LocalCache>(disk_, keys_)),
        network_(loop, credentials_),
        etcd_(loop, credentials_, config.EtcdAddresses()),
        engines_(RocksOptionsFor(config, cache_, fill_pacer_)) {}

  Task<> Run(RecoverCluster recover, PromoteUnattended promote) {
    // A sanitizer replaces the allocator, and its own memory would count.
    if (TuneAllocator()) {
      StartMemoryKeeper();
      scope_.Spawn(GovernMemory(config_.memory_bytes, std::bind_front(&NodeProcess::Share, this)));
    }
    network_.Listen(JoinAddress(ip_, node_.port), node_.address());
    // First, so that health checks are answered while the node waits for etcd.
    co_await users_.Load();
    web_ = WebServer::Listen(io_, JoinAddress(ip_, node_.http_port), WebOptionsFor(), ClientTls());
    ApplyUsers();
    scope_.Spawn(WatchUsers(config_.path, config_.clients.users,
                            std::bind_front(&UsersInForce::SetFile, &users_)));
    AwaitSignal();
    const auto backlog = [this] {
      size_t bytes = 0;
      for (const RespServer* server : Servers()) {
        bytes += server->backlog_bytes();
      }
      return bytes;
    };
    core_ = co_await Core::Start(
        {network_, disk_, etcd_, engines_, ProcessCpuTime, backlog, MeasureCpuSpeed,
         TakeMeanCoreWait, TimeQueued, [] { return CpuQuota(); },
         std::bind_front(&NodeProcess::RunAsCommand, this, std::move(recover)), IsClockSynchronized,
         PowerMeter(), std::move(promote), StripeKeys(keys_)},
        OptionsFor(config_, node_, limits_, cache_));
    users_.Follow(*core_);
    scope_.Spawn(VouchForBusyLoop(core_->cluster(), MemberTlsFiles(config_, node_.name)));
    scope_.Spawn(KeepAuditTrail(core_->cluster(), disk_));
    ServePeerCatchUp(core_->server(), core_->logs());
    RespOptions client_options = ClientOptionsFor(config_, limits_);
    client_options.await_peer = std::bind_front(AwaitPeerCatchUp, std::ref(core_->cluster()));
    client_options.find_primary = std::bind_front(&Core::FindPrimaryMap, core_.get());
    clients_ = RespServer::Listen(io_, JoinAddress(ip_, node_.client_port), core_->logs(),
                                  std::move(client_options), ClientTls());
    clients_->Join(fellow_ports_.emplace(core_->cluster(), core_->server()), std::nullopt);
    users_.ApplyTo(*clients_);
    branch_ports_.emplace(core_->logs(), core_->server(),
                          std::bind_front(&NodeProcess::ListenForBranch, this));
    web_->Attach(*core_, clients_->counters());
    spdlog::info("{} serves clients on {}", node_.name, node_.client_address());

    co_await FirstOf(UntilSignal(), core_->UntilDismissed());
    spdlog::info("{} is handing its logs over", node_.name);
    co_await core_->Leave();
    co_await clients_->Drain();
    spdlog::info("{} has stopped", node_.name);
  }

 private:
  // Calls in this node's name would be refused by nodes that have been emptied.
  Task<> RunAsCommand(RecoverCluster work, std::vector<Member> listed) {
    TlsNetwork network(loop_, credentials_);
    co_await work(network, etcd_, StripeKeys(keys_), std::move(listed));
  }

  Task<> UntilSignal() { co_await stop_.Wait(); }

  std::unique_ptr<RespServer> ListenForBranch(const Branch& branch, LogRouter& logs) {
    RespOptions options = ClientOptionsFor(config_, limits_);
    options.max_clients = limits_.branch_clients;
    options.node_buffer_bytes /= kMostBranches;
    options.max_unread_bytes = std::min(options.max_unread_bytes, options.node_buffer_bytes);
    const Address address = branch.AddressBeside(JoinAddress(ip_, node_.client_port));
    auto server = RespServer::Listen(io_, address, logs, std::move(options), ClientTls());
    server->Join(fellow_ports_.value(), branch.number);
    users_.ApplyTo(*server);
    return server;
  }

  std::vector<RespServer*> Servers() const {
    std::vector<RespServer*> servers;
    if (branch_ports_) servers = branch_ports_->servers();
    if (clients_) servers.push_back(clients_.get());
    return servers;
  }

  void Share(MemoryShares shares) {
    engines_.ScaleMemory(shares.cache, shares.write_buffers);
    for (RespServer* server : Servers()) {
      server->ScaleBuffers(shares.clients, shares.takes_large_values);
    }
  }

  void ApplyUsers() {
    users_.ApplyTo(*web_);
    for (RespServer* server : Servers()) {
      users_.ApplyTo(*server);
    }
  }

  WebOptions WebOptionsFor() {
    return {.users = config_.clients.users,
            .certificate_expiry = [this] { return credentials_.Expiry(); },
            .max_connections = limits_.http};
  }

  RespServer::TlsSource ClientTls() {
    if (!config_.client_tls) return {};
    return [this] { return credentials_.ServerContext(); };
  }

  void AwaitSignal() {
    signals_.async_wait([this](boost::system::error_code error, int) {
      if (error) return;
      // Exiting at once is as safe as a crash, and there is nothing to hand over before the start.
      if (clients_ == nullptr || std::exchange(stopping_, true)) std::_Exit(EXIT_SUCCESS);
      stop_.Notify();
      AwaitSignal();
    });
  }

  AsioLoop& loop_;
  boost::asio::io_context& io_;
  const Config& config_;
  const NodeConfig& node_;
  const std::string ip_;
  const ConnectionLimits limits_;
  boost::asio::signal_set signals_;
  bool stopping_ = false;
  Signal stop_;

  TlsCredentials credentials_;
  std::shared_ptr<Keyring> keys_;
  std::shared_ptr<Disk> disk_;
  std::shared_ptr<LocalCache> cache_;
  TlsNetwork network_;
  EtcdStore etcd_;
  FillPacer fill_pacer_{config_.core.repair,
                        [this] { return core_ ? core_->active_lag() : Duration{}; }};
  RocksEngineFactory engines_;
  std::unique_ptr<Core> core_;
  std::optional<resp::FellowPorts> fellow_ports_;
  std::unique_ptr<RespServer> clients_;
  std::optional<BranchPorts> branch_ports_;
  std::unique_ptr<WebServer> web_;
  UsersInForce users_{config_.clients.users, disk_,
                      std::bind_front(&NodeProcess::ApplyUsers, this)};
  Scope scope_;
};

}  // namespace

void RunNode(AsioLoop& loop, const Config& config, const std::string& name, RecoverCluster recover,
             PromoteUnattended promote) {
  const NodeConfig& node = config.Node(name);
  const std::string ip = SafeListenIp(config, node);
  // Before it joins: a node that announced itself and then failed would fence its running twin.
  RequireFreePorts(config, node);
  spdlog::info("{} of {} is starting, version {}, in {}", name, config.name(), HARBOR_VERSION,
               node.data_dir.string());
  // A write past `ulimit -f` is then an error of the disk's like any other.
  std::signal(SIGXFSZ, SIG_IGN);
  NodeProcess process(loop, config, node, ip);
  loop.Run(process.Run(std::move(recover), std::move(promote)));
}

}  // namespace harbor
