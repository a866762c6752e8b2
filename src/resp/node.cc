#include "resp/node.h"

#include <algorithm>

#include "base/slots.h"
#include "resp/client.h"
#include "system/host_port.h"

namespace harbor::resp {

Node::Node(LogRouter& logs, RespOptions resp_options)
    : router(logs),
      options(std::move(resp_options)),
      jobs(new JobContext{options.max_reply_bytes, Budget(options.node_buffer_bytes),
                          Cursors(Random())}),
      authenticator(options.users) {
  scope_.Spawn(FollowChanges());
}

LogId Node::LogOf(uint16_t slot) const { return LogOfSlot(slot, view().settings.logs); }

Route Node::RouteOf(LogId log) const {
  std::shared_ptr<ServedLog> here = router.Find(log);
  if (here && !here->closed()) return {std::move(here)};
  const NodeId owner = view().OwnerOf(log).node;
  const Member* member = view().Find(owner);
  const bool elsewhere = owner != router.self() && member != nullptr && member->up;
  return {nullptr, elsewhere ? member : nullptr};
}

const Member* Node::ShownOwner(LogId log) const {
  if (const Member* owner = view().Find(view().OwnerOf(log).node)) return owner;
  // A hole is fatal to some clients. Any live node will hold the request, then redirect it.
  for (const auto& [id, member] : view().members) {
    if (member.up) return &member;
  }
  return view().Find(router.self());
}

std::string Node::Moved(uint16_t slot, const Member& owner) {
  ++counters.redirects;
  const HostPort address = ParseHostPort(owner.client_address);
  return fmt::format("MOVED {} {}:{}", slot, address.host, address.port);
}

std::string Node::NoOwner(LogId log) const {
  return fmt::format("CLUSTERDOWN no node is serving log {}; see 'harbor status'", Raw(log));
}

Task<> Node::WithLog(uint16_t slot, std::function<Task<>(std::shared_ptr<ServedLog>)> work) {
  const LogId log = LogOf(slot);
  Instant give_up = kNever;
  while (true) {
    if (const Route route = RouteOf(log); route.elsewhere) {
      throw Rejection(Moved(slot, *route.elsewhere));
    } else if (route.here) {
      Result<> result = co_await Try(work(route.here));
      if (result.ok()) co_return;
      if (!result.Is(Fault::kNotOwner) && !result.Is(Fault::kUnknownOutcome)) {
        throw Error(result.error());
      }
      if (route.here->closed()) continue;
    }
    give_up = std::min(give_up, Now() + options.handoff_hold);
    if (Now() >= give_up) throw Rejection(NoOwner(log));
    co_await router.changed().WaitFor(kRetryPause);
  }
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

Position Node::KnownWatermark(LogId log, const std::string& peer) const {
  if (const std::shared_ptr<ServedLog> served = router.Find(log)) {
    return served->Watermark(peer).value_or(0);
  }
  const auto notes = noted_watermarks_.find(log);
  if (notes == noted_watermarks_.end() || !notes->second.contains(peer)) return 0;
  return notes->second.at(peer);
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
    for (uint32_t log = 0; log < view().settings.logs; ++log) {
      std::shared_ptr<ServedLog> served = router.Find(LogId{log});
      if (served && !served->closed() && followed_.insert(served.get()).second) {
        scope_.Spawn(NoteWatermarks(LogId{log}, std::move(served)));
      }
    }
    co_await router.changed().Wait();
  }
}

// Without these notes, one old write to a log that has since left would fail every later WAIT on
// its connection.
Task<> Node::NoteWatermarks(LogId log, std::shared_ptr<ServedLog> served) {
  while (!served->closed()) {
    // Older notes go, since the log may have been rewound meanwhile, or a peer emptied.
    auto& notes = noted_watermarks_[log];
    notes.clear();
    for (const Peer& peer : served->settings().peers) {
      notes[peer.name] = served->Watermark(peer.name).value_or(0);
    }
    co_await served->watermark_moved().Wait();
  }
  followed_.erase(served.get());
}

}  // namespace harbor::resp
