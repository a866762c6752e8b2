#pragma once

// What etcd holds about a cluster, and the keys it is held under.

#include <map>

#include "cluster/members/meta_store.h"
#include "cluster/members/reign.h"
#include "core/base/fullness.h"
#include "core/erasure/stripe.h"
#include "core/runtime/rpc.h"

namespace harbor {

enum class Role : uint8_t {
  kStandby = 1,
  kPrimary = 2,
  kDeposed = 3,  // Was the primary. Ships, but takes neither writes nor batches.
};

// The keys that a copy holds: those with any of these prefixes, or all if there are none.
struct Filter {
  std::vector<Bytes> prefixes;

  bool Keeps(BytesView key) const;
  // Whether this keeps every key that `other` does.
  bool Covers(const Filter& other) const;
  bool operator==(const Filter&) const = default;
  HARBOR_FIELDS(prefixes);
};

// A cluster that this one ships to.
struct Peer {
  std::string name;                // The peer's own cluster name.
  std::vector<Address> addresses;  // Link addresses of some of its nodes.
  Filter filter;
  uint64_t bytes_per_second = 0;  // For each server; 0 is unlimited.
  bool paused = false;
  // The only cluster that is shipped to under this name. 0 until one first answers.
  ClusterId id{};

  bool operator==(const Peer&) const = default;
  HARBOR_FIELDS(name, addresses, filter, bytes_per_second, paused, id);
};

// Binds a log once that log has committed it to its directory.
struct Settings {
  uint64_t version = 0;  // Grows with each change.
  ClusterId id{};
  std::string name;
  Code code;
  uint32_t logs = 0;
  uint32_t generation = 0;  // How often etcd's contents were rebuilt.
  Role role = Role::kStandby;
  uint64_t era = 0;  // Grows with each promotion. A later era supersedes an earlier one.
  std::vector<Peer> peers;
  WallMs cut_ms = 0;       // Set while a consistent promotion is going back to this time.
  uint64_t demotions = 0;  // How often it has become a standby, which does not change the era.
  // The history of all its logs, and the latest promotion in it that this cluster has joined, made
  // or yielded to. Empty until the first of those.
  Reign followed;
  int64_t clock_steps_ms = 0;          // The date less the cluster's steady time. See ClusterClock.
  std::vector<std::string> primaries;  // The other clusters that are known to have led its history.
  // The keys that its logs are known to be meant to hold. One that is emptied takes no fewer.
  std::optional<Filter> kept;
  // The logs that did not answer its last promotion, which so cannot tell whether they are filled.
  std::vector<LogId> unseen;
  uint64_t losses = 0;  // Grows before a log goes on without data that clients may have written.

  // Of the history in which a primary begins an empty log.
  ClusterId founder() const { return followed.empty() ? id : followed.founder; }
  const Peer* FindPeer(std::string_view peer_name) const;
  HARBOR_FIELDS(version, id, name, code, logs, generation, role, era, peers, cut_ms, demotions,
                followed, clock_steps_ms, primaries, kept, unseen, losses);
};

enum class Duty : uint8_t { kServing = 1, kDraining = 2, kEvicted = 3 };

// What makes a node slow.
enum class Symptom : uint8_t { kDisk = 1, kCpu = 2, kNetwork = 3 };

// Nodes of different ones refuse each other, and the earlier cannot read the later's records.
constexpr uint8_t kRelease = 3;

struct Member {
  std::string name;
  std::string domain;    // Its failure domain.
  Address address;       // For its own cluster.
  Address link_address;  // For other clusters.
  Address client_address;
  Address http_address;
  Incarnation incarnation{};
  bool up = false;
  WallMs since_ms = 0;    // When `up` last changed.
  bool stopping = false;  // Handing its logs over before it exits.
  Fullness fullness = Fullness::kRoomy;
  Duty duty = Duty::kServing;
  bool slow = false;                 // Much slower than the others, and so shunned.
  Symptom symptom = Symptom::kDisk;  // Why, while it is slow.
  bool warming = false;              // Has returned, and has not yet been seen to be quick.
  uint8_t release = 0;               // kRelease of the build that it last ran, or 0 before 0.3.0.
  uint32_t duty_changes = 0;  // Tells the later of two duties, even once etcd has been restored.
  uint32_t readmitted = 0;    // `duty_changes` when an empty disk last ended an eviction.
  bool left_no_directory = false;  // None that was in use when it was last evicted.
  Address left_at_upgrade;  // Where it last ran an earlier release, until it runs this one there.

