#pragma once

#include <map>
#include <memory>

#include "cluster/meta_store.h"
#include "system/tls_credentials.h"

namespace harbor {

class AsioLoop;
class EtcdGateway;
class EtcdFeed;

// The real etcd, version 3.4 or later, through its JSON gateway and mutual TLS.
class EtcdStore final : public MetaStore {
 public:
  // Endpoints are "host:port" or "https://host:port", and each member's certificate must name its
  // host. `loop` and `credentials` must outlive the store. Connects when first used.
  EtcdStore(AsioLoop& loop, TlsCredentials& credentials, std::vector<std::string> endpoints);
  ~EtcdStore() override;

  Task<Outcome> Commit(Transaction transaction) override;
  // If etcd has lost its contents, this yields all records, and `through` may be below `since`.
  Task<Changes> Watch(std::string prefix, Revision since) override;

 private:
  Task<Changes> ReadAll(std::string prefix);

  std::unique_ptr<EtcdGateway> gateway_;
  std::map<std::string, std::shared_ptr<EtcdFeed>> feeds_;
};

}  // namespace harbor
