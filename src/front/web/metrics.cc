#include "front/web/metrics.h"

#include <prometheus/text_serializer.h>

#include <algorithm>
#include <span>

#include "cluster/members/placement/giving_way.h"
#include "cluster/members/placement/health.h"
#include "core/runtime/call_counts.h"
#include "core/runtime/stages.h"
#include "front/status/report.h"

namespace harbor {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricType;
using Labels = std::vector<ClientMetric::Label>;

double Seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

std::optional<double> Seconds(std::optional<int64_t> ms) {
  return ms ? std::optional(*ms / 1000.0) : std::nullopt;
}

// Adds series that share some labels to a list of families.
class Series {
 public:
  Series(std::vector<prometheus::MetricFamily>& families, Labels labels)
      : families_(families), labels_(std::move(labels)) {}

  Series With(std::string name, std::string_view value) const {
    Labels labels = labels_;
    labels.push_back({std::move(name), std::string(value)});
    return {families_, std::move(labels)};
  }

  void Gauge(const char* name, std::optional<double> value, const char* help) const {
    if (value) Add(name, help, MetricType::Gauge).gauge.value = *value;
  }

  void Counter(const char* name, double value, const char* help) const {
    Add(name, help, MetricType::Counter).counter.value = value;
  }

  // `counts` has one more than `bounds`, for all above them.
  void Histogram(const char* name, std::span<const Duration> bounds,
                 std::span<const uint64_t> counts, Duration sum, const char* help) const {
    auto& histogram = Add(name, help, MetricType::Histogram).histogram;
    for (size_t i = 0; i < counts.size(); ++i) {
      histogram.sample_count += counts[i];
      histogram.bucket.push_back(
          {histogram.sample_count,
           i < bounds.size() ? Seconds(bounds[i]) : std::numeric_limits<double>::infinity()});
    }
    histogram.sample_sum = Seconds(sum);
  }

 private:
  ClientMetric& Add(const char* name, const char* help, MetricType type) const {
    auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
    if (family == families_.end()) family = families_.insert(family, {name, help, type, {}});
    return family->metric.emplace_back(ClientMetric{.label = labels_});
  }

