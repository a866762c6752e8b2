#pragma once

// For tests only: one simulated node with a block store.

#include "storage/blocks/block_store.h"
#include "testkit/world/world.h"

namespace harbor::one_store {

using Unsynced = sim::Drive::Unsynced;

constexpr LogId kLog{5};
constexpr Epoch kEpoch{2};

inline CopyId Id(uint64_t serial, Epoch epoch = kEpoch) {
  return {kLog, epoch, serial, StreamKind::kLog};
}

inline CopyId TableId(uint64_t serial) { return {kLog, kEpoch, serial, StreamKind::kTable}; }

struct Rig {
  explicit Rig(uint64_t seed = 1) : world(seed) { Start(); }

  void Start() {
    node.Start();
    incarnation = Incarnation{Raw(incarnation) + 1};
    RpcServer& server = node.Own(std::make_unique<RpcServer>());
    store = &node.Own(
        world.Run(node.Call(BlockStore::Open(node.disk(), server, incarnation, options))));
    node.network().Serve(&server);
  }

  template <class Request>
  Task<typename Request::Reply> Send(const Request& request) {
    return world.network().Call(AnyoneAt(node.address()), request, {.timeout = 30s});
  }
  template <class Request>
  Result<typename Request::Reply> Ask(const Request& request) {
    return world.Attempt(Send(request));
  }
  Result<Empty> Append(CopyId id, uint64_t offset, Bytes bytes,
                       Priority priority = Priority::kCommit) {
    return Ask(AppendBlocks{id, incarnation, offset, priority, std::move(bytes)});
  }
  Result<Bytes> Read(CopyId id) { return Ask(ReadBlocks{id, 0, UINT64_MAX}); }
  std::vector<StoredCopy> List() { return Ask(ListCopies{kLog})->copies; }

  sim::World world;
  sim::Machine& node = world.AddMachine("node");
  BlockStoreOptions options{.disk_reserve = kMiB, .journal_bytes = 32 * kKiB};
  Incarnation incarnation{};
  BlockStore* store = nullptr;
};

}  // namespace harbor::one_store
