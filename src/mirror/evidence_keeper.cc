#include "mirror/evidence_keeper.h"

namespace harbor {

Task<> EvidenceKeeper::NoteAnswer(Filter filter, Position held) {
  const PeerEvidence* stored = open_log_.EvidenceOf(peer_.name);
  const Position confirmed = stored != nullptr ? stored->once_confirmed.position : 0;
  // An heir that knows nothing takes the peer to keep every key.
  const bool has_new_filter =
      stored != nullptr ? stored->filter != filter : filter != Filter{} || peer_.filter != Filter{};
  if (has_new_filter || held < confirmed) co_await Store(filter, std::min(held, confirmed));
}

Task<> EvidenceKeeper::StoreWatermark() {
  const PeerEvidence* stored = open_log_.EvidenceOf(peer_.name);
  const Position confirmed = open_log_.LastConfirmedBy(peer_.name);
  const Filter* filter = open_log_.FilterToldBy(peer_.name);
  const bool stands = stored != nullptr && stored->era == open_log_.state().settings.era;
  if (filter != nullptr && confirmed > (stands ? stored->once_confirmed.position : 0)) {
    co_await Store(*filter, confirmed);
  }
}

Task<> EvidenceKeeper::Store(Filter filter, Position confirmed) {
  const DirectoryState& state = open_log_.state();
  if (state.settings.level < FormatLevel::kSafeguards || !open_log_.context.writable()) co_return;
  const PeerEvidence evidence{
      peer_.id, state.settings.era, std::move(filter), {confirmed, state.history.IdAt(confirmed)}};
  co_await open_log_.directory->Commit({.peer_evidence = std::pair(peer_.name, evidence)}).Get();
}

}  // namespace harbor
