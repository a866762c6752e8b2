#include "mirror/loss/evidence_keeper.h"

namespace harbor {
namespace {

constexpr Duration kMoment = 200ms;

}  // namespace

const PeerEvidence* EvidenceKeeper::Latest() const {
  return IsStoring() ? &storing_->evidence : open_log_.EvidenceOf(peer_.name);
}

Task<> EvidenceKeeper::NoteAnswer(Filter filter, Position held) {
  const PeerEvidence* stored = Latest();
  const Position confirmed = stored != nullptr ? stored->once_confirmed.position : 0;
  // An heir that knows nothing takes the peer to keep every key.
  const bool has_new_filter =
      stored != nullptr ? stored->filter != filter : filter != Filter{} || peer_.filter != Filter{};
  if (has_new_filter || held < confirmed) co_await Store(filter, std::min(held, confirmed));
  while (has_new_filter && IsStoring() && !open_log_.context.LacksNodes()) {
    co_await WaitAMoment();
  }
}

Task<> EvidenceKeeper::StoreWatermark() {
  // An edit that cannot be committed would leave a torn stripe at the directory's end.
  if (IsStoring() || open_log_.context.LacksNodes()) co_return;
  const PeerEvidence* stored = Latest();
  const Position confirmed = open_log_.LastConfirmedBy(peer_.name);
  const Filter* filter = open_log_.FilterToldBy(peer_.name);
  const bool stands = stored != nullptr && stored->era == open_log_.state().settings.era;
  if (filter != nullptr && confirmed > (stands ? stored->once_confirmed.position : 0)) {
    co_await Store(*filter, confirmed);
  }
}

void EvidenceKeeper::NoteGrant(const Grant& grant, const Filter& filter) {
  const Settings& bound = open_log_.state().settings;
  const LogContext& context = open_log_.context;
  if (bound.level < FormatLevel::kContinuity || !bound.TakesWrites() || IsStoring() ||
      !context.writable() || !open_log_.WatermarksAreOfThisEra()) {
    return;
  }
  UsedGrant used{{grant.id, grant.term, grant.streams}, bound.version};
  const PeerEvidence* stored = Latest();
  if ((stored != nullptr && stored->used == used) || context.LacksNodes()) return;
  const bool stands = stored != nullptr && stored->era == bound.era;
  Commit(
      {peer_.id, bound.era, filter, stands ? stored->once_confirmed : LogPoint{}, std::move(used)});
}

Task<> EvidenceKeeper::Store(Filter filter, Position confirmed) {
  const DirectoryState& state = open_log_.state();
  if (!open_log_.context.writable()) co_return;
  PeerEvidence evidence{
      peer_.id, state.settings.era, std::move(filter), {confirmed, state.history.IdAt(confirmed)}};
  const PeerEvidence* stored = Latest();
  if (stored != nullptr && stored->filter == evidence.filter) evidence.used = stored->used;
  Commit(evidence);
  co_await WaitAMoment();
}

void EvidenceKeeper::Commit(const PeerEvidence& evidence) {
  storing_ = {evidence,
              open_log_.directory->Commit({.peer_evidence = std::pair(peer_.name, evidence)})};
}

Task<> EvidenceKeeper::WaitAMoment() {
  for (const Instant give_up = Now() + kMoment; IsStoring() && Now() < give_up;) {
    co_await open_log_.directory->changed().Wait(give_up);
  }
}

}  // namespace harbor
