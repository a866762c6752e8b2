#pragma once

#include "cluster/members/records/slot_map.h"
#include "front/resp/protocol/options.h"
#include "log/owner/served_log.h"

namespace harbor::resp {

// What a node of another site knows of the primary. It searches only while clients ask.
class PrimarySite {
 public:
  // A map that nobody has renewed for so long may name addresses that now mean something else.
  static constexpr Duration kMapLife = 3s;
  // Clients wait so long for a search. Libraries give up on a slot map after a second.
  static constexpr Duration kPatience = 800ms;

  // `changed` is called when the map does.
  PrimarySite(LogRouter& router, FindPrimaryMap find, std::function<void()> changed)
      : router_(router), find_(std::move(find)), changed_(std::move(changed)) {}

  // Null if it is not known. Good until the caller next waits.
  const SlotMap* Map();
  // After Map gave null: whether to wait no longer.
  bool IsUnknown() const { return missing_since_ && Now() >= *missing_since_ + kPatience; }
  // Returns once this cluster keeps its followers, the map is known, or IsUnknown.
  Task<> AwaitSearch();
  // Likewise, but yields whether the primary has answered since the call. A dying primary's last
  // map may name a node that is new to the client and dead, for which node-redis waits for ever.
  Task<bool> AwaitFreshMap();

 private:
  Task<> SearchWhileWanted();

  LogRouter& router_;
  const FindPrimaryMap find_;
  const std::function<void()> changed_;
  std::optional<PrimaryMap> found_;
  Instant found_at_{};
  uint64_t answers_ = 0;
  Reign followed_;  // By this cluster, when `found_` was last checked.
  std::optional<Instant> missing_since_;
  std::optional<Instant> wanted_at_;  // Set while the search runs.
  Signal searched_;
  Signal missed_;
  Scope scope_;
};

}  // namespace harbor::resp
