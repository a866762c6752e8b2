#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>

#include "core/cipher/key_id.h"
#include "core/runtime/scope.h"
#include "core/runtime/signal.h"
#include "core/runtime/thread_credit.h"
#include "log/state/engine.h"

namespace harbor {

// Ordinary blocks are smaller, and are fetched together.
constexpr size_t kLargeReadBytes = 64 * kKiB;

using FileBlocks = std::map<FileRange, Bytes>;

// A FileStore for threads that may block. Each call runs on the loop and throws its Error. Once a
// change has failed, its outcome is unknown, so every later call fails too. Changes take effect in
// the order of their calls.
class FileBridge : public std::enable_shared_from_this<FileBridge> {
 public:
  enum class TableId : uint64_t {};

  // These two run on the loop. Close fails the calls in flight, and ends all use of the FileStore
  // and of the loop. Clients' large reads take turns at `large_reads`.
  FileBridge(FileStore& files, std::shared_ptr<ThreadCredit> large_reads, size_t part_bytes)
      : part_bytes_(part_bytes),
        large_reads_(std::move(large_reads)),
        loop_(*Loop::current),
        files_(files) {}
  void Close();

  // Only for the loop. It is told of each range that is read for a client.
  std::function<void(const FileRange&)> on_client_read;

  // As ReadTogether, but only for the loop.
  Task<FileBlocks> ReadOnLoop(std::vector<FileRange> ranges);

  // Whole, or it throws.
  Bytes Read(const FileRange& range, Priority priority);
  // Reads small ranges for clients, all at once. Leaves out those that fail, and never throws.
  FileBlocks ReadTogether(std::vector<FileRange> ranges);
  // As HasFileKeys::KeyOf.
  KeyId KeyOf(const std::string& name);
  void WriteSmall(const std::string& name, Bytes bytes, bool append);
  void Rename(const std::string& from, const std::string& to);
  // Tables are stored in parts of this size.
  size_t part_bytes() const { return part_bytes_; }
  TableId NewTable();
  // After kNoSpace the table must be dropped, and other calls go on.
  void AddToTable(TableId table, Bytes part, Priority priority);
  void FinishTable(TableId table, const std::string& name);
  void AwaitRemovals();

  // These never wait or throw, and do nothing after a failure.
  void DropTable(TableId table);
  void Remove(const std::string& name);

  // Whether RocksDB has finished opening the files.
  bool opened() const { return opened_; }
  void NoteOpened() { opened_ = true; }

  // Makes all calls fail from now on. The first error counts.
  void Break(const Error& error);
  // Throws that error, if there is one. Also for the loop.
  void Check() const;
  // Waits this long, and then checks; a failure ends the wait.
  void Pause(Duration time);
  // Likewise, since other logs may keep the credit for long after this one has closed.
  ThreadCredit::Loan Borrow(ThreadCredit& credit, size_t bytes) const {
    return credit.Take(bytes, [this] { Check(); });
  }

 private:
  enum class Kind { kRead, kAddPart, kChange };
  struct Call;

  // `start` makes the task, on the loop.
  std::shared_ptr<Call> Begin(Kind kind, std::function<Task<>(Call&)> start);
  void Await(Call& call);
  Task<> Perform(std::shared_ptr<Call> call);
  void Finish(Call& call, Result<> result);
  Task<FileBlocks> ReadAll(std::vector<FileRange> ranges);
  FileStore::TableWriter& Writer(TableId table);
  Task<> FinishWriter(TableId table, std::string name);

  const size_t part_bytes_;
  const std::shared_ptr<ThreadCredit> large_reads_;
  std::atomic<bool> opened_ = false;
  mutable std::mutex mutex_;
  std::optional<Error> failure_;
  std::vector<std::shared_ptr<Call>> calls_;
  std::condition_variable broken_;
  uint64_t tables_made_ = 0;

  // Only for the loop, and only until Close.
  Loop& loop_;
  FileStore& files_;
  std::map<TableId, std::unique_ptr<FileStore::TableWriter>> writers_;
  Mutex change_turn_;
  Scope scope_;
};

}  // namespace harbor
