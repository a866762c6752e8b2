#pragma once

// What a run of the bench did. Keys and values follow from the plan, so the size of a record
// depends on the run's length and its failures, and not on the number of writes.

#include <map>

#include "cli/load/histogram.h"
#include "core/base/pack.h"

namespace harbor::load {

enum class Workload : uint8_t {
  kPayments,
  kCounters,
  kSetNx,
  kHashes,
  kTransactions,
  kBlobs,
  kPaymentTxns,
  kSimpleTxns,
  kAccounts,
  kExpiringHashes,
};

// The same for all the clients of one run.
struct Plan {
  uint64_t seed = 0;
  Workload workload = Workload::kPayments;
  uint32_t value_bytes = 4096;  // Of a blob.
  uint32_t hot_percent = 50;
  uint64_t hot_keys = 10'000'000;  // Over all lanes.
  uint32_t lanes = 0;
  uint32_t connections = 1;  // For each log.
  uint32_t txn_percent = 0;  // Of the requests of kPayments, those that are payment transactions.
  uint32_t ttl_seconds = 86'400;
  // Over all lanes. With none, payments use accounts of their own, which start empty.
  uint64_t accounts = 0;
  uint64_t first_account = 0;
  uint32_t profile_bytes = 0;  // Stored beside each account's balance.

  // The share of requests that are payment transactions, of either kind.
  uint32_t PaymentPercent() const;
  bool HasAccounts() const { return PaymentPercent() > 0 || workload == Workload::kAccounts; }
  bool KeysExpire() const;

  bool operator==(const Plan&) const = default;
  HARBOR_FIELDS(seed, workload, value_bytes, hot_percent, hot_keys, lanes, connections, txn_percent,
                ttl_seconds, accounts, first_account, profile_bytes);
};

// A set of sequence numbers, added in rising order.
class Ranges {
 public:
  void Add(uint64_t first, uint64_t end);
  bool Contains(uint64_t sequence) const;
  uint64_t CountBelow(uint64_t end) const;
  bool empty() const { return bounds_.empty(); }

  HARBOR_FIELDS(bounds_);

 private:
  std::vector<uint64_t> bounds_;  // First, end, first, end, ...
};

// A lane is one ordered sequence of requests, numbered from 0, to keys of its own in one log.
struct LaneRecord {
  uint32_t id = 0;
  uint32_t first_slot = 0;
  uint32_t end_slot = 0;
  uint64_t offered = 0;
  uint64_t sent = 0;     // Those below were acknowledged, unless they are unknown or refused.
  uint64_t covered = 0;  // A watermark covered those below that were acknowledged.
  Ranges unknown;
  Ranges refused;

  bool Acknowledged(uint64_t sequence) const;
  uint64_t AcknowledgedBelow(uint64_t end) const;

  HARBOR_FIELDS(id, first_slot, end_slot, offered, sent, covered, unknown, refused);
};

// Counts of events, with a description of the first few kinds.
struct Complaints {
  uint64_t count = 0;
  std::map<std::string, uint64_t> examples;

  void Add(const std::string& text, uint64_t times = 1);
  void Merge(const Complaints& other);

  HARBOR_FIELDS(count, examples);
};

constexpr Duration kLagTick = 10ms;

// Of the reads that ran beside a run's writes.
struct ReadMeasurements {
  uint64_t offered = 0;
  std::vector<Histogram> seconds;  // The latency of those answered in each.

  Histogram& At(Duration time);
  void Merge(const ReadMeasurements& other);

  HARBOR_FIELDS(offered, seconds);
};

struct ExposureMeasurements {
  std::vector<Histogram> seconds;  // Of the writes acknowledged in each.
  std::vector<int64_t> worst_us;   // By tick.
  std::vector<uint32_t> worst_log;
  uint64_t at_end = 0;  // The acknowledged writes that the standby was never seen to commit.

  Histogram& At(Duration time);
  void RaiseWorst(size_t tick, Duration lag, uint32_t log);
  void Merge(const ExposureMeasurements& other);

  HARBOR_FIELDS(seconds, worst_us, worst_log, at_end);
};

// Until when an acknowledged write counts towards the lag.
enum class Figure {
  kOwner,     // The log's owner says that a watermark covers it.
  kAny,       // Any node of the primary says so.
  kExposure,  // The standby has committed it.
};

// Times count from the start of the run.
struct Measurements {
  struct Second {
    Histogram latency;  // Of the requests acknowledged in this second.
    Histogram lag;      // Likewise.
    HARBOR_FIELDS(latency, lag);
  };

  std::vector<Second> seconds;
  std::vector<int64_t> worst_lag_us;  // By tick.
  Complaints wrong;
  Complaints errors;
  Added<ReadMeasurements> reads;
  Added<std::vector<int64_t>> worst_any_lag_us;
  Added<ExposureMeasurements> exposure;

  Second& At(Duration time);
  ReadMeasurements& Reads() { return reads ? *reads : reads.emplace(); }
  ExposureMeasurements& Exposed() { return exposure ? *exposure : exposure.emplace(); }
  void RaiseWorstLag(Figure figure, size_t tick, Duration lag, uint32_t log = 0);
  void Merge(const Measurements& other);

  HARBOR_FIELDS(seconds, worst_lag_us, wrong, errors, reads, worst_any_lag_us, exposure);
};

struct Record {
  Plan plan;
  bool reads = false;  // The run read another's writes.
  bool lag_measured = false;
  int64_t start_unix_us = 0;
  int64_t load_us = 0;  // How long load was offered.
  std::vector<LaneRecord> lanes;
  Measurements measured;

  // Throws kInvalid if its keys may have begun to expire, so that none can be demanded.
  void CheckUnexpired() const;
  // The end of the writes that a later reader must find.
  uint64_t Promised(const LaneRecord& lane) const {
    return lag_measured ? lane.covered : lane.sent;
  }

  HARBOR_FIELDS(plan, reads, lag_measured, start_unix_us, load_us, lanes, measured);
};

void SaveRecord(const Record& record, const std::string& path);
// Merges the records of some clients of one run. Throws kInvalid.
Record LoadRecords(const std::vector<std::string>& paths);

}  // namespace harbor::load
