#include "cli/load/record.h"

#include <algorithm>
#include <cstring>
#include <fstream>
#include <sstream>

#include "cli/load/clock.h"
#include "core/base/checksum.h"
#include "core/base/slots.h"

namespace harbor::load {
namespace {

// The file is this text, a version byte, the record, and a CRC32C of those two in hex.
constexpr BytesView kMagic = "harbor bench record\n";
constexpr uint8_t kVersion = 1;
constexpr size_t kChecksumBytes = 8;
constexpr size_t kMaxExamples = 10;

Bytes ChecksumOf(BytesView body) { return fmt::format("{:08x}", Crc32c(body)); }

template <class T>
T& GrownTo(std::vector<T>& items, size_t index) {
  if (index >= items.size()) items.resize(index + 1);
  return items[index];
}

Record LoadRecord(const std::string& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) Fail(Fault::kInvalid, "cannot read {}: {}", path, std::strerror(errno));
  std::ostringstream contents;
  contents << file.rdbuf();
  BytesView bytes = contents.view();
  if (!bytes.starts_with(kMagic)) Fail(Fault::kInvalid, "{} is not a bench record", path);
  bytes.remove_prefix(kMagic.size());
  const BytesView body = bytes.substr(0, bytes.size() - kChecksumBytes);
  if (bytes.substr(body.size()) != ChecksumOf(body)) {
    Fail(Fault::kInvalid, "{} is damaged or cut short", path);
  }
  return UnpackVersioned<Record>(kVersion, path, body);
}

}  // namespace

uint32_t Plan::PaymentPercent() const {
  const bool all = workload == Workload::kPaymentTxns || workload == Workload::kSimpleTxns;
  return all ? 100 : txn_percent;
}

bool Plan::KeysExpire() const {
  return workload == Workload::kPaymentTxns || workload == Workload::kExpiringHashes ||
         txn_percent > 0;
}

void Ranges::Add(uint64_t first, uint64_t end) {
  if (first == end) return;
  if (!empty() && bounds_.back() == first) {
    bounds_.back() = end;
  } else {
    bounds_.insert(bounds_.end(), {first, end});
  }
}

bool Ranges::Contains(uint64_t sequence) const {
  return (std::ranges::upper_bound(bounds_, sequence) - bounds_.begin()) % 2 == 1;
}

uint64_t Ranges::CountBelow(uint64_t end) const {
  uint64_t count = 0;
  for (size_t i = 0; i + 1 < bounds_.size(); i += 2) {
    count += std::min(bounds_[i + 1], end) - std::min(bounds_[i], end);
  }
  return count;
}

bool LaneRecord::Acknowledged(uint64_t sequence) const {
  return sequence < sent && !unknown.Contains(sequence) && !refused.Contains(sequence);
}

uint64_t LaneRecord::AcknowledgedBelow(uint64_t end) const {
  return end - unknown.CountBelow(end) - refused.CountBelow(end);
}

void Complaints::Add(const std::string& text, uint64_t times) {
  count += times;
  if (examples.size() < kMaxExamples || examples.contains(text)) examples[text] += times;
}

void Complaints::Merge(const Complaints& other) {
  const uint64_t total = count + other.count;
  for (const auto& [text, times] : other.examples) {
    Add(text, times);
  }
  count = total;
}

Histogram& ReadMeasurements::At(Duration time) { return GrownTo(seconds, time / 1s); }

void ReadMeasurements::Merge(const ReadMeasurements& other) {
  offered += other.offered;
  for (size_t i = 0; i < other.seconds.size(); ++i) {
    At(i * 1s).Merge(other.seconds[i]);
  }
}

Histogram& ExposureMeasurements::At(Duration time) { return GrownTo(seconds, time / 1s); }

void ExposureMeasurements::RaiseWorst(size_t tick, Duration lag, uint32_t log) {
  GrownTo(worst_log, tick);
  if (lag.count() <= GrownTo(worst_us, tick)) return;
  worst_us[tick] = lag.count();
  worst_log[tick] = log;
}

void ExposureMeasurements::Merge(const ExposureMeasurements& other) {
  for (size_t i = 0; i < other.seconds.size(); ++i) {
    GrownTo(seconds, i).Merge(other.seconds[i]);
  }
  for (size_t tick = 0; tick < other.worst_us.size(); ++tick) {
    RaiseWorst(tick, Duration(other.worst_us[tick]), other.worst_log.at(tick));
  }
  at_end += other.at_end;
}

Measurements::Second& Measurements::At(Duration time) { return GrownTo(seconds, time / 1s); }

void Measurements::RaiseWorstLag(Figure figure, size_t tick, Duration lag, uint32_t log) {
  if (figure == Figure::kExposure) return Exposed().RaiseWorst(tick, lag, log);
  if (figure == Figure::kAny && !worst_any_lag_us) worst_any_lag_us.emplace();
  int64_t& worst = GrownTo(figure == Figure::kAny ? *worst_any_lag_us : worst_lag_us, tick);
  worst = std::max(worst, lag.count());
}

void Measurements::Merge(const Measurements& other) {
  for (size_t i = 0; i < other.seconds.size(); ++i) {
    At(i * 1s).latency.Merge(other.seconds[i].latency);
    At(i * 1s).lag.Merge(other.seconds[i].lag);
  }
  for (size_t tick = 0; tick < other.worst_lag_us.size(); ++tick) {
    RaiseWorstLag(Figure::kOwner, tick, Duration(other.worst_lag_us[tick]));
  }
  for (size_t tick = 0; other.worst_any_lag_us && tick < other.worst_any_lag_us->size(); ++tick) {
    RaiseWorstLag(Figure::kAny, tick, Duration((*other.worst_any_lag_us)[tick]));
  }
  if (other.exposure) Exposed().Merge(*other.exposure);
  wrong.Merge(other.wrong);
  errors.Merge(other.errors);
  if (other.reads) Reads().Merge(*other.reads);
}

void Record::CheckUnexpired() const {
  if (plan.KeysExpire() && SinceUnixEpoch() > Duration(start_unix_us) + plan.ttl_seconds * 1s) {
    Fail(Fault::kInvalid, "the run's keys had a TTL of {} s, which has passed", plan.ttl_seconds);
  }
}

void SaveRecord(const Record& record, const std::string& path) {
  const Bytes body = PackVersioned(kVersion, record);
  std::ofstream file(path, std::ios::binary);
  file << kMagic << body << ChecksumOf(body) << std::flush;
  if (!file) Fail(Fault::kIo, "cannot write {}: {}", path, std::strerror(errno));
}

Record LoadRecords(const std::vector<std::string>& paths) {
  Record merged = LoadRecord(paths.at(0));
  for (size_t i = 1; i < paths.size(); ++i) {
    const Record next = LoadRecord(paths[i]);
    if (next.plan != merged.plan || next.start_unix_us != merged.start_unix_us ||
        next.lag_measured != merged.lag_measured) {
      Fail(Fault::kInvalid, "{} and {} are from different runs", paths[0], paths[i]);
    }
    merged.load_us = std::max(merged.load_us, next.load_us);
    merged.lanes.insert(merged.lanes.end(), next.lanes.begin(), next.lanes.end());
    merged.measured.Merge(next.measured);
  }
  std::ranges::sort(merged.lanes, {}, &LaneRecord::id);
  if (std::ranges::adjacent_find(merged.lanes, {}, &LaneRecord::id) != merged.lanes.end()) {
    Fail(Fault::kInvalid, "one client's record is given twice");
  }
  return merged;
}

}  // namespace harbor::load
