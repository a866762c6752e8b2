#include "log/landing/found_pieces.h"

namespace harbor {
namespace {

constexpr Duration kLongestWait = 500ms;

}  // namespace

FoundPieces::FoundPieces(LogContext& context)
    : context_(context), proofs_([this] { return Prove(); }) {}

void FoundPieces::Read(const Inheritance& found) {
  HARBOR_CHECK(state_ == State::kSearching);
  // These go on to record a loss.
  if (!found.pointer || context_.consent()) return;
  state_ = State::kReading;
  mishaps_ = found.state.mishaps;
  ancestors_ = found.state.ancestors;
  std::vector<Extent> sealed;
  for (const Segment& segment : found.state.segments) {
    sealed.push_back(found.state.extents.at(segment.extent));
  }
  for (const Stripe& stripe : found.last_stripes) {
    std::ranges::move(PiecesIn(context_.cluster.stripe_keys(), stripe),
                      std::back_inserter(pieces_));
  }
  if (!pieces_.empty()) sealed.pop_back();
  scope_.Spawn(ReadSealed(std::move(sealed)));
}

Task<> FoundPieces::ReadSealed(std::vector<Extent> extents) {
  auto read = co_await Try(ReadPieces(context_, std::move(extents)));
  if (read.ok()) std::ranges::move(*read, std::back_inserter(pieces_));
  state_ = read.ok() ? State::kRead : State::kUnreadable;
  changed_.Notify();
}

Task<const StoredPieces*> FoundPieces::AwaitAll() {
  while (state_ == State::kReading) {
    co_await changed_.Wait();
  }
  co_return state_ == State::kRead ? &pieces_ : nullptr;
}

// No extent of this epoch can vouch for it yet. See OwnershipProof for when etcd's word counts.
Task<> FoundPieces::Prove() {
  co_await context_.claim.Confirm();
  if (!co_await context_.cluster.etcd_runs().MostAreStill(context_.claim.etcd_runs())) {
    Fail(Fault::kUnavailable, "etcd has restarted, perhaps from a backup");
  }
}

Future<Collected> FoundPieces::Answer(Collect request) {
  HARBOR_CHECK(request.stores_all);
  return Start(scope_, AnswerOnceRead(std::move(request)));
}

Task<Collected> FoundPieces::AnswerOnceRead(Collect request) {
  const Instant give_up = Now() + kLongestWait;
  co_await proofs_.Join();
  while (state_ < State::kRead && Now() < give_up) {
    co_await changed_.Wait(give_up);
  }
  if (state_ != State::kRead) Fail(Fault::kNotOwner, "the landing stream is not open");
  Collected answer{.context = context_.claim.epoch(),
                   .mishaps = MishapsToTell(mishaps_, ancestors_, request.since)};
  for (const auto& [piece, record] : pieces_) {
    const bool is_news = piece.grant == request.grant && piece.chunk.last > request.shown;
    if (piece.log == request.log && is_news) answer.Add(piece);
  }
  DropRepeats(answer.chunks);
  co_return answer;
}

}  // namespace harbor
