// Measures one log's workspace and engine by themselves, with the files in memory.

#include <CLI/CLI.hpp>
#include <ctime>

#include "cli/load/dataset.h"
#include "core/base/checksum.h"
#include "core/base/slots.h"
#include "core/runtime/future.h"
#include "core/runtime/pace.h"
#include "core/system/asio_loop.h"
#include "log/rocks/rocks_engine.h"
#include "log/state/rows.h"
#include "log/state/workspace.h"
#include "testkit/fakes/fake_file_store.h"

namespace harbor {
namespace {

using load::Workload;

constexpr uint64_t kProbes = 20'000;

double Seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

struct BenchOptions {
  load::Plan plan{.lanes = 1};
  RocksOptions rocks;
  uint64_t writes = 30'000'000;
  uint64_t rate = 300'000;
  uint64_t batch = 500;
  uint64_t delay_us = 0;
  bool no_prefetch = false;
};

class EngineBench {
 public:
  explicit EngineBench(const BenchOptions& options)
      : options_(options), dataset_(options.plan, {.end_slot = kSlots}), factory_(options.rocks) {}

  Task<> Run() {
    store_.delay = Duration(options_.delay_us);
    engine_ = co_await factory_.Open(store_);
    workspace_ = co_await Blocking(
        [snapshot = engine_->TakeSnapshot()] { return Workspace::Create(*snapshot); });
    co_await MeasureWrites();
    co_await Blocking([this, snapshot = engine_->TakeSnapshot()] { MeasureReads(*snapshot); });
    co_await MeasureTakeover();
    co_await engine_->Reclaim();
    fmt::print("tables at most {:.2f} times the live data\n",
               static_cast<double>(most_stored_) / store_.StoredBytes());
  }

 private:
  Task<> MeasureWrites() {
    const Instant start = Now();
    const double cpu_before = Seconds(CLOCK_PROCESS_CPUTIME_ID);
    const double loop_before = Seconds(CLOCK_THREAD_CPUTIME_ID);
    double generating = 0;
    store_.after_change = [&] { most_stored_ = std::max(most_stored_, store_.StoredBytes()); };
    Duration longest{};
    Pace intake(50ms, 250ms);  // As a log's.
    for (uint64_t done = 0; done < options_.writes; done += options_.batch) {
      co_await SleepUntil(start + Duration(done * 1'000'000 / options_.rate));
      generating += Generate(done);
      const Instant began = Now();
      if (intake.next() > began) co_await SleepUntil(intake.next());
      const size_t bytes = co_await WriteBatch();
      intake.Charge(Now(), bytes, engine_->intake_limit());
      longest = std::max(longest, Now() - began);
    }
    const double seconds = std::chrono::duration<double>(Now() - start).count();
    co_await engine_->Settle();
    store_.after_change = [] {};
    const double writes = options_.writes;
    fmt::print("{:.0f} writes/s; CPU per write {:.2f} us, of which on the loop {:.2f} us\n",
               writes / seconds,
               (Seconds(CLOCK_PROCESS_CPUTIME_ID) - cpu_before - generating) * 1e6 / writes,
               (Seconds(CLOCK_THREAD_CPUTIME_ID) - loop_before - generating) * 1e6 / writes);
    fmt::print("bytes per write: kept {:.1f} (at most {:.1f}), flushed {:.1f}, compacted {:.1f}\n",
               store_.StoredBytes() / writes, most_stored_ / writes,
               store_.bytes_written[Priority::kFlush] / writes,
               store_.bytes_written[Priority::kCompaction] / writes);
    fmt::print("longest batch {} ms\n", longest / 1ms);
  }

  // Returns the CPU time that it took.
  double Generate(uint64_t first) {
    const double before = Seconds(CLOCK_THREAD_CPUTIME_ID);
    requests_.resize(options_.batch);
    for (auto& [key, value] : requests_) {
      KeyOf(first, key);
      dataset_.Value(first++, value);
    }
    return Seconds(CLOCK_THREAD_CPUTIME_ID) - before;
  }

  void KeyOf(uint64_t sequence, Bytes& key) const {
    const std::optional<uint64_t> rank = dataset_.HotRank(sequence);
    rank ? dataset_.HotKey(*rank, key) : dataset_.NewKey(sequence, key);
  }

  // Yields the bytes of its entries.
  Task<size_t> WriteBatch() {
    const auto execute = [this, snapshot = engine_->TakeSnapshot(), now_ms = WallNow()] {
      Transaction& transaction = workspace_->Begin(snapshot, now_ms);
      transaction.Prefetch(Hints());
      for (const auto& [key, value] : requests_) {
        Execute(transaction, key, value);
        transaction.EndEntry();
      }
      return workspace_->Finish(true);
    };
    unflushed_.push_back(IsBlind() ? execute() : co_await Blocking(execute));
    const size_t bytes = unflushed_.back()->entries.size();
    co_await engine_->Apply({unflushed_.back()});
    while (!unflushed_.empty() && unflushed_.front()->last <= engine_->flushed().position) {
      unflushed_.pop_front();
    }
    co_return bytes;
  }

  bool IsBlind() const {
    return options_.plan.workload == Workload::kPayments ||
           options_.plan.workload == Workload::kBlobs;
  }

  std::vector<ReadHint> Hints() const {
    std::vector<ReadHint> hints;
    if (IsBlind() || options_.no_prefetch) return hints;
    for (const auto& [key, value] : requests_) {
      hints.push_back({key});
      if (options_.plan.workload == Workload::kHashes) hints.back().field = load::kHashField;
    }
    return hints;
  }

