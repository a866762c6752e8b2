#include "cli/operate/awaited_guard.h"

#include <algorithm>

#include "core/runtime/promise.h"
#include "mirror/loss/lack_keeper.h"
#include "mirror/loss/may_lack.h"
#include "mirror/sites/known_sites.h"
#include "mirror/wire/admission.h"

namespace harbor {
namespace {

constexpr CallOptions kSpreadCall{.timeout = SwapWord::kPatience + 250ms};

// `promote` has other checks for a log that is empty or half seeded.
bool IsFilled(const LogDescription& log) { return log.whole && log.end.position > 0; }

Task<std::string> Inquire(Site& site, std::vector<LogId> ids, std::vector<LogDescription> logs) {
  std::map<std::string, std::vector<Address>> sources;
  for (const LogDescription& log : logs) {
    sources.try_emplace(log.origin.name, log.origin.addresses);
  }
  std::vector<std::vector<Address>> others;
  others.reserve(sources.size());
  for (auto& [name, addresses] : sources) {
    others.push_back(std::move(addresses));
  }
  const Word word = co_await SpreadWordFrom(site, std::move(others));
  const std::map<LogId, KnownLack> lacks = co_await ReadKnownLacks(site.meta());
  const std::string why = WhyMayLackConfirmed(site.settings(), word, ids, logs, lacks);
  co_return why.empty() ? ""
                        : fmt::format("{} may lack confirmed writes, since {}", site.name(), why);
}

}  // namespace

Task<Word> SpreadWordFrom(Site& site, std::vector<std::vector<Address>> others) {
  Word latest = site.settings().awaited;
  const SpreadWord request{std::move(others), site.settings().version};
  Gather<Word> answers;
  for (const NodeId node : FirstLiveNodes(site.view(), SpreadWord::kNodesAsked)) {
    const Member& member = *site.view().Find(node);
    answers.Add(0, site.network().Call(CalleeFor(site.view(), member), request, kSpreadCall));
  }
  while (auto answer = co_await answers.Next()) {
    if (answer->result.ok()) KeepLater(latest, std::move(*answer->result));
  }
  co_return latest;
}

std::string WhyMayLackConfirmed(const Settings& own, const Word& word, std::span<const LogId> ids,
                                std::span<const LogDescription> logs,
                                const std::map<LogId, KnownLack>& lacks) {
  std::vector<std::string> reasons;
  for (size_t i = 0; i < logs.size(); ++i) {
    const LogDescription& log = logs[i];
    if (!IsFilled(log)) continue;
    const Position last = log.end.position;
    const auto told = lacks.find(ids[i]);
    const std::string why =
        WhyMayLack(own, word,
                   {ids[i], log.history, last, ReignOf(log.settings, log.history, last),
                    log.catch_up, told != lacks.end() ? told->second : KnownLack{}});
    if (!why.empty() && std::ranges::count(reasons, why) == 0) reasons.push_back(why);
  }
  return fmt::format("{}", fmt::join(reasons, ", and "));
}

AwaitedGuard::AwaitedGuard(Site& site, std::vector<LogId> ids, std::vector<LogDescription> logs,
                           bool force) {
  if (force) {
    reason_.Set(std::string());
  } else {
    reason_ = Start(scope_, Inquire(site, std::move(ids), std::move(logs)));
  }
}

Task<> AwaitedGuard::RefuseUnlessAwaited() const {
  const std::string reason = co_await Look();
  if (reason.empty()) co_return;
  Fail(Fault::kRefused,
       "{}. Promote a standby that the primary waited for. If none is left, add --force", reason);
}

}  // namespace harbor
