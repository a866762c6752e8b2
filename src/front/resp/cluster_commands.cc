#include "core/base/checksum.h"
#include "core/base/slots.h"
#include "core/system/host_port.h"
#include "front/resp/client.h"

namespace harbor::resp {
namespace {

struct SlotRange {
  uint32_t first;
  uint32_t last;
  const Member* owner;
};

// A member with its slots.
struct Shard {
  const Member* member;
  std::vector<SlotRange> ranges;
};

// 40 hex digits that depend only on the cluster and the node's name.
std::string ClusterNodeId(const View& view, NodeId node) {
  const uint64_t mixed = Mix(Raw(view.settings.id) ^ Raw(node));
  return fmt::format("{:08x}{:016x}{:016x}", Raw(node), mixed, Mix(mixed));
}

std::vector<SlotRange> SlotRanges(const Node& node) {
  const uint32_t logs = node.view().settings.logs;
  std::vector<SlotRange> ranges;
  for (uint32_t log = 0; log < logs; ++log) {
    const Member* owner = node.ShownOwner(LogId{log});
    if (owner == nullptr) Reject("CLUSTERDOWN the cluster has no members yet");
    if (ranges.empty() || ranges.back().owner != owner) {
      ranges.push_back({FirstSlot(log, logs), 0, owner});
    }
    ranges.back().last = FirstSlot(log + 1, logs) - 1;
  }
  return ranges;
}

// Members that are down and own nothing are left out, or clients would keep dialling them.
std::map<NodeId, Shard> Shards(const Node& node) {
  std::map<NodeId, Shard> shards;
  for (const auto& [id, member] : node.view().members) {
    if (member.up || id == node.router.self()) shards[id].member = &member;
  }
  for (const SlotRange& range : SlotRanges(node)) {
    Shard& shard = shards[range.owner->id()];
    shard.member = range.owner;
    shard.ranges.push_back(range);
  }
  return shards;
}

void RenderSlots(const Node& node, Reply& reply) {
  const std::vector<SlotRange> ranges = SlotRanges(node);
  reply.Array(ranges.size());
  for (const SlotRange& range : ranges) {
    const HostPort address = ParseHostPort(range.owner->client_address);
    reply.Array(3);
    reply.Integer(range.first);
    reply.Integer(range.last);
    // Redis 7 adds an optional fourth field, which go-redis before 9 refuses.
    reply.Array(3);
    reply.Bulk(address.host);
    reply.Integer(address.port);
    reply.Bulk(ClusterNodeId(node.view(), range.owner->id()));
  }
}

void RenderNodes(const Node& node, Reply& reply) {
  std::string text;
  for (const auto& [id, shard] : Shards(node)) {
    const HostPort address = ParseHostPort(shard.member->client_address);
    const bool self = id == node.router.self();
    const bool up = self || shard.member->up;
    text += fmt::format("{} {}:{}@0 {}master{} - 0 0 0 {}", ClusterNodeId(node.view(), id),
                        address.host, address.port, self ? "myself," : "", up ? "" : ",fail",
                        up ? "connected" : "disconnected");
    for (const SlotRange& range : shard.ranges) {
      text += fmt::format(" {}-{}", range.first, range.last);
    }
    text += '\n';
  }
  reply.Verbatim(text);
}

void RenderShards(const Node& node, Reply& reply) {
  const std::map<NodeId, Shard> shards = Shards(node);
  reply.Array(shards.size());
  for (const auto& [id, shard] : shards) {
    const HostPort address = ParseHostPort(shard.member->client_address);
    reply.Map(2);
    reply.Bulk("slots");
    reply.Array(2 * shard.ranges.size());
    for (const SlotRange& range : shard.ranges) {
      reply.Integer(range.first);
      reply.Integer(range.last);
    }
    reply.Bulk("nodes");
    reply.Array(1);
    reply.Map(node.options.tls ? 8 : 7);
    reply.Pair("id", ClusterNodeId(node.view(), id));
    reply.Pair("port", address.port);
    if (node.options.tls) reply.Pair("tls-port", address.port);
    reply.Pair("ip", address.host);
    reply.Pair("endpoint", address.host);
    reply.Pair("role", "master");
    reply.Pair("replication-offset", 0);
    reply.Pair("health", shard.member->up ? "online" : "fail");
  }
}

// The state is always "ok": some clients stop using every slot otherwise.
void RenderInfo(const Node& node, Reply& reply) {
  const std::map<NodeId, Shard> shards = Shards(node);
  size_t owners = 0;
  uint32_t failed_slots = 0;
  for (const auto& [id, shard] : shards) {
    owners += !shard.ranges.empty();
    for (const SlotRange& range : shard.ranges) {
      failed_slots += shard.member->up ? 0 : range.last - range.first + 1;
    }
  }
  reply.Verbatim(
      fmt::format("cluster_state:ok\r\ncluster_slots_assigned:{}\r\ncluster_slots_ok:{}\r\n"
                  "cluster_slots_pfail:0\r\ncluster_slots_fail:{}\r\ncluster_known_nodes:{}\r\n"
                  "cluster_size:{}\r\ncluster_current_epoch:0\r\ncluster_my_epoch:0\r\n",
                  kSlots, kSlots - failed_slots, failed_slots, shards.size(), owners));
}

// After a handoff every client asks at once, so each reply is built once per change.
template <void (*kRender)(const Node&, Reply&)>
void Cached(Client& client, Args args, Reply& reply) {
  Bytes& encoded = client.node.view_replies[{ResolveCommand(args).name, reply.protocol()}];
  if (encoded.empty()) {
    Reply fresh(encoded, reply.protocol());
    kRender(client.node, fresh);
  }
  reply.Encoded(encoded);
}

void KeySlot(Client& /*client*/, Args args, Reply& reply) { reply.Integer(SlotOf(args[2])); }

void MyId(Client& client, Args /*args*/, Reply& reply) {
  reply.Bulk(ClusterNodeId(client.node.view(), client.node.router.self()));
}

}  // namespace

Commands ClusterCommands() {
  using enum Access;
  return {
      Group("cluster"),
      AtOnce("cluster|slots", "", 2, kReadOnly, Cached<RenderSlots>),
      AtOnce("cluster|nodes", "", 2, kReadOnly, Cached<RenderNodes>),
      AtOnce("cluster|shards", "", 2, kReadOnly, Cached<RenderShards>),
      AtOnce("cluster|info", "", 2, kReadOnly, Cached<RenderInfo>),
      AtOnce("cluster|keyslot", "key", 3, kReadOnly, KeySlot),
      AtOnce("cluster|myid", "", 2, kReadOnly, MyId),
      AtOnce("cluster|help", "", 2, kReadOnly, ReplyHelp),
  };
}

}  // namespace harbor::resp
