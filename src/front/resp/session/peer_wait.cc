#include "front/resp/session/peer_wait.h"

#include <algorithm>

#include "core/base/checksum.h"
#include "core/base/slots.h"
#include "front/resp/jobs/keepers.h"
#include "log/owner/receipt_numbers.h"

namespace harbor::resp {
namespace {

using Fate = RefusedWrites::Fate;

constexpr Duration kHoldCheckInterval = 5ms;

bool Covers(const ServedLog& log, const Peer& peer, Position position) {
  const std::optional<Position> watermark = log.Watermark(peer.name);
  return watermark && *watermark >= position;
}

bool KeepsAll(const Filter& filter) { return filter.Keeps(""); }

// Going back drops writes and uses their positions again. As in Redis, the connection ends.
[[noreturn]] void RejectAfterDrop(Client& client) {
  client.outdated = true;
  Reject(
      "UNBLOCKED the cluster's role has changed, or it has lost data, so writes from before may "
      "have been dropped");
}

// It may have made its write on another connection, so this one need not have used any key.
bool IsFromBeforeADrop(const Client& client) {
  return client.drops_before != DropsOf(client.node.view().settings) ||
         client.pipeline.UsedInFormerRole();
}

// The caller may never see that refusal, and would take the wait to cover the library's next try.
[[noreturn]] void RejectBehindRefusal() {
  Reject("ERR an earlier write of this connection was refused; wait again once it has succeeded");
}

// One call of WAIT. A cluster client may send it to any node, on a connection that did not make the
// write. So it asks for all logs: for its node's own directly, and for the others through a round.
// And since any key may be meant, it counts no filtered peer.
class PeerCount {
 public:
  PeerCount(Client& client, int64_t wanted, Instant deadline)
      : client_(client),
        node_(client.node),
        wanted_(wanted),
        deadline_(deadline),
        tenure_(node_.view().settings),
        earlier_wait_(client.earlier_wait) {}

