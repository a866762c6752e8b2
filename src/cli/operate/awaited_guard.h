#pragma once

// Keeps `promote` from a site that may lack confirmed writes. See mirror/loss/may_lack.h.

#include "cli/operate/site.h"
#include "mirror/sites/awaited_word.h"

namespace harbor {

// Has the site's nodes swap words with every site in reach, and yields the latest. `others` are the
// addresses of sites that its settings do not name. Silence is no error, and tells nothing.
Task<Word> SpreadWordFrom(Site& site, std::vector<std::vector<Address>> others);

// Why a cluster with these logs may lack confirmed writes, or nothing. `ids` are those of `logs`.
std::string WhyMayLackConfirmed(const Settings& own, const Word& word, std::span<const LogId> ids,
                                std::span<const LogDescription> logs,
                                const std::map<LogId, KnownLack>& lacks);

class AwaitedGuard {
 public:
  // Begins to ask, so that a disaster waits only once for sites that are gone.
  AwaitedGuard(Site& site, std::vector<LogId> ids, std::vector<LogDescription> logs, bool force);

  // As WhyMayLackConfirmed. Nothing with `force`.
  Task<std::string> Look() const { return reason_.Get(); }
  Task<> RefuseUnlessAwaited() const;

 private:
  Future<std::string> reason_;
  Scope scope_;
};

}  // namespace harbor
