#include "mirror/loss/recollection.h"

#include <algorithm>

#include "cluster/members/records/retry_pause.h"
#include "core/runtime/poll.h"
#include "core/runtime/promise.h"
#include "log/format/owed.h"
#include "log/format/step_back.h"
#include "log/takeover/takeover.h"
#include "log/takeover/witnesses.h"
#include "mirror/sites/following.h"
#include "mirror/wire/admission.h"

namespace harbor {
namespace {

// Enough for two new connections across the link. A peer that is down must not hold up the log.
constexpr Duration kPatience = 1s;
// For one that is only slow.
constexpr Duration kLongestPatience = 8s;
// For one that has just answered a probe, while nothing waits for it.
constexpr Duration kPatienceWithFork = 1min;
// For a source that is far away.
constexpr Duration kPatienceWithSource = 3s;
constexpr Duration kLongestProof = 700ms;
constexpr Duration kRetryAfterFailure = 100ms;
constexpr Duration kLookInterval = 500ms;
constexpr Duration kAskAgainInterval = 5s;
// A source that is lost must not keep its standby from being read.
constexpr Duration kLongestSilenceInArrears = 5s;

using Answers = Poll<std::string, Recalled>;

// The question to one peer.
struct Contact {
  Instant give_up;          // Signs that an answer is coming put it off.
  Instant await_log_until;  // So long, any answer from the peer's site is such a sign.
  bool is_located = false;
  std::set<std::pair<Address, Epoch>> asked;  // Owners whose answers are awaited.

  void WaitUntil(Instant time) { give_up = std::max(give_up, time); }
};

Task<Recalled> AskOwner(Cluster& cluster, Location found, Recall request, Contact& contact) {
  request.route.to = found.id;
  Gather<Recalled> call;
  call.Add(0, cluster.network().Call(found.Owner(), request));
  auto reply = co_await call.Next(Now() + kRetryAfterFailure);
  while (!reply) {
    const Instant asked_at = Now();
    co_await cluster.network().Call(found.Owner(), Locate{request.route.log});
    const Duration round_trip = Now() - asked_at;
    reply = co_await call.Next(Now() + kSinkIsLate);
    // It is alive, and would have refused at once if it could not answer.
    if (!reply) contact.WaitUntil(Now() + std::max(kPatience, 2 * round_trip));
  }
  co_return std::move(*reply->result);
}

Task<Recalled> Ask(Cluster& cluster, PeerLink& link, Peer peer, Recall request, Contact& contact) {
  const Instant began = Now();
  const Location found = co_await link.AskAtAnyAddress(std::move(peer), request.route.log);
  // Long enough for the next try to be answered.
  const Duration until_next_sign = std::max(link.LateAfter(kPatience), 4 * (Now() - began));
  contact.WaitUntil(std::min(Now() + until_next_sign, contact.await_log_until));
  if (found.owner.empty()) Fail(Fault::kUnavailable, "the log has no owner at the peer");
  // On a slow link, the second connection takes as long as the first.
  if (!std::exchange(contact.is_located, true)) contact.WaitUntil(Now() + 2 * (Now() - began));
  const auto [asked, is_first] = contact.asked.emplace(found.owner, found.epoch);
  if (!is_first) Fail(Fault::kUnavailable, "the log's owner has yet to answer");
  auto answer = co_await Try(AskOwner(cluster, found, std::move(request), contact));
  contact.asked.erase(asked);
  co_return std::move(*answer);
}

// The peer's log may be between owners, and a dead owner may be silent. The caller sets the limit.
Task<Recalled> KeepAsking(Cluster& cluster, PeerLink& link, Peer peer, Recall request,
                          Contact& contact) {
  Gather<Recalled> tries;
  for (const Instant began = Now();;) {
    tries.Add(0, Ask(cluster, link, peer, request, contact));
    const Instant asked_at = Now();
    while (auto answer = co_await tries.Next(asked_at + link.AtLeast(kSinkIsLate, 2))) {
      Result<Recalled>& result = answer->result;
      if (result.ok() || result.Is(Fault::kRefused)) co_return std::move(*result);
    }
    const Duration pause = RetryPause(cluster.view(), kRetryAfterFailure, asked_at - began);
    co_await SleepUntil(asked_at + std::min(pause, kPatience / 2));
  }
}

// Every idle log of a standby asks, for as long as its source is gone. So these go by the link.
Task<Recalled> AskUnlessSilent(Cluster& cluster, PeerLink& link, Peer peer, Recall request,
                               Contact& contact) {
  while (true) {
    const auto found = co_await Try(link.Find(peer, {}));
    if (found.ok() || found.Is(Fault::kRefused)) break;
    co_await Sleep(kRetryAfterFailure);
  }
  co_return co_await KeepAsking(cluster, link, std::move(peer), std::move(request), contact);
}

using Asker = std::function<Task<Recalled>(Peer, Recall, Contact&)>;

// A standby's.
Peer SourceOf(const DirectoryState& state) { return {state.origin.name, state.origin.addresses}; }

bool HasSource(const DirectoryState& state) {
  return state.settings.TakesEntries() && !state.origin.name.empty();
}

// It asks its source nothing until the promotion is called off.
bool IsClosedStandby(const DirectoryState& state) {
  return MayHaveArrears(state.settings) && state.settings.IsFrozen();
}

std::vector<Peer> PeersAndSource(const DirectoryState& state) {
  std::vector<Peer> peers = state.settings.peers;
  std::erase_if(peers, [&](const Peer& peer) { return IsSource(state, peer.name); });
  if (HasSource(state)) peers.push_back(SourceOf(state));
  return peers;
}

Task<Answers> AskAll(Asker ask, std::vector<Peer> peers, LogId log, const DirectoryState& state,
                     Position last, Duration patience,
                     std::optional<Instant> source_awaited_since = {}) {
  const Recall request{
      {log, state.settings.id}, state.settings.name, last, state.history.IdAt(last)};
  Answers answers;
  std::vector<Contact> contacts(peers.size(), {.give_up = Now() + patience});
  Gather<Recalled> calls;
  for (size_t i = 0; i < peers.size(); ++i) {
    if (source_awaited_since && IsSource(state, peers[i].name)) {
      contacts[i].WaitUntil(*source_awaited_since + kPatienceWithSource);
      contacts[i].await_log_until = *source_awaited_since + kLongestPatience;
    }
    answers.NoteAsked(peers[i].name);
    calls.Add(i, ask(peers[i], request, contacts[i]));
  }
  const auto deadline = [&contacts, latest = Now() + std::max(patience, kLongestPatience)] {
    return std::min(latest, std::ranges::max(contacts, {}, &Contact::give_up).give_up);
  };
  while (calls.pending() > 0 && Now() < deadline()) {
    if (auto call = co_await calls.Next(deadline())) {
      answers.Note(peers[call->tag].name, std::move(call->result));
      contacts[call->tag].give_up = {};
    }
  }
  co_return answers;
}

// Weighs the answers against a log that ends at `last`. What a cluster dropped on purpose, when it
// went back or an operator accepted a loss, proves nothing.
class Scales {
 public:
  Scales(const DirectoryState& state, Position last)
      : state_(state), last_(last), reign_(ReignOf(state.history.terms.back())) {
    if (!state.settings.IsFrozen()) reign_ = LatestKnown(state.settings.followed, reign_);
  }