  Task<int64_t> Run() {
    const RefusedWrites& refused = client_.pipeline.refused_writes();
    const Duration arrived = refused.listened();
    co_await client_.pipeline.AwaitEarlier();
    CheckRole();
    if (refused.Before(arrived).worst != Fate::kRan) RejectBehindRefusal();
    goal_ = client_.pipeline.Seen();
    const bool has_seen = !goal_.empty();
    const std::vector<LogId> own = node_.own_logs();
    for (const LogId log : own) {
      while (!AddToGoal(log)) {
        if (!co_await AwaitNews()) co_return 0;
      }
    }
    LeaveMovedLogsToRounds();
    CheckRole();
    // A deposed cluster's logs may have gone back to before the write that the caller means.
    if (!has_seen && !node_.view().settings.TakesWrites()) co_return co_await CountNobody();
    // Watermarks from before the call say nothing of a peer that has since been cut off.
    const bool is_stale = goal_.empty() || CountHolding(goal_) > 0;
    if (is_stale && !AskForNewReceipt() && !has_seen) co_return co_await CountNobody();
    JoinRounds();
    // Its reply waits for that one's anyway, and thousands must not wake at each watermark.
    co_await earlier_wait_.Get();
    CheckRole();
    JoinRounds();
    while (CountConfirming() < wanted_ && Now() < deadline_) {
      CheckStillKnowable();
      co_await AwaitNews();
      JoinRounds();
    }
    co_return CountConfirming();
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

  // Their watermarks here stand still, and their new owners have all that was committed here.
  void LeaveMovedLogsToRounds() {
    for (const auto& [log, position] : std::exchange(goal_, {})) {
      (node_.RouteOf(log).here ? goal_ : left_to_rounds_)[log] = position;
    }
  }

  bool AskForNewReceipt() {
    for (const auto& [log, position] : goal_) {
      const std::shared_ptr<ServedLog> served = node_.RouteOf(log).here;
      if (!served || !served->settings().TakesWrites()) continue;
      stale_receipt_ = {served, NextReceiptNumber()};
      served->AskForReceipts();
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

  bool Holds(const Peer& peer, const Goal& goal) const {
    return std::ranges::all_of(goal, [&](const auto& part) {
      const std::shared_ptr<ServedLog> log = node_.LastServed(part.first);
      if (!log || !Covers(*log, peer, part.second) || !KeepsAll(log->FilterAt(peer))) return false;
      return log != stale_receipt_.first || log->LastReceiptFrom(peer.name) > stale_receipt_.second;
    });
  }

  int64_t CountHolding(const Goal& goal) const {
    return std::ranges::count_if(node_.view().settings.peers,
                                 [&](const Peer& peer) { return Holds(peer, goal); });
  }

  void JoinRounds() {
    const Settings& settings = node_.view().settings;
    for (const Peer& peer : settings.peers) {
      auto& round = rounds_[peer.name];
      if (!round) round = node_.peer_rounds.Join(peer.name, node_.view());
    }
  }

  int64_t CountConfirming() const {
    return std::ranges::count_if(node_.view().settings.peers, [&](const Peer& peer) {
      if (!Holds(peer, goal_)) return false;
      const auto round = rounds_.find(peer.name);
      return round != rounds_.end() && round->second->held &&
             std::ranges::all_of(*round->second->held, KeepsAll);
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

  void CheckRole() {
    const Settings& settings = node_.view().settings;
    if (IsFromBeforeADrop(client_) || tenure_.EndedBy(settings)) RejectAfterDrop(client_);
    // Once deposed, a new owner may have gone back to before what was committed here.
    if (!settings.TakesWrites()) goal_.merge(left_to_rounds_);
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
  const Tenure tenure_;
  const Future<> earlier_wait_;
  Goal goal_;
  Goal left_to_rounds_;
  std::pair<std::shared_ptr<ServedLog>, uint64_t> stale_receipt_;
  std::map<std::string, std::shared_ptr<const PeerRounds::Round>> rounds_;
};

class KeyExists final : public Job {
 public:
  explicit KeyExists(BytesView key) : key_(key) {}
  bool brief() const override { return true; }
  void Run(Transaction& transaction) override {
    exists = transaction.Get(key_).type != Transaction::Type::kNone;
  }

  bool exists = false;

 private:
  const Bytes key_;
};

[[noreturn]] void RejectAtOtherSite() {
  Reject("READONLY HARBOR.WAIT needs the primary, and this cluster is not");
}

// What HARBOR.WAIT needs of peers: receipts for `goal`, numbered after `stale`.
struct WantedReceipt {
  Position goal;
  uint64_t stale;

  // From that peer, or with no name from any that keeps the key.
  bool CameFromOne(const Node& node, const ServedLog& log, BytesView key,
                   const std::optional<std::string>& name) const {
    return std::ranges::any_of(node.view().settings.peers, [&](const Peer& peer) {
      if (name && peer.name != *name) return false;
      const bool keeps = log.FilterAt(peer).Keeps(key);
      if (name && !keeps) Reject("ERR the filter of peer '{}' drops this key", *name);
      return keeps && Covers(log, peer, goal) && log.LastReceiptFrom(peer.name) > stale;
    });
  }

  // Any one peer may have been promoted, and so have dropped what the others hold.
  bool CameFromAll(const ServedLog& log, BytesView key) const {
    const Keepers keepers(log);
    return keepers.Count(log, goal, stale).Meet(keepers.OfKey(key));
  }
};

// One call of HARBOR.WAIT that names no entry.
struct KeyWait {
  BytesView key;
  std::optional<std::string> name;
  std::optional<BytesView> era;
  Instant deadline;
  Future<> earlier_wait;
  // The tenure in which the key was known not to be a dropped write, should it not exist.
  std::optional<Tenure> known_in;
  bool behind_refusal = false;
  // A peer may have lost what it confirmed before the call.
  uint64_t stale = NextReceiptNumber();
  bool held = false;
};

Task<> AwaitKeyInLog(Client& client, std::shared_ptr<ServedLog> log, KeyWait& wait) {
  const auto& [key, name, era, deadline, earlier_wait, known_in, behind_refusal, stale, _] = wait;
  const Settings& settings = client.node.view().settings;
  const bool may_be_dropped =
      !era && (RecentKeys::AreNeeded(settings) || RecentKeys::AreNeeded(log->settings())) &&
      (!known_in || known_in->EndedBy(settings));
  const auto lookup = std::make_shared<KeyExists>(key);
  const bool was_primary = log->settings().TakesWrites();
  const bool looks = may_be_dropped && was_primary;
  if (looks) co_await log->Read(lookup).Get();
  const Position last = co_await log->ConfirmLast();
  if (IsFromBeforeADrop(client)) RejectAfterDrop(client);
  // Such a log may have gone back to before the write that the caller means.
  if (!was_primary || !log->settings().TakesWrites()) RejectAtOtherSite();
  if (era && (*era != EraOf(settings) || *era != EraOf(log->settings()))) {
    Reject("STALEERA that era is not the primary's, so its writes may have been dropped");
  }
  if (behind_refusal) RejectBehindRefusal();
  if (may_be_dropped && !lookup->exists) {
    Reject(
        "ERR the key does not exist, and a promotion or a loss may have dropped its write; read it "
        "on this "
        "connection, and wait again");
  }
  const WantedReceipt receipt{last, stale};
  log->AskForReceipts();
  co_await earlier_wait.Get();
  wait.held = co_await AwaitLog(*log, deadline, [&] {
    if (!receipt.CameFromOne(client.node, *log, key, name)) return false;
    return !era || (*era == EraOf(log->settings()) && receipt.CameFromAll(*log, key));
  });
}

// One call of HARBOR.WAIT that names an entry.
struct EntryWait {
  BytesView key;
  std::optional<std::string> name;
  EntryId entry;
  Instant deadline;
  Future<> earlier_wait;
  bool held = false;
};

void RequireEntry(const ServedLog& log, BytesView key, EntryId entry) {
  // Another site may only lag.
  if (!log.settings().TakesWrites()) RejectAtOtherSite();
  if (log.TermAt(entry.position) == entry.term && log.KeptKeyAt(key, entry.position)) return;
  Reject("STALEERA the primary does not know that entry, so its write may have been dropped");
}

Task<> AwaitEntryInLog(const Node& node, std::shared_ptr<ServedLog> log, EntryWait& wait) {
  const WantedReceipt receipt{wait.entry.position, NextReceiptNumber()};
  // A former owner must not take its heir's entry for a dropped one.
  co_await log->ConfirmLast();
  RequireEntry(*log, wait.key, wait.entry);
  log->AskForReceipts();
  co_await wait.earlier_wait.Get();
  wait.held = co_await AwaitLog(*log, wait.deadline, [&] {
    RequireEntry(*log, wait.key, wait.entry);
    return receipt.CameFromOne(node, *log, wait.key, wait.name) &&
           receipt.CameFromAll(*log, wait.key);
  });
}

// Returns only if the wait will get another error, which says more, or may be redirected.
Task<> FailOrFollowWrite(Client& client, LogId log, RefusedWrites::Earlier earlier,
                         uint64_t expected) {
  if (IsFromBeforeADrop(client)) RejectAfterDrop(client);
  const Route route = client.RouteOf(log);
  if (route.here && !route.here->settings().TakesWrites()) co_return;
  // A library may send the write and the wait again in either order.
  if (route.elsewhere == nullptr || earlier.worst != Fate::kRedirected) RejectBehindRefusal();
  // This client has had the write's MOVED, and may never renew its map of slots if it gets no
  // other.
  // But no other caller's reply may be held up for that.
  for (const Instant until = Now() + earlier.remembered_for; Now() < until;) {
    if (client.pipeline.expected() != expected) RejectBehindRefusal();
    co_await SleepUntil(std::min(until, Now() + kHoldCheckInterval));
  }
}

}  // namespace

Task<int64_t> AwaitPeers(Client& client, int64_t wanted, Instant deadline) {
  PeerCount count(client, wanted, deadline);
  co_return co_await count.Run();
}

Task<bool> AwaitKeyAtPeer(Client& client, BytesView key, std::optional<std::string> name,
                          std::optional<BytesView> era, Instant deadline) {
  const uint16_t slot = SlotOf(key);
  const Settings& settings = client.node.view().settings;
  const RecentKeys& recent = client.node.recent_keys;
  const RefusedWrites& refused = client.pipeline.refused_writes();
  // As of now, since later commands run meanwhile.
  const Tenure tenure(settings);
  const bool changed = recent.Has(settings, RecentKeys::kWriter, key);
  const Duration arrived = refused.listened();
  const uint64_t expected = client.pipeline.expected();
  KeyWait wait{key, std::move(name), era, deadline, client.earlier_wait};

  const LogId id = client.node.LogOf(slot);
  const uint64_t place = client.pipeline.AddedTo(id);
  co_await client.pipeline.AwaitEarlier(id);
  if (changed || recent.Has(client.node.view().settings, client.id, key, place)) {
    wait.known_in = tenure;
  }
  const RefusedWrites::Earlier earlier = refused.Before(arrived, id);
  wait.behind_refusal = earlier.worst != Fate::kRan;
  if (wait.behind_refusal) co_await FailOrFollowWrite(client, id, earlier, expected);
  const uint64_t write = ExpectedWrites::NameOf(client.Sender(), Crc32c(key));
  if (!co_await client.node.expected_writes.Await(write, deadline)) co_return false;
  try {
    co_await client.WithLog(slot, [&](auto log) { return AwaitKeyInLog(client, log, wait); });
  } catch (const Rejection& rejection) {
    // The next node may know nothing of this connection.
    if (rejection.redirects() && IsFromBeforeADrop(client)) RejectAfterDrop(client);
    throw;
  }
  co_return wait.held;
}

Task<bool> AwaitEntryAtPeers(Client& client, BytesView key, std::optional<std::string> name,
                             EntryId entry, Instant deadline) {
  EntryWait wait{key, std::move(name), entry, deadline, client.earlier_wait};
  co_await client.WithLog(SlotOf(key),
                          [&](auto log) { return AwaitEntryInLog(client.node, log, wait); });
  co_return wait.held;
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