  std::vector<prometheus::MetricFamily>& families_;
  Labels labels_;
};

void AddCluster(const Series& node, const View& view) {
  const Settings& settings = view.settings;
  node.With("version", HARBOR_VERSION).Gauge("harbor_build_info", 1, "Always 1.");
  node.Gauge("harbor_cluster_primary", settings.TakesWrites(),
             "Whether the cluster is the primary.");
  node.Gauge("harbor_cluster_deposed", settings.role == Role::kDeposed,
             "Whether the cluster was the primary and has been replaced.");
  node.Gauge("harbor_cluster_short_of_room", MustGiveWay(view, GiveWay::kOldestHistory),
             "Whether so little disk space is left that history gives way.");
  node.Gauge("harbor_cluster_witness", settings.witness.has_value(),
             "Whether the cluster has a witness.");
  node.Gauge(
      "harbor_cluster_automatic",
      settings.witness && settings.witness->failover.mode == FailoverPolicy::Mode::kAutomatic,
      "Whether the heir is to promote itself after a disaster.");
  node.Gauge("harbor_cluster_logs", view.log_count(), "Logs in the cluster.");
  node.Gauge("harbor_cluster_data_blocks", settings.code.k, "Blocks needed to read a stripe.");
  node.Gauge("harbor_cluster_parity_blocks", settings.code.m, "Blocks that a stripe may lose.");
  const auto down = std::ranges::count_if(view.members, [](const auto& member) {
    return !member.second.up && member.second.duty != Duty::kEvicted;
  });
  node.Gauge("harbor_cluster_nodes_down", down, "Members marked down, as this node sees it.");
}

void AddNode(const Series& node, const NodeFigures& figures) {
  const NodeStatus& status = figures.reading.status;
  const Member* self = figures.view.Find(NodeIdOf(status.name));
  node.Gauge("harbor_disk_used_bytes", status.disk_bytes, "Disk space taken by blocks.");
  node.Gauge("harbor_disk_free_bytes", status.free_bytes, "Disk space left for blocks.");
  node.Gauge("harbor_disk_full", self != nullptr && self->Full(),
             "Whether only the reserve is left.");
  const FenceStatus fence = status.fence.value_or(FenceStatus{});
  node.Gauge("harbor_lease_lapsed", fence.lacks_lease,
             "Whether this node refuses commands for want of a lease.");
  node.Gauge("harbor_alone_seconds", Seconds(fence.alone_ms).value_or(0),
             "For how long a peer may have lacked the writes of users that were answered alone.");
  node.Gauge("harbor_fence_ready", fence.obstacle == "",
             "Whether this node is in charge, and finds that a promotion would fence the primary.");
  node.Gauge("harbor_failover_ready", fence.failover_obstacle == "",
             "Whether this node is in charge, and finds that a disaster would promote the heir.");
  node.Counter("harbor_failovers_reported_total", fence.failovers_reported,
               "Times that this node would have promoted its cluster, but only reported that.");
  const auto shunned_for = [self](Symptom symptom) {
    return self != nullptr && self->slow && self->symptom == symptom;
  };
  for (const Symptom symptom : {Symptom::kCpu, Symptom::kDisk, Symptom::kNetwork}) {
    node.With("reason", std::string(NameOf(symptom)))
        .Gauge("harbor_node_shunned", shunned_for(symptom),
               "Whether logs and new data avoid this node, since that part of it is slow.");
  }
  node.Gauge("harbor_disk_slow", shunned_for(Symptom::kDisk),
             "Whether new data avoids this disk, since it kept commits waiting.");
  node.Gauge("harbor_disk_unwritable", !status.disk_problem.empty(),
             "Whether a write to this disk has lately failed, or hangs.");
  node.Gauge("harbor_link_detours", status.detours ? status.detours->size() : 0,
             "Peers, and nodes of peers, that this node reaches only through another node.");
  node.Gauge("harbor_certificate_expiry_timestamp_seconds",
             Seconds(figures.reading.certificate_expiry_ms),
             "When this node's certificate expires.");
  node.Counter("harbor_repair_read_bytes_total", status.repair.bytes_read,
               "Bytes read here for rebuilds.");
  node.Counter("harbor_repair_rebuilt_bytes_total", status.repair.bytes_rebuilt, "Bytes rebuilt.");
  node.Counter("harbor_entries_total", figures.totals.entries,
               "Entries committed to this node's logs.");
  node.Counter("harbor_link_received_bytes_total", figures.totals.bytes_received,
               "Batch bytes taken from other clusters.");
  // Totals are sampled once a second, but a peer's series exists from the start.
  auto bytes_sent = figures.totals.bytes_sent;
  for (const Peer& peer : figures.view.settings.peers) {
    bytes_sent.try_emplace(peer.name, 0);
  }
  for (const auto& [name, bytes] : bytes_sent) {
    node.With("peer", name)
        .Counter("harbor_link_sent_bytes_total", bytes, "Batch bytes that the peer has confirmed.");
  }
  if (!figures.reading.links) return;
  for (const LinkReading& link : *figures.reading.links) {
    node.With("peer", link.peer)
        .Counter("harbor_link_retransmitted_packets_total", link.retransmitted_packets,
                 "Packets that TCP has sent to the peer again.");
  }
}

void AddLog(const Series& series, const LogStatus& log) {
  series.Gauge("harbor_log_open", log.open && !log.unreadable,
               "1 if the log is served here, 0 while it is opening.");
  if (!log.open) return;
  series.Gauge("harbor_log_first_position", log.first, "The first entry that is kept.");
  series.Gauge("harbor_log_last_position", log.last, "The last committed entry.");
  series.Gauge("harbor_log_applied_position", log.applied, "The last entry applied to the state.");
  series.Gauge("harbor_log_retained_bytes", log.log_bytes, "Bytes of log kept, before coding.");
  series.Gauge("harbor_log_seeding", log.seeding, "Whether this copy is still being seeded.");
  series.Gauge("harbor_log_stalled_seconds", Seconds(std::optional(log.stalled_ms)),
               "For how long the log has been unable to commit, or 0 if that is under 10 s.");
  series.Gauge("harbor_log_backlog_seconds", Seconds(log.backlog_ms),
               "About how long the log needs to apply the entries that it has.");
  series.Gauge("harbor_log_staleness_seconds", Seconds(log.staleness_ms),
               "On a standby, the age of the last entry. Idle logs write heartbeats.");
  for (const auto& [name, peer] : log.peers) {
    const Series shipped = series.With("peer", name);
    shipped.Gauge("harbor_peer_lag_seconds", Seconds(peer.lag_ms),
                  "The age of the oldest committed entry above the watermark.");
    shipped.Gauge("harbor_peer_watermark_position", peer.watermark,
                  "The position through which the peer holds every entry.");
    shipped.Gauge("harbor_peer_seeding", peer.seeding, "Whether the peer is being seeded.");
    shipped.Gauge("harbor_peer_stalled", !peer.problem.empty(),
                  "Whether something stops shipping. harbor status says what.");
  }
}

void AddRelayed(const Series& node, const NodeStatus& status) {
  if (!status.relayed) return;
  for (const RelayedWatermark& relayed : *status.relayed) {
    const Series shipped =
        node.With("log", std::to_string(Raw(relayed.log))).With("peer", relayed.peer);
    shipped.Gauge("harbor_relayed_watermark_position", relayed.position,
                  "The watermark of another node's log, as far as this node knows.");
    shipped.Gauge("harbor_relayed_lag_seconds", Seconds(std::optional(relayed.lag_at_most_ms)),
                  "No entry above that watermark is older than this.");
  }
}

void AddStripes(const Series& node, const NodeStatus& status, Code code) {
  std::vector<uint64_t> by_remaining(code.width() + 1);
  uint64_t unsurveyed = 0;
  uint64_t data_bytes = 0;
  uint64_t bytes_to_rebuild = 0;
  std::vector<LogStatus> held = status.logs;
  held.insert(held.end(), status.streams.begin(), status.streams.end());
  std::ranges::remove_copy_if(status.branch_logs, std::back_inserter(held), &LogStatus::has_lost);
  for (const LogStatus& log : held) {
    unsurveyed += !log.open || !log.health.surveyed;
    for (const auto& [blocks, stripes] : StripesByBlocksRemaining(code, log)) {
      by_remaining[blocks] += stripes;
    }
    if (!IsBranchLog(log.id)) data_bytes += log.DataBytes();
    bytes_to_rebuild += log.health.bytes_to_rebuild;
  }
  uint64_t unreadable = 0;
  for (size_t blocks = 0; blocks < by_remaining.size(); ++blocks) {
    if (blocks < code.k) {
      unreadable += by_remaining[blocks];
      continue;
    }
    node.With("blocks_remaining", std::to_string(blocks))
        .With("spare_blocks", std::to_string(blocks - code.k))
        .Gauge("harbor_stripes", by_remaining[blocks], "Readable stripes of this node's logs.");
  }
  node.Gauge("harbor_stripes_unreadable", unreadable, "Stripes with too few blocks in reach.");
  node.Gauge("harbor_logs_unsurveyed", unsurveyed, "Logs here whose stripes' health is unknown.");
  node.Gauge("harbor_data_bytes", data_bytes, "Bytes in this node's logs' stripes, before coding.");
  node.Gauge("harbor_repair_pending_bytes", bytes_to_rebuild,
             "Bytes that this node's logs need rebuilt.");
}

void AddHistory(const Series& node, const NodeStatus& status) {
  uint64_t bytes = 0;
  std::optional<WallMs> since_ms;
  for (const LogStatus& log : status.logs) {
    bytes += log.past.bytes;
    since_ms = std::max(since_ms, log.past.since_ms);
  }
  node.Gauge("harbor_history_bytes", bytes,
             "Bytes that only the history and pins of this node's logs need, before coding.");
  if (!since_ms) return;
  node.Gauge("harbor_history_start_time_seconds", *since_ms / 1000.0,
             "The date from which all of this node's logs can be read.");
}

void AddBackup(const Series& node, const NodeStatus& status) {
  std::optional<WallMs> least_ms;
  for (const LogStatus& log : status.logs) {
    if (log.open) least_ms = std::min(least_ms.value_or(INT64_MAX), log.past.backup_ms.value_or(0));
  }
  if (!least_ms) return;
  node.Gauge("harbor_backup_time_seconds", *least_ms / 1000.0,
             "The date that all of this node's logs have reached in a backup, or 0.");
}

void AddClients(const Series& node, const RespCounters& clients) {
  node.Counter("harbor_client_commands_total", clients.commands, "Commands received.");
  node.Counter("harbor_client_writes_total", clients.writes, "Writes and transactions answered.");
  node.Counter("harbor_client_errors_total", clients.errors, "Error replies, with redirects.");
  node.Counter("harbor_client_redirects_total", clients.redirects, "MOVED replies.");
  node.Counter("harbor_client_failed_logins_total", clients.failed_logins, "Refused passwords.");
  node.Counter("harbor_client_unknown_outcomes_total", clients.unknown_outcomes,
               "Connections closed on a write that may or may not be done.");
  node.Counter("harbor_client_unconfirmed_total", clients.unconfirmed, "UNCONFIRMED replies.");
  node.Counter("harbor_client_connections_accepted_total", clients.connections_accepted,
               "Connections accepted.");
  node.Counter("harbor_client_connections_refused_total", clients.connections_refused,
               "Connections refused at the limit.");
  node.Counter("harbor_client_connections_timed_out_total", clients.connections_timed_out,
               "Connections closed as idle or stalled.");
  node.Counter("harbor_client_received_bytes_total", clients.bytes_in, "Bytes of requests.");
  node.Counter("harbor_client_sent_bytes_total", clients.bytes_out, "Bytes of replies.");
  node.Gauge("harbor_client_connections", clients.connections, "Open client connections.");
  node.Gauge("harbor_client_buffered_bytes", clients.buffered_bytes, "Memory held for clients.");

  node.Histogram("harbor_client_write_duration_seconds", RespCounters::kLatencyBounds,
                 clients.write_latency, clients.write_latency_sum,
                 "From parsing a write to its commit.");
}

void AddStages(const Series& node) {
  for (const auto& [stage, times] : Stages()) {
    node.With("stage", stage)
        .Histogram("harbor_stage_seconds", StageTimes::kBounds, times.counts, times.sum,
                   "How long each stage of a write's way to the standby takes here.");
  }
}

void AddCalls(const Series& node) {
  for (const auto& [method, count] : CallCounts()) {
    const Series of_method = node.With("method", method);
    of_method.Counter("harbor_calls_total", count.calls, "Calls to other nodes and to peers.");
    of_method.Counter("harbor_dials_total", count.dials, "Calls that began a new connection.");
    of_method.Counter("harbor_call_request_bytes_total", count.request_bytes, "Bytes of calls.");
    of_method.Counter("harbor_call_reply_bytes_total", count.reply_bytes,
                      "Bytes of their replies.");
  }
}

void AddProcess(const Series& node, const ProcessUsage& process) {
  node.Counter("process_cpu_seconds_total", process.cpu_seconds, "User and system CPU time.");
  node.Gauge("process_resident_memory_bytes", process.resident_bytes, "Resident memory.");
  node.Gauge("process_open_fds", process.open_files, "Open file descriptors.");
  node.Gauge("process_max_fds", process.max_files, "The limit on file descriptors.");
  node.Gauge("harbor_sockets", process.sockets, "Open sockets: nodes, peers, etcd and clients.");
}

}  // namespace

std::string MetricsText(const NodeFigures& figures) {
  const NodeStatus& status = figures.reading.status;
  std::vector<prometheus::MetricFamily> families;
  const Series node(families, {{"cluster", figures.view.settings.name}, {"node", status.name}});
  AddCluster(node, figures.view);
  AddNode(node, figures);
  for (const LogStatus& log : status.logs) {
    AddLog(node.With("log", std::to_string(Raw(log.id))), log);
  }
  AddRelayed(node, status);
  AddStripes(node, status, figures.view.settings.code);
  AddHistory(node, status);
  AddBackup(node, status);
  AddClients(node, figures.clients);
  AddStages(node);
  AddCalls(node);
  AddProcess(node, figures.process);
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace harbor