  // Whether it may be catching up on entries that it once passed on.
  bool MayRetrace() const {
    return state_.settings.TakesEntries() && (state_.settings.demotions > 0 || state_.accepted_end);
  }

  Position FromSource(const Recalled& source, Position claimed) const {
    return reign_.Supersedes(source.reign) || claimed <= last_ || IsGivenUp(last_) ? 0 : claimed;
  }

  KnownLack LackTold(const Recalled& source) const {
    return {source.reign, FromSource(source, source.confirmed)};
  }

  // The last entry that the peer has from this cluster, if the log lacks it. A relay is sure only
  // of the first entries of terms, unless it is taken to be the peer's `only_source`.
  Position FromPeer(const Recalled& peer, bool only_source) const {
    // A deposed cluster may be going back, which only a peer of a later reign has done already.
    if (state_.settings.IsFrozen() && !peer.reign.Supersedes(reign_)) return 0;
    const Position fork = LatestFork(state_.history, last_, peer.history, peer.last);
    if (fork >= peer.last || IsGivenUp(fork)) return 0;
    Position known = 0;
    for (const Term& term : peer.history.terms) {
      const Position end = peer.history.EndOfTerm(term.first, peer.last);
      if (end <= fork || term.first > peer.last) continue;
      const Reign reign = ReignOf(term);
      if (reign_.Supersedes(reign) || reign_.IsForeignTo(reign)) break;
      if (std::ranges::count(term.tags, state_.settings.id) == 0) break;
      const bool has_all = only_source || !state_.settings.TakesEntries();
      known = has_all ? end : term.first > fork ? term.first : known;
    }
    return known;
  }

