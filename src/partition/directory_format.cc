#include "partition/directory_format.h"

#include <unordered_map>

#include "state/varint.h"

namespace harbor {
namespace {

// A log has some 50,000 sealed extents for each terabyte, and as MessagePack each takes 480 bytes.
// So they are varints, in about 100.
class ExtentPacker {
 public:
  explicit ExtentPacker(Bytes& out) : out_(out) {}

  void Add(const Extent& extent) {
    HARBOR_CHECK(extent.holders.size() == extent.code.width());
    Put(Raw(extent.id.log), Raw(extent.id.epoch), extent.id.serial, Raw(extent.id.kind));
    Put(extent.code.k, extent.code.m, Raw(extent.layout));
    Put(extent.length, extent.payload_bytes, extent.stripes);
    for (const Holder& holder : extent.holders) {
      const bool rebuilt = holder.copy != extent.id;
      HARBOR_CHECK(holder.copy.log == extent.id.log && holder.copy.kind == extent.id.kind);
      const auto [node, first_mention] = numbers_.try_emplace(holder.node, numbers_.size());
      Put(2 * node->second + (rebuilt ? 1 : 0));
      if (first_mention) Put(Raw(holder.node));
      if (rebuilt) Put(Raw(holder.copy.epoch), holder.copy.serial);
    }
    AppendSized(out_, {reinterpret_cast<const char*>(extent.checksums.data()),
                       extent.checksums.size() * sizeof(uint32_t)});
  }

 private:
  void Put(auto... numbers) { (AppendVarint(out_, numbers), ...); }

  Bytes& out_;
  std::unordered_map<NodeId, uint64_t> numbers_;  // In order of first mention.
};

class ExtentUnpacker {
 public:
  explicit ExtentUnpacker(BytesView in) : in_(in) {}

  bool done() const { return in_.empty(); }

  Extent Next() {
    Extent extent;
    Take(extent.id.log, extent.id.epoch, extent.id.serial, extent.id.kind);
    Take(extent.code.k, extent.code.m, extent.layout);
    Take(extent.length, extent.payload_bytes, extent.stripes);
    extent.holders.resize(extent.code.width(), {.copy = extent.id});
    for (Holder& holder : extent.holders) {
      const uint64_t tag = TakeVarint(in_, 2 * nodes_.size() + 1, "a holder's number");
      if (tag / 2 == nodes_.size()) Take(nodes_.emplace_back());
      holder.node = nodes_[tag / 2];
      if (tag % 2 == 1) Take(holder.copy.epoch, holder.copy.serial);
    }
    const BytesView sums = TakeSized(in_, kMaxWidth * sizeof(uint32_t), "the checksums' length");
    extent.checksums.resize(sums.size() / sizeof(uint32_t));
    sums.copy(reinterpret_cast<char*>(extent.checksums.data()),
              extent.checksums.size() * sizeof(uint32_t));
    return extent;
  }

 private:
  template <class... Number>
  void Take(Number&... numbers) {
    ((numbers = static_cast<Number>(TakeVarint(in_, UINT64_MAX, "an extent's field"))), ...);
  }

  BytesView in_;
  std::vector<NodeId> nodes_;
};

DirectoryState UnpackSnapshot(BytesView bytes) {
  auto state = Unpack<DirectoryState>(TakeSized(bytes, SIZE_MAX, "a snapshot's length"));
  for (ExtentUnpacker extents(bytes); !extents.done();) {
    Extent extent = extents.Next();
    const CopyId id = extent.id;
    state.extents.emplace_hint(state.extents.end(), id, std::move(extent));
  }
  state.Recount();
  return state;
}

}  // namespace

Bytes TakeDirectoryStripe(BytesView& record, size_t limit, std::optional<Extent> self) {
  const BytesView part = record.substr(0, limit);
  record.remove_prefix(part.size());
  return PackStripe(DirectoryStripe{Bytes(part), !record.empty(), std::move(self)});
}

Bytes PackSnapshot(const DirectoryState& state) {
  Bytes bytes;
  AppendSized(bytes, Pack(state));
  ExtentPacker extents(bytes);
  for (const auto& [id, extent] : state.extents) {
    extents.Add(extent);
  }
  return bytes;
}

void DirectoryReplay::Add(const Stripe& stripe) {
  HARBOR_CHECK(stripe.offset == offset_);
  offset_ = stripe.next_offset;
  auto [part, more, self] = UnpackStripe<DirectoryStripe>(stripe);
  if (self) directory_.self = std::move(*self);
  if (records_ == 0) {
    directory_.self.length = stripe.next_offset;
    directory_.self.payload_bytes += stripe.payload.size();
    ++directory_.self.stripes;
  }
  unfinished_ += part;
  if (more) return;

  const Bytes record = std::exchange(unfinished_, {});
  if (records_++ == 0) {
    directory_.state = UnpackSnapshot(record);
    return;
  }
  for (const Edit& edit : Unpack<std::vector<Edit>>(record)) {
    directory_.state.Apply(edit);
  }
}

DirectorySnapshot ReplayDirectory(std::span<const Stripe> stripes) {
  DirectoryReplay replay;
  for (const Stripe& stripe : stripes) {
    replay.Add(stripe);
  }
  HARBOR_CHECK(replay.records() > 0);
  return std::move(replay.directory());
}

}  // namespace harbor
