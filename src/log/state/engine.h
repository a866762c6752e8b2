#pragma once

#include <functional>
#include <memory>
#include <unordered_map>

#include "core/base/pack.h"
#include "core/runtime/task.h"
#include "log/state/entry.h"

namespace harbor {

// How far a state reaches: its last entry, and that entry's time.
struct Applied {
  Position position = 0;
  WallMs time_ms = 0;
  HARBOR_FIELDS(position, time_ms);
};

struct BytesHash : std::hash<BytesView> {
  using is_transparent = void;
};

// By row key, each row's value or that it does not exist.
using FetchedRows = std::unordered_map<Bytes, std::optional<Bytes>, BytesHash, std::equal_to<>>;

enum class ScanOrder : uint8_t { kAscending, kDescending };

// Return false to stop.
using RowVisitor = std::function<bool(BytesView key, BytesView value)>;
// A scan has passed this many more deleted rows, and has visited all rows that come before `key`.
using GapVisitor = std::function<bool(BytesView key, size_t deleted)>;

// A log's state at one position, as rows (see log/state/rows.h). Usable from any thread, and after
// its engine is gone. Reads may block, so never call them on the loop. They throw kUnavailable.
class Snapshot {
 public:
  virtual ~Snapshot() = default;

  virtual Applied applied() const = 0;
  virtual std::optional<Bytes> Get(BytesView row_key) const = 0;
  // Visits the rows in [from, to) in order, until `visit` returns false. An empty `to` has no end.
  virtual void Scan(BytesView from, BytesView to, const RowVisitor& visit) const = 0;
  // As Scan, but it tells `gap` of the deleted rows that cost it time, at least every thousand.
  virtual void Walk(BytesView from, BytesView to, const RowVisitor& visit,
                    const GapVisitor& /*gap*/) const {
    Scan(from, to, visit);
  }
  // As Walk, from the highest row down, for members of one kind of one collection. `gap` may be
  // null. Unless it is overridden, it reads all of the range first.
  virtual void WalkBack(BytesView from, BytesView to, const RowVisitor& visit,
                        const GapVisitor& gap) const;
  // About how many strings, or headers, there are. Unless it is overridden, it reads them all.
  virtual uint64_t EstimateRows(RowKind kind) const;
  // Reads rows side by side. It leaves out those that cannot be read, and any beyond a few MiB.
  // Never throws.
  virtual FetchedRows GetMany(std::vector<Bytes> /*row_keys*/) const { return {}; }
  // The same, but it also leaves out the rows that it would have to ask another node for.
  virtual FetchedRows GetCached(std::vector<Bytes> /*row_keys*/) const { return {}; }
  // The same, only for the loop, which must keep the snapshot. It asks other nodes, but leaves out
  // rows if they need this node's disk or much CPU.
  virtual Task<FetchedRows> GetOnLoop(std::vector<Bytes> /*row_keys*/) const { co_return {}; }
  // Whether memory alone shows that there is no such row. Also for the loop. Never throws.
  virtual bool KnownAbsent(BytesView /*row_key*/) const { return false; }
};

using Rows = std::vector<std::pair<Bytes, Bytes>>;

struct FileRange {
  std::string name;
  uint64_t offset = 0;
  size_t size = 0;

  auto operator<=>(const FileRange&) const = default;
};

// An engine's files, kept in the log's directory and in stripes. Each change is durable and atomic
// when it returns, and waits for as long as too few nodes are up. Any set of files that has existed
// must open as the state at some position: checkpoints are made by remembering one.
class FileStore {
 public:
  // A table file being written. Dropping it unfinished leaves no trace.
  class TableWriter {
   public:
    virtual ~TableWriter() = default;
    // Stores one extent: at most kMaxTableExtentBytes. A compaction's throws kNoSpace if it does
    // not fit. The writer must then be dropped, and no file has changed.
    virtual Task<> Add(Bytes part, Priority priority) = 0;
    virtual Task<> Finish(std::string name) = 0;
  };

  virtual ~FileStore() = default;

