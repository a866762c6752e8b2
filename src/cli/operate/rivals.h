#pragma once

// Finds out, changing nothing, whose role a command would take away.

#include "cli/operate/site.h"
#include "mirror/wire/messages.h"

namespace harbor {

// A primary that a promotion would depose.
struct Rival {
  std::string name;
  bool is_healthy = false;  // If not, it did not answer, and stops once it hears the news.
};

// The primary that answers this cluster now, or else the one that it last knew of. There is at most
// one, since of two that are in touch with it the earlier is deposed within seconds.
Task<std::optional<Rival>> FindRival(Site& site);

// Two clusters that are in touch tell each other of promotions. This throws kRefused if that would
// depose the primary of `own`, or, unless `force`, a healthy one of the peer's. `own` and `sink`
// are log 0 of each.
Task<> RequireNobodyDeposed(const LogDescription& own, Network& link, Location peer, SinkState sink,
                            bool force);

}  // namespace harbor
