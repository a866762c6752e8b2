#include "testkit/simulator/storage_audit.h"

#include "testkit/simulator/site_keys.h"
#include "testkit/simulator/synced_blocks.h"

namespace harbor::simulate {
namespace {

constexpr size_t kWholeCopy = kMaxMessageBytes;

std::string NameOf(const CopyId& id) {
  return fmt::format("{}/{}-{}.{}", Raw(id.log), Raw(id.epoch), id.serial, Raw(id.kind));
}

Task<std::vector<Bytes>> ReadCopies(Site& site, const Extent& extent, uint64_t size) {
  std::vector<Bytes> copies;
  std::set<NodeId> nodes;
  for (const Holder& holder : extent.holders) {
    const Node& node = site.node(holder.node);
    const auto member = UnpackMeta<Member>(site.etcd().Get(MemberKey(node.name())).value);
    if (member.duty != Duty::kServing || !nodes.insert(holder.node).second) {
      Fail(Fault::kUnavailable, "{} should not hold {}", node.name(), NameOf(holder.copy));
    }
    copies.push_back(co_await site.admin().network().Call(AnyoneAt(node.machine.address()),
                                                          ReadBlocks{holder.copy, 0, size}));
  }
  co_return copies;
}

Task<> CheckTable(Site& site, const Extent& extent) {
  const TableLayout layout(extent.id, extent.code, extent.layout, extent.payload_bytes);
  const std::vector<Bytes> copies = co_await ReadCopies(site, extent, kWholeCopy);
  for (size_t i = 0; i < copies.size(); ++i) {
    if (copies[i].size() != extent.length || !layout.FormatOf(i).Intact(0, copies[i]) ||
        layout.CopyChecksum(copies[i]) != extent.checksums.at(i)) {
      Fail(Fault::kCorrupt, "copy {} of {} is damaged", i, NameOf(extent.id));
    }
  }
}

// The stripes that k+m holders have, which must reach the extent's recorded length.
Task<std::vector<Stripe>> ReadFullWidth(Site& site, const Extent& extent,
                                        uint64_t size = kWholeCopy) {
  const std::vector<Bytes> copies = co_await ReadCopies(site, extent, size);
  for (size_t i = 0; i < copies.size(); ++i) {
    if (!ParseBlock(copies[i], {extent.id, 0}, extent.BlockAt(i))) {
      Fail(Fault::kCorrupt, "copy {} of {} does not start with its block", i, NameOf(extent.id));
    }
  }
  std::vector<Stripe> stripes;
  uint64_t offset = 0;
  while (true) {
    std::vector<BytesView> rests;
    for (const BytesView copy : copies) {
      rests.push_back(copy.substr(std::min(offset, copy.size())));
    }
    std::optional<Stripe> stripe = DecodeFullWidth(extent.code, {extent.id, offset}, rests);
    if (!stripe) break;
    offset = stripe->next_offset;
    stripes.push_back(std::move(*stripe));
  }
  if (offset < extent.length) {
    Fail(Fault::kCorrupt, "{} lacks a block at {} of {}", NameOf(extent.id), offset, extent.length);
  }
  co_return stripes;
}

// What a copy has past the end of a sealed extent is of no use to anyone.
Task<> CheckExtent(Site& site, const Extent& extent, bool sealed) {
  if (extent.id.kind == StreamKind::kTable) co_return co_await CheckTable(site, extent);
  co_await ReadFullWidth(site, extent, sealed ? extent.length : kWholeCopy);
}

using Copies = std::set<std::pair<NodeId, CopyId>>;

Task<Copies> ListAll(Site& site, LogId log) {
  Copies copies;
  for (const Node& node : site.nodes()) {
    if (node.gone) continue;
    const auto list =
        co_await site.admin().network().Call(AnyoneAt(node.machine.address()), ListCopies{log});
    for (const StoredCopy& copy : list.copies) {
      copies.emplace(node.id(), copy.id);
    }
  }
  co_return copies;
}

}  // namespace

Task<DirectorySnapshot> ReadDirectory(Site& site, LogId log) {
  const auto pointer = UnpackMeta<Pointer>(site.etcd().Get(PointerKey(log)).value);
  co_return ReplayDirectory(site.keys().all(), co_await ReadFullWidth(site, pointer.directory));
}

Task<> AuditStorage(Site& site, LogId log) {
  // Extents come and go meanwhile, so an orphan is a copy that is there both before and after.
  const Copies before = co_await ListAll(site, log);
  const auto [directory, state] = co_await ReadDirectory(site, log);
  Copies orphans = co_await ListAll(site, log);
  std::erase_if(orphans, [&](const auto& copy) { return !before.contains(copy); });

  std::vector<Extent> extents = {directory, *state.open};
  if (state.spare) extents.push_back(*state.spare);
  for (const Extent& extent : state.extents) {
    if (extent.extras() > 0) Fail(Fault::kRefused, "{} is sealed too wide", NameOf(extent.id));
    extents.push_back(extent);
  }
  for (const Extent& extent : extents) {
    const auto holds = [&](const Node& node) {
      return std::ranges::count(extent.holders, node.id(), &Holder::node) > 0;
    };
    if (site.RoomOn(holds) < extent.holders.size()) {
      Fail(Fault::kRefused, "{} has over m copies in one failure domain", NameOf(extent.id));
    }
    for (const Holder& holder : extent.holders) {
      orphans.erase({holder.node, holder.copy});
    }
  }
  if (!orphans.empty()) {
    const auto& [node, copy] = *orphans.begin();
    Fail(Fault::kRefused, "{} holds the orphan {}", site.node(node).name(), NameOf(copy));
  }
  Gather<> checks;
  for (const Extent& extent : extents) {
    checks.Add(0, CheckExtent(site, extent, state.extents.Find(extent.id).has_value()));
  }
  while (auto check = co_await checks.Next()) {
    *check->result;
  }
}

}  // namespace harbor::simulate
