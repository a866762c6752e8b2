#pragma once

#include <map>
#include <memory>

#include "cluster/members/records/checked_store.h"
#include "cluster/members/records/store_health.h"
#include "core/runtime/signal.h"
#include "core/system/tls_credentials.h"

namespace harbor {

class AsioLoop;
class CheckedFeed;
class EtcdCrossCheck;
class EtcdGateway;
class EtcdIndexCheck;
class PastReader;

// The real etcd, through its JSON gateway and mutual TLS.
class EtcdStore final : public CheckedStore, public HasStoreHealth {
 public:
  // Endpoints are "host:port" or "https://host:port", and each member's certificate must name its
  // host. `loop` and `credentials` must outlive the store. Connects when first used.
  EtcdStore(AsioLoop& loop, TlsCredentials& credentials, std::vector<std::string> endpoints);
  ~EtcdStore() override;

  void StartAfresh(const std::string& prefix) override;
  void SwitchMember() override;
  std::vector<Task<std::string>> AskEachForItsRun() override;
  Task<StoreHealth> AskEachMember(Instant deadline) override;

 private:
  Task<Outcome> CommitStored(Transaction transaction) override;
  Task<Changes> WatchStored(std::string prefix, Revision since) override;
  Task<std::vector<Record>> ReadMember(size_t member, std::string prefix, Revision at) override;
  std::vector<std::string> MemberNames() const override;
  // Yields nothing if everything has to be read again.
  Task<std::optional<Changes>> AwaitChanges(CheckedFeed& feed, std::string prefix, Revision since);
  Task<Changes> ReadAll(std::string prefix);
  // Turns away from a member that the others contradict. Yields the error for its answer.
  Error Distrust(size_t member);

  std::unique_ptr<EtcdGateway> gateway_;
  std::vector<std::unique_ptr<EtcdGateway>> members_;  // Each talks to one member only.
  std::vector<std::unique_ptr<PastReader>> pasts_;     // By member.
  std::unique_ptr<EtcdCrossCheck> cross_check_;
  std::unique_ptr<EtcdIndexCheck> index_check_;  // Only for a lone member.
  std::map<std::string, std::shared_ptr<CheckedFeed>> feeds_;
};

}  // namespace harbor
