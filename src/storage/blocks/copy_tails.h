#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "core/erasure/stripe.h"
#include "core/runtime/disk.h"

namespace harbor {

// The last bytes of a copy, which follow those in its file.
struct CopyTail {
  uint64_t offset = 0;
  Bytes bytes;

  uint64_t end() const { return offset + bytes.size(); }
};

// Appends that are durable in the journal, and wait in memory to be written to their copies many at
// a time. Thread-safe, and never blocks for long.
class CopyTails {
 public:
  // Lets a tail follow, now that the copy's file has been written up to `length`.
  void Begin(const CopyId& copy, uint64_t length);
  // False unless the bytes continue a tail. The caller must then write them itself.
  bool Extend(const CopyId& copy, uint64_t offset, BytesView bytes);

  // Empty if the file has everything.
  std::optional<CopyTail> Of(const CopyId& copy) const;
  bool Has(const CopyId& copy) const;
  // Where each tail that has bytes begins and ends.
  std::map<CopyId, std::pair<uint64_t, uint64_t>> Spans() const;

  void NoteWritten(const CopyId& copy, uint64_t length);
  // The tail stays, but takes no more.
  void NoteFailure(const CopyId& copy);
  void Forget(const CopyId& copy);
  // Forgets the copies that have had no append since the last two calls.
  void ForgetIdle();

 private:
  struct Entry {
    CopyTail tail;
    bool failed = false;
    int idle_rounds = 0;
  };

  mutable std::mutex mutex_;
  std::map<CopyId, Entry> entries_;
};

// A copy that is partly in memory.
class ReadOnlyFile : public File {
 public:
  bool ReadCached(std::span<char> /*out*/, uint64_t /*offset*/) final { return false; }
  void Write(uint64_t /*offset*/, BytesView /*bytes*/) final { Refuse(); }
  void Sync() final { Refuse(); }

 private:
  static void Refuse() { Fail(Fault::kIo, "the copy is open for reading"); }
};

// For reading only. If the file was cut short of the tail, it ends there.
std::shared_ptr<File> WithTail(std::shared_ptr<File> file, CopyTail tail);

}  // namespace harbor
