#include "mirror/recollection.h"

#include <algorithm>

namespace harbor {
namespace {

// Enough for two new connections across the link. A peer that is down must not hold up the log.
constexpr Duration kPatience = 1s;

Task<Position> Ask(Cluster& cluster, Peer peer, Recall request) {
  PeerLink link(cluster);
  const Location found = co_await link.Find(std::move(peer), {request.route.log});
  if (found.owner.empty()) co_return 0;
  request.route.to = found.id;
  co_return co_await cluster.network().Call(found.owner, request);
}

}  // namespace

Task<Position> AnswerRecall(OpenLog& open_log, Recall request) {
  const Position last = co_await open_log.ConfirmLast();
  const History& history = open_log.state().history;
  if (request.is_standby) {
    const bool follows = request.last <= last && history.Has(request.last, request.term);
    co_return follows ? open_log.LastConfirmedBy(request.name) : 0;
  }
  const auto term = std::ranges::find(history.terms, request.term, &Term::id);
  if (term == history.terms.end() || term->first > last) co_return 0;
  co_return history.EndOfTerm(term->first, last);
}

Task<Recollection> AskPeersAbout(Cluster& cluster, LogId log, const DirectoryState& state) {
  if (state.history.terms.empty()) co_return {};
  const Position last = state.SealedEnd().position;
  Recall request{{log, state.settings.id}, state.settings.name, false, last};
  std::vector<Peer> peers;
  if (state.settings.role == Role::kStandby && !state.origin.name.empty()) {
    request.is_standby = true;
    request.term = state.history.IdAt(last);
    peers.push_back({state.origin.name, state.origin.addresses});
  } else if (const Term& term = state.history.terms.back();
             state.settings.role == Role::kPrimary && term.tags.empty()) {
    request.term = term.id;
    peers = state.settings.peers;
  }

  Gather<Position> answers;
  for (size_t i = 0; i < peers.size(); ++i) {
    answers.Add(i, Ask(cluster, peers[i], request));
  }
  Recollection best;
  const Instant give_up = Now() + kPatience;
  while (auto answer = co_await answers.Next(give_up)) {
    if (!answer->result.ok() || *answer->result <= best.committed) continue;
    best = {"cluster " + peers[answer->tag].name, *answer->result};
  }
  co_return best;
}

}  // namespace harbor
