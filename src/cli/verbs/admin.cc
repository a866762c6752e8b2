#include "cli/verbs/admin.h"

#include "cli/verbs/audited_run.h"
#include "cluster/etcd/etcd_store.h"
#include "core/system/host_names.h"
#include "core/system/tls_network.h"
#include "front/config/tls_folder.h"

namespace harbor {
namespace {

std::unique_ptr<AsioLoop> main_loop;

}  // namespace

AsioLoop& MainLoop() {
  if (!main_loop) main_loop = std::make_unique<AsioLoop>();
  return *main_loop;
}

void EndMainLoop() { main_loop.reset(); }

Admin::Admin(const std::string& config_path)
    : config_(LoadConfig(config_path)),
      credentials_(AdminTlsFiles(config_)),
      network_(std::make_unique<TlsNetwork>(MainLoop(), credentials_)),
      meta_(std::make_unique<EtcdStore>(MainLoop(), credentials_, config_.EtcdAddresses())),
      site_(config_.name(), *network_, *meta_) {
  // Beforehand, since a slow name server would use up the time of each host's first call.
  std::vector<std::string> hosts;
  std::ranges::transform(config_.etcd, std::back_inserter(hosts), &EtcdMember::host);
  std::ranges::transform(config_.nodes, std::back_inserter(hosts), &NodeConfig::host);
  Run(HostNames::Of(MainLoop()).Learn(std::move(hosts)));
  AuditedRun::Include(config_);
}

Admin::~Admin() = default;

}  // namespace harbor
