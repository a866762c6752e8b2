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

Measurements::Second& Measurements::At(Duration time) {
  const size_t second = time / 1s;
  if (second >= seconds.size()) seconds.resize(second + 1);
  return seconds[second];
}

void Measurements::RaiseWorstLag(size_t tick, Duration lag) {
  if (tick >= worst_lag_us.size()) worst_lag_us.resize(tick + 1);
  worst_lag_us[tick] = std::max(worst_lag_us[tick], lag.count());
}

void Measurements::Merge(const Measurements& other) {
  for (size_t i = 0; i < other.seconds.size(); ++i) {
    At(i * 1s).latency.Merge(other.seconds[i].latency);
    At(i * 1s).lag.Merge(other.seconds[i].lag);
  }
  for (size_t tick = 0; tick < other.worst_lag_us.size(); ++tick) {
    RaiseWorstLag(tick, Duration(other.worst_lag_us[tick]));
  }
  wrong.Merge(other.wrong);
  errors.Merge(other.errors);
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
