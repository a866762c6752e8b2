#pragma once

// For tests only: simulated nodes with a block store each, and a view that the test dictates.

#include "cluster/members/placement/placement.h"
#include "storage/blocks/block_store.h"
#include "storage/blocks/copy_files.h"
#include "storage/stream/extent_writer.h"
#include "storage/stream/table_extent.h"
#include "testkit/fakes/test_bytes.h"
#include "testkit/world/world.h"

namespace harbor {

class StoreRig {
 public:
  static constexpr LogId kLog{0};
  static constexpr Epoch kEpoch{5};

  struct Node {
    sim::Machine& machine;
    Member member;
    RpcServer* server = nullptr;
    BlockStore* store = nullptr;
    Cluster* cluster = nullptr;
  };

  // An extent and what was written to it.
  struct Written {
    DraftExtent stored;
    std::vector<Bytes> payloads;

    const Extent& extent() const { return stored.extent; }
  };

  StoreRig(Code code, size_t count, uint64_t seed = 1)
      : world(seed), cluster(world.network(), world.meta(), NodeIdOf("tester"), {}) {
    const Settings settings{.version = 1,
                            .id = ClusterId{1},
                            .code = code,
                            .logs = static_cast<uint32_t>(count),
                            .role = Role::kPrimary};
    Publish(SettingsKey(), PackMeta(settings));
    for (size_t i = 0; i < count; ++i) {
      sim::Machine& machine = world.AddMachine(fmt::format("n{}", i));
      const Member member{machine.name(), machine.name(), machine.address()};
      Start(nodes.emplace(member.id(), Node{machine, member}).first->second);
    }
  }

  void Start(Node& node) {
    sim::Machine& machine = node.machine;
    machine.Start();
    node.member.incarnation = Incarnation{++revision_};
    node.server = &machine.Own(std::make_unique<RpcServer>());
    node.server->Identify(CalleeFor(cluster.view(), node.member).party);
    const BlockStoreOptions options{.disk_reserve = kMiB, .journal_bytes = 16 * kKiB};
    node.store = &machine.Own(world.Run(machine.Call(
        BlockStore::Open(machine.disk(), *node.server, node.member.incarnation, options))));
    node.cluster = &machine.Own(std::make_unique<Cluster>(machine.network(), machine.meta(),
                                                          node.member.id(), cluster.view()));
    if (on_start) on_start(node);
    machine.network().Serve(node.server);
    Mark(node, true);
  }

  void Kill(Node& node) {
    node.machine.Crash();
    Mark(node, false);
  }

  void Mark(Node& node, bool up) {
    node.member.up = up;
    node.member.since_ms = WallNow();
    Publish(MemberKey(node.member.name), PackMeta(node.member));
  }

  void SetDuty(Node& node, Duty duty) {
    node.member.duty = duty;
    Publish(MemberKey(node.member.name), PackMeta(node.member));
  }

  void SetLogCount(uint32_t logs) {
    Settings settings = cluster.settings();
    settings.logs = logs;
    Publish(SettingsKey(), PackMeta(settings));
  }

  Node& HolderOf(const Extent& extent, size_t index) {
    return nodes.at(extent.holders[index].node);
  }

  void FlipBit(const Extent& extent, size_t index, uint64_t offset) {
    HolderOf(extent, index).machine.drive().FlipBit(PathOf(extent.holders[index].copy), offset);
  }

  void BreakSector(const Extent& extent, size_t index, uint64_t offset) {
    HolderOf(extent, index).machine.drive().BreakSector(PathOf(extent.holders[index].copy), offset);
  }

  // As it is on the disk. Empty if it is not there.
  Bytes CopyOf(const Extent& extent, size_t index) {
    const auto file =
        CopyFiles(HolderOf(extent, index).machine.disk()).Find(extent.holders[index].copy);
    return file ? file->Read(0, SIZE_MAX) : Bytes();
  }

  void Overwrite(const Extent& extent, size_t index, BytesView bytes) {
    const std::shared_ptr<Disk> disk = HolderOf(extent, index).machine.disk();
    disk->Remove(PathOf(extent.holders[index].copy));
    disk->Open(PathOf(extent.holders[index].copy), true)->Write(0, bytes);
  }

  Written WriteTable(size_t size, Layout layout = Layout::kLayeredCells) {
    const Bytes payload = RandomBytes(world.rng(), size);
    return {world.Run(WriteTableExtent(cluster, ids, payload, Priority::kFlush, layout)),
            {payload}};
  }

  Written WriteLog(const std::vector<size_t>& sizes, std::vector<NodeId> holders = {}) {
    if (holders.empty()) holders = PlaceInGroup(cluster, Random());
    const DraftExtent fresh = NewExtent(cluster, ids, StreamKind::kLog, holders);
    ExtentWriter writer(cluster, fresh, {.slow_holder = 1s});
    std::vector<Bytes> payloads;
    for (const size_t size : sizes) {
      HARBOR_CHECK(world.Run(writer.Append(
          cluster.stripe_keys().Wrap(payloads.emplace_back(RandomBytes(world.rng(), size))))));
    }
    world.RunFor(1100ms);  // Tests look at the files, which get a copy's tail within a second.
    return {{writer.extent(), fresh.draft}, payloads};
  }

  // Every payload of an extent of either kind.
  Task<std::vector<Bytes>> ReadAll(Extent extent, DamageReport report = {},
                                   size_t payload_limit = kMiB) {
    std::vector<Bytes> payloads;
    if (extent.layout != Layout::kBlocks) {
      payloads.push_back(co_await ReadTableExtent(cluster, extent, 0, extent.payload_bytes,
                                                  Priority::kRead, report));
      co_return payloads;
    }
    for (uint64_t offset = 0; offset < extent.length;) {
      for (Stripe& stripe :
           co_await ReadStripes(cluster, extent, offset, payload_limit, Priority::kRead, report)) {
        payloads.push_back(std::move(stripe.payload));
        offset = stripe.next_offset;
      }
    }
    co_return payloads;
  }

  sim::World world;
  Cluster cluster;
  CopyIds ids{kLog, kEpoch};
  std::map<NodeId, Node> nodes;
  std::function<void(Node&)> on_start;

 private:
  void Publish(const std::string& key, const Bytes& value) {
    const MetaStore::Record record{key, value, static_cast<MetaStore::Revision>(++revision_)};
    cluster.Learn(record);
    for (auto& [id, node] : nodes) {
      if (!node.machine.running() || node.cluster == nullptr) continue;
      const auto entered = node.machine.Enter();
      node.cluster->Learn(record);
    }
  }

  uint64_t revision_ = 0;
};

}  // namespace harbor