  void Execute(Transaction& transaction, BytesView key, BytesView value) const {
    switch (options_.plan.workload) {
      case Workload::kCounters: {
        const int64_t count = std::atoll(transaction.Get(key).value.c_str());
        return transaction.SetString(key, std::to_string(count + 1), 0);
      }
      case Workload::kSetNx:
        if (transaction.Get(key).type != Transaction::Type::kNone) return;
        return transaction.SetString(key, value, 0);
      case Workload::kHashes:
        if (transaction.Get(key).type == Transaction::Type::kString) return;
        transaction.SetField(key, load::kHashField, value);
        return;
      default:
        return transaction.SetString(key, value, 0);
    }
  }

  void MeasureReads(const Snapshot& snapshot) const {
    const bool hashes = options_.plan.workload == Workload::kHashes;
    const RowKind kind = hashes ? RowKind::kHash : RowKind::kString;
    const uint64_t probes = std::min(kProbes, options_.writes);
    const auto microseconds_each = [&](const std::function<void(const Bytes&)>& read) {
      const double before = Seconds(CLOCK_PROCESS_CPUTIME_ID);
      Bytes key;
      for (uint64_t i = 0; i < probes; ++i) {
        KeyOf(Mix(i) % options_.writes, key);
        read(RowKey(kind, key));
      }
      return (Seconds(CLOCK_PROCESS_CPUTIME_ID) - before) * 1e6 / probes;
    };
    const auto get = [&](const Bytes& key) { HARBOR_CHECK(snapshot.Get(key)); };
    const double first = microseconds_each(get);
    const double again = microseconds_each(get);
    const double missing = microseconds_each([&](const Bytes& key) { snapshot.Get(key + "?"); });
    const double seek = microseconds_each([&](const Bytes& key) {
      snapshot.Scan(key, "", [](BytesView, BytesView) { return false; });
    });
    const double before = Seconds(CLOCK_PROCESS_CPUTIME_ID);
    uint64_t rows = 0;
    snapshot.Scan("", "", [&](BytesView, BytesView) { return ++rows < 100 * probes; });
    fmt::print(
        "CPU us per read: first {:.1f}, again {:.1f}, missing {:.1f}, seek {:.1f}, next {:.2f}\n",
        first, again, missing, seek, (Seconds(CLOCK_PROCESS_CPUTIME_ID) - before) * 1e6 / rows);
  }

  // Stops the engine when its next flush is all but done, the worst moment.
  Task<> MeasureTakeover() {
    const uint64_t flushed_bytes = store_.bytes_written[Priority::kFlush];
    for (uint64_t done = options_.writes; store_.bytes_written[Priority::kFlush] == flushed_bytes;
         done += options_.batch) {
      co_await Sleep(Duration(options_.batch * 1'000'000 / options_.rate));
      Generate(done);
      co_await WriteBatch();
    }
    engine_.reset();
    store_.reads = 0;
    const Instant start = Now();
    engine_ = co_await factory_.Open(store_);
    const Duration opening = Now() - start;
    const uint64_t reads = store_.reads;
    const Position from = engine_->applied().position;
    std::erase_if(unflushed_, [&](const auto& run) { return run->last <= from; });
    co_await engine_->Apply({unflushed_.begin(), unflushed_.end()});
    fmt::print("takeover: open {} ms with {} reads of {} files, replay of {} entries {} ms\n",
               opening / 1ms, reads, store_.files.size(), engine_->applied().position - from,
               (Now() - start - opening) / 1ms);
  }

  const BenchOptions options_;
  const load::Dataset dataset_;
  FakeFileStore store_;
  RocksEngineFactory factory_;
  std::unique_ptr<Engine> engine_;
  std::unique_ptr<Workspace> workspace_;
  uint64_t most_stored_ = 0;
  Rows requests_;
  std::deque<std::shared_ptr<const harbor::Run>> unflushed_;
};

}  // namespace
}  // namespace harbor

int main(int argc, char** argv) {
  using harbor::load::Workload;
  const std::map<std::string, Workload> workloads = {{"payments", Workload::kPayments},
                                                     {"counters", Workload::kCounters},
                                                     {"setnx", Workload::kSetNx},
                                                     {"hashes", Workload::kHashes},
                                                     {"blobs", Workload::kBlobs}};
  harbor::BenchOptions options;
  CLI::App app("Measures the storage engine by itself, with its files in memory.");
  app.add_option("--workload", options.plan.workload)
      ->transform(CLI::CheckedTransformer(workloads));
  app.add_option("--value-bytes", options.plan.value_bytes, "Of a blob");
  app.add_option("--hot-keys", options.plan.hot_keys)->check(CLI::PositiveNumber);
  app.add_option("--hot-percent", options.plan.hot_percent)->check(CLI::Range(0, 100));
  app.add_option("--merge-ratio", options.rocks.merge_ratio)->check(CLI::PositiveNumber);
  app.add_option("--writes", options.writes)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.rate, "Writes a second")->check(CLI::PositiveNumber);
  app.add_option("--batch", options.batch, "Writes in a commit")->check(CLI::PositiveNumber);
  app.add_option("--memory", options.rocks.memory_bytes)->transform(CLI::AsSizeValue(false));
  app.add_option("--buffer", options.rocks.buffer_bytes)->transform(CLI::AsSizeValue(false));
  app.add_option("--delay-us", options.delay_us, "Of each call to a file");
  app.add_flag("--no-prefetch", options.no_prefetch);
  CLI11_PARSE(app, argc, argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  harbor::AsioLoop loop;
  harbor::EngineBench bench(options);
  loop.Run(bench.Run());
}
