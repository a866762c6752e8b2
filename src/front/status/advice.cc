#include "front/status/advice.h"

#include <algorithm>
#include <list>

#include "cluster/members/site/founders.h"
#include "front/status/clock_advice.h"
#include "front/status/cores_report.h"
#include "front/status/etcd_advice.h"
#include "front/status/fence_report.h"
#include "front/status/link_advice.h"
#include "front/status/power_cut_advice.h"
#include "front/status/role_advice.h"
#include "front/status/user_advice.h"
#include "front/status/words.h"

namespace harbor {
namespace {

constexpr int64_t kDiskWarningSeconds = 6 * 3600;
constexpr int64_t kDiskCriticalSeconds = 3600;
// Past this, lag is an outage of the mirror and no longer a hiccup.
constexpr int64_t kLagCriticalMs = 60'000;

constexpr std::string_view kAddSpace =
    "Enlarge the full disks, or raise storage.disk_limit and restart their nodes";

using AdviceList = std::list<Advice>;

// Some logs, each with a reason. Logs with the same reason are told together.
class LogGroup {
 public:
  void Add(const LogReport& log, const std::string& reason) {
    ids_.push_back(std::to_string(Raw(log.id)));
    ++reasons_[reason];
  }

  bool empty() const { return ids_.empty(); }

  // "logs 3, 7".
  std::string Names() const {
    return fmt::format("{} {}", ids_.size() == 1 ? "log" : "logs", ListText(ids_));
  }

  // The most common one.
  std::string Reason() const {
    const auto most = std::ranges::max_element(reasons_, {}, [](auto& r) { return r.second; });
    if (reasons_.size() == 1) return most->first;
    return fmt::format("{} ({} of them; --json has the rest)", most->first, most->second);
  }

