#include "cluster/members/site/lease.h"
#include "core/base/checksum.h"
#include "core/base/slots.h"
#include "core/system/host_port.h"
#include "front/resp/session/client.h"

namespace harbor::resp {
namespace {

struct SlotRange {
  uint32_t first;
  uint32_t last;
  NodeId owner;
};

// A member with its slots.
struct Shard {
  const SlotMap::Server* member;
  std::vector<SlotRange> ranges;
};

// 40 hex digits that depend only on the cluster and the node's name.
std::string ClusterNodeId(ClusterId cluster, NodeId node) {
  const uint64_t mixed = Mix(Raw(cluster) ^ Raw(node));
  return fmt::format("{:08x}{:016x}{:016x}", Raw(node), mixed, Mix(mixed));
}

std::vector<SlotRange> SlotRanges(const SlotMap& map) {
  if (map.owners.empty()) Reject("CLUSTERDOWN the cluster has no members yet");
  std::vector<SlotRange> ranges;
  for (const auto& [slots, log] : map.logs().Runs()) {
    const NodeId owner = map.owners[Raw(log)];
    if (ranges.empty() || ranges.back().owner != owner) ranges.push_back({slots.first, 0, owner});
    ranges.back().last = slots.end - 1;
  }
  return ranges;
}

std::map<NodeId, Shard> Shards(const SlotMap& map) {
  std::map<NodeId, Shard> shards;
  for (const auto& [id, server] : map.servers) {
    shards[id].member = &server;
  }
  for (const SlotRange& range : SlotRanges(map)) {
    shards.at(range.owner).ranges.push_back(range);
  }
  return shards;
}

// The node that answers.
struct Teller {
  std::optional<NodeId> id;  // Set if the map is of its own cluster.
  bool tls;
};

using Render = void (*)(const SlotMap& map, Teller teller, Reply& reply);

void RenderSlots(const SlotMap& map, Teller /*teller*/, Reply& reply) {
  const std::vector<SlotRange> ranges = SlotRanges(map);
  reply.Array(ranges.size());
  for (const SlotRange& range : ranges) {
    const HostPort address = ParseHostPort(map.servers.at(range.owner).client_address);
    reply.Array(3);
    reply.Integer(range.first);
    reply.Integer(range.last);
    // Redis 7 adds an optional fourth field, which go-redis before 9 refuses.
    reply.Array(3);
    reply.Bulk(address.host);
    reply.Integer(address.port);
    reply.Bulk(ClusterNodeId(map.cluster, range.owner));
  }
}

void RenderNodes(const SlotMap& map, Teller teller, Reply& reply) {
  std::string text;
  for (const auto& [id, shard] : Shards(map)) {
    const HostPort address = ParseHostPort(shard.member->client_address);
    const bool self = id == teller.id;
    const bool up = self || shard.member->up;
    text += fmt::format("{} {}:{}@0 {}master{} - 0 0 0 {}", ClusterNodeId(map.cluster, id),
                        address.host, address.port, self ? "myself," : "", up ? "" : ",fail",
                        up ? "connected" : "disconnected");
    for (const SlotRange& range : shard.ranges) {
      text += fmt::format(" {}-{}", range.first, range.last);
    }
    text += '\n';
  }
  reply.Verbatim(text);
}

void RenderShards(const SlotMap& map, Teller teller, Reply& reply) {
  const std::map<NodeId, Shard> shards = Shards(map);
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
    reply.Map(teller.tls ? 8 : 7);
    reply.Pair("id", ClusterNodeId(map.cluster, id));
    reply.Pair("port", address.port);
    if (teller.tls) reply.Pair("tls-port", address.port);
    reply.Pair("ip", address.host);
    reply.Pair("endpoint", address.host);
    reply.Pair("role", "master");
    reply.Pair("replication-offset", 0);
    reply.Pair("health", shard.member->up ? "online" : "fail");
  }
}

// Glide takes a node's scan to have covered the slots that it has afterwards, unless this changed.
uint32_t EpochOf(const SlotMap& map, Teller teller) {
  uint32_t epoch = 0;
  for (const SlotRange& range : SlotRanges(map)) {
    if (range.owner == teller.id) epoch += Mix(uint64_t{range.first} * kSlots + range.last + 1);
  }
  return epoch;
}

// The state is always "ok": some clients stop using every slot otherwise.
void RenderInfo(const SlotMap& map, Teller teller, Reply& reply) {
  const std::map<NodeId, Shard> shards = Shards(map);
  size_t owners = 0;
  uint32_t failed_slots = 0;
  for (const auto& [id, shard] : shards) {
    owners += !shard.ranges.empty();
    for (const SlotRange& range : shard.ranges) {
      failed_slots += shard.member->up ? 0 : range.last - range.first + 1;
    }
  }
  reply.Verbatim(fmt::format(
      "cluster_state:ok\r\ncluster_slots_assigned:{}\r\ncluster_slots_ok:{}\r\n"
      "cluster_slots_pfail:0\r\ncluster_slots_fail:{}\r\ncluster_known_nodes:{}\r\n"
      "cluster_size:{}\r\ncluster_current_epoch:0\r\ncluster_my_epoch:{}\r\n",
      kSlots, kSlots - failed_slots, failed_slots, shards.size(), owners, EpochOf(map, teller)));
}

// After a handoff every client asks at once, so each reply is built once per change.
template <Render kRender>
void ReplyMap(Client& client, Args args, Reply& reply) {
  Node& node = client.node;
  const SlotMap* primary = client.BelongsElsewhere() ? node.primary_site.Map() : nullptr;
  if (client.BelongsElsewhere() && primary == nullptr) throw Rejection(node.NoPrimary());
  // So that a library asks at its other addresses, where the next primary may be.
  if (node.router.LacksLease())
    throw Rejection(fmt::format("CLUSTERDOWN {}", LeaseHasLapsed().what()));
  const ClusterId cluster = primary ? primary->cluster : node.view().settings.id;
  Bytes& encoded = node.view_replies[{cluster, ResolveCommand(args).name, reply.protocol()}];
  if (encoded.empty()) {
    Reply fresh(encoded, reply.protocol());
    const NodeId self = node.router.self();
    kRender(primary ? *primary : SlotMapOf(node.view(), self),
            {primary ? std::nullopt : std::optional(self), node.options.tls}, fresh);
  }
  reply.Encoded(encoded);
}

template <Render kRender>
Task<> FindAndReplyMap(Client& client, Args args, Reply& reply) {
  const bool is_fresh = co_await client.node.primary_site.AwaitFreshMap();
  if (!is_fresh && client.BelongsElsewhere()) throw Rejection(client.node.NoPrimary());
  ReplyMap<kRender>(client, args, reply);
}

// Only a search holds up the connection's other requests.
template <Render kRender>
Command MapCommand(std::string_view name) {
  static const Command kSearching{
      name, "", 2, Access::kReadOnly, {}, nullptr, ReplyMap<kRender>, FindAndReplyMap<kRender>};
  Command command = AtOnce(name, "", 2, Access::kReadOnly, ReplyMap<kRender>);
  command.choose = [](Client& client, Args args) -> const Command& {
    return client.BelongsElsewhere() ? kSearching : ResolveCommand(args);
  };
  return command;
}

void KeySlot(Client& /*client*/, Args args, Reply& reply) { reply.Integer(SlotOf(args[2])); }

void MyId(Client& client, Args /*args*/, Reply& reply) {
  reply.Bulk(ClusterNodeId(client.node.view().settings.id, client.node.router.self()));
}

}  // namespace

Commands ClusterCommands() {
  using enum Access;
  return {
      Group("cluster"),
      MapCommand<RenderSlots>("cluster|slots"),
      MapCommand<RenderNodes>("cluster|nodes"),
      MapCommand<RenderShards>("cluster|shards"),
      MapCommand<RenderInfo>("cluster|info"),
      AtOnce("cluster|keyslot", "key", 3, kReadOnly, KeySlot),
      AtOnce("cluster|myid", "", 2, kReadOnly, MyId),
      AtOnce("cluster|help", "", 2, kReadOnly, ReplyHelp),
  };
}

}  // namespace harbor::resp
