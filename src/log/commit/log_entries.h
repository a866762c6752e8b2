#pragma once

#include "log/commit/landing_path.h"
#include "log/commit/log_writer.h"

namespace harbor {

// A log's committed entries: the recent ones from memory, the rest from its extents. The newest
// may be committed only in landing streams, until they are stored here too.
class LogEntries {
 public:
  LogEntries(LogContext& context, Directory& directory, LogWriter* writer,
             std::vector<Unpacked> landed = {});

  Position first() const { return directory_.state().trimmed.position + 1; }
  Position last() const { return end().position; }
  Applied end() const {
    return shown_.position > stored() ? shown_ : StoredEnd(directory_, writer_);
  }
  // The last entry in the log's own extents.
  Position stored() const { return StoredEnd(directory_, writer_).position; }
  // Notified after each commit.
  Signal& grew() { return grew_; }

  // Null for none. It must be taken away before it is destroyed, and no other is set meanwhile.
  void SetLandingPath(LandingPath* path);
  LandingPath* landing_path() const { return landing_path_; }
  // Commits them in the log's own stripes. One call at a time. Entries that have been absorbed
  // meanwhile are skipped. If it throws, they may be committed or not.
  Task<> Append(std::vector<Unpacked> batch);
  // Shows entries that are committed in a landing stream, and stores them soon. They must follow
  // on, and may overlap what the log has.
  void Absorb(std::vector<Unpacked> landed);
  // Returns once all that the log has now is in its own extents.
  Task<> Store();
  // What is shown but not in its own extents, unless that is more than so many bytes.
  std::optional<std::vector<Chunk>> Unstored(size_t most_bytes) const;

  // Reads the whole of each extent that has any of these entries, whatever is in memory.
  Task<> CheckStored(Position from, Position through);
  // As ServedLog::ReadLog.
  Task<std::vector<RunPtr>> Read(Position from, size_t byte_limit, Priority priority);
  bool HasInMemory(Position position) const { return FindRecent(position) != recent_.end(); }
  // For a retained entry that is not in memory. The first chunk may begin before it.
  Task<std::vector<Chunk>> ReadStored(Position from, size_t byte_limit, Priority priority);

  // What a run from Read was stored as, if that is in memory and fit to ship; otherwise null.
  Frames FramesOf(const RunPtr& run) const;

  // The time of a retained entry. If it is not in memory, a time that is not after it.
  WallMs TimeOf(Position position) const;
  // The last position whose entry is older than `time_ms`. Throws kNotFound if that is trimmed.
  Task<Position> LastBefore(WallMs time_ms);

  // The end of the last run that this owner committed with any effect in it, or 0.
  Position last_change() const { return last_change_; }
  uint64_t bytes_appended() const { return bytes_appended_; }
  // The bytes that this owner has committed after `position`.
  uint64_t BytesAfter(Position position) const;
  // As bytes_appended, with the strings that the entries patch.
  uint64_t bytes_to_flush() const { return bytes_appended_ + bytes_patched_; }
  // As BytesAfter, for those strings alone.
  uint64_t BytesPatchedAfter(Position position) const;
  // Lets go of the entries in memory through `position`.
  void Forget(Position position);
  // Keeps no more than the log's share in memory, even if that is less than its last commit.
  void ShedExcess();
  // Whether a read from here may well yield a run above kFullCommitBytes.
  bool SeemsLargeAt(Position position) const;
  uint64_t stored_bytes() const;

 private:
  struct Recent {
    RunPtr run;
    Frames frames;
    uint64_t bytes_before;
    uint64_t patched_before;
  };
  // Where a reader of old entries will go on.
  struct Bookmark {
    CopyId extent;
    Position next = 0;
    uint64_t offset = 0;
  };

  void Queue(Unpacked entries);
  Frames FramesToKeep(const Unpacked& entries) const;
  void Show(RunPtr run, Frames frames);
  bool MayEvictOldest() const { return !recent_.empty() && recent_.front().run->last <= stored(); }
  Task<> StoreAbsorbed();
  size_t BytesToStore() const;
  int IntervalsToStore() const;
  std::deque<Recent>::const_iterator FindRecent(Position position) const;
  LogExtent Locate(Position position) const;

  LogContext& context_;
  Directory& directory_;
  LogWriter* const writer_;  // Null if the log is read-only.
  LandingPath* landing_path_ = nullptr;
  std::deque<Recent> recent_;  // With no gap.
  Applied shown_;
  std::deque<Unpacked> unstored_;  // They follow the stored entries, and those being stored.
  Position queued_ = 0;
  Mutex storing_;
  uint64_t bytes_appended_ = 0;
  uint64_t bytes_patched_ = 0;
  Position last_change_ = 0;
  std::deque<Bookmark> bookmarks_;
  // How much the last stored entries grew when decompressed, so that a read fetches no excess.
  size_t read_expansion_ = 1;
  Signal grew_;
  Signal absorbed_;
  Scope scope_;
};

}  // namespace harbor