 private:
  std::vector<std::string> ids_;
  std::map<std::string, size_t> reasons_;
};

std::vector<std::string> NodesWhere(const Report& report,
                                    std::function<bool(const NodeReport&)> test) {
  std::vector<std::string> names;
  for (const NodeReport& node : report.nodes) {
    if (node.state != NodeState::kEvicted && test(node)) names.push_back(node.name);
  }
  return names;
}

bool IsFirstOfItsMachine(const NodeReport& node, std::set<std::string>& seen) {
  return !node.machine || seen.insert(*node.machine).second;
}

Severity SeverityOf(const Lag& lag) {
  return lag.worst_known_ms > kLagCriticalMs ? Severity::kCritical : Severity::kWarning;
}

void AdviseOnRole(const Report& report, AdviceList& advice) {
  advice.splice(advice.end(), AdviseOnFrozenRole(report));
  if (report.role.Is<roles::Primary>() && report.peers.empty()) {
    advice.push_back({Severity::kWarning, "no-peer", "No other cluster holds a copy of this one.",
                      "Add one with `harbor peer add`."});
  }
  LogGroup undecided;
  for (const LogReport& log : report.logs) {
    if (log.open && log.role != report.role.shown())
      undecided.Add(log, std::string(NameOf(*log.role)));
  }
  if (undecided.empty()) return;
  advice.push_back({Severity::kWarning, "role",
                    fmt::format("The cluster's role is {}, but that of {} is {}.",
                                NameOf(report.role.shown()), undecided.Names(), undecided.Reason()),
                    "If this lasts, run the verb that changed the role again."});
}

void AdviseOnBranches(const Report& report, AdviceList& advice) {
  if (report.keeps_old_copy) {
    advice.push_back({Severity::kNote, "branch",
                      "Branch before-reseed has what this cluster held before its reseed.",
                      "Harbor drops it once the new copy has all of it. If that does not come, "
                      "save it with `harbor export --before-reseed`, and then drop it."});
  }
  for (const std::string& name : report.branches) {
    advice.push_back(
        {report.branches_lack_space ? Severity::kWarning : Severity::kNote, "branch",
         fmt::format("Branch {} keeps the tables that this cluster has since replaced{}.", name,
                     report.branches_lack_space ? ", and disks are filling" : ""),
         "Once it has served, free them with `harbor branch drop`. Harbor drops it before the "
         "disks are full."});
  }
}

// Of a loss, this is said first, since all else that is said offers to give the data up.
void AdviseOnOtherCopies(const Report& report, AdviceList& advice) {
  const bool has_lost_keys = std::ranges::any_of(report.logs, &LogReport::has_lost_keys) ||
                             std::ranges::any_of(report.streams, &LogReport::has_lost_keys);
  if (!has_lost_keys || !report.other_copies) return;
  advice.push_front({Severity::kCritical, "other-copy",
                     "This primary has lost data. Unless its disks return, prefer a promotion to "
                     "giving that up.",
                     *report.other_copies});
}

void AdviseOnFounders(const Report& report, AdviceList& advice) {
  if (report.absent_founders.empty()) return;
  advice.push_back({Severity::kCritical, "founding",
                    fmt::format("No log is made until every node in the file has joined. These "
                                "have not: {}.",
                                ListText(report.absent_founders)),
                    fmt::format("{}.", kRemedyForAbsentFounders)});
}

void AdviseOnLogs(const Report& report, AdviceList& advice) {
  LogGroup unowned;
  LogGroup held_up;
  LogGroup opening;  // Apart from those, or it could outnumber the reason that matters.
  LogGroup troubled;
  LogGroup lost;
  std::vector<LogReport> all = report.logs;
  all.insert(all.end(), report.streams.begin(), report.streams.end());
  for (const LogReport& log : all) {
    if (!log.owner) {
      unowned.Add(log, *log.problem);
    } else if (log.has_lost && log.role) {
      lost.Add(log, log.problem.value_or("committed entries are missing"));
    } else if (!log.open) {
      (log.problem ? held_up : opening).Add(log, log.problem.value_or("opening"));
    } else if (log.problem) {
      troubled.Add(log, *log.problem);
    }
  }
  if (!unowned.empty()) {
    advice.push_back({Severity::kCritical, "no-owner",
                      fmt::format("No node serves {}: {}.", unowned.Names(), unowned.Reason()),
                      report.etcd_answers
                          ? "A live node adopts a log within seconds. If none does, "
                            "start the nodes that are down."
                          : "No node can adopt a log until etcd is back."});
  }
  for (const LogGroup* group : {&held_up, &opening}) {
    if (group->empty()) continue;
    advice.push_back(
        {Severity::kCritical, "takeover",
         fmt::format("The takeover of {} is not done: {}.", group->Names(), group->Reason()),
         "If it waits for nodes, start them. Use `harbor nodes evict` only for a disk that is gone "
         "for good."});
  }
  if (!lost.empty()) {
    advice.push_back({Severity::kCritical, "lost",
                      fmt::format("Data of {} is lost: {}.", lost.Names(), lost.Reason()),
                      "`harbor accept-loss` without --yes changes nothing, and lists the logs."});
  }
  if (!troubled.empty()) {
    advice.push_back({Severity::kWarning, "log",
                      fmt::format("Trouble with {}: {}.", troubled.Names(), troubled.Reason()),
                      "It clears by itself once the cause is gone."});
  }
}

void AdviseOnBacklog(const Report& report, AdviceList& advice) {
  LogGroup behind;
  int64_t longest_ms = 0;
  for (const LogReport& log : report.logs) {
    if (log.backlog_ms <= kCurrentWithinMs) continue;
    behind.Add(log, "");
    longest_ms = std::max(longest_ms, *log.backlog_ms);
  }
  if (behind.empty()) return;
  advice.push_back({Severity::kWarning, "backlog",
                    fmt::format("Applying the entries of {} is about {} behind. Reads wait for "
                                "that, and the mirror pauses if it grows.",
                                behind.Names(), SpanText(longest_ms)),
                    "If this lasts, give the owners more cores, memory or disk speed."});
}

void AdviseOnStalls(const Report& report, AdviceList& advice) {
  const bool disks_are_full = !NodesWhere(report, &NodeReport::full).empty();
  LogGroup stalled;
  int64_t longest_ms = 0;
  bool all_lack_room = true;
  for (const LogReport& log : report.logs) {
    if (log.stalled_ms.value_or(0) == 0) continue;
    // Behind a commit that does not end, all earlier entries would be applied by now.
    const bool awaits_flush = disks_are_full && log.applied < log.last;
    const bool lacks_room = !log.problem && (report.storage.exhausted || awaits_flush);
    all_lack_room &= lacks_room;
    const std::string reason = lacks_room ? "the disks are too full"
                                          : fmt::format("a commit on {} does not end", *log.owner);
    stalled.Add(log, log.problem.value_or(reason));
    longest_ms = std::max(longest_ms, *log.stalled_ms);
  }
  if (stalled.empty()) return;
  advice.push_back(
      {Severity::kCritical, "stalled",
       fmt::format("Nothing could be written to {} for up to {}: {}.", stalled.Names(),
                   SpanText(longest_ms), stalled.Reason()),
       all_lack_room ? fmt::format("{}. They may need twice their size for a while.", kAddSpace)
                     : "Mend the nodes and disks that are named here. If none is, read the owner's "
                       "log; restarting it moves its logs to other nodes."});
}

// A standby keeps its peers, so after a switchover and back it also ships to where its entries come
// from. That cluster lacks nothing, and whether it is alive is for AdviseOnSource to say.
bool IsUpstream(const Report& report, const std::string& peer) {
  return report.source && (report.source->name == peer || report.leader == peer);
}

void AdviseOnLaggingPeer(const Report& report, const std::string& name, const LogGroup& stuck,
                         AdviceList& advice) {
  const PeerReport& peer = report.peers.at(name);
  std::string problem = fmt::format(
      "{} is {} behind", name,
      peer.lag.logs_behind > 0 ? SpanText(*peer.lag.worst_known_ms) : "an unknown time");
  if (!stuck.empty()) problem += fmt::format(" on {}: {}", stuck.Names(), stuck.Reason());
  problem += ". The log that it lacks is kept, and takes disk space here.";

  const bool limited =
      peer.limit_bytes_per_second && peer.bytes_per_second > 0.9 * *peer.limit_bytes_per_second;
  const std::string_view action =
      limited ? "Shipping is at its rate limit. Raise it with `harbor peer set`."
              : "Check the link, and `harbor status` there. If that cluster is gone for good, "
                "`harbor peer remove` frees the space.";
  advice.push_back({SeverityOf(peer.lag), "lag", problem, std::string(action)});
}

void AdviseOnPeer(const Report& report, const std::string& name, AdviceList& advice) {
  const PeerReport& peer = report.peers.at(name);
  std::map<Obstacle, LogGroup> by_obstacle;
  for (const LogReport& log : report.logs) {
    const LogPeerReport& shipping = log.peers.at(name);
    const Obstacle kind =
        shipping.obstacle == Obstacle::kTooNarrow ? Obstacle::kNeedsSeed : shipping.obstacle;
    if (shipping.problem) by_obstacle[kind].Add(log, *shipping.problem);
  }
  const LogGroup& forked = by_obstacle[Obstacle::kFork];
  const LogGroup& unseeded = by_obstacle[Obstacle::kNeedsSeed];
  const LogGroup& stuck = by_obstacle[Obstacle::kOther];
  if (!forked.empty()) {
    advice.push_back({Severity::kCritical, "fork",
                      fmt::format("{} refuses {}: {}.", name, forked.Names(), forked.Reason()),
                      "Run `harbor rejoin` on the cluster that is to be the standby. It exports "
                      "the writes that it drops."});
  } else if (const LogGroup& strange = by_obstacle[Obstacle::kStranger]; !strange.empty()) {
    advice.push_back({Severity::kCritical, "stranger",
                      fmt::format("Nothing is shipped to {}: {}.", name, strange.Reason()),
                      "If it was rebuilt, run `harbor peer add` for it again. Otherwise find out "
                      "where its addresses lead."});
  } else if (!unseeded.empty()) {
    advice.push_back({peer.lag.current ? Severity::kNote : Severity::kCritical, "seed",
                      fmt::format("{}, {}: {}.", name, unseeded.Names(), unseeded.Reason()),
                      "Run `harbor rejoin --reseed` on that cluster."});
  } else if (const LogGroup& lower = by_obstacle[Obstacle::kLowerLevel]; !lower.empty()) {
    advice.push_back({peer.lag.current ? Severity::kNote : Severity::kCritical, "level",
                      fmt::format("Shipping waits: {}.", lower.Reason()),
                      "The log is kept for it until then."});
  } else if (peer.paused) {
    advice.push_back({Severity::kWarning, "paused",
                      fmt::format("Shipping to {} is paused, so the log cannot be trimmed.", name),
                      "Run `harbor peer resume`, or `harbor peer remove` to free the space."});
  } else if (peer.lag.logs_seeding > 0) {
    advice.push_back({Severity::kNote, "seeding",
                      fmt::format("{} is being seeded, with {} to go.", name,
                                  CountText(peer.lag.logs_seeding, "log", "logs")),
                      "It cannot be promoted until that is done."});
  } else if (IsUpstream(report, name)) {
    return;
  } else if (peer.lag.logs_behind > 0 || (!peer.lag.current && !stuck.empty())) {
    AdviseOnLaggingPeer(report, name, stuck, advice);
  } else if (!stuck.empty()) {
    advice.push_back({Severity::kNote, "peer",
                      fmt::format("Shipping {} to {}: {}.", stuck.Names(), name, stuck.Reason()),
                      "That peer is current for now."});
  }
}

bool CannotStore(const AdviceList& advice) {
  return std::ranges::any_of(advice, [](const Advice& one) {
    return one.topic == "too-few-nodes" || one.topic == "disk-full" || one.topic == "log" ||
           one.topic == "stalled" || one.topic == "backlog" || one.topic == "unreadable" ||
           one.topic == "lost";
  });
}

void AdviseOnSource(const Report& report, AdviceList& advice) {
  const SourceReport& source = *report.source;
  const bool any_open = std::ranges::any_of(report.logs, &LogReport::open);
  const std::string name = source.name.value_or("The source");
  if (report.role.Is<roles::Restoring>()) {
    advice.push_back({Severity::kNote, "restoring",
                      "This cluster is being restored from a backup, and serves nothing yet.",
                      "If `harbor backup restore` has stopped, run it again."});
  } else if (source.lag.logs_seeding > 0) {
    advice.push_back({Severity::kNote, "seeding",
                      fmt::format("This standby is being seeded, with {} to go.",
                                  CountText(source.lag.logs_seeding, "log", "logs")),
                      "It cannot be promoted until that is done."});
  } else if (source.lag.logs_behind > 0 && CannotStore(advice)) {
    // The source may be well, so this must not read as a reason to promote.
    advice.push_back({SeverityOf(source.lag), "lag",
                      fmt::format("This copy is {} behind.", SpanText(*source.lag.worst_known_ms)),
                      "It cannot catch up until this cluster can store entries again."});
  } else if (source.lag.logs_behind > 0 && source.bytes_per_second > 0) {
    advice.push_back(
        {SeverityOf(source.lag), "lag",
         fmt::format("{} is shipping, but this copy is {} behind.", name,
                     SpanText(*source.lag.worst_known_ms)),
         "If that does not shrink, run `harbor status` there. If that cluster has lost "
         "data, this copy may be the one to promote. Otherwise compare both sites' clocks."});
  } else if (source.lag.logs_behind > 0) {
    advice.push_back({SeverityOf(source.lag), "source",
                      fmt::format("{} is silent, and this copy is {} behind.", name,
                                  SpanText(*source.lag.worst_known_ms)),
                      "Check the link and the primary. If the primary is lost, `harbor promote "
                      "--dry-run` shows what this copy holds."});
  } else if (!source.name && any_open) {
    advice.push_back(
        {Severity::kWarning, "source", "No cluster is known to ship to this standby.",
         "Check the link and the primary, or run `harbor peer add` there. If this cluster "
         "was rebuilt and holds no data, promote the one that does."});
  }
}

void AdviseOnNodes(const Report& report, AdviceList& advice) {
  if (!report.etcd_answers) {
    advice.push_back({Severity::kCritical, "etcd",
                      "etcd does not answer. Running logs go on, but none can change its owner.",
                      "Start etcd. If its data is lost, run `harbor recover`."});
  }
  if (report.etcd_is_old) {
    advice.push_back({Severity::kCritical, "etcd-old",
                      "etcd is older than the nodes, as after a restore. Logs may be closed, and "
                      "this cluster cannot change its role or its peers.",
                      "Run `harbor recover --force`."});
  }
  std::set<std::string> machines;
  const auto up = NodesWhere(report, [&](auto& node) {
    return node.state == NodeState::kUp && IsFirstOfItsMachine(node, machines);
  });
  const auto away = NodesWhere(report, [](auto& node) { return node.state != NodeState::kUp; });
  if (up.size() < report.code.width()) {
    advice.push_back(
        {Severity::kCritical, "too-few-nodes",
         fmt::format("Storing a stripe takes {} {}, and {} up.", report.code.width(),
                     machines.empty() ? "nodes" : "machines", CountText(up.size(), "is", "are")),
         "Start or add nodes. Nothing new is stored until then."});
  }
  if (away.empty()) return;
  const std::string_view action =
      report.stripes.unreadable > 0u || !report.etcd_answers
          ? "Start what is down."
          : "Start what is down. If a disk is gone for good, `harbor nodes evict` rebuilds it now "
            "instead of after the repair delay.";
  advice.push_back({Severity::kWarning, "nodes",
                    fmt::format("{} not up: {}.", CountText(away.size(), "node is", "nodes are"),
                                ListText(away)),
                    std::string(action)});
}

void AdviseOnPowerCuts(const Report& report, AdviceList& advice) {
  std::set<std::string> machines;
  std::vector<std::string> domains;
  for (const NodeReport& node : report.nodes) {
    if (node.duty == Duty::kServing && IsFirstOfItsMachine(node, machines)) {
      domains.push_back(node.domain);
    }
  }
  if (auto note = AdviceOnPowerCuts(report.code, domains)) advice.push_back(std::move(*note));
}

void AdviseOnStripes(const Report& report, AdviceList& advice) {
  const StripeReport& stripes = report.stripes;
  if (stripes.unreadable > 0u) {
    advice.push_back({Severity::kCritical, "unreadable",
                      fmt::format("{} too few blocks in reach to be read.",
                                  CountText(*stripes.unreadable, "stripe has", "stripes have")),
                      "Bring back the nodes that are down, with their disks. Do not evict them "
                      "unless those are gone for good."});
  }
  if (const auto last = stripes.by_blocks_remaining.find(report.code.k);
      last != stripes.by_blocks_remaining.end()) {
    advice.push_back(
        {Severity::kCritical, "no-margin",
         fmt::format("{} cannot lose another block.", CountText(last->second, "stripe", "stripes")),
         "Stop no more nodes. Repair takes these first."});
  }
}

void AdviseOnDisks(const Report& report, AdviceList& advice) {
  const auto full = NodesWhere(report, &NodeReport::full);
  // On full disks, logs take checkpoints by themselves.
  std::string action = full.empty() ? "Add nodes or disk space, or run `harbor checkpoint`."
                                    : fmt::format(
                                          "{}. Adding nodes helps too, and so does deleting keys "
                                          "while compactions still fit.",
                                          kAddSpace);
  for (const auto& [name, peer] : report.peers) {
    if (peer.lag.current || IsUpstream(report, name)) continue;
    action = fmt::format(
        "The log is kept until {} has it. Let it catch up, add space, or as a last "
        "resort run `harbor peer remove`.",
        name);
  }
  const HistoryReport& history = report.history;
  if (history.floor_ms > 0) {
    action += fmt::format(" History keeps {} even so, until `harbor history set` lowers its floor.",
                          SpanText(history.floor_ms));
  } else if (full.empty() && history.disk_bytes > 0u) {
    action += fmt::format(" History's {} gives way first.", SizeText(*history.disk_bytes));
  }
  if (history.giving_way && full.empty()) {
    advice.push_back({Severity::kNote, "history",
                      "Disks are filling, so the oldest history is giving way.",
                      "Add nodes or disk space to keep all of it."});
  }
  const std::optional<int64_t> seconds = report.storage.seconds_until_full;
  if (!full.empty()) {
    advice.push_back({Severity::kCritical, "disk-full",
                      fmt::format("{} full: {}.", CountText(full.size(), "disk is", "disks are"),
                                  ListText(full)),
                      action});
  } else if (seconds && *seconds < kDiskWarningSeconds) {
    advice.push_back({*seconds < kDiskCriticalSeconds ? Severity::kCritical : Severity::kWarning,
                      "disk-filling",
                      fmt::format("At this rate the disk of {} is full in {}.",
                                  *report.storage.first_to_fill, SpanText(*seconds * 1000)),
                      action});
  }
}

void AdviseOnSlowDisks(const Report& report, AdviceList& advice) {
  const auto slow = NodesWhere(report, &NodeReport::slow);
  if (slow.empty()) return;
  advice.push_back(
      {Severity::kWarning, "disk-slow",
       fmt::format("{} slow: {}.", CountText(slow.size(), "disk is", "disks are"), ListText(slow)),
       "Logs and new data go to other nodes if there are enough, until the disk recovers. If it "
       "does not, "
       "run `harbor nodes drain` and replace it."});
}

void AdviseOnSlowNodes(const Report& report, AdviceList& advice) {
  std::vector<std::string> slow;
  for (const NodeReport& node : report.nodes) {
    if (node.shunned && !node.slow)
      slow.push_back(fmt::format("{} ({})", node.name, *node.shunned));
  }
  if (slow.empty()) return;
  advice.push_back({Severity::kWarning, "node-slow",
                    fmt::format("{} slow, and shunned: {}.",
                                CountText(slow.size(), "node is", "nodes are"), ListText(slow)),
                    "Logs and new data go to other nodes if there are enough, until it recovers. "
                    "Look for other users of its machine or its network."});
}

void AdviseOnUnwritableDisks(const Report& report, AdviceList& advice) {
  const auto unwritable = [](const NodeReport& node) { return node.unwritable == true; };
  const auto names = NodesWhere(report, unwritable);
  if (names.empty()) return;
  advice.push_back(
      {Severity::kCritical, "unwritable",
       fmt::format("{} to write: {} ({}).", CountText(names.size(), "disk fails", "disks fail"),
                   ListText(names), *std::ranges::find_if(report.nodes, unwritable)->problem),
       "New data goes to other nodes if there are enough. Mend the file system and "
       "restart the node, or run `harbor nodes drain` and replace it."});
}

void AdviseOnCertificates(const Report& report, AdviceList& advice) {
  WallMs first_ms = report.time_ms + kCertificateWarningMs;
  std::vector<std::string> names;
  for (const NodeReport& node : report.nodes) {
    const std::optional<WallMs> expiry_ms = node.certificate_expiry_ms;
    if (!expiry_ms || *expiry_ms >= report.time_ms + kCertificateWarningMs) continue;
    names.push_back(node.name);
    first_ms = std::min(first_ms, *expiry_ms);
  }
  if (names.empty()) return;
  const bool urgent = first_ms < report.time_ms + kCertificateCriticalMs;
  advice.push_back({urgent ? Severity::kCritical : Severity::kWarning, "certificate",
                    fmt::format("{} about to expire, the first at {}: {}.",
                                CountText(names.size(), "certificate is", "certificates are"),
                                TimeText(first_ms), ListText(names)),
                    "No connection to such a node can be made after that. Renew them with `harbor "
                    "certs issue`, and those of etcd and the operator too."});
}

}  // namespace

std::vector<Advice> Advise(const Report& report) {
  AdviceList advice;
  AdviseOnFounders(report, advice);
  AdviseOnRole(report, advice);
  advice.splice(advice.end(), AdviseOnWitness(report));
  advice.splice(advice.end(), AdviseOnUsers(report.users));
  advice.splice(advice.end(), AdviseOnContests(report));
  AdviseOnStripes(report, advice);
  AdviseOnNodes(report, advice);
  AdviseOnPowerCuts(report, advice);
  if (report.etcd_answers) advice.splice(advice.end(), AdviseOnEtcd(report.etcd));
  AdviseOnUnwritableDisks(report, advice);
  if (!report.role.Is<roles::Founding>() && report.absent_founders.empty()) {
    AdviseOnLogs(report, advice);
  }
  AdviseOnOtherCopies(report, advice);
  AdviseOnStalls(report, advice);
  if (report.source) AdviseOnBacklog(report, advice);
  for (const auto& [name, peer] : report.peers) {
    AdviseOnPeer(report, name, advice);
  }
  advice.splice(advice.end(), AdviseOnLink(report));
  AdviseOnDisks(report, advice);
  AdviseOnBranches(report, advice);
  AdviseOnSlowDisks(report, advice);
  AdviseOnSlowNodes(report, advice);
  advice.splice(advice.end(), AdviseOnCores(report));
  advice.splice(advice.end(), AdviseOnClocks(report));
  AdviseOnCertificates(report, advice);
  if (report.source) AdviseOnSource(report, advice);
  advice.sort([](const Advice& a, const Advice& b) { return a.severity < b.severity; });
  return {advice.begin(), advice.end()};
}

}  // namespace harbor