 private:
  bool IsGivenUp(Position after) const {
    return state_.accepted_end && after <= *state_.accepted_end;
  }

  const DirectoryState& state_;
  Position last_;
  Reign reign_;
};

bool CanBeWeighed(const DirectoryState& state, Position last) {
  if (state.history.terms.empty() || !IsWhole(state, last) || state.rewind_to) return false;
  // A standby is deposed only in order to go back.
  return !state.settings.IsFrozen() ||
         (state.history.terms.back().tags.empty() && state.settings.role.cut_ms() == 0);
}

void KeepFurthest(Recollection& best, const std::string& name, Position known) {
  if (known > best.committed) best = {"cluster " + name, known};
}

Task<> StopIfLost(LogContext& context, Recollection best) {
  if (best.committed == 0) co_return;
  co_await StopLog(context,
                   {fmt::format("it has lost entries: {} knows of others, up to position {}",
                                best.cluster, best.committed)});
}

Task<> OfferToSource(OpenLog& open_log, PeerLinks& links, Position last) {
  const DirectoryState& state = open_log.state();
  const Peer source = SourceOf(state);
  OfferEvidence offer{{open_log.id(), state.settings.id},
                      state.settings.name,
                      {.reign = ReignOf(state.settings, state.history, last),
                       .history = state.history,
                       .last = last}};
  const Location found = co_await links.To(source).AskAtAnyAddress(source, open_log.id());
  if (found.owner.empty()) co_return;
  offer.route.to = found.id;
  co_await open_log.context.cluster.network().Call(found.Owner(), offer);
}

// A peer takes an entry only at the end of its copy. So one that has confirmed an entry which this
// owner wrote, after `inherited`, holds none that the log has lost.
void NoteAgreeing(const OpenLog& open_log, Position inherited, std::set<ClusterId>& agreeing) {
  const DirectoryState& state = open_log.state();
  for (const Peer& peer : state.settings.peers) {
    const Position confirmed = open_log.watermarks().Of(peer.name).value_or(0);
    const Term* term = confirmed > inherited ? state.history.At(confirmed) : nullptr;
    if (term != nullptr && term->tags.empty() && peer.id != ClusterId{}) agreeing.insert(peer.id);
  }
}

// Whether a peer that only receives would contradict itself by claiming lost entries.
bool HasWaivedClaims(const OpenLog& open_log, const std::string& name,
                     const std::set<ClusterId>& agreeing) {
  const Peer* peer = open_log.state().settings.FindPeer(name);
  return peer != nullptr && agreeing.contains(peer->id) &&
         open_log.context.cluster.network().IsReceiver(name);
}

// Yields whether any of `peers` was silent.
Task<bool> AskAgain(OpenLog& open_log, PeerLinks& links, std::vector<Peer> peers, Duration patience,
                    const std::set<ClusterId>& agreeing, LackKeeper& lacks) {
  LogContext& context = open_log.context;
  const DirectoryState& state = open_log.state();
  const Role role = state.settings.role.shown();
  if (!CanBeWeighed(state, open_log.entries.last())) co_return false;
  const auto ask = [&](const Peer& peer, const Recall& request, Contact& contact) {
    return AskUnlessSilent(context.cluster, links.To(peer), peer, request, contact);
  };
  const Answers poll = co_await AskAll(ask, std::move(peers), open_log.id(), state,
                                       open_log.entries.last(), patience);
  const bool has_silent = !poll.silent().empty();
  const auto& answers = poll.answers();
  if (answers.empty()) co_return has_silent;
  // Only now, so that it covers all that the answers can rightly know of.
  const Position last = co_await open_log.ConfirmLast();
  if (state.settings.role != role || !CanBeWeighed(state, last)) co_return has_silent;
  const Scales scales(state, last);
  Recollection best;
  bool source_lacks_some = false;
  for (const auto& [name, answer] : answers) {
    // What the source still has, it ships again.
    if (IsSource(state, name)) {
      lacks.Note(scales.LackTold(answer));
      source_lacks_some = LatestFork(state.history, last, answer.history, answer.last) < last;
      KeepFurthest(best, name, scales.FromSource(answer, answer.trimmed));
    } else if (state.settings.TakesWrites()
                   ? !HasWaivedClaims(open_log, name, agreeing)
                   : !(scales.MayRetrace() || answers.contains(state.origin.name))) {
      KeepFurthest(best, name, scales.FromPeer(answer, !answer.has_other_source));
    }
  }
  if (source_lacks_some && best.committed == 0) co_await OfferToSource(open_log, links, last);
  co_await StopIfLost(context, std::move(best));
  co_return has_silent;
}

// Gives the source's answer, or its silence, to the log's arrears.
Task<> AskAboutArrears(OpenLog& open_log, PeerLinks& links, LackKeeper& lacks) {
  const DirectoryState& state = open_log.state();
  Arrears& arrears = open_log.arrears;
  const Position last = open_log.entries.last();
  const uint64_t doubts = arrears.doubts();
  const auto ask = [&](const Peer& peer, const Recall& request, Contact& contact) {
    const auto asker = open_log.IsInArrears() ? KeepAsking : AskUnlessSilent;
    return asker(open_log.context.cluster, links.To(peer), peer, request, contact);
  };
  const Answers poll =
      co_await AskAll(ask, {SourceOf(state)}, open_log.id(), state, last, kLongestSilenceInArrears);
  if (!CanBeWeighed(state, last)) co_return;
  const Scales scales(state, last);
  // A later doubt does not make this less true.
  if (!poll.answers().empty()) lacks.Note(scales.LackTold(poll.answers().begin()->second));
  if (arrears.doubts() != doubts) co_return;
  if (poll.answers().empty()) co_return arrears.NoteSilence(last);
  const Recalled& word = poll.answers().begin()->second;
  arrears.NoteWord(scales.FromSource(word, std::max(word.confirmed, word.possible.value_or(0))));
  const bool may_ship = word.possible.has_value() || word.confirmed > last;
  if (!may_ship || scales.FromSource(word, word.last) == 0) arrears.End();
}

// What a source's owner knows of one peer's watermark.
struct Memory {
  Position confirmed = 0;
  Position possible = 0;
};

Recalled Testify(const DirectoryState& state, Position last, const Recall& request, Memory memory) {
  Recalled answer{.reign = ReignOf(state.settings, state.history, last),
                  .history = state.history,
                  .last = last,
                  .has_other_source = state.sole_source != request.route.from};
  const bool is_forgotten = state.history.At(request.last) == nullptr;
  if (request.last <= last && (is_forgotten || state.history.Has(request.last, request.term))) {
    const auto trimmed = state.trimmed_for.find(request.route.from);
    if (trimmed != state.trimmed_for.end()) answer.trimmed = trimmed->second;
    // Another cluster may have been given the asker's name since.
    const Peer* peer = state.settings.FindPeer(request.name);
    const bool is_other =
        peer != nullptr && peer->id != ClusterId{} && peer->id != request.route.from;
    answer.confirmed = std::max(answer.trimmed, is_other ? 0 : memory.confirmed);
    if (peer != nullptr && !is_other && !peer->paused) answer.possible = memory.possible;
  }
  return answer;
}

}  // namespace

bool IsSource(const DirectoryState& state, const std::string& name) {
  return state.settings.TakesEntries() && name == state.origin.name;
}

Recalled RecallFromDirectory(const DirectoryState& state, Position last, const Recall& request) {
  return Testify(state, last, request, {StoredWatermark(state, last, request.name), last});
}

Task<Recalled> AnswerRecall(OpenLog& open_log, Recall request, bool has_other_source) {
  // An ailing owner cannot prove that it has everything, but what it has is evidence all the same.
  Gather<Position> proof;
  proof.Add(0, Start(open_log.scope, open_log.ConfirmLast()).Get());
  auto proved = co_await proof.Next(Now() + kLongestProof);
  if (proved && proved->result.Is(Fault::kFenced)) *proved->result;
  Recalled answer =
      Testify(open_log.state(), open_log.entries.last(), request,
              {open_log.LastConfirmedBy(request.name), open_log.MayHaveConfirmed(request.name)});
  answer.has_other_source |= has_other_source;
  // The asker would wait in vain for entries that are withheld.
  if (request.last >= open_log.context.unsure.SureThrough(answer.last)) answer.possible.reset();
  co_return answer;
}

Task<Empty> WeighEvidence(OpenLog& open_log, OfferEvidence offer) {
  const DirectoryState& state = open_log.state();
  const auto is_heeded = [&] {
    // The log asks its peers itself.
    const Peer* peer = state.settings.FindPeer(offer.name);
    return state.settings.TakesWrites() && (peer == nullptr || peer->id != offer.route.from);
  };
  if (!is_heeded()) co_return {};
  const Position last = co_await open_log.ConfirmLast();
  if (!is_heeded() || !CanBeWeighed(state, last)) co_return {};
  // With no term in common, the two may have parted at a loss that was accepted long ago.
  const bool knows_fork = CommonPrefix(state.history, last, offer.own.history, offer.own.last) > 0;
  if (state.accepted_end && !knows_fork) co_return {};
  Recollection best;
  KeepFurthest(best, offer.name, Scales(state, last).FromPeer(offer.own, /*only_source=*/false));
  co_await StopIfLost(open_log.context, std::move(best));
  co_return {};
}

Task<Recollection> AskPeersAbout(Cluster& cluster, PeerLinks& links, LogId log,
                                 const DirectoryState& state, Position last, Instant began) {
  Position possible = HasSource(state) || IsClosedStandby(state) ? kOwesUnknown : 0;
  if (!CanBeWeighed(state, last)) co_return {.possible = IsClosedStandby(state) ? possible : 0};
  const auto ask = [&](const Peer& peer, const Recall& request, Contact& contact) {
    return KeepAsking(cluster, links.To(peer), peer, request, contact);
  };
  const Answers poll =
      co_await AskAll(ask, PeersAndSource(state), log, state, last, kPatience, began);
  const auto& answers = poll.answers();
  const bool source_answers = answers.contains(state.origin.name);
  const Scales scales(state, last);
  Recollection best;
  Position certain = 0;
  for (const auto& [name, answer] : answers) {
    if (IsSource(state, name)) {
      const Position known = scales.FromSource(answer, answer.confirmed);
      KeepFurthest(best, name, known);
      certain = std::max(certain, known);
      possible = scales.FromSource(answer, answer.possible.value_or(0));
    } else if (!scales.MayRetrace() || !source_answers) {
      // The peer's word may be wrong about that, so it counts only if the source has none.
      const bool only_source = !source_answers && !answer.has_other_source;
      KeepFurthest(best, name, scales.FromPeer(answer, only_source));
      if (!scales.MayRetrace()) certain = std::max(certain, scales.FromPeer(answer, false));
    }
  }
  best.certain = certain;
  best.possible = possible;
  co_return best;
}

Task<> HeedLateWitnesses(OpenLog& open_log, PeerLinks& links, LackKeeper& lacks,
                         std::function<std::vector<Peer>()> forked) {
  Position seen = 0;
  Instant may_ask_at{};
  Duration patience = kPatience;
  const Position inherited = open_log.entries.last();
  std::set<ClusterId> agreeing;
  while (true) {
    NoteAgreeing(open_log, inherited, agreeing);
    const Settings& settings = open_log.state().settings;
    if (settings.TakesEntries() && seen != open_log.entries.last()) {
      seen = open_log.entries.last();
      may_ask_at = Now() + kAskAgainInterval;
    }
    std::vector<Peer> peers;
    if (Now() >= may_ask_at && !settings.IsFrozen()) {
      peers = settings.TakesWrites() ? forked() : PeersAndSource(open_log.state());
    }
    if (!peers.empty()) {
      const Duration limit = settings.TakesWrites() ? kPatienceWithFork : patience;
      auto has_silent =
          co_await Try(AskAgain(open_log, links, std::move(peers), limit, agreeing, lacks));
      // So that no link is too slow for a witness.
      if (has_silent.ok() && *has_silent) patience = std::min(2 * patience, kLongestPatience);
      may_ask_at = Now() + kAskAgainInterval;
    }
    co_await Sleep(kLookInterval);
  }
}

Task<> SeeArrearsThrough(OpenLog& open_log, PeerLinks& links, LackKeeper& lacks) {
  const DirectoryState& state = open_log.state();
  LogContext& context = open_log.context;
  Arrears& arrears = open_log.arrears;
  for (Position seen = open_log.entries.last();;) {
    while (IsClosedStandby(state)) {
      co_await open_log.directory->changed().Wait();
    }
    const Position last = open_log.entries.last();
    if (!HasSource(state) || !CanBeWeighed(state, last)) arrears.End();
    if (arrears.Remain(last)) {
      const bool is_fed = std::exchange(seen, last) != last;
      if (!is_fed || !arrears.is_named()) co_await AskAboutArrears(open_log, links, lacks);
      co_await arrears.doubted().Wait(Now() + kPatience);
    } else if (!arrears.lack() || open_log.Lacks(*arrears.lack())) {
      // The stored arrears make the next owner look for that word.
      co_await arrears.doubted().Wait(Now() + kPatience);
    } else if (state.owed && context.writable() && !context.LacksNodes()) {
      const auto ended = co_await Try(open_log.directory->Commit({.ends_arrears = true}).Get());
      if (!ended.ok()) co_await Sleep(kPatience);
    } else {
      co_await arrears.doubted().Wait();
    }
  }
}

}  // namespace harbor
