#include "cli/operate/find_directory.h"

#include "core/runtime/for_each.h"
#include "storage/blocks/messages.h"
#include "storage/stream/recovery.h"

namespace harbor {
namespace {

constexpr size_t kParallel = 32;

Task<CopyList> FenceAndList(Network& network, Callee node, LogId log, Epoch epoch) {
  // The fence also waits for appends that were accepted before the generation rose.
  const CopyId none{log, epoch, 0, StreamKind::kDirectory};
  co_await network.Call(node, FenceLog{epoch, none});
  co_return co_await network.Call(node, ListCopies{log});
}

Task<std::vector<Stripe>> Decode(Network& network, const std::vector<Callee>& holders, Code code,
                                 CopyId extent) {
  auto copies = co_await ForEach<Bytes>(holders.size(), kParallel, [&](size_t i) {
    return ReadWholeCopy(network, holders[i], extent);
  });
  const size_t indices = code.width() + MostExtras(code);
  std::vector<Stripe> stripes;
  for (uint64_t offset = 0;; offset = stripes.back().next_offset) {
    // Nothing says which block a copy holds but its blocks' checksums.
    std::vector<Block> blocks;
    bool goes_on = false;
    for (auto& copy : copies) {
      for (size_t index = 0; index < indices && offset < copy->size(); ++index) {
        const auto block = ParseBlock(BytesView(*copy).substr(offset), {extent, offset}, index);
        if (block) blocks.push_back(*block);
      }
    }
    if (blocks.size() >= code.k) {
      const uint64_t next = offset + blocks[0].stored.size();
      stripes.push_back({offset, next, DecodeStripe(code, {extent, offset}, blocks)});
      continue;
    }
    for (auto& copy : copies) {
      for (size_t index = 0; index < indices; ++index) {
        goes_on = goes_on || HasBlockAfter(*copy, extent, index, offset);
      }
    }
    if (goes_on) Fail(Fault::kCorrupt, "too much of log {}'s directory is lost", Raw(extent.log));
    co_return stripes;
  }
}

}  // namespace

Task<std::optional<DirectorySnapshot>> FindDirectory(Network& network, std::vector<Callee> nodes,
                                                     Code code, LogId log, Epoch epoch) {
  auto lists = co_await ForEach<CopyList>(nodes.size(), kParallel, [&](size_t i) {
    return FenceAndList(network, nodes[i], log, epoch);
  });
  std::map<CopyId, std::vector<Callee>, std::greater<>> candidates;
  bool any_copies = false;
  for (size_t i = 0; i < nodes.size(); ++i) {
    for (const StoredCopy& copy : lists[i]->copies) {
      any_copies = true;
      if (copy.id.kind == StreamKind::kDirectory) candidates[copy.id].push_back(nodes[i]);
    }
  }
  for (const auto& [extent, holders] : candidates) {
    const std::vector<Stripe> stripes = co_await Decode(network, holders, code, extent);
    DirectoryReplay replay;
    for (const Stripe& stripe : stripes) {
      replay.Add(stripe);
    }
    // With no more than its snapshot, nothing has relied on it, and the one before it still stands.
    if (replay.records() >= 2) co_return std::move(replay.directory());
  }
  if (any_copies) Fail(Fault::kCorrupt, "log {} has blocks, but no directory is left", Raw(log));
  co_return std::nullopt;
}

}  // namespace harbor
