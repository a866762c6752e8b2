#include "mirror/sites/awaited_word.h"

#include <algorithm>

#include "cluster/members/records/pact_rules.h"
#include "mirror/link/peer_link.h"
#include "mirror/sites/known_sites.h"
#include "mirror/wire/own_settings.h"

namespace harbor {
namespace {

constexpr Duration kRetryInterval = 2s;

bool MayStore(const Settings& settings, const AwaitedPeers& heard) {
  return !Reigns(settings) && IsNewsTo(settings, heard);
}

// A receiver's promotion deposes nobody, so it does not change who is awaited either.
bool Counts(Cluster& cluster, const Word& heard) {
  const Settings& own = cluster.settings();
  return heard && IsNewsTo(own, *heard) &&
         (heard->primary == own.leader || !cluster.network().IsReceiver(heard->primary));
}

Task<Word> Hear(Cluster& cluster, Word heard) {
  if (!Counts(cluster, heard)) co_return WordToSend(cluster);
  co_await ChangeOwnSettingsIfNeeded(cluster,
                                     [heard](Settings& settings) { StoreIfNews(settings, heard); });
  co_return WordToSend(cluster);
}

Task<Word> SwapWith(Cluster& cluster, std::vector<Address> site) {
  return AskAnyNode(cluster, {.addresses = std::move(site)}, SwapWord{WordToSend(cluster)},
                    SwapWord::kPatience);
}

Task<Word> Spread(Cluster& cluster, SpreadWord request) {
  const Instant give_up = Now() + SwapWord::kPatience;
  while (cluster.settings().version < request.settings_version && Now() < give_up) {
    co_await cluster.changed().Wait(give_up);
  }
  std::vector<std::vector<Address>> sites = std::move(request.others);
  for (Peer& site : KnownSites(cluster)) {
    sites.push_back(std::move(site.addresses));
  }
  Gather<Word> answers;
  for (std::vector<Address>& site : sites) {
    answers.Add(0, SwapWith(cluster, std::move(site)));
  }
  Word latest = WordToSend(cluster);
  while (auto answer = co_await answers.Next(give_up)) {
    Word heard = answer->result.ok() ? std::move(*answer->result) : Word{};
    if (Counts(cluster, heard)) KeepLater(latest, std::move(heard));
  }
  co_return latest;
}

Task<> KeepTellingPeers(OpenLog& open_log) {
  Cluster& cluster = open_log.context.cluster;
  std::map<ClusterId, Ruling> known_by;
  // The wait comes first, since a log's heir has more urgent connections to make.
  for (Settings own = cluster.settings();;) {
    const Instant next_round = Now() + kRetryInterval;
    while (cluster.settings().version == own.version && Now() < next_round) {
      co_await cluster.changed().Wait(next_round);
    }
    own = cluster.settings();
    Gather<Word> answers;
    const Word word = WordToSend(cluster);
    for (size_t i = 0; word && i < own.peers.size(); ++i) {
      const Peer& peer = own.peers[i];
      if (peer.id == ClusterId{} || known_by[peer.id] != word->ruled) {
        answers.Add(i, SwapWith(cluster, peer.addresses));
      }
    }
    while (auto answer = co_await answers.Next()) {
      const Word theirs = answer->result.ok() ? *answer->result : Word{};
      if (theirs && (theirs->witness || !word->witness))
        known_by[own.peers[answer->tag].id] = theirs->ruled;
      std::ignore = co_await Try(Hear(cluster, theirs));
    }
  }
}

Task<> KeepAskingSilentSource(OpenLog& open_log) {
  Cluster& cluster = open_log.context.cluster;
  while (true) {
    const Position seen = open_log.entries.last();
    co_await Sleep(kRetryInterval);
    const Settings& own = cluster.settings();
    if (!own.TakesEntries() || (own.awaited && open_log.entries.last() != seen)) continue;
    auto theirs = co_await Try(Spread(cluster, {.others = {open_log.state().origin.addresses}}));
    if (theirs.ok()) std::ignore = co_await Try(Hear(cluster, std::move(*theirs)));
  }
}

Word LatestWord(const Cluster& cluster) {
  const Settings& own = cluster.settings();
  if (own.awaited) return own.awaited;
  // A primary stores none until it has a peer, and has changed its settings.
  return Reigns(own) ? UnstoredWordOf(own) : Word{};
}

}  // namespace

Word WordToSend(const Cluster& cluster) {
  Word word = LatestWord(cluster);
  if (word && word->primary == cluster.settings().name) {
    word->primary_addresses = OriginFrom(cluster).addresses;
  }
  return word;
}

void StoreIfNews(Settings& settings, const Word& heard) {
  if (!heard || !MayStore(settings, *heard)) return;
  settings.awaited = *heard;
  if (settings.level < FormatLevel::kContinuity) {
    settings.awaited->witness.reset();
    settings.awaited->broken_pact.reset();
  }
  settings.witness = settings.awaited->witness;
  if (settings.awaited->broken_pact) NoteBrokenPact(settings, *settings.awaited->broken_pact);
}

void KeepLater(Word& known, Word heard) {
  if (heard && (!known || heard->ruled.IsAfter(known->ruled))) known = std::move(heard);
}

void ServeWords(RpcServer& server, Cluster& cluster) {
  server.Handle<SwapWord>(
      [&cluster](SwapWord request) { return Hear(cluster, std::move(request.word)); });
  server.Handle<SpreadWord>(
      [&cluster](SpreadWord request) { return Spread(cluster, std::move(request)); });
}

Task<> KeepSpreadingWord(OpenLog& open_log) {
  return FirstOf(KeepTellingPeers(open_log), KeepAskingSilentSource(open_log));
}

}  // namespace harbor
