#include "mirror/link/bundler.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr CallOptions kLandCall{Priority::kCommit, 5s};

void PutBatches(const std::vector<LandingBatch>& batches, Land& message) {
  size_t tiny_bytes = 0;
  for (const LandingBatch& batch : batches) {
    if (IsTinyAndPlain(batch.chunk)) tiny_bytes += batch.chunk.bytes.size();
  }
  message.batches = Pack(batches);
  message.compressed = 8 * tiny_bytes > message.batches.size();
  if (message.compressed) message.batches = Compress(message.batches);
}

}  // namespace

std::vector<LandingBatch> BatchesIn(const Land& message) {
  using Batches = std::vector<LandingBatch>;
  if (message.compressed) return Unpack<Batches>(Decompress(message.batches));
  return Unpack<Batches>(message.batches);
}

Future<Duration> Bundler::Send(const Callee& lander, Parcel parcel) {
  if (waiting_.empty()) scope_.Spawn(SendNextTurn());
  const size_t bytes = parcel.batch.chunk.bytes.size();
  HARBOR_CHECK(0 < bytes && bytes <= kMaxLandingBytes);
  auto bundle = std::ranges::find_if(waiting_, [&](const Bundle& one) {
    return one.message.stream == parcel.stream && one.message.route.to == parcel.route.to &&
           one.lander.address == lander.address && one.bytes + bytes <= kMaxLandingBytes;
  });
  if (bundle == waiting_.end()) {
    bundle = waiting_.insert(bundle, {lander, {parcel.route, parcel.stream}});
  }
  bundle->message.lag_ms = std::max(bundle->message.lag_ms, parcel.lag_ms);
  bundle->batches.push_back(std::move(parcel.batch));
  bundle->bytes_sent.push_back(std::move(parcel.bytes_sent));
  bundle->bytes += bytes;
  return bundle->receipts.emplace_back();
}

Task<> Bundler::SendNextTurn() {
  co_await NextTurn();
  last_sent_at_ = Now();
  for (Bundle& bundle : std::exchange(waiting_, {})) {
    bundle.message.round = rounds_.Present();
    scope_.Spawn(Deliver(std::move(bundle)));
  }
}

Task<> Bundler::Deliver(Bundle bundle) {
  HARBOR_CHECK(0 < bundle.bytes && bundle.bytes <= kMaxLandingBytes);
  // A refusal names a batch by its place.
  HARBOR_CHECK(bundle.receipts.size() == bundle.batches.size());
  HARBOR_CHECK(bundle.bytes_sent.size() == bundle.batches.size());
  PutBatches(bundle.batches, bundle.message);
  const size_t sent = std::min(bundle.message.batches.size(), bundle.bytes);
  std::vector<size_t> shares;
  shares.reserve(bundle.batches.size());
  for (const LandingBatch& batch : bundle.batches) {
    shares.push_back(batch.chunk.bytes.size() * sent / bundle.bytes);
  }
  bundle.batches.clear();
  Task<Landed> call = network_.Call(bundle.lander, std::exchange(bundle.message, {}), kLandCall);
  Result<Landed> landed = co_await Try(std::move(call));
  for (size_t i = 0; i < bundle.receipts.size(); ++i) {
    if (landed.ok()) *bundle.bytes_sent[i] += shares[i];
    if (!landed.ok()) {
      bundle.receipts[i].Set(landed.error());
    } else if (const auto refusal = landed->refused.find(i); refusal != landed->refused.end()) {
      bundle.receipts[i].Set(Error(refusal->second.first, refusal->second.second));
    } else {
      bundle.receipts[i].Set(Duration(1us * landed->held_us));
    }
  }
}

}  // namespace harbor
