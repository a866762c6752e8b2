#include "cli/load/bench.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>

namespace harbor::load {
namespace {

// Time to connect before the first request is due.
constexpr Duration kLeadTime = 200ms;
constexpr double kRatePerThread = 100'000;
constexpr size_t kGroupsPerThread = 32;
constexpr size_t kUnpacedPipeline = 1000;
constexpr size_t kPacedPipeline = 20'000;
// Above those of writers and probes.
constexpr uint32_t kFirstReadersChannel = 1 << 16;

struct LogLoad {
  std::vector<LaneRecord> lanes;
  double weight = 1;
};

// One thread's logs.
class Worker {
 public:
  Worker(Router& router, const BenchOptions& options, Control& control)
      : options_(options),
        control_(control),
        place_{.io = io_, .router = router, .timeout = options.timeout},
        length_(options.length) {}

  // Yields its exposure, if that is measured.
  Exposure* Add(uint32_t number, const LogLoad& log, double rate) {
    const bool probed = options_.probe.kind != LagProbe::kNone;
    Lane::Options lane_options = {
        .rate = rate / log.lanes.size(),
        .burst = options_.burst,
        .pipeline = options_.pipeline,
        .requests = std::max<uint64_t>(options_.requests / options_.plan.lanes, 1),
        .track_coverage = probed,
        .track_positions = options_.probe.kind == LagProbe::kWatermark};
    std::vector<Coverage*> coverages;
    for (const LaneRecord& lane : log.lanes) {
      const auto make_script = [&](const LaneRecord& live) {
        return options_.reads ? ReadScript(*options_.reads, lane)
                              : WriteScript(options_.plan, live);
      };
      const LaneRecord fresh{
          .id = lane.id, .first_slot = lane.first_slot, .end_slot = lane.end_slot};
      if (options_.by_node) lane_options.channel = lane.id % options_.plan.connections;
      coverages.push_back(
          &lanes_.emplace_back(place_, fresh, lane_options, make_script).coverage());
      if (options_.read_percent > 0) AddReader(lanes_.back(), lane_options);
    }
    Exposure* const exposure =
        options_.standby ? &exposures_.emplace_back(place_.measured, number, coverages) : nullptr;
    if (probed) {
      probers_.push_back(
          MakeProber(place_, options_.probe, log.lanes[0].first_slot, coverages, exposure));
    }
    return exposure;
  }

  void Run(Instant start) {
    place_.start = start;
    Tick();
    io_.run();
    ended_ = place_.Elapsed();
    for (Lane& lane : lanes_) {
      finished_.push_back(lane.Finish());
    }
    for (Lane& reader : readers_) {
      reader.Finish();
    }
  }

  void AddResults(Record& record) {
    if (place_.fatal) throw *place_.fatal;
    for (Exposure& exposure : exposures_) {
      exposure.Finish(ended_);
    }
    record.load_us = std::max(record.load_us, length_.count());
    record.lanes.insert(record.lanes.end(), finished_.begin(), finished_.end());
    record.measured.Merge(place_.measured);
  }

 private:
  // It has another connection, where no read waits for the writes before it.
  void AddReader(Lane& writer, Lane::Options options) {
    const double ratio = options_.read_percent / 100;
    options.rate *= ratio;
    options.requests = UINT64_MAX;
    options.track_coverage = options.track_positions = false;
    options.reads_beside_writes = true;
    if (options.channel) *options.channel += kFirstReadersChannel;
    Lane& reader =
        readers_.emplace_back(place_, writer.record(), options, [&](const LaneRecord& reading) {
          return LiveReadScript(options_.plan, reading, writer.record());
        });
    reader.KeepInStepWith(writer, ratio);
    writer.KeepInStepWith(reader, 1 / ratio);
  }

  void Tick() {
    const Duration now = place_.Elapsed();
    if (place_.fatal) control_.stop = true;
    if (control_.stop || std::ranges::all_of(lanes_, &Lane::offered_all))
      length_ = std::clamp(now, 0us, length_);

    bool settled = true;
    for (std::list<Lane>* lanes : {&lanes_, &readers_}) {
      for (Lane& lane : *lanes) {
        if (now >= 0us) lane.OfferThrough(std::min(now, length_));
        if (now >= length_) lane.StopOffering();
        lane.Tick();
        settled = settled && lane.idle() && lane.coverage().caught_up();
      }
    }
    for (const auto& prober : probers_) {
      prober->Tick();
    }
    place_.lines.Flush();
    for (Exposure& exposure : exposures_) {
      exposure.Tick(now);
    }
    ReportProgress(now);

    const bool over = now >= length_ + options_.drain || (now >= length_ && settled);
    if (over || place_.fatal) return io_.stop();
    const Duration into_burst = (now % options_.burst + options_.burst) % options_.burst;
    timer_.expires_at(place_.start + now - into_burst + options_.burst);
    timer_.async_wait([this](auto) { Tick(); });
  }

  void ReportProgress(Duration now) {
    for (; reported_ + 1s <= now; reported_ += 1s) {
      control_.done += place_.measured.At(reported_).latency.count();
    }
  }

