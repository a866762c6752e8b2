#pragma once

#include "log/state/engine.h"

namespace harbor {

struct MemoryEngineOptions {
  size_t buffer_bytes = 64 * kKiB;  // Of changes, before it flushes unasked.
  size_t part_bytes = 16 * kKiB;    // Of a table file, in one extent.
  size_t max_tables = 4;            // Beyond this, all are merged into one.
  uint64_t intake_limit = 0;        // As Engine's.
  // If set, says which lookups miss the caches. The reads of those call `wait` first.
  std::function<bool(BytesView row_key)> misses;
  std::function<void()> wait;
};

// The engine of the simulator and of tests. It is deterministic and keeps all rows in memory, but
// uses its files as a real engine does: it flushes to tables, merges them and reads them back.
class MemoryEngineFactory final : public EngineFactory {
 public:
  explicit MemoryEngineFactory(MemoryEngineOptions options = {}) : options_(std::move(options)) {}

  Task<std::unique_ptr<Engine>> Open(FileStore& files) override;

 private:
  MemoryEngineOptions options_;
};

}  // namespace harbor
