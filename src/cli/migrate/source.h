#pragma once

#include "cli/load/router.h"
#include "cli/migrate/cluster_view.h"
#include "cli/migrate/key_count.h"
#include "cli/migrate/lineage.h"
#include "cli/migrate/room.h"
#include "cli/migrate/server_info.h"
#include "log/state/kinds.h"

namespace harbor::migrate {

struct SourceOptions {
  std::vector<std::string> servers;  // Any that answers will do.
  load::Credentials credentials;
  bool only_this_database = false;  // Otherwise keys in another one are a failure.
  bool is_followed = false;
  bool allows_evictions = false;
  bool was_opened = false;  // If so, a replica is the result of a failover, and no wrong address.
};

// The Redis, Valkey or Harbor that an import reads, as it was at one time. Scans and reports of
// changes miss no key only while it stays so. Other threads may use what comes before
// RequireUnchanged.
class Source {
 public:
  // Throws kRefused for one that cannot be imported.
  Source(SourceOptions options, Room& room, std::function<WallMs()> target_date);

  load::Router& router() { return router_; }
  Room& room() const { return room_; }
  bool allows_evictions() const { return options_.allows_evictions; }
  bool is_harbor() const { return router_.is_harbor(); }
  bool is_standalone() const { return !is_harbor() && first_view().own_id.empty(); }
  // The servers that have keys. Harbor's logs move without harm, so one node stands for them all.
  const std::vector<std::string>& shards() const { return shards_; }
  const ClusterView& first_view() const { return surveys_.at(shards_[0]).view; }
  // Whether an element of such a collection can have a deadline there.
  bool HasDeadlinesIn(KeyType type) const { return types_with_deadlines_.contains(type); }
  bool compresses_lists() const { return compresses_lists_; }
  // How far the clock of the key's server is ahead of the target's date. It is 0 if they are close,
  // so that deadlines are then carried exactly.
  int64_t SkewOf(BytesView key) const;
  // About what the target's date is now.
  WallMs TargetDate() const;

  // Throws kUnavailable if a server has restarted or failed over, slots have moved or a clock has
  // jumped.
  void RequireUnchanged();
  // Asks only for what `infos` has, and tells the room what is free.
  void Refresh();

  // The rest is as of the last of those two calls. This is by shard.
  const std::map<std::string, ServerInfo>& infos() const { return infos_; }
  KeyCount CountKeys() const;
  int64_t CallsOf(const std::string& command) const;
  Lineage lineage() const;

 private:
  struct Survey {
    std::string identity;
    ClusterView view;
    int64_t skew_ms = 0;
  };

  void LearnAbilities(const std::string& shard);
  void ReadInfo(const std::string& shard);
  void TellRoom();
  Survey Examine(const std::string& shard);
  void RequireReportsOfAllKeys(const std::string& shard);
  load::Reply Ask(const std::string& shard, const load::Command& command);
  // How far a clock is ahead of this machine's monotonic one.
  static int64_t OffsetOf(const std::function<WallMs()>& read_clock);

  const SourceOptions options_;
  Room& room_;
  const std::function<WallMs()> target_date_;
  load::Router router_;
  load::Client client_;
  std::atomic<int64_t> target_offset_ms_;
  std::set<KeyType> types_with_deadlines_;
  bool compresses_lists_ = false;
  std::vector<std::string> shards_;
  std::map<std::string, Survey> surveys_;  // The first.
  std::map<std::string, ServerInfo> infos_;
  std::map<std::string, std::string> client_limits_;  // Bytes, or a percentage of `maxmemory`.
};

// What a server may still take before it reaches `maxmemory`, or Room::kUnlimited.
size_t FreeBytes(const ServerInfo& info);

}  // namespace harbor::migrate
