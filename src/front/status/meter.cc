#include "front/status/meter.h"

#include <algorithm>

namespace harbor {
namespace {

// A count that went down was started again.
uint64_t Increase(uint64_t before, uint64_t after) {
  return after >= before ? after - before : after;
}

double Seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

}  // namespace

void Meter::Record(const NodeStatus& status, Instant now, WallMs wall_now) {
  std::map<LogId, LogStatus> seen;
  for (const LogStatus& log : status.logs) {
    if (!log.open) continue;
    Count(log);
    seen[log.id] = log;
  }
  previous_ = std::move(seen);
  NoteRebuild(status, wall_now);

  samples_.push_back({now, totals_, status.repair.bytes_rebuilt, status.free_bytes});
  while (samples_.front().time < now - kDiskWindow) {
    samples_.pop_front();
  }
}

void Meter::Count(const LogStatus& log) {
  LogStatus before;
  before.last = log.last;
  if (const auto found = previous_.find(log.id);
      found != previous_.end() && found->second.epoch == log.epoch) {
    before = found->second;
  }
  if (log.last > before.last) totals_.entries += log.last - before.last;
  totals_.bytes_received += Increase(before.bytes_received, log.bytes_received);
  for (const auto& [name, peer] : log.peers) {
    totals_.bytes_sent[name] += Increase(before.peers[name].bytes_sent, peer.bytes_sent);
  }
}

void Meter::NoteRebuild(const NodeStatus& status, WallMs wall_now) {
  uint64_t waiting = 0;
  for (const LogStatus& log : status.logs) {
    waiting += log.health.bytes_to_rebuild;
  }
  if (waiting > 0) {
    if (!rebuilding_) rebuild_ = {.began_ms = wall_now};
    rebuild_.bytes = std::max(rebuild_.bytes, waiting);
    rebuild_.last_seen_ms = wall_now;
  }
  rebuilding_ = waiting > 0;
}

const Meter::Sample& Meter::StartOf(Duration window) const {
  const Instant start = samples_.back().time - window;
  return *std::min(std::ranges::lower_bound(samples_, start, {}, &Sample::time),
                   samples_.end() - 2);
}

std::optional<Rates> Meter::rates() const {
  if (samples_.size() < 2) return std::nullopt;
  const Sample& last = samples_.back();
  const Sample& first = StartOf(kRateWindow);
  const double seconds = Seconds(last.time - first.time);
  if (seconds <= 0) return std::nullopt;

  Rates rates;
  rates.entries = (last.totals.entries - first.totals.entries) / seconds;
  rates.bytes_received = (last.totals.bytes_received - first.totals.bytes_received) / seconds;
  const Sample& earlier = StartOf(kRepairWindow);
  rates.bytes_rebuilt =
      Increase(earlier.bytes_rebuilt, last.bytes_rebuilt) / Seconds(last.time - earlier.time);
  auto sent_before = first.totals.bytes_sent;
  for (const auto& [peer, bytes] : last.totals.bytes_sent) {
    rates.bytes_sent[peer] = (bytes - sent_before[peer]) / seconds;
  }
  return rates;
}

std::optional<double> Meter::fill_rate() const {
  if (samples_.empty()) return std::nullopt;
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  if (last.time - first.time < kLeastDiskWindow) return std::nullopt;
  const double used = static_cast<double>(first.free_bytes) - static_cast<double>(last.free_bytes);
  return used / Seconds(last.time - first.time);
}

}  // namespace harbor
