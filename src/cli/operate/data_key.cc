#include "cli/operate/data_key.h"

#include <algorithm>

#include "cli/operate/peers.h"
#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/records/levels.h"

namespace harbor {
namespace {

constexpr size_t kMostNames = 8;
constexpr Duration kAskAgainAfter = 200ms;
// A rewrite compacts all that a log holds.
constexpr CallOptions kLongCall = {.timeout = 6h};
// So few logs are rewritten at once that clients keep most of the nodes' time.
constexpr size_t kNodesForEachRewrite = 4;

std::string Some(std::span<const std::string> lines) {
  std::string text =
      fmt::format("\n  {}", fmt::join(lines.first(std::min(lines.size(), kMostNames)), "\n  "));
  if (lines.size() > kMostNames) text += fmt::format("\n  and {} more", lines.size() - kMostNames);
  return text;
}

bool IsAlive(const Site& site, const std::string& name) {
  const Member* member = site.view().Find(NodeIdOf(name));
  return member != nullptr && member->Alive();
}

// Yields the nodes that are down.
Task<std::vector<std::string>> RequireInRings(Site& site, KeyId key) {
  std::vector<std::string> down;
  std::vector<std::string> lacking;
  for (auto& [name, held] : co_await AskNodesForKeys(site)) {
    if (held.ok() && std::ranges::count(held->in_ring, key) > 0) continue;
    if (!held.ok() && !IsAlive(site, name)) {
      down.push_back(name);
    } else {
      lacking.push_back(
          fmt::format("{}: {}", name, held.ok() ? "its ring lacks the key" : held.error().what()));
    }
  }
  if (lacking.empty()) co_return down;
  Fail(Fault::kRefused,
       "key {} is in the ring here, and is not in use yet. Copy the cluster's file and the ring to "
       "every machine, and run this again:{}",
       KeyName(key), Some(lacking));
}

Task<> AwaitUse(Site& site, KeyId key) {
  co_await DescribeOwnLogs(site);
  for (const Instant give_up = Now() + Site::kPatience;; co_await Sleep(kAskAgainAfter)) {
    std::string behind;
    for (auto& [name, held] : co_await AskNodesForKeys(site)) {
      if (IsAlive(site, name) && (!held.ok() || held->in_use < key)) behind = name;
    }
    if (behind.empty()) co_return;
    if (Now() >= give_up) Fail(Fault::kUnavailable, "{} does not say so", behind);
  }
}

}  // namespace

Task<std::map<std::string, Result<HeldKeys>>> AskNodesForKeys(Site& site) {
  co_await site.Refresh();
  std::vector<Member> nodes;
  for (const auto& [id, member] : site.view().members) {
    if (member.duty != Duty::kEvicted) nodes.push_back(member);
  }
  auto answers = co_await site.CallEach(nodes, ReloadKeys{});
  std::map<std::string, Result<HeldKeys>> by_name;
  for (size_t i = 0; i < nodes.size(); ++i) {
    by_name.emplace(nodes[i].name, std::move(answers[i]));
  }
  co_return by_name;
}

Task<std::vector<std::string>> UseDataKey(Site& site, KeyId key) {
  co_await site.RefreshToChange();
  RequireLevel(site.settings(), FormatLevel::kContinuity);
  std::vector<std::string> down = co_await RequireInRings(site, key);
  co_await site.Update([key](Settings& settings) {
    const KeyId used = settings.data_key.value_or(KeyId{});
    if (used != key && NumberOf(used) >= NumberOf(key)) {
      Fail(Fault::kRefused, "another command has gone on to key {}", KeyName(used));
    }
    settings.data_key = key;
  });
  // Until a log has bound the key, a lost etcd would take that decision along.
  if (const Result<> used = co_await Try(AwaitUse(site, key)); !used.ok()) {
    Fail(used.error().fault(),
         "key {} is now in use, but maybe not everywhere ({}); see `harbor keys status`",
         KeyName(key), used.error().what());
  }
  co_return down;
}

Task<> RewriteLogs(Site& site, std::function<void(size_t, size_t)> progress) {
  co_await site.RefreshToChange();
  if (!site.settings().data_key)
    Fail(Fault::kRefused, "{} is not encrypted; run `harbor keys enable` first", site.name());
  const std::vector<LogId> logs = LogsAndStreams(site.view());
  const auto rewrite = [&](size_t i) { return site.CallOwner(RewriteLog{logs[i]}, kLongCall); };
  const auto show = [&](size_t done) {
    if (progress) progress(done, logs.size());
  };
  const size_t at_once = site.view().members.size() / kNodesForEachRewrite + 1;
  for (auto& outcome : co_await ForEach<Empty>(logs.size(), at_once, rewrite, show)) {
    *outcome;
  }
}

Task<> RequireUnused(Site& site, KeyId key) {
  co_await site.RefreshToChange();
  if (key >= site.settings().data_key.value_or(KeyId{})) {
    Fail(Fault::kRefused, "{} has not gone on from key {}; run `harbor keys rotate` first",
         site.name(), KeyName(key));
  }
  std::vector<std::string> obstacles;
  for (auto& [name, held] : co_await AskNodesForKeys(site)) {
    if (!held.ok()) {
      obstacles.push_back(
          fmt::format("{} does not answer ({}); start it, or evict it", name, held.error().what()));
    } else if (held->oldest_in_use <= key) {
      obstacles.push_back(fmt::format("{} still writes with it or an earlier one", name));
    }
  }
  if (obstacles.empty()) {
    const KeyUses uses = co_await SurveyKeyUses(site);
    for (const auto& [used, users] : uses.users) {
      if (used > key) break;
      obstacles.push_back(fmt::format("{}: {}",
                                      used == KeyId{} ? "not encrypted" : "key " + KeyName(used),
                                      DescribeUsers(users)));
    }
    for (const auto& [log, why] : uses.unknown) {
      obstacles.push_back(fmt::format("log {}: {}", Raw(log), why));
    }
  }
  if (obstacles.empty()) co_return;
  Fail(Fault::kRefused, "key {} stays, since it may still be needed:{}", KeyName(key),
       Some(obstacles));
}

}  // namespace harbor
