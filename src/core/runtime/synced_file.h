#pragma once

#include "core/runtime/disk.h"
#include "core/runtime/future.h"

namespace harbor {

// A file whose every write is durable once it ends. Used from the loop, one write at a time.
class SyncedFile {
 public:
  static constexpr size_t kPageBytes = 4 * kKiB;

  virtual ~SyncedFile() = default;
  // Starts at once, and goes on if its caller is cancelled. `offset` is a multiple of kPageBytes,
  // and zeros fill the rest of the last page. Fails with kIo or kNoSpace.
  virtual Task<Done> Write(uint64_t offset, BytesView bytes) = 0;

  static size_t Padded(size_t size) { return (size + kPageBytes - 1) / kPageBytes * kPageBytes; }
};

// Writes and syncs on another thread, which works on any disk.
std::shared_ptr<SyncedFile> SyncedByThread(std::shared_ptr<File> file);

}  // namespace harbor
