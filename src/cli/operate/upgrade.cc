#include "cli/operate/upgrade.h"

#include <algorithm>

#include "cli/operate/peers.h"
#include "cluster/members/upkeep/record_upkeep.h"

namespace harbor {
namespace {

constexpr size_t kMostNames = 8;
constexpr Duration kRetryPause = 100ms;
// More than one, since a log may be changing hands, or have been emptied.
constexpr uint32_t kLogsAsked = 4;
constexpr Duration kLogPatience = 5s;

Task<std::optional<Levels>> AskForLevels(Network& link, const Peer& peer) {
  Gather<Levels> answers;
  for (const Address& address : peer.addresses) {
    answers.Add(0, link.Call(PeerAt(peer.name, address), GetLevels{}));
  }
  while (auto answer = co_await answers.Next()) {
    if (!answer->result.ok() || answer->result->name != peer.name) continue;
    if (peer.id == ClusterId{} || answer->result->id == peer.id) co_return *answer->result;
  }
  co_return std::nullopt;
}

// Its peers, and the sources of a standby, which need not be among them. Nothing if no log answers.
Task<std::optional<std::vector<Peer>>> Neighbours(Site& site) {
  const Settings own = site.settings();
  std::vector<Peer> all = own.peers;
  if (!own.TakesEntries() || own.followed.empty()) co_return all;
  const auto describe = [&site](size_t log) {
    return site.CallOwner(DescribeLog{static_cast<LogId>(log)}, {}, kLogPatience);
  };
  bool has_answer = false;
  for (auto& log : co_await ForEach<LogDescription>(std::min(site.view().log_count(), kLogsAsked),
                                                    kLogsAsked, describe)) {
    has_answer |= log.ok();
    if (!log.ok() || log->origin.addresses.empty()) continue;
    if (std::ranges::count(all, log->origin.name, &Peer::name) == 0) {
      all.push_back({log->origin.name, log->origin.addresses});
    }
  }
  co_return has_answer ? std::optional(std::move(all)) : std::nullopt;
}

// Whether the peer would fall behind if this cluster shipped nothing to it. If unsure, it would.
Task<bool> Feeds(Site& site, const Peer& peer) {
  if (site.settings().FindPeer(peer.name) == nullptr) co_return false;
  const LogDescription own{.settings = site.settings()};
  auto sink = co_await Try(ProbeOnce(site.network(), peer, LogId{}, own));
  if (!sink.ok()) co_return true;
  const bool has_other_source =
      !sink->origin_name.empty() && sink->origin_name != own.settings.name;
  co_return sink->takes_entries && (own.settings.TakesWrites() || !has_other_source);
}

Task<std::optional<std::string>> ObstacleAt(Site& site, const Peer& peer,
                                            const std::optional<Levels>& levels) {
  if (!levels) co_return fmt::format("peer {} does not answer", peer.name);
  if (levels->level >= site.ceiling()) co_return std::nullopt;
  if (levels->ceiling < site.ceiling()) {
    co_return fmt::format("some nodes of peer {} do not know level {}; upgrade them first",
                          peer.name, Raw(site.ceiling()));
  }
  if (!co_await Feeds(site, peer)) co_return std::nullopt;
  co_return fmt::format("peer {} gets its entries from here, and is at level {}; finalize it first",
                        peer.name, Raw(levels->level));
}

std::string ObstacleOf(FormatLevel ceiling, std::span<const std::string> nodes) {
  std::string names =
      fmt::format("{}", fmt::join(nodes.first(std::min(nodes.size(), kMostNames)), ", "));
  if (nodes.size() > kMostNames) names += fmt::format(" and {} more", nodes.size() - kMostNames);
  return fmt::format(
      "{} last ran {}; start each with this release, or evict it if it is gone", names,
      ceiling == FormatLevel::kUnknown ? "an unknown release"
                                       : fmt::format("a release with ceiling {}", Raw(ceiling)));
}

// Yields nothing if a node has joined meanwhile, or the settings have changed.
Task<std::optional<UpgradeStatus>> TryToRaise(Site& site, bool ignore_peers) {
  // Before the members are read, so that it shows any join that they lack.
  const std::string join_key(kJoinKey);
  const auto last_join = (co_await site.meta().Commit({.get = {join_key}})).got.at(0).revision;
  co_await site.RefreshToChange();
  UpgradeStatus status = co_await SurveyUpgrade(site, ignore_peers);
  if (!status.obstacles.empty()) {
    const bool nodes_allow_it =
        CeilingOf(site.view()) >= status.target && status.level < status.target;
    Fail(Fault::kRefused, "{} stays at level {}:\n  {}{}", site.name(), Raw(status.level),
         fmt::join(status.obstacles, "\n  "),
         nodes_allow_it
             ? "\n--force goes on. Nothing is then shipped to a peer until it is finalized too"
             : "");
  }
  if (status.level == status.target) co_return status;

  Settings settings = site.settings();
  ChangeSettings(settings, [&status](Settings& next) { next.level = status.target; });
  const auto outcome = co_await site.Commit(
      {.expect = {{SettingsKey(), site.view().RevisionOf(SettingsKey())}, {join_key, last_join}},
       .put = {{SettingsKey(), PackMeta(settings)}},
       .get = {SettingsKey()}});
  co_return outcome.applied ? std::optional(std::move(status)) : std::nullopt;
}

}  // namespace

Task<UpgradeStatus> SurveyUpgrade(Site& site, bool ignore_peers) {
  co_await site.Refresh();
  RequireUpgraded(site.view());
  UpgradeStatus status{.level = site.settings().level, .target = site.ceiling()};
  for (const auto& [id, member] : site.view().members) {
    if (member.duty != Duty::kEvicted) status.nodes[member.ceiling].push_back(member.name);
  }
  const bool would_rise = status.level < status.target;
  for (auto& [ceiling, names] : status.nodes) {
    std::ranges::sort(names);
    if (would_rise && ceiling < status.target)
      status.obstacles.push_back(ObstacleOf(ceiling, names));
  }
  if (!would_rise && CeilingOf(site.view()) > status.target) {
    status.obstacles.emplace_back("the nodes run a later release than this command; use theirs");
  }
  const std::optional<std::vector<Peer>> neighbours = co_await Neighbours(site);
  if (!neighbours && would_rise && !ignore_peers) {
    status.obstacles.emplace_back("no log answers, so its source is not known; start its nodes");
  }
  for (const Peer& peer : neighbours.value_or(site.settings().peers)) {
    status.peers.push_back({peer.name, co_await AskForLevels(site.network(), peer)});
    if (!would_rise || ignore_peers) continue;
    if (auto obstacle = co_await ObstacleAt(site, peer, status.peers.back().levels)) {
      status.obstacles.push_back(std::move(*obstacle));
    }
  }
  co_return status;
}

Task<UpgradeStatus> FinalizeUpgrade(Site& site, bool ignore_peers) {
  const Instant give_up = Now() + Site::kPatience;
  std::optional<UpgradeStatus> before = co_await TryToRaise(site, ignore_peers);
  while (!before) {
    if (Now() >= give_up) Fail(Fault::kUnavailable, "nodes keep joining; run this again later");
    co_await Sleep(kRetryPause);
    before = co_await TryToRaise(site, ignore_peers);
  }
  // Until a log has bound the level, a lost etcd would take it along.
  if (auto bound = co_await Try(DescribeOwnLogs(site)); !bound.ok()) {
    Fail(
        bound.error().fault(),
        "{} is at level {}, but not every log has recorded that ({}); see `harbor status`, and run "
        "this again",
        site.name(), Raw(before->target), bound.error().what());
  }
  co_return *before;
}

}  // namespace harbor
