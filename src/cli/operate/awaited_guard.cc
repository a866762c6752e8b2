#include "cli/operate/awaited_guard.h"

#include <algorithm>

#include "core/runtime/promise.h"
#include "mirror/loss/known_lack.h"
#include "mirror/sites/known_sites.h"
#include "mirror/wire/admission.h"

namespace harbor {
namespace {

constexpr CallOptions kSpreadCall{.timeout = SwapWord::kPatience + 250ms};

// `promote` has other checks for a log that is empty or half seeded.
bool IsFilled(const LogDescription& log) { return log.whole && log.end.position > 0; }

bool HasReachedGoal(const LogDescription& log) {
  const auto [position, term] = log.catch_up->end;
  const bool is_long_past = log.history.At(position) == nullptr;
  return log.end.position >= position && (is_long_past || log.history.Has(position, term));
}

std::string NotCaughtUp() {
  return "it has not caught up since it was added, resumed or given a new primary, or lost "
         "entries, or its primary is below level 3";
}

// As after a restore from a backup. No other cluster can then have confirmed anything.
bool HasOnlyOwnWrites(const Settings& own) {
  return own.leader == own.name || (own.founder() == own.id && own.primaries.empty());
}

std::string WhyMayLack(const Settings& own, const Word& word, const LogDescription& log) {
  const auto is_past = [&](const Ruling& ruling) { return own.followed.Supersedes(ruling.reign); };
  const bool has_goal = log.catch_up && !is_past(log.catch_up->since);
  if (has_goal && !HasReachedGoal(log)) return NotCaughtUp();
  const bool is_deposed = own.role.Is<roles::Deposed>();
  if (is_deposed && own.leader == own.name && own.followed.Supersedes(own.role.reserved())) {
    return "another cluster was promoted too, and may have been the later";
  }
  // A goal comes only from a primary that awaits this cluster, and may overtake its word.
  if (has_goal && (!word || log.catch_up->since.IsAfter(word->ruled))) return "";
  const Ruling held{ReignOf(log.settings, log.history, log.end.position)};
  if (word ? is_past(word->ruled) : is_deposed && is_past(held)) {
    return "its latest primary has not been heard to wait for it";
  }
  if (!word) return HasOnlyOwnWrites(own) ? "" : "no primary has been heard to wait for it";
  if (word->primary == own.name) return "";
  // The word of one successor says nothing of what a rival has confirmed.
  const auto may_be_rival = [&](const Peer& peer) { return peer.name != word->primary; };
  if (is_deposed && is_past(held) && std::ranges::any_of(own.peers, may_be_rival)) {
    return fmt::format(
        "it has nothing from {}, and another of its peers may have been promoted too",
        word->primary);
  }
  const AwaitedPeers::Entry* entry = word->Find(own.name, own.id);
  if (entry == nullptr) {
    return fmt::format("it was no peer of {}: it was removed, or was fed only by a standby",
                       word->primary);
  }
  if (!entry->since) return fmt::format("{} had paused it", word->primary);
  const bool is_met =
      entry->since->version == 0 || (has_goal && log.catch_up->since == entry->since);
  return is_met ? "" : NotCaughtUp();
}

// `ids` are those of `logs`.
std::string WhatIsMissing(const std::map<LogId, KnownLack>& lacks, std::span<const LogId> ids,
                          std::span<const LogDescription> logs) {
  std::string missing;
  for (size_t i = 0; i < logs.size(); ++i) {
    const LogDescription& log = logs[i];
    const auto told = lacks.find(ids[i]);
    if (told == lacks.end() || !IsFilled(log)) continue;
    const Position last = log.end.position;
    if (!told->second.AppliesTo(ReignOf(log.settings, log.history, last), last)) continue;
    missing +=
        fmt::format("{}log {} had confirmed position {} and now ends at {}",
                    missing.empty() ? "" : ", and ", Raw(ids[i]), told->second.confirmed, last);
  }
  return missing;
}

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
  std::string why = WhatIsMissing(co_await ReadKnownLacks(site.meta()), ids, logs);
  if (why.empty()) why = WhyMayLackConfirmed(site.settings(), word, logs);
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

std::string WhyMayLackConfirmed(const Settings& own, const Word& word,
                                std::span<const LogDescription> logs) {
  for (const LogDescription& log : logs) {
    std::string why = IsFilled(log) ? WhyMayLack(own, word, log) : "";
    if (!why.empty()) return why;
  }
  return "";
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
