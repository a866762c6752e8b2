#pragma once

#include "core/runtime/credit.h"
#include "storage/blocks/block_store.h"
#include "storage/repair/load_gauge.h"
#include "storage/repair/messages.h"
#include "storage/repair/verdict_hook.h"
#include "storage/stream/extent_reader.h"

namespace harbor {

// Serves storage/repair/messages.h.
class RepairWorker {
 public:
  RepairWorker(Cluster& cluster, RpcServer& server, BlockStore& store, const LoadGauge& gauge,
               VerdictHook on_verdict);

  uint64_t bytes_rebuilt() const { return bytes_rebuilt_; }

 private:
  Task<RebuildReply> Rebuild(RebuildCopies request);
  Task<> RebuildTable(const RebuildCopies& request, DamageReport report);
  Task<> RebuildBlocks(const RebuildCopies& request, DamageReport report);
  Task<std::vector<Bytes>> NextBlocks(const RebuildCopies& request, uint64_t offset,
                                      DamageReport report);
  Task<> StoreAll(const RebuildCopies& request, uint64_t offset, std::vector<Bytes> pieces);
  Task<> Store(Holder holder, uint64_t offset, Bytes bytes);

  Task<bool> Check(CheckCopy request);
  Task<> CheckTable(const Extent& extent, size_t index);
  Task<> CheckBlocks(const Extent& extent, size_t index);
  Task<Bytes> ReadLocal(CopyId copy, uint64_t offset, size_t size);

  Cluster& cluster_;
  BlockStore& store_;
  const LoadGauge& gauge_;
  VerdictHook on_verdict_;
  Intake intake_;
  ByteWindow outflow_;
  uint64_t bytes_rebuilt_ = 0;
  Credit accepted_{64};  // Rebuilds that wait or run.
  Credit running_{0};
};

}  // namespace harbor
