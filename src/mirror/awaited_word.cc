#include "mirror/awaited_word.h"

#include <algorithm>

#include "mirror/own_settings.h"
#include "mirror/peer_link.h"

namespace harbor {
namespace {

constexpr Duration kRetryInterval = 2s;

bool MayStore(const Settings& settings, const AwaitedPeers& heard) {
  // Going back needs the settings to stay as they are.
  return settings.level >= FormatLevel::kSafeguards && !Reigns(settings) &&
         !settings.role.Is<roles::GoingBack>() && IsNewsTo(settings, heard);
}

Task<Word> Hear(Cluster& cluster, Word heard) {
  if (heard && MayStore(cluster.settings(), *heard)) {
    co_await ChangeOwnSettings(cluster,
                               [heard](Settings& settings) { StoreIfNews(settings, heard); });
  }
  co_return WordToSend(cluster);
}

// Throws kUnreachable if none of the site's nodes answers.
Task<Word> SwapWith(Cluster& cluster, std::vector<Address> site) {
  Gather<Word> answers;
  for (const Address& address : site) {
    answers.Add(0, cluster.network().Call(address, SwapWord{WordToSend(cluster)},
                                          {.timeout = SwapWord::kPatience}));
  }
  while (auto answer = co_await answers.Next()) {
    if (answer->result.ok()) co_return std::move(*answer->result);
  }
  Fail(Fault::kUnreachable, "no node of the site answers");
}

Task<Word> Spread(Cluster& cluster, SpreadWord request) {
  const Instant give_up = Now() + SwapWord::kPatience;
  while (cluster.settings().version < request.settings_version && Now() < give_up) {
    co_await cluster.changed().Wait(give_up);
  }
  const Settings own = cluster.settings();
  std::vector<std::vector<Address>> sites = std::move(request.others);
  for (Peer& site : KnownSites(own)) {
    sites.push_back(std::move(site.addresses));
  }
  Gather<Word> answers;
  for (std::vector<Address>& site : sites) {
    answers.Add(0, SwapWith(cluster, std::move(site)));
  }
  Word latest = own.awaited;
  while (auto answer = co_await answers.Next(give_up)) {
    Word heard = answer->result.ok() ? std::move(*answer->result) : Word{};
    if (heard && IsNewsTo(own, *heard)) KeepLater(latest, std::move(heard));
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
    for (size_t i = 0; own.awaited && i < own.peers.size(); ++i) {
      const Peer& peer = own.peers[i];
      if (peer.id == ClusterId{} || known_by[peer.id] != own.awaited->ruled) {
        answers.Add(i, SwapWith(cluster, peer.addresses));
      }
    }
    while (auto answer = co_await answers.Next()) {
      const Word theirs = answer->result.ok() ? *answer->result : Word{};
      if (theirs) known_by[own.peers[answer->tag].id] = theirs->ruled;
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
    if (!own.TakesEntries() || !own.awaited || open_log.entries.last() != seen) continue;
    auto theirs = co_await Try(SwapWith(cluster, open_log.state().origin.addresses));
    if (theirs.ok()) std::ignore = co_await Try(Hear(cluster, std::move(*theirs)));
  }
}

}  // namespace

Word WordToSend(const Cluster& cluster) {
  Word word = cluster.settings().awaited;
  if (word && word->primary == cluster.settings().name) {
    word->primary_addresses = OriginFrom(cluster).addresses;
  }
  return word;
}

void StoreIfNews(Settings& settings, const Word& heard) {
  if (heard && MayStore(settings, *heard)) settings.awaited = *heard;
}

void KeepLater(Word& known, Word heard) {
  if (heard && (!known || heard->ruled.IsAfter(known->ruled))) known = std::move(heard);
}

std::vector<Peer> KnownSites(const Settings& own) {
  std::vector<Peer> sites = own.peers;
  const auto add = [&](Peer site) {
    if (site.name != own.name && std::ranges::count(sites, site.name, &Peer::name) == 0) {
      sites.push_back(std::move(site));
    }
  };
  if (!own.awaited) return sites;
  add({own.awaited->primary, own.awaited->primary_addresses});
  for (const AwaitedPeers::Entry& entry : own.awaited->peers) {
    add({.name = entry.name, .addresses = entry.addresses, .id = entry.id});
  }
  return sites;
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
