#include "log/rocks/row_samples.h"

#include <rocksdb/perf_context.h>

#include <algorithm>
#include <array>
#include <limits>
#include <random>

#include "core/base/pack.h"
#include "log/rocks/store_file_system.h"
#include "log/rocks/thread_role.h"
#include "log/state/rows.h"

namespace harbor {
namespace {

const std::string kProperty = "harbor.samples";
constexpr size_t kSamples = 32;
// RocksDB keeps the properties of open tables in memory.
constexpr size_t kMostKeyBytes = 2 * kKiB;
// A row above this size is found without being read.
constexpr uint64_t kLargeSampleBytes = 2 * kMiB;
constexpr WallMs kEndOfTime = std::numeric_limits<WallMs>::max();

struct Sample {
  Bytes key;
  uint64_t bytes = 0;
  WallMs expires_ms = 0;  // 0 unless compaction may drop it then.
  HARBOR_FIELDS(key, bytes, expires_ms);
};

// Each sample is a reservoir of one row, which knows at how many bytes it is next replaced.
class Sampler final : public rocksdb::TablePropertiesCollector {
 public:
  const char* Name() const override { return "RowSampler"; }

  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& value,
                             rocksdb::EntryType type, rocksdb::SequenceNumber, uint64_t) override {
    if (type == rocksdb::kEntryRangeDeletion) return {};
    if (bytes_ == 0) random_.seed(std::hash<BytesView>()(key.ToStringView()));
    bytes_ += key.size() + value.size();
    if (bytes_ > soonest_) Draw(key.ToStringView(), value.ToStringView(), type);
    return {};
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    std::vector<Sample> kept;
    size_t key_bytes = 0;
    for (const Sample& sample : samples_) {
      if (bytes_ == 0 || key_bytes >= kMostKeyBytes) break;
      key_bytes += kept.emplace_back(sample).key.size();
    }
    (*properties)[kProperty] = Pack(kept);
    return {};
  }

  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  void Draw(BytesView key, BytesView value, rocksdb::EntryType type) {
    const bool expires = type == rocksdb::kEntryPut && IsDroppable(key, value, kEndOfTime);
    const Sample sample{Bytes(key), key.size() + value.size(),
                        expires ? ParseRow(key, value).deadline.at_ms : 0};
    for (size_t i = 0; i < kSamples; ++i) {
      if (bytes_ <= replaced_at_[i]) continue;
      samples_[i] = sample;
      replaced_at_[i] = bytes_ / std::uniform_real_distribution(1e-9, 1.0)(random_);
    }
    soonest_ = std::ranges::min(replaced_at_);
  }

  std::minstd_rand random_;
  uint64_t bytes_ = 0;
  uint64_t soonest_ = 0;
  std::array<Sample, kSamples> samples_;
  std::array<uint64_t, kSamples> replaced_at_{};
};

class Samplers final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return "RowSampler"; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
    return new Sampler;
  }
};

std::vector<Sample> SamplesOf(rocksdb::DB& db, const TreeTable& table) {
  const rocksdb::Range range(table.first_key, table.first_key);
  rocksdb::TablePropertiesCollection tables;
  if (!db.GetPropertiesOfTablesInRange(db.DefaultColumnFamily(), &range, 1, &tables).ok())
    return {};
  const auto found = tables.find(TablePath(table.number));
  if (found == tables.end()) return {};
  const auto& properties = found->second->user_collected_properties;
  const auto samples = properties.find(kProperty);
  return samples == properties.end() ? std::vector<Sample>()
                                     : Unpack<std::vector<Sample>>(samples->second);
}

// Only RocksDB's counters say which level answered a lookup.
bool IsHidden(rocksdb::DB& db, const Sample& sample, int level) {
  const ScopedRole role(sample.bytes > kLargeSampleBytes ? ThreadRole::kPrefetcher : thread_role);
  rocksdb::PerfContext& counters = *rocksdb::get_perf_context();
  rocksdb::SetPerfLevel(rocksdb::kEnableCount);
  counters.EnablePerLevelPerfContext();
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  rocksdb::PinnableSlice value;
  const rocksdb::Status status = db.Get(options, db.DefaultColumnFamily(), sample.key, &value);
  // A lookup that is refused a large block ends in the last level whose filter has the key.
  int answered_by = level;
  for (const auto& [counted_level, counts] : *counters.level_to_perf_context) {
    if (status.ok() ? counts.user_key_return_count > 0 : counts.bloom_filter_full_positive > 0) {
      answered_by = static_cast<int>(counted_level);
    }
  }
  counters.ClearPerLevelPerfContext();
  rocksdb::SetPerfLevel(rocksdb::kDisable);
  return status.IsNotFound() || answered_by < level;
}

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> NewRowSampler() {
  return std::make_shared<Samplers>();
}

double SampleFates::DeadShare(WallMs time_ms) const {
  const auto dead = std::ranges::count_if(deaths_ms, [=](WallMs at) { return at <= time_ms; });
  return dead == 0 ? 0 : static_cast<double>(dead) / deaths_ms.size();
}

SampleFates LookUpSamples(rocksdb::DB& db, const TreeTable& table, int level) {
  SampleFates fates;
  uint64_t bytes_read = 0;
  for (const Sample& sample : SamplesOf(db, table)) {
    const WallMs expires_ms = sample.expires_ms == 0 ? kEndOfTime : sample.expires_ms;
    fates.deaths_ms.push_back(IsHidden(db, sample, level) ? 0 : expires_ms);
    // Fewer samples must do where rows are large.
    bytes_read += sample.bytes;
    if (bytes_read > std::max(table.bytes / 32, 256 * kKiB)) break;
  }
  return fates;
}

std::string TablePath(uint64_t number) { return fmt::format("{}/{:06}.sst", kRocksFolder, number); }

}  // namespace harbor
