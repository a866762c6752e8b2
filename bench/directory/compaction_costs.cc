// How much a compaction writes before it frees anything, which the disks' reserve must hold.

#include <random>

#include "bench/directory/costs.h"
#include "core/system/asio_loop.h"
#include "log/rocks/rocks_engine.h"
#include "log/state/rows.h"
#include "testkit/fakes/fake_file_store.h"

namespace harbor::bench {
namespace {

// Tables and levels are in proportion to the write buffer, so a small one gives a scale model.
constexpr uint64_t kScale = 512;
constexpr size_t kRowsPerLoad = 16;
constexpr size_t kValueBytes = 1000;
// Stands in for the limit on compaction's debt, which does not scale.
constexpr uint64_t kSettleEveryBytes = 2 * kGiB / kScale;

Rows RandomRows(std::mt19937_64& random) {
  Rows rows;
  while (rows.size() < kRowsPerLoad) {
    Bytes value(1, '\0');
    while (value.size() < kValueBytes) {
      const uint64_t word = random();
      value.append(reinterpret_cast<const char*>(&word), sizeof word);
    }
    rows.emplace_back(RowKey(RowKind::kString, std::to_string(random())), std::move(value));
  }
  return rows;
}

}  // namespace

void MeasureCompactions(double terabytes) {
  AsioLoop loop;
  FakeFileStore store;
  uint64_t written_before = 0;
  uint64_t largest = 0;
  size_t files = 0;
  store.after_change = [&] {
    // Flushes rename their tables, so only a compaction's end leaves fewer files.
    if (store.files.size() >= std::exchange(files, store.files.size())) return;
    const uint64_t written = store.bytes_written[Priority::kCompaction];
    largest = std::max(largest, written - std::exchange(written_before, written));
  };
  RocksEngineFactory engines(
      {.buffer_bytes = RocksOptions().buffer_bytes / kScale, .compaction_threads = 1});
  const std::unique_ptr<Engine> engine = loop.Run(engines.Open(store));
  std::mt19937_64 random(1);
  uint64_t loaded = 0;
  for (double goal = terabytes * 1e12 / 256; goal <= terabytes * 1e12; goal *= 4) {
    while (static_cast<double>(loaded * kScale) < goal) {
      for (const uint64_t end = loaded + kSettleEveryBytes; loaded < end;) {
        loop.Run(engine->Load(RandomRows(random), {}));
        loaded += kRowsPerLoad * kValueBytes;
      }
      loop.Run(engine->Flush());
      loop.Run(engine->Settle());
    }
    Report(fmt::format("largest compaction up to {:.0f} GB of tables", goal / 1e9),
           static_cast<double>(largest * kScale) / 1e9, "GB");
  }
}

}  // namespace harbor::bench
