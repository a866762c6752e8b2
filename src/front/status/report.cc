#include "front/status/report.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "cluster/members/placement/giving_way.h"
#include "cluster/members/placement/health.h"
#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/placement/placement.h"
#include "cluster/members/site/founders.h"
#include "cluster/members/site/other_copies.h"
#include "front/status/advice.h"
#include "front/status/cores_report.h"
#include "front/status/fence_report.h"
#include "front/status/user_advice.h"
#include "node/branches/branch_shedding.h"

namespace harbor {
namespace {

// The node that speaks for a log.
struct Holding {
  const NodeReading* node = nullptr;
  const LogStatus* log = nullptr;

  bool open() const { return log != nullptr && log->open; }
};

std::optional<uint64_t> LowerBound(uint64_t count, bool complete) {
  if (count == 0 && !complete) return std::nullopt;
  return count;
}

std::optional<std::string> UnlessEmpty(const std::string& text) {
  if (text.empty()) return std::nullopt;
  return text;
}

template <class T>
void Add(std::optional<T>& sum, T value) {
  sum = sum.value_or(0) + value;
}

// A former owner may not know that it was replaced, so only the highest epoch seen counts.
std::vector<Holding> FindClaims(const Survey& survey, const std::vector<LogId>& logs) {
  std::vector<Holding> claims(logs.size());
  for (const auto& [id, reading] : survey.readings) {
    for (const auto* held :
         {&reading.status.logs, &reading.status.streams, &reading.status.branch_logs}) {
      for (const LogStatus& log : *held) {
        const auto place = std::ranges::lower_bound(logs, log.id);
        if (place == logs.end() || *place != log.id) continue;
        if (log.epoch < survey.view.OwnerOf(log.id).epoch) continue;
        Holding& claim = claims[place - logs.begin()];
        if (claim.log == nullptr || claim.log->epoch < log.epoch) claim = {&reading, &log};
      }
    }
  }
  return claims;
}

bool IsOldCopy(const Branch& branch) {
  return branch.name == kOldCopyBranch && branch.stage == Branch::Stage::kFilling;
}

// Of all whose stripes must be whole before another disk may go. Other branches have nothing that
// their parents lack.
std::vector<Holding> WithOpenBranches(const Survey& survey, std::vector<Holding> claims) {
  Branches open = survey.view.settings.branches;
  std::erase_if(open.all, [](const Branch& one) {
    return one.stage != Branch::Stage::kOpen && !IsOldCopy(one);
  });
  for (const Holding& claim : FindClaims(survey, open.Logs(survey.view.log_count()))) {
    if (claim.log == nullptr || !claim.log->has_lost) claims.push_back(claim);
  }
  return claims;
}

std::map<std::string, std::vector<OpenGaps>> GapsOfBranches(const Survey& survey) {
  const Settings& settings = survey.view.settings;
  std::map<std::string, std::vector<OpenGaps>> gaps;
  for (const Holding& claim : FindClaims(survey, settings.branches.Logs(survey.view.log_count()))) {
    if (claim.log == nullptr || !claim.log->open_gaps) continue;
    const Branch& branch = *settings.branches.Numbered(BranchNumberOf(claim.log->id));
    gaps[branch.name].push_back(*claim.log->open_gaps);
  }
  return gaps;
}

NodeState StateOf(const Survey& survey, NodeId id, const Member& member) {
  if (member.duty == Duty::kEvicted) return NodeState::kEvicted;
  if (survey.readings.contains(id)) return member.up ? NodeState::kUp : NodeState::kSuspect;
  const bool timed_out = survey.failures.at(id).fault() == Fault::kTimeout;
  return member.up && timed_out ? NodeState::kSilent : NodeState::kDown;
}

NodeReport ReportNode(const Survey& survey, NodeId id, const Member& member) {
  NodeReport node{.name = member.name,
                  .domain = member.domain,
                  .state = StateOf(survey, id, member),
                  .duty = member.duty,
                  .full = member.Full(),
                  .slow = member.slow && member.up && member.symptom == Symptom::kDisk,
                  .warming = member.warming && member.up};
  if (!member.machine.empty()) node.machine = member.machine;
  if (member.slow && member.up) node.shunned = NameOf(member.symptom);
  if (!member.up) node.down_for_ms = std::max<int64_t>(0, survey.time_ms - member.since_ms);
  if (survey.failures.contains(id)) node.problem = survey.failures.at(id).what();
  if (!survey.readings.contains(id)) return node;

  const NodeReading& reading = survey.readings.at(id);
  node.clock_ahead_ms = reading.clock_ahead_ms;
  node.peer_ahead_ms = reading.peer_ahead_ms;
  node.logs = reading.status.logs.size();
  node.disk_bytes = reading.status.disk_bytes;
  node.free_bytes = reading.status.free_bytes;
  node.problem = UnlessEmpty(reading.status.disk_problem);
  node.unwritable = node.problem.has_value();
  if (reading.links) node.links = *reading.links;
  if (reading.status.detours) node.detours = *reading.status.detours;
  node.certificate_expiry_ms = reading.certificate_expiry_ms;
  if (reading.fill_rate >= 1) {
    node.seconds_until_full = std::llround(reading.status.free_bytes / *reading.fill_rate);
  }
  return node;
}

std::string WhyUnclaimed(const Survey& survey, LogId log) {
  const Member* owner = survey.view.Find(survey.view.OwnerOf(log).node);
  if (owner == nullptr || survey.readings.contains(owner->id()))
    return "no claim has been made yet";
  return "the last owner does not answer";
}

LogReport ReportLog(const Survey& survey, LogId id, Holding claim) {
  LogReport report{.id = id};
  for (const Peer& peer : survey.view.settings.peers) {
    report.peers[peer.name] = {};
  }
  if (claim.log == nullptr) {
    report.problem = WhyUnclaimed(survey, id);
    return report;
  }
  const LogStatus& log = *claim.log;
  report.owner = claim.node->status.name;
  report.epoch = log.epoch;
  report.problem = UnlessEmpty(log.problem);
  report.has_lost = log.has_lost;
  report.has_lost_keys = log.MayHaveLostKeys();
  if (!log.open) return report;

  report.open = !log.unreadable;
  report.role = log.role;
  report.writable = log.writable;
  report.stalled_ms = log.stalled_ms;
  report.seeding = log.seeding;
  report.first = log.first;
  report.last = log.last;
  report.applied = log.applied;
  if (log.last_time_ms != 0) report.last_time_ms = log.last_time_ms;
  report.open_gaps = log.open_gaps;
  report.log_bytes = log.log_bytes;
  report.source = UnlessEmpty(log.source);
  if (log.prefixes) report.prefixes = *log.prefixes;
  if (report.open) report.staleness_ms = log.staleness_ms;
  if (report.open) report.backlog_ms = log.backlog_ms;
  for (const auto& [name, peer] : log.peers) {
    report.peers[name] = {peer.watermark, peer.lag_ms,     peer.seeding, UnlessEmpty(peer.problem),
                          peer.obstacle,  peer.catching_up};
  }
  return report;
}

// A relay does not know where a log ends, so its word never makes the log current.
void AddRelayedWatermarks(const Survey& survey, std::vector<LogReport>& logs) {
  for (const auto& [id, reading] : survey.readings) {
    if (!reading.status.relayed) continue;
    for (const RelayedWatermark& relayed : *reading.status.relayed) {
      if (Raw(relayed.log) >= logs.size()) continue;
      auto& peers = logs[Raw(relayed.log)].peers;
      const auto found = peers.find(relayed.peer);
      if (found == peers.end()) continue;
      LogPeerReport& peer = found->second;
      if (peer.watermark || peer.problem || peer.seeding == true) continue;
      if (peer.relayed_watermark > relayed.position) continue;
      peer.relayed_watermark = relayed.position;
      peer.relayed_lag_ms = relayed.lag_at_most_ms;
    }
  }
}

std::optional<int64_t> LagAtMost(const std::vector<LogReport>& logs, const std::string& peer) {
  int64_t most_ms = 0;
  for (const LogReport& log : logs) {
    const LogPeerReport& shipped = log.peers.at(peer);
    const std::optional<int64_t> ms = shipped.watermark ? shipped.lag_ms : shipped.relayed_lag_ms;
    if (!ms) return std::nullopt;
    most_ms = std::max(most_ms, *ms);
  }
  return most_ms;
}

struct LogLag {
  std::optional<int64_t> ms;
  bool seeding = false;
};

Lag SumUpLag(const std::vector<LogReport>& logs, std::function<LogLag(const LogReport&)> lag_of) {
  Lag lag;
  for (const LogReport& log : logs) {
    const LogLag one = lag_of(log);
    lag.logs_seeding += one.seeding;
    lag.logs_unknown += !one.ms;
    lag.logs_behind += one.ms > kCurrentWithinMs;
    if (one.ms > lag.worst_known_ms) {
      lag.worst_known_ms = one.ms;
      lag.worst_log = log.id;
    }
  }
  if (lag.logs_unknown == 0) lag.worst_ms = lag.worst_known_ms;
  lag.current = lag.logs_seeding + lag.logs_unknown + lag.logs_behind == 0;
  return lag;
}

std::optional<double> SumRate(const Survey& survey, std::function<double(const Rates&)> rate_of) {
  std::optional<double> sum;
  for (const auto& [id, reading] : survey.readings) {
    if (reading.rates) Add(sum, std::round(rate_of(*reading.rates)));
  }
  return sum;
}

PeerReport ReportPeer(const Survey& survey, const Report& report, const Peer& peer) {
  PeerReport result{.paused = peer.paused, .filter = peer.filter};
  result.lag = SumUpLag(report.logs, [&](const LogReport& log) {
    const LogPeerReport& shipped = log.peers.at(peer.name);
    // With no watermark nothing says that the peer holds anything, whatever the lag is.
    const bool proven = shipped.watermark || shipped.lag_ms > kCurrentWithinMs;
    return LogLag{proven ? shipped.lag_ms : std::nullopt, shipped.seeding == true};
  });
  if (!result.lag.worst_ms) result.lag_at_most_ms = LagAtMost(report.logs, peer.name);
  // It lacks some keys altogether, however recent the others are.
  result.too_narrow = std::ranges::any_of(report.logs, [&](const LogReport& log) {
    return log.peers.at(peer.name).obstacle == Obstacle::kTooNarrow;
  });
  result.lag.current &= !result.too_narrow;
  result.lag.current &= std::ranges::none_of(
      report.logs, [&](const LogReport& log) { return log.peers.at(peer.name).catching_up; });
  result.entries_behind = 0;
  for (const LogReport& log : report.logs) {
    const std::optional<Position> watermark = log.peers.at(peer.name).watermark;
    if (!watermark) {
      result.entries_behind.reset();
      break;
    }
    *result.entries_behind += *log.last - std::min(*log.last, *watermark);
  }
  result.bytes_per_second = SumRate(survey, [&](const Rates& rates) {
    return rates.bytes_sent.contains(peer.name) ? rates.bytes_sent.at(peer.name) : 0;
  });
  if (peer.bytes_per_second != 0) {
    const auto shippers = std::ranges::count_if(report.nodes, [](auto& n) { return n.logs > 0u; });
    result.limit_bytes_per_second = peer.bytes_per_second * shippers;
  }
  return result;
}

SourceReport ReportSource(const Survey& survey, const Report& report) {
  SourceReport source;
  source.lag = SumUpLag(report.logs, [](const LogReport& log) {
    return LogLag{log.staleness_ms, log.seeding == true};
  });
  for (const LogReport& log : report.logs) {
    if (log.source) source.name = log.source;
    if (!log.prefixes.empty()) source.filter = {log.prefixes};
  }
  if (std::ranges::all_of(report.logs, &LogReport::open)) {
    for (const LogReport& log : report.logs) {
      source.backlog_ms = std::max(source.backlog_ms, log.backlog_ms);
    }
  }
  source.bytes_per_second = SumRate(survey, &Rates::bytes_received);
  return source;
}

std::optional<WallMs> CompleteThrough(const std::vector<LogReport>& logs) {
  std::optional<WallMs> least;
  for (const LogReport& log : logs) {
    if (!log.last_time_ms || log.seeding == true) return std::nullopt;
    least = std::min(least.value_or(*log.last_time_ms), *log.last_time_ms);
  }
  return least;
}

// Owners learn from etcd that a holder is down. One that is only late may be busy.
bool OwnersMayMissALoss(const Survey& survey) {
  return std::ranges::any_of(survey.failures, [&](const auto& failure) {
    return survey.view.members.at(failure.first).Alive() &&
           (!survey.etcd_answers || failure.second.fault() != Fault::kTimeout);
  });
}

StripeReport ReportStripes(const Survey& survey, const std::vector<Holding>& claims) {
  const Code code = survey.view.settings.code;
  const bool all_doubtful = OwnersMayMissALoss(survey);
  const uint64_t processes = DigestOfProcesses(survey.view);
  StripeReport stripes;
  uint64_t healthy = 0;
  uint64_t degraded = 0;
  uint64_t unreadable = 0;
  for (const Holding& claim : claims) {
    // An owner surveys a node again only once it has heard of the restart.
    const bool doubtful = all_doubtful || (claim.node != nullptr &&
                                           claim.node->processes.value_or(processes) != processes);
    stripes.logs_unsurveyed += doubtful || !claim.open() || !claim.log->health.surveyed;
    if (claim.log == nullptr) continue;
    for (const auto& [blocks, count] : StripesByBlocksRemaining(code, *claim.log)) {
      if (doubtful && blocks == code.width()) continue;
      stripes.by_blocks_remaining[blocks] += count;
      (blocks == code.width() ? healthy : degraded) += count;
      if (blocks < code.k) unreadable += count;
    }
  }
  const bool complete = stripes.logs_unsurveyed == 0;
  stripes.healthy = LowerBound(healthy, complete);
  stripes.degraded = LowerBound(degraded, complete);
  stripes.unreadable = LowerBound(unreadable, complete);
  return stripes;
}

// The size of the rebuild in hand: the nodes still at work, and those that finished meanwhile.
uint64_t RebuildSize(const Survey& survey) {
  constexpr WallMs kSampleSlackMs = 2500;
  WallMs began_ms = std::numeric_limits<WallMs>::max();
  for (const auto& [id, reading] : survey.readings) {
    const bool working = reading.rebuild.last_seen_ms + kSampleSlackMs >= reading.time_ms;
    if (working) began_ms = std::min(began_ms, reading.rebuild.began_ms);
  }
  uint64_t bytes = 0;
  for (const auto& [id, reading] : survey.readings) {
    if (reading.rebuild.last_seen_ms >= began_ms) bytes += reading.rebuild.bytes;
  }
  return bytes;
}

RepairReport ReportRepair(const Survey& survey, const std::vector<Holding>& claims, bool surveyed) {
  RepairReport repair;
  for (const auto& [id, reading] : survey.readings) {
    Add(repair.bytes_read, reading.status.repair.bytes_read);
    Add(repair.bytes_rebuilt, reading.status.repair.bytes_rebuilt);
  }
  uint64_t left = 0;
  uint64_t waiting = 0;
  for (const Holding& claim : claims) {
    if (!claim.open()) continue;
    left += claim.log->health.bytes_to_rebuild;
    waiting += claim.log->health.bytes_waiting;
  }
  repair.bytes_left = LowerBound(left, surveyed);
  repair.bytes_waiting = LowerBound(waiting, surveyed);
  repair.bytes_per_second = SumRate(survey, &Rates::bytes_rebuilt);
  if (repair.bytes_left == 0u) repair.seconds_left = 0;
  if (left == 0) return repair;
  repair.progress = 1 - static_cast<double>(left) / std::max(left, RebuildSize(survey));
  if (left > waiting && repair.bytes_per_second > 0) {
    repair.seconds_left = std::ceil((left - waiting) / *repair.bytes_per_second);
  }
  return repair;
}

StorageReport ReportStorage(const std::vector<NodeReport>& nodes,
                            const std::vector<Holding>& claims) {
  StorageReport storage;
  uint64_t data_bytes = 0;
  uint64_t log_bytes = 0;
  for (const Holding& claim : claims) {
    if (!claim.open()) continue;
    data_bytes += claim.log->DataBytes();
    log_bytes += claim.log->log_bytes;
  }
  const bool complete = std::ranges::all_of(claims, &Holding::open);
  storage.data_bytes = LowerBound(data_bytes, complete);
  storage.log_bytes = LowerBound(log_bytes, complete);
  for (const NodeReport& node : nodes) {
    if (!node.disk_bytes) continue;
    Add(storage.disk_bytes, *node.disk_bytes);
    Add(storage.free_bytes, *node.free_bytes);
    if (!node.seconds_until_full) continue;
    if (!storage.first_to_fill || node.seconds_until_full < storage.seconds_until_full) {
      storage.first_to_fill = node.name;
      storage.seconds_until_full = node.seconds_until_full;
    }
  }
  return storage;
}

std::optional<BackupReport> ReportBackup(const Survey& survey, std::span<const Holding> logs) {
  const auto reached = [](const Holding& claim) {
    return claim.log != nullptr ? claim.log->past.backup_ms : std::nullopt;
  };
  if (logs.empty() || !reached(*std::ranges::max_element(logs, {}, reached))) return std::nullopt;
  const WallMs time_ms = reached(*std::ranges::min_element(logs, {}, reached)).value_or(0);
  if (time_ms == 0) return BackupReport{};
  return BackupReport{time_ms, std::max<int64_t>(survey.time_ms - time_ms, 0)};
}

HistoryReport ReportHistory(const Survey& survey, std::span<const Holding> logs) {
  const auto [keep_ms, floor_ms] = survey.view.settings.KeptHistory();
  HistoryReport history{keep_ms, floor_ms};
  PastUsage all;
  for (const Holding& claim : logs) {
    if (!claim.open()) continue;
    all.bytes += claim.log->past.bytes;
    all.disk_bytes += claim.log->past.disk_bytes;
    all.since_ms = std::max(all.since_ms, claim.log->past.since_ms);
  }
  const bool complete = std::ranges::all_of(logs, &Holding::open);
  history.bytes = LowerBound(all.bytes, complete);
  history.disk_bytes = LowerBound(all.disk_bytes, complete);
  const auto has_past = [](const Holding& claim) { return claim.log->past.since_ms.has_value(); };
  if (complete && all.since_ms && std::ranges::all_of(logs, has_past)) {
    history.since_ms = all.since_ms;
    // A standby's entries have its source's dates, which may differ from its own.
    const auto reach = [&survey](const Holding& claim) {
      const LogStatus& log = *claim.log;
      const WallMs now_ms =
          log.staleness_ms ? log.last_time_ms + *log.staleness_ms : survey.time_ms;
      return now_ms - log.past.since_ms.value_or(now_ms);
    };
    history.reach_ms = std::max<int64_t>(reach(std::ranges::min(logs, {}, reach)), 0);
  }
  history.giving_way = keep_ms > floor_ms && MustGiveWay(survey.view, GiveWay::kOldestHistory);
  return history;
}

bool IsCurrent(const Report& report) {
  if (report.stripes.unreadable > 0u) return false;
  if (report.source) {
    // Reads and a promotion need the streams too.
    if (!std::ranges::all_of(report.streams, &LogReport::open)) return false;
    return report.source->lag.current && report.source->backlog_ms <= kCurrentWithinMs;
  }
  const auto current = [](const auto& peer) { return peer.second.lag.current; };
  return report.role == Role::kPrimary && !report.peers.empty() &&
         std::ranges::all_of(report.peers, current);
}

// A takeover that needs a landing stream waits for whatever that does.
void PassOnStreamProblems(const std::vector<Holding>& claims, Report& report) {
  for (LogReport& log : report.logs) {
    const LogStatus* held = claims[Raw(log.id)].log;
    if (held == nullptr || held->open || held->has_lost || !held->awaited.empty()) continue;
    for (const LogReport& stream : report.streams) {
      if (stream.owner && !stream.open && stream.problem) log.problem = stream.problem;
    }
  }
}

}  // namespace

std::map<size_t, uint64_t> StripesByBlocksRemaining(Code code, const LogStatus& log) {
  std::map<size_t, uint64_t> stripes;
  if (!log.open) return stripes;
  const std::vector<uint64_t>& by_lost = log.health.stripes_by_lost;
  for (size_t lost = log.health.surveyed ? 0 : 1; lost < by_lost.size(); ++lost) {
    if (by_lost[lost] > 0) stripes[code.width() - std::min(lost, code.width())] += by_lost[lost];
  }
  return stripes;
}

Report BuildReport(const Survey& survey) {
  const Settings& settings = survey.view.settings;
  const std::vector<LogId> logs = LogsAndStreams(survey.view);
  const std::vector<Holding> claims = FindClaims(survey, logs);
  Report report{.cluster = settings.name,
                .role = settings.role,
                .code = settings.code,
                .time_ms = survey.time_ms,
                .etcd_answers = survey.etcd_answers,
                .etcd_is_old = survey.etcd_is_old,
                .etcd = survey.etcd};
  report.absent_founders = AbsentFounders(survey.view, survey.listed);
  report.other_copies = DescribeOtherCopies(settings);
  if (!settings.leader.empty()) report.leader = settings.leader;
  if (settings.TakesWrites()) report.leader = settings.name;

  for (const auto& [id, member] : survey.view.members) {
    report.nodes.push_back(ReportNode(survey, id, member));
  }
  std::ranges::sort(report.nodes, [](const NodeReport& a, const NodeReport& b) {
    return strverscmp(a.name.c_str(), b.name.c_str()) < 0;
  });
  for (size_t i = 0; i < logs.size(); ++i) {
    (IsLandingStream(logs[i]) ? report.streams : report.logs)
        .push_back(ReportLog(survey, logs[i], claims[i]));
  }
  if (!settings.TakesWrites()) PassOnStreamProblems(claims, report);
  if (settings.TakesWrites()) AddRelayedWatermarks(survey, report.logs);
  for (const Peer& peer : settings.peers) {
    report.peers[peer.name] = ReportPeer(survey, report, peer);
  }
  if (report.role == Role::kStandby) report.source = ReportSource(survey, report);
  for (const Holding& claim : claims) {
    if (!report.source || !claim.open() || !claim.log->may_lack) continue;
    report.source->may_lack = *claim.log->may_lack;
    break;
  }

  report.witness = ReportWitness(survey);
  report.contested_users = ContestedUsers(survey.view.settings);
  report.unaware_heir = UnawareHeirOf(survey.view.settings);
  for (const auto& [id, reading] : survey.readings) {
    if (reading.status.users) report.users = *reading.status.users;
  }
  report.complete_through_ms = CompleteThrough(report.logs);
  report.entries_per_second = SumRate(survey, &Rates::entries);
  report.cores = ReportCores(survey.view);
  report.stripes = ReportStripes(survey, claims);
  report.current = IsCurrent(report) && !report.etcd_is_old;
  if (report.source) report.source->lag.current = report.current;
  // Only now, since no branch makes the mirror less current.
  const std::vector<Holding> protected_logs = WithOpenBranches(survey, claims);
  report.stripes = ReportStripes(survey, protected_logs);
  report.repair = ReportRepair(survey, protected_logs, report.stripes.logs_unsurveyed == 0);
  for (const Branch& branch : settings.branches.all) {
    if (!IsOldCopy(branch)) report.branches.push_back(branch.name);
  }
  report.keeps_old_copy = std::ranges::any_of(settings.branches.all, IsOldCopy);
  report.branches_lack_space = MustGiveWay(survey.view, GiveWay::kBranchGrowth);
  report.branch_gaps = GapsOfBranches(survey);
  report.backup = ReportBackup(survey, std::span(claims).first(survey.view.log_count()));
  report.history = ReportHistory(survey, std::span(claims).first(survey.view.log_count()));
  report.storage = ReportStorage(report.nodes, claims);
  report.storage.exhausted = !HasRoomForDeletes(survey.view);
  report.advice = Advise(report);
  return report;
}

}  // namespace harbor
