#pragma once

// Carries a primary's word on whom it awaits to every site that it concerns.

#include "log/owner/open_log.h"

namespace harbor {

using Word = std::optional<AwaitedPeers>;

// Any node answers, with what its own cluster knows once it has stored this.
struct SwapWord {
  static constexpr std::string_view kMethod = "mirror.awaited";
  // All that a disaster, or the pause of a peer that is down, may lose to asking.
  static constexpr Duration kPatience = 1500ms;
  using Reply = Word;

  Word word;
  HARBOR_FIELDS(word);
};

// Has a node swap words now with all the sites that it knows of, and with those at `others`. Yields
// the latest.
struct SpreadWord {
  static constexpr std::string_view kMethod = "node.spread_awaited";
  // One may be cut off from the other sites, or dead and not yet marked.
  static constexpr size_t kNodesAsked = 3;
  using Reply = Word;

  std::vector<std::vector<Address>> others;
  uint64_t settings_version = 0;  // The node first waits a moment to know this one.
  HARBOR_FIELDS(others, settings_version);
};

Word WordToSend(const Cluster& cluster);
void StoreIfNews(Settings& settings, const Word& heard);
void KeepLater(Word& known, Word heard);

void ServeWords(RpcServer& server, Cluster& cluster);

// For one log of a cluster. Tells each peer until it knows, and asks all sites while its source is
// silent, since that calls no peer which it has removed. Never ends.
Task<> KeepSpreadingWord(OpenLog& open_log);

}  // namespace harbor
