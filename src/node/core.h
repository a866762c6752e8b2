#pragma once

#include "cluster/members/records/slot_map.h"
#include "core/base/cpu_power.h"
#include "log/owner/served_log.h"
#include "node/fencing/unattended.h"
#include "node/messages/core_options.h"
#include "node/messages/identity_messages.h"
#include "node/messages/status_messages.h"

namespace harbor {

// What a node runs on. The simulator replaces all of it. It outlives the Core.
struct Surroundings {
  Network& network;
  std::shared_ptr<Disk> disk;
  MetaStore& meta;
  EngineFactory& engines;
  // How much CPU the process has used.
  std::function<Duration()> cpu_time = [] { return Duration{}; };
  // How many bytes of clients' requests await their logs.
  std::function<size_t()> backlog = [] { return size_t{0}; };
  // See MeasureSpeed.
  std::function<Task<int>()> measure_speed;
  // How long the loop has waited for a core at each turn, on average since the last call.
  std::function<Duration()> take_core_wait = [] { return Duration{}; };
  // How long it has waited in all.
  std::function<Duration()> time_queued = [] { return Duration{}; };
  // How many cores' worth of time the process may use, if that is limited.
  std::function<std::optional<double>()> cpu_quota = [] { return std::nullopt; };
  // See RecoveryDeputy.
  std::function<Task<>(std::vector<Member>)> recover;
  // Whether NTP has set the machine's wall clock.
  std::function<bool()> is_clock_synchronized = [] { return false; };
  // Without it, logs are placed by count.
  std::function<CpuPower()> measure_power;
  // See FailoverKeeper.
  PromoteUnattended promote;
  // This process's own, already loaded.
  StripeKeys keys;
};

// A whole node but for its client and HTTP ports. Destroying it is a crash.
class Core {
 public:
  // Joins or creates the cluster, waiting for etcd as long as it takes. Throws if this node must
  // not join, saying why.
  static Task<std::unique_ptr<Core>> Start(Surroundings surroundings, CoreOptions options);
  virtual ~Core() = default;

  virtual LogRouter& logs() = 0;
  virtual Cluster& cluster() = 0;
  virtual RpcServer& server() = 0;
  virtual NodeStatus Status() = 0;
  // The worst of the logs whose entries are flowing to or from this node.
  virtual Duration active_lag() const = 0;
  // For comparison with those of other sites.
  virtual void SetFileUsers(std::map<std::string, UserRecord::Account> accounts) = 0;
  // Asks other clusters, once.
  virtual Task<std::optional<PrimaryMap>> FindPrimaryMap() = 0;

  // Hands this node's logs to others before a clean stop. Gives up after some seconds.
  virtual Task<> Leave() = 0;
  // Throws, saying why, once this process may no longer be the node, and has stopped serving.
  virtual Task<> UntilDismissed() = 0;
};

}  // namespace harbor
