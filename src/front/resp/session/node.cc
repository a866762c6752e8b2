#include "front/resp/session/node.h"

#include <algorithm>

#include "core/base/checksum.h"
#include "core/base/slots.h"
#include "core/runtime/promise.h"
#include "core/system/host_port.h"
#include "front/resp/session/client.h"

namespace harbor::resp {
namespace {

constexpr Duration kLeaseCheckInterval = 500ms;

// Libraries try their other addresses only once they have lost every connection to this site, so
// errors alone would keep them here. The first interval lets replies go out.
Task<> CloseFollowersWithoutLease(Node& node) {
  for (bool lacked_lease = false;;) {
    if (node.view().settings.pact) {
      co_await Sleep(kLeaseCheckInterval);
    } else {
      co_await node.router.changed().Wait();
    }
    const bool lacks_lease = node.router.LacksLease();
    if (!std::exchange(lacked_lease, lacks_lease) || !lacks_lease) continue;
    for (const auto& [id, client] : node.clients) {
      if (client->follows) client->kill();
    }
  }
}

}  // namespace

std::string EraOf(const Settings& settings) {
  const uint64_t reign = Mix(Mix(Raw(settings.id)) ^ settings.followed.stamp);
  return fmt::format("{}-{:016x}", settings.era, Mix(reign ^ DropsOf(settings)));
}

Node::Node(LogRouter& logs, RespOptions resp_options)
    : router(logs),
      options(std::move(resp_options)),
      jobs(new JobContext{options.max_reply_bytes, options.sizes, Budget(options.node_buffer_bytes),
                          Budget(options.confirming_buffer_bytes()), Cursors(Random()),
                          Scripts(options.script_timeout)}),
      authenticator(options.users) {
  scope_.Spawn(FollowChanges());
  scope_.Spawn(CloseFollowersWithoutLease(*this));
}

LogId Node::LogOf(uint16_t slot) const { return view().LogOf(slot); }

Route Node::RouteOf(LogId log) const {
  std::shared_ptr<ServedLog> here = router.Find(log);
  if (here && !here->closed()) return {std::move(here)};
  const NodeId owner = view().OwnerOf(log).node;
  const Member* member = view().Find(owner);
  const bool elsewhere = owner != router.self() && member != nullptr && member->up;
  return {nullptr, elsewhere ? &member->client_address : nullptr};
}

Route Node::RouteOf(LogId log, bool follows) {
  if (!follows) return RouteOf(log);
  if (KeepsFollowers(view().settings)) {
    Route route = RouteOf(log);
    // The role is changing, so the request waits for the outcome.
    if (route.here && !(view().settings.TakesWrites() && route.here->settings().TakesWrites())) {
      return {};
    }
    return route;
  }
  const SlotMap* map = primary_site.Map();
  if (map == nullptr) return {.lacks_primary = primary_site.IsUnknown()};
  const SlotMap::Server& owner = map->OwnerOf(view().log_map().FirstSlotOf(log).value_or(0));
  return {.elsewhere = owner.up ? &owner.client_address : nullptr};
}

std::string Node::Moved(uint16_t slot, const Address& owner) {
  ++counters.redirects;
  const HostPort address = ParseHostPort(owner);
  return fmt::format("MOVED {} {}:{}", slot, address.host, address.port);
}

std::string Node::NoOwner(LogId log, bool follows) const {
  const Settings& settings = view().settings;
  if (settings.role.Is<roles::Founding>() || (follows && !settings.TakesWrites())) {
    return NoPrimary();
  }
  const std::optional<LogRouter::Wait> wait = router.WaitOf(log);
  return fmt::format("CLUSTERDOWN no node is serving log {}{}; see 'harbor status'", Raw(log),
                     wait ? ": " + wait->reason : "");
}

Instant Node::EndOfHold(LogId log, bool follows) const {
  const std::optional<LogRouter::Wait> wait = router.WaitOf(log);
  const bool is_for_this_site = !follows || view().settings.TakesWrites();
  return (wait && is_for_this_site ? wait->since : Now()) + options.handoff_hold;
}

std::string Node::NoPrimary() const {
  if (const auto* founding = view().settings.role.As<roles::Founding>()) {
    return fmt::format("CLUSTERDOWN {}; see 'harbor status'", WaitOf(*founding));
  }
  return fmt::format(
      "CLUSTERDOWN this user follows the primary, and {} knows of none; see 'harbor status'",
      view().settings.name);
}

void Node::SetUsers(const std::vector<User>& users) {
  const std::vector<User> before = authenticator.users();
  authenticator.SetUsers(users);
  if (!authenticator.required()) return;
  for (const auto& [id, client] : clients) {
    const User* user = FindUser(before, client->user);
    const bool unchanged = user != nullptr && std::ranges::count(users, *user) > 0;
    if (client->access != Access::kNone && !unchanged) client->kill();
  }
}

std::shared_ptr<ServedLog> Node::LastServed(LogId log) const {
  if (std::shared_ptr<ServedLog> served = router.Find(log)) return served;
  const auto last = last_served_.find(log);
  return last == last_served_.end() ? nullptr : last->second;
}

Task<KeyPage> Node::Answer(GetKeyPage request) {
  return Start(scope_, AnswerKeyPage(*this, std::move(request))).Get();
}

void Node::CountWrites(uint32_t writes, Duration latency) {
  const auto& bounds = RespCounters::kLatencyBounds;
  counters.writes += writes;
  counters.write_latency[std::ranges::lower_bound(bounds, latency) - bounds.begin()] += writes;
  counters.write_latency_sum += writes * latency;
}

Task<> Node::FollowChanges() {
  while (true) {
    view_replies.clear();
    const std::vector<LogId> before = std::exchange(own_logs_, {});
    for (uint32_t number = 0; number < view().log_count(); ++number) {
      const LogId log{number};
      const std::shared_ptr<ServedLog> served = router.Find(log);
      if (served || view().OwnerOf(log).node == router.self()) own_logs_.push_back(log);
      if (served && std::exchange(last_served_[log], served) != served) {
        scope_.Spawn(FollowWatermarks(served));
      }
    }
    if (!std::ranges::includes(own_logs_, before)) NoteLoss();
    news.Notify();
    co_await router.changed().Wait();
  }
}

void Node::NoteLoss() {
  for (const auto& [id, client] : clients) {
    client->LoseWatchesOfMovedLogs();
  }
}

Task<> Node::FollowWatermarks(std::shared_ptr<ServedLog> served) {
  while (!served->closed()) {
    co_await served->watermark_moved().Wait();
    news.Notify();
  }
}

}  // namespace harbor::resp