  virtual LogId log() const = 0;
  // False below full width, when the engine must open without changing any file.
  virtual bool writable() const = 0;
  // Whether only the disks' reserve is left.
  virtual bool IsFull() const { return false; }
  // How many bytes of patched strings one flush should write, besides its longest.
  virtual uint64_t PatchBytes() const { return UINT64_MAX; }
  virtual std::vector<std::string> List() const = 0;
  virtual std::optional<uint64_t> SizeOf(const std::string& name) const = 0;
  // Short only at the end of the file. Throws kNotFound or kUnavailable.
  virtual Task<Bytes> Read(std::string name, uint64_t offset, size_t size, Priority priority) = 0;
  // Reads small ranges of tables for clients, side by side. One that cannot be read comes empty.
  virtual Task<std::vector<Bytes>> ReadMany(std::vector<FileRange> ranges);
  // If a table's byte at `offset` must be decoded just now, the range that is lost with it.
  virtual std::optional<FileRange> LostRangeAt(const std::string& name, uint64_t offset) const;

  // Small files live in the directory itself. Creates the file if needed.
  virtual Task<> WriteSmall(std::string name, Bytes bytes, bool append) = 0;
  virtual std::unique_ptr<TableWriter> NewTable() = 0;
  // Replaces `to`.
  virtual Task<> Rename(std::string from, std::string to) = 0;
  virtual Task<> Remove(std::string name) = 0;
};

// Entries of another node's log that are applied in memory, in case this node inherits the log.
class WarmBuffer {
 public:
  virtual ~WarmBuffer() = default;

  // Applies committed runs that follow on from the last. One call at a time. Yields false if the
  // node's own logs leave no room. After that, an error or a cancellation, it must be dropped.
  virtual Task<bool> Apply(std::vector<std::shared_ptr<const Run>> runs) = 0;
};

// The key-value state of one log. RocksDB, or the simulator's stand-in. After any error it is
// unusable and must be opened again. Its destructor does not block, and ends all use of its files.
class Engine {
 public:
  virtual ~Engine() = default;

  // Applies committed runs that follow on from applied(). One call at a time; waits when memory is
  // full. Cancelling it, or Load, leaves the engine unusable.
  virtual Task<> Apply(std::vector<std::shared_ptr<const Run>> runs) = 0;
  // As Apply of the buffer's runs, but at once. It must be from this engine's factory, and come
  // before any other change.
  virtual Task<> Adopt(std::unique_ptr<WarmBuffer> /*buffer*/) { co_return; }
  // Whether a run with one value of the largest size, and small ones after it, are likely to be
  // applied without waiting. It becomes true as flushes end.
  virtual bool HasRoomForLargeRun() const { return true; }
  // Whether full buffers hold so much of the node's memory that any log's large run would wait.
  virtual bool NodeIsCrowded() const { return false; }
  // Stores a seed's rows, and says that the state stands at `at`. Takes turns with Apply.
  virtual Task<> Load(Rows rows, Applied at) = 0;

  // Covers every call that has finished. No snapshot taken now, and no file, is ahead of the calls
  // that have started.
  virtual Applied applied() const = 0;
  // What the files alone are known to hold. They may hold more.
  virtual Applied flushed() const = 0;
  // Puts all that is applied into files. May run beside Apply.
  virtual Task<> Flush() = 0;
  // How many flushes in a row have found a compaction running or due.
  virtual uint64_t compaction_backlog() const { return 0; }
  // While flushes or compactions are behind, the bytes of entries a second that the log should keep
  // to, so that Apply never has to wait long. Otherwise 0.
  virtual uint64_t intake_limit() const { return 0; }
  // Merges recent tables, and waits until no compaction is due and replaced files are removed.
  // Under heavy writes that may take long. May be cancelled, and may run beside the other calls.
  virtual Task<> Settle() { co_return; }

  // Rewrites every table, to free the space of deleted and expired rows. It leaves out those for
  // which the disks have no room even one at a time. Otherwise as Settle.
  virtual Task<> Reclaim() { co_return; }
  // Never blocks. At least at applied().
  virtual std::shared_ptr<const Snapshot> TakeSnapshot() = 0;
};

// One for each node: its engines share memory and threads.
class EngineFactory {
 public:
  virtual ~EngineFactory() = default;
  // With no files, makes an empty state. `files` outlives the engine.
  virtual Task<std::unique_ptr<Engine>> Open(FileStore& files) = 0;
  // Fetches what will speed up the reads of an engine that is soon to be opened here, on these
  // tables or on most of them. Changes no file.
  virtual Task<> Warm(FileStore& /*files*/) { co_return; }
  // Null if its engines adopt none.
  virtual std::unique_ptr<WarmBuffer> NewWarmBuffer() { return nullptr; }
};

}  // namespace harbor
