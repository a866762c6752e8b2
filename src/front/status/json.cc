#include "front/status/json.h"

#include <nlohmann/json.hpp>

#include "front/status/fence_report.h"
#include "front/status/words.h"

namespace harbor {
namespace {

using Json = nlohmann::ordered_json;

Json ToJson(const BackupReport& backup);
Json ToJson(const DetourStatus& detour);
Json ToJson(const Forecast& cores);
Json ToJson(const FailoverReading& failover);
Json ToJson(const WitnessReading& witness);
Json ToJson(const NodeReport& node);
Json ToJson(const LogPeerReport& peer);
Json ToJson(const OpenGaps& gaps);
Json ToJson(const LogReport& log);
Json ToJson(const PeerReport& peer);
Json ToJson(const SourceReport& source);
Json ToJson(const Advice& advice);
Json ToJson(Role role) { return NameOf(role); }

template <class T>
Json ToJson(const T& value) {
  return value;
}

template <class T>
Json ToJson(const std::optional<T>& value) {
  return value ? ToJson(*value) : Json(nullptr);
}

template <class T>
Json ToJson(const std::vector<T>& items) {
  Json array = Json::array();
  for (const T& item : items) {
    array.push_back(ToJson(item));
  }
  return array;
}

template <class Key, class T>
Json ToJson(const std::map<Key, T>& items) {
  Json object = Json::object();
  for (const auto& [key, item] : items) {
    object[fmt::to_string(key)] = ToJson(item);
  }
  return object;
}

// A member, under its own name.
#define FIELD(object, member) {#member, ToJson((object).member)}

Json ToJson(const DetourStatus& detour) {
  return {FIELD(detour, peer),
          {"unreached", detour.unreached.empty() ? Json(nullptr) : Json(detour.unreached)}};
}

Json ToJson(const NodeReport& node) {
  return {FIELD(node, name),
          {"state", NameOf(node.state)},
          {"duty", NameOf(node.duty)},
          FIELD(node, domain),
          FIELD(node, machine),
          FIELD(node, down_for_ms),
          FIELD(node, problem),
          FIELD(node, logs),
          FIELD(node, disk_bytes),
          FIELD(node, free_bytes),
          FIELD(node, full),
          FIELD(node, slow),
          FIELD(node, shunned),
          FIELD(node, warming),
          FIELD(node, seconds_until_full),
          FIELD(node, clock_ahead_ms),
          FIELD(node, unwritable),
          FIELD(node, certificate_expiry_ms),
          FIELD(node, detours)};
}

Json ToJson(const LogPeerReport& peer) {
  return {FIELD(peer, watermark),         FIELD(peer, lag_ms),
          FIELD(peer, seeding),           FIELD(peer, problem),
          FIELD(peer, relayed_watermark), FIELD(peer, relayed_lag_ms)};
}

Json ToJson(const OpenGaps& gaps) {
  return {FIELD(gaps, count),
          FIELD(gaps, since_ms),
          FIELD(gaps, by_date_ms),
          {"at_most_ms", ToJson(std::optional<int64_t>(gaps.at_most_ms))},
          {"bounded", !gaps.unbounded}};
}

Json ToJson(const LogReport& log) {
  return {FIELD(log, id),           FIELD(log, owner),      FIELD(log, epoch),
          FIELD(log, open),         FIELD(log, has_lost),   FIELD(log, problem),
          FIELD(log, role),         FIELD(log, writable),   FIELD(log, seeding),
          FIELD(log, first),        FIELD(log, last),       FIELD(log, applied),
          FIELD(log, last_time_ms), FIELD(log, log_bytes),  FIELD(log, source),
          FIELD(log, staleness_ms), FIELD(log, backlog_ms), FIELD(log, stalled_ms),
          FIELD(log, open_gaps),    FIELD(log, peers)};
}

Json WithLag(const Lag& lag, const Json& rest) {
  Json object = {FIELD(lag, current),
                 {"worst_lag_ms", ToJson(lag.worst_ms)},
                 {"worst_known_lag_ms", ToJson(lag.worst_known_ms)},
                 FIELD(lag, worst_log),
                 FIELD(lag, logs_behind),
                 FIELD(lag, logs_unknown),
                 FIELD(lag, logs_seeding)};
  object.update(rest);
  return object;
}

Json ToJson(const PeerReport& peer) {
  return WithLag(peer.lag, {FIELD(peer, paused),
                            FIELD(peer, lag_at_most_ms),
                            FIELD(peer, entries_behind),
                            FIELD(peer, bytes_per_second),
                            FIELD(peer, limit_bytes_per_second),
                            {"holds_all_keys", peer.filter.prefixes.empty() && !peer.too_narrow}});
}

Json ToJson(const SourceReport& source) {
  return WithLag(source.lag, {FIELD(source, name),
                              FIELD(source, backlog_ms),
                              FIELD(source, bytes_per_second),
                              {"holds_all_keys", source.filter.prefixes.empty()}});
}

Json ToJson(const Advice& advice) {
  return {{"severity", NameOf(advice.severity)},
          FIELD(advice, topic),
          FIELD(advice, problem),
          FIELD(advice, action)};
}

Json ToJson(const StripeReport& stripes) {
  return {FIELD(stripes, healthy), FIELD(stripes, degraded), FIELD(stripes, unreadable),
          FIELD(stripes, by_blocks_remaining), FIELD(stripes, logs_unsurveyed)};
}

Json ToJson(const RepairReport& repair) {
  return {FIELD(repair, bytes_read),   FIELD(repair, bytes_rebuilt),
          FIELD(repair, bytes_left),   FIELD(repair, bytes_per_second),
          FIELD(repair, progress),     FIELD(repair, seconds_left),
          FIELD(repair, bytes_waiting)};
}

Json ToJson(const BackupReport& backup) { return {FIELD(backup, time_ms), FIELD(backup, age_ms)}; }

Json ToJson(const FailoverReading& failover) {
  return {{"mode", NameOf(failover.policy.mode)},
          FIELD(failover.policy, max_loss_ms),
          FIELD(failover, ready),
          FIELD(failover, reason)};
}

Json ToJson(const WitnessReading& witness) {
  return {FIELD(witness, address),
          FIELD(witness, heir),
          FIELD(witness, fenced),
          FIELD(witness, reason),
          FIELD(witness, nodes_without_lease),
          FIELD(witness, failover),
          FIELD(witness, alone_ms)};
}

Json ToJson(const HistoryReport& history) {
  return {FIELD(history, keep_ms),   FIELD(history, floor_ms), FIELD(history, since_ms),
          FIELD(history, reach_ms),  FIELD(history, bytes),    FIELD(history, disk_bytes),
          FIELD(history, giving_way)};
}

Json ToJson(const Forecast& cores) {
  return {{"enough", cores.HasCores()},
          {"needed", cores.needed_cores()},
          {"usable", cores.usable_cores()},
          FIELD(cores, busiest_percent)};
}

Json ToJson(const StorageReport& storage) {
  return {FIELD(storage, data_bytes),    FIELD(storage, log_bytes),
          FIELD(storage, disk_bytes),    FIELD(storage, free_bytes),
          FIELD(storage, first_to_fill), FIELD(storage, seconds_until_full)};
}

}  // namespace

std::string ReportJson(const Report& report) {
  const Json code = {{"name", NameOf(report.code)}, FIELD(report.code, k), FIELD(report.code, m)};
  const Json json = {FIELD(report, cluster),
                     {"role", NameOf(report.role.shown())},
                     {"role_state", report.role.name()},
                     FIELD(report, leader),
                     {"code", code},
                     FIELD(report, time_ms),
                     FIELD(report, etcd_answers),
                     FIELD(report, current),
                     FIELD(report, complete_through_ms),
                     FIELD(report, entries_per_second),
                     FIELD(report, peers),
                     FIELD(report, source),
                     FIELD(report, witness),
                     FIELD(report, stripes),
                     FIELD(report, repair),
                     FIELD(report, storage),
                     FIELD(report, cores),
                     FIELD(report, history),
                     FIELD(report, backup),
                     FIELD(report, advice),
                     FIELD(report, nodes),
                     FIELD(report, logs),
                     FIELD(report, streams)};
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace harbor
