#include "front/resp/peer_wait.h"

#include <algorithm>

#include "core/base/slots.h"

namespace harbor::resp {
namespace {

bool Covers(const ServedLog& log, const Peer& peer, Position position) {
  const std::optional<Position> watermark = log.Watermark(peer.name);
  return watermark && *watermark >= position;
}

// Going back drops writes and uses their positions again. As in Redis, the connection ends.
[[noreturn]] void RejectAfterRoleChange(Client& client) {
  client.quitting = true;
  Reject("UNBLOCKED the cluster's role has changed, and writes from before may have been dropped");
}

// One call of WAIT. A cluster client may send it to any node, on a connection that did not make the
// write. So it asks for more than the connection's own writes.
class PeerCount {
 public:
  PeerCount(Client& client, int64_t wanted, Instant deadline)
      : client_(client),
        node_(client.node),
        wanted_(wanted),
        deadline_(deadline),
        reign_(node_.view().settings),
        keys_(client.used_keys) {}

  Task<int64_t> Run() {
    co_await client_.pipeline.AwaitEarlier();
    goal_ = client_.pipeline.Seen();
    // Any key may be meant then.
    if (client_.pipeline.UsedUndeclaredKeys()) keys_ = {};
    const bool has_seen = !goal_.empty();
    const std::vector<LogId> own = node_.own_logs();
    for (const LogId log : own) {
      while (!AddToGoal(log)) {
        if (!co_await AwaitNews()) co_return 0;
      }
    }
    CheckRole();
    // A deposed cluster's logs may have gone back to before the write that the caller means.
    if (!has_seen && node_.view().settings.role != Role::kPrimary) co_return co_await CountNobody();
    // Watermarks from before the call say nothing of a peer that has since been cut off.
    const bool is_stale = goal_.empty() || CountHolding(goal_) > 0;
    if (is_stale && !AddNewEntryToGoal() && !has_seen) co_return co_await CountNobody();
    while (CountHolding(goal_) < wanted_ && Now() < deadline_) {
      CheckStillKnowable();
      co_await AwaitNews();
    }
    co_return CountHolding(goal_);
  }

 private:
  using Goal = std::map<LogId, Position>;

  // False while the log is between owners.
  bool AddToGoal(LogId log) {
    const Route route = node_.RouteOf(log);
    if (!route.here && route.elsewhere == nullptr) return false;
    if (const auto served = node_.LastServed(log)) {
      goal_[log] = std::max(goal_[log], served->committed());
    }
    return true;
  }

  bool AddNewEntryToGoal() {
    for (auto& [log, position] : goal_) {
      const std::shared_ptr<ServedLog> served = node_.RouteOf(log).here;
      if (!served) continue;
      const Position next = served->committed() + 1;
      if (!served->Beat()) continue;
      position = std::max(position, next);
      return true;
    }
    return false;
  }

  Task<int64_t> CountNobody() {
    if (wanted_ <= 0) co_return 0;
    if (deadline_ == kNever) {
      Reject("UNBLOCKED this node takes no writes, so it cannot test a peer; use HARBOR.WAIT");
    }
    co_await SleepUntil(deadline_);
    co_return 0;
  }

  int64_t CountHolding(const Goal& goal) const {
    return std::ranges::count_if(node_.view().settings.peers, [&](const Peer& peer) {
      return std::ranges::all_of(goal, [&](const auto& part) {
        const std::shared_ptr<ServedLog> log = node_.LastServed(part.first);
        return log && Covers(*log, peer, part.second) && keys_.KeptBy(log->FilterAt(peer));
      });
    });
  }

  // Throws if a log has left this node before enough peers were known to hold its part.
  void CheckStillKnowable() const {
    const int64_t needed = std::min<int64_t>(wanted_, std::ssize(node_.view().settings.peers));
    for (const auto& [log, position] : goal_) {
      if (node_.RouteOf(log).elsewhere == nullptr) continue;
      if (CountHolding({{log, position}}) >= needed) continue;
      Reject(
          "UNBLOCKED log {} moved to another node before peers held its writes; use HARBOR.WAIT, "
          "or reconnect",
          Raw(log));
    }
  }

  void CheckRole() const {
    if (client_.pipeline.UsedInFormerRole() || reign_.EndedBy(node_.view().settings)) {
      RejectAfterRoleChange(client_);
    }
  }

  // False at the deadline.
  Task<bool> AwaitNews() {
    co_await node_.news.Wait(deadline_);
    CheckRole();
    co_return Now() < deadline_;
  }

  Client& client_;
  Node& node_;
  const int64_t wanted_;
  const Instant deadline_;
  const Reign reign_;
  UsedKeys keys_;
  Goal goal_;
};

Task<> AwaitKeyInLog(Client& client, std::shared_ptr<ServedLog> log, BytesView key,
                     const std::optional<std::string>& name, Instant deadline, bool& held) {
  const Position last = co_await log->ConfirmLast();
  if (client.pipeline.UsedInFormerRole()) RejectAfterRoleChange(client);
  // Such a log may have gone back to before the write that the caller means.
  if (log->settings().role != Role::kPrimary) {
    Reject("READONLY HARBOR.WAIT needs the primary, and this cluster is not");
  }
  const auto holds = [&](const Peer& peer) {
    if (name && peer.name != *name) return false;
    const bool keeps = log->FilterAt(peer).Keeps(key);
    if (name && !keeps) Reject("ERR the filter of peer '{}' drops this key", *name);
    return keeps && Covers(*log, peer, last);
  };
  held = co_await AwaitLog(*log, deadline, [&] {
    return std::ranges::any_of(client.node.view().settings.peers, holds);
  });
}

}  // namespace

Task<int64_t> AwaitPeers(Client& client, int64_t wanted, Instant deadline) {
  PeerCount count(client, wanted, deadline);
  co_return co_await count.Run();
}

Task<bool> AwaitKeyAtPeer(Client& client, BytesView key, std::optional<std::string> name,
                          Instant deadline) {
  const uint16_t slot = SlotOf(key);
  co_await client.pipeline.AwaitEarlier(client.node.LogOf(slot));
  bool held = false;
  co_await client.WithLog(
      slot, [&](auto log) { return AwaitKeyInLog(client, log, key, name, deadline, held); });
  co_return held;
}

Task<bool> AwaitLog(ServedLog& log, Instant deadline, std::function<bool()> done) {
  while (!done()) {
    if (log.closed()) Fail(Fault::kNotOwner, "the log has closed");
    if (Now() >= deadline) co_return false;
    co_await log.watermark_moved().Wait(deadline);
  }
  co_return true;
}

}  // namespace harbor::resp
