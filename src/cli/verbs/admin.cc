#include "cli/verbs/admin.h"

#include "cluster/etcd/etcd_store.h"
#include "core/system/tls_network.h"
#include "front/config/tls_folder.h"

namespace harbor {
AsioLoop& MainLoop() {
  static AsioLoop loop;
  return loop;
}

Admin::Admin(const std::string& config_path)
    : config_(LoadConfig(config_path)),
      credentials_(AdminTlsFiles(config_)),
      network_(std::make_unique<TlsNetwork>(MainLoop(), credentials_)),
      meta_(std::make_unique<EtcdStore>(MainLoop(), credentials_, config_.EtcdAddresses())),
      site_(config_.name(), *network_, *meta_) {}

Admin::~Admin() = default;

}  // namespace harbor