  const BenchOptions& options_;
  Control& control_;
  boost::asio::io_context io_{1};
  boost::asio::steady_timer timer_{io_};
  Workplace place_;
  std::list<Lane> lanes_;
  std::list<Lane> readers_;
  std::list<Exposure> exposures_;
  std::vector<std::unique_ptr<Prober>> probers_;
  Duration ended_{};
  Duration length_;
  Duration reported_ = 0s;
  std::vector<LaneRecord> finished_;
};

std::vector<LogLoad> PlanLogs(const Router& router, BenchOptions& options) {
  std::vector<LogLoad> logs;
  if (options.reads) {
    options.plan = options.reads->plan;
    for (const LaneRecord& lane : options.reads->lanes) {
      logs.push_back({.lanes = {lane}});
    }
  } else {
    options.plan.lanes = 0;
    for (const SlotRange& slots : router.logs()) {
      LogLoad& log = logs.emplace_back();
      while (log.lanes.size() < options.plan.connections) {
        log.lanes.push_back(
            {.id = options.plan.lanes++, .first_slot = slots.first, .end_slot = slots.end});
      }
    }
  }
  if (logs.size() < options.share.count) {
    Fail(Fault::kInvalid, "{} clients cannot share {} logs", options.share.count, logs.size());
  }
  logs[0].weight = options.skew;
  return logs;
}

// This client's logs, in the groups that share connections.
std::vector<std::vector<size_t>> GroupLogs(const Router& router, const std::vector<LogLoad>& logs,
                                           const BenchOptions& options) {
  std::vector<std::vector<size_t>> groups;
  std::map<std::string, size_t> group_of;
  for (size_t i = 0; i < logs.size(); ++i) {
    if (!options.share.Has(i)) continue;
    const std::string owner = router.Owner(logs[i].lanes[0].first_slot);
    if (!options.by_node || !group_of.contains(owner)) {
      group_of[owner] = groups.size();
      groups.emplace_back();
    }
    groups[group_of[owner]].push_back(i);
  }
  return groups;
}

void ChooseDefaults(const Router& router, size_t groups, BenchOptions& options) {
  if (options.reads) options.probe.kind = LagProbe::kNone;
  if (options.probe.kind == LagProbe::kAuto) {
    options.probe.kind = router.is_harbor() ? LagProbe::kWatermark : LagProbe::kNone;
  }
  if (options.standby && options.probe.kind != LagProbe::kWatermark) {
    Fail(Fault::kInvalid, "exposure is measured only beside writes to Harbor, with its watermarks");
  }
  if (options.by_node) options.probe.channel = options.plan.connections;
  if (options.pipeline == 0) {
    options.pipeline = options.rate > 0
                           ? kPacedPipeline
                           : std::max<size_t>(kUnpacedPipeline / options.plan.connections, 1);
  }
  if (options.threads == 0) {
    const double with_reads = options.rate * (1 + options.read_percent / 100);
    const size_t for_rate = with_reads / options.share.count / kRatePerThread;
    const size_t wanted = options.rate > 0 ? 1 + for_rate + groups / kGroupsPerThread : groups;
    options.threads = std::clamp<size_t>(std::thread::hardware_concurrency() / 2, 1, wanted);
  }
  options.threads = std::min<size_t>(options.threads, groups);
}

}  // namespace

Record RunBench(Router& router, BenchOptions options, Control& control) {
  const std::vector<LogLoad> logs = PlanLogs(router, options);
  const std::vector<std::vector<size_t>> groups = GroupLogs(router, logs, options);
  ChooseDefaults(router, groups.size(), options);

  std::deque<Worker> workers;
  while (workers.size() < options.threads) {
    workers.emplace_back(router, options, control);
  }
  const double total_weight = logs.size() - 1 + options.skew;
  std::map<uint32_t, Exposure*> exposures;
  for (size_t group = 0; group < groups.size(); ++group) {
    for (const size_t i : groups[group]) {
      exposures[i] = workers[group % workers.size()].Add(
          i, logs[i], options.rate * logs[i].weight / total_weight);
    }
  }

  const Duration start_at = options.start_at.value_or(SinceUnixEpoch() + kLeadTime);
  const Duration wait = start_at - SinceUnixEpoch();
  if (wait < 0s) Fail(Fault::kInvalid, "the start time passed {:.1f} s ago", -ToSeconds(wait));
  const Instant start = Now() + wait;
  std::optional<CommitWatcher> watcher;
  if (options.standby) {
    watcher.emplace(*options.standby, options.share.index, options.share.count, exposures, start,
                    control.stop);
  }
  {
    std::vector<std::jthread> threads;
    for (Worker& worker : workers) {
      threads.emplace_back([&worker, start] { worker.Run(start); });
    }
  }
  if (watcher) watcher->Finish();

  Record record{.plan = options.plan,
                .reads = options.reads.has_value(),
                .lag_measured = options.probe.kind != LagProbe::kNone,
                .start_unix_us = start_at.count()};
  for (Worker& worker : workers) {
    worker.AddResults(record);
  }
  std::ranges::sort(record.lanes, {}, &LaneRecord::id);
  return record;
}

}  // namespace harbor::load
