#include "node/joining/audit_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/members/records/audit_trail.h"
#include "core/runtime/backoff.h"
#include "node/joining/checked_file.h"

namespace harbor {
namespace {

constexpr uint8_t kFileVersion = 1;
constexpr const char* kFile = "audit";
// Each round reads the whole trail.
constexpr Duration kRoundInterval = 1s;
constexpr Duration kLongestRetryPause = 10s;

struct AuditCopy {
  ClusterId cluster{};
  AuditTrail trail;
  HARBOR_FIELDS(cluster, trail);
};

Task<AuditCopy> ReadCopy(std::shared_ptr<Disk> disk) {
  const Bytes record = co_await ReadCheckedFile(std::move(disk), kFile);
  co_return UnpackVersioned<AuditCopy>(kFileVersion, "the audit file", record);
}

class Keeper {
 public:
  Keeper(Cluster& cluster, std::shared_ptr<Disk> disk)
      : cluster_(cluster), disk_(std::move(disk)) {}

  Task<> Run() {
    if (auto copy = co_await Try(ReadCopy(disk_)); copy.ok()) copy_ = std::move(*copy);
    for (Backoff backoff(kRoundInterval, kLongestRetryPause);; co_await backoff.Wait()) {
      while (IsKeeper() && (co_await Try(Round())).ok()) {
        backoff.Reset();
      }
      if (!IsKeeper()) backoff.Reset();
    }
  }

 private:
  bool IsKeeper() const {
    size_t ahead = 0;
    for (const auto& [id, member] : cluster_.view().members) {
      if (id == cluster_.self()) return true;
      if (member.Alive() && ++ahead == kAuditKeepers) break;
    }
    return false;
  }

  // Ends when there may be something to mend again. Until then it saves each event as it comes.
  Task<> Round() {
    const Instant next_round = Now() + kRoundInterval;
    const std::string prefix(kAuditPrefix);
    const std::string lineage = LineageKey(cluster_.settings());
    if (copy_.cluster != cluster_.settings().id) copy_ = {cluster_.settings().id};
    MetaStore::Changes stored = co_await cluster_.meta().Watch(prefix, 0);
    co_await Save(TrailIn(stored));
    MetaStore::Transaction mending = MendingOfTrail(stored, copy_.trail);
    if (!mending.put.empty()) co_await cluster_.Commit(std::move(mending));

    bool has_changed = false;
    while (IsKeeper() && lineage == LineageKey(cluster_.settings()) &&
           !(has_changed && Now() >= next_round)) {
      const MetaStore::Revision since = stored.through;
      stored = co_await cluster_.meta().Watch(prefix, since);
      // What another etcd holds is read whole, once the node knows whose it is.
      if (stored.through < since || lineage != LineageKey(cluster_.settings())) break;
      has_changed |= !stored.records.empty();
      if (!stored.records.empty()) co_await Save(TrailIn(stored));
    }
    cluster_.meta().StartAfresh(prefix);
    if (Now() < next_round) co_await Sleep(next_round - Now());
  }

  // A disk that is full or failing is tried again with the next events.
  Task<> Save(AuditTrail found) {
    Absorb(found);
    if (is_saved_) co_return;
    const Bytes record = PackVersioned(kFileVersion, copy_);
    is_saved_ = (co_await Try(WriteCheckedFile(disk_, kFile, record))).ok();
  }

  void Absorb(const AuditTrail& found) {
    AuditTrail merged = MergedTrail(copy_.trail, found);
    for (const AuditEvent& event : merged) {
      const auto alike = std::ranges::equal_range(copy_.trail, event.stamp, {}, &AuditEvent::stamp);
      if (std::ranges::count(alike, event) > 0) continue;
      spdlog::info("audit {}", AuditJson(event));
      is_saved_ = false;
    }
    copy_.trail = std::move(merged);
  }

  Cluster& cluster_;
  const std::shared_ptr<Disk> disk_;
  AuditCopy copy_;
  bool is_saved_ = true;
};

}  // namespace

Task<> KeepAuditTrail(Cluster& cluster, std::shared_ptr<Disk> disk) {
  Keeper keeper(cluster, std::move(disk));
  co_await keeper.Run();
}

}  // namespace harbor