  NodeId id() const;
  void SetDuty(Duty to) { duty_changes += std::exchange(duty, to) != to ? 1 : 0; }
  void Readmit() {
    SetDuty(Duty::kServing);
    readmitted = duty_changes;
  }
  bool Full() const { return fullness >= Fullness::kFull; }
  bool Alive() const { return up && duty != Duty::kEvicted; }
  // Whether it can be given logs and new extents.
  bool TakesWork() const { return up && !stopping && duty == Duty::kServing; }
  // Whether it should be, while there is a choice.
  bool Fit() const { return TakesWork() && !slow && !warming; }
  HARBOR_FIELDS(name, domain, address, link_address, client_address, http_address, incarnation, up,
                since_ms, stopping, fullness, duty, slow, symptom, warming, release, duty_changes,
                readmitted, left_no_directory, left_at_upgrade);
};

struct Owner {
  NodeId node{};  // 0 before the first claim.
  Epoch epoch{};
  HARBOR_FIELDS(node, epoch);
};

struct LogSpan {
  Position first = 0;
  Position last = 0;

  bool operator==(const LogSpan&) const = default;
  HARBOR_FIELDS(first, last);
};

NodeId NodeIdOf(std::string_view name);

// Every node watches the keys under this prefix.
inline constexpr std::string_view kViewPrefix = "harbor/view/";
std::string SettingsKey();
// Written once, with the first settings of a generation. Revisions start again in an etcd that was
// replaced, so only this key tells that a revision is of the same contents.
std::string LineageKey(const Settings& settings);
std::string MemberKey(std::string_view name);
std::string OwnerKey(LogId log);
std::string CompleteKey();
// Outside the watched prefix, since only a log's owner reads it.
std::string PointerKey(LogId log);

constexpr uint8_t kMetaVersion = 1;

template <class T>
Bytes PackMeta(const T& value) {
  return PackVersioned(kMetaVersion, value);
}

template <class T>
T UnpackMeta(BytesView bytes) {
  return UnpackVersioned<T>(kMetaVersion, "a record in etcd", bytes);
}

// The record under CompleteKey. With no spans it is the bare time.
Bytes PackComplete(WallMs complete_ms, const std::vector<LogSpan>& spans);

// A copy of the watched keys. It may be stale, so it decides only when and where to act.
class View {
 public:
  Settings settings;  // Version 0 if the cluster does not exist.
  std::map<NodeId, Member> members;
  WallMs complete_ms = 0;  // On a standby: every log is known to hold all entries before this time.
  // While a log keeps entries of two steady times: for each log, those that are of that time's.
  std::vector<LogSpan> complete_spans;

  // Keeps the newer of each record. Returns whether anything changed.
  bool Merge(const MetaStore::Record& record);

  const Member* Find(NodeId node) const;
  Owner OwnerOf(LogId log) const;
  MetaStore::Revision RevisionOf(const std::string& key) const;
  MetaStore::Revision LastRevision() const;
  // The record that changed last, but for `complete_ms`, which always does.
  const MetaStore::Record& newest() const { return newest_; }
  const std::map<std::string, MetaStore::Record>& records() const { return records_; }

 private:
  std::map<LogId, Owner> owners_;
  std::map<std::string, MetaStore::Record> records_;
  MetaStore::Record newest_;
};

// Reads the whole view, linearizably.
Task<View> ReadView(MetaStore& meta);

// Applies `change`, and counts it in the version and the demotions.
void ChangeSettings(Settings& settings, const std::function<void(Settings&)>& change);

// Reads, changes and writes one record until no other writer comes between. `change` may throw,
// may run more than once, and must be safe to apply to its own result.
Task<Settings> UpdateSettings(MetaStore& meta, std::function<void(Settings&)> change);
Task<Member> UpdateMember(MetaStore& meta, std::string name, std::function<void(Member&)> change);

}  // namespace harbor
