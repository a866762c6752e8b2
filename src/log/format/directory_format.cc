#include "log/format/directory_format.h"

#include "core/base/varint.h"

namespace harbor {
namespace {

DirectoryState UnpackSnapshot(BytesView bytes) {
  auto state =
      UnpackWhole<DirectoryState>("a directory", TakeSized(bytes, SIZE_MAX, "a snapshot's length"));
  state.extents = ExtentTable::Parse(bytes);
  state.Recount();
  return state;
}

}  // namespace

StoredPayload TakeDirectoryStripe(const StripeKeys& keys, BytesView& record, size_t limit,
                                  std::optional<Extent> self) {
  const BytesView part = record.substr(0, limit);
  record.remove_prefix(part.size());
  return PackStripe(keys, DirectoryStripe{Bytes(part), !record.empty(), std::move(self)});
}

Bytes PackSnapshot(const DirectoryState& state) {
  Bytes bytes;
  AppendSized(bytes, Pack(state));
  state.extents.AppendTo(bytes);
  return bytes;
}

void DirectoryReplay::Add(const StripeKeys& keys, const Stripe& stripe) {
  HARBOR_CHECK(stripe.offset == offset_);
  offset_ = stripe.next_offset;
  auto [part, more, self] = UnpackStripe<DirectoryStripe>(keys, stripe);
  if (self) directory_.self = std::move(*self);
  if (records_ == 0) {
    directory_.self.length = stripe.next_offset;
    directory_.self.payload_bytes += stripe.payload.size();
    ++directory_.self.stripes;
  }
  unfinished_ += part;
  if (more || stripe.IsTrailer()) return;

  const Bytes record = std::exchange(unfinished_, {});
  if (records_++ == 0) {
    directory_.state = UnpackSnapshot(record);
    return;
  }
  for (const Edit& edit : UnpackWhole<std::vector<Edit>>("a directory", record)) {
    directory_.state.Apply(edit);
  }
}

DirectorySnapshot ReplayDirectory(const StripeKeys& keys, std::span<const Stripe> stripes) {
  DirectoryReplay replay;
  for (const Stripe& stripe : stripes) {
    replay.Add(keys, stripe);
  }
  HARBOR_CHECK(replay.records() > 0);
  return std::move(replay.directory());
}

}  // namespace harbor
