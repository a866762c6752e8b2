#pragma once

#include "log/directory/directory.h"

namespace harbor {

// A log extent and the entries in it.
struct LogExtent {
  Extent extent;
  Segment segment;
};

// Commits chunks at the end of a log. When the open extent fails or fills, it goes on in the spare,
// which is already in the directory, and records that afterwards. Only a writable log has one.
class LogWriter {
 public:
  LogWriter(LogContext& context, Directory& directory, std::unique_ptr<ExtentWriter> open,
            Segment segment);

  Applied end() const { return {segment_.last, segment_.last_time_ms}; }

  // Waits for as long as there are too few nodes. Throws kFenced. Calls end in their order.
  Task<> Append(std::vector<Chunk> chunks);
  // Whether a further call would send its stripe at once, though earlier ones are under way.
  bool MayOverlap() const;
  // Makes a log with no entries begin after this one, as the directory has just recorded.
  void StartAfter(Applied start);
  // Moves on from the open extent, if it has entries, and waits until the directory has it sealed.
  Task<> Seal();
  // Moves on from an open or spare extent soon.
  void Abandon(const CopyId& extent);

  // The extents with entries that the directory does not have as sealed yet, in order, each with
  // k+m or more holders that have all of it.
  std::vector<LogExtent> unsealed() const;
  // Whether it has no extent to commit to.
  bool stuck() const { return directory_.rests() || (open_->failed() && !spare_); }
  // Whether a stripe is on its way to the holders.
  bool is_committing() const { return is_committing_ || open_->under_way() > 0; }
  // Whether it writes to the spare, and the directory does not say so yet.
  bool is_moving() const { return left_.has_value(); }
  // How much is committed in the directory's open or spare extent.
  uint64_t LengthOf(const Extent& recorded) const;
  const Extent& open() const { return open_->extent(); }
  // The open extent, without holders that are late.
  Extent OpenToCheck() const { return open_->ToCheck(); }
  // Gives those a moment to catch up.
  Task<> CatchUpExtras();

 private:
  Task<> CommitAlone(LogStripe& stripe);
  ExtentWriter::Telling Telling() const;
  bool WantsToMove() const;
  bool SpareReady() const { return spare_ && spare_->Sound(); }
  void MoveToSpare();
  Task<> KeepSpare();
  Task<> RecordNewSpare();
  Task<> MoveWhenIdle();
  Task<> TellOfLastCommits();

  LogContext& context_;
  Directory& directory_;
  std::unique_ptr<ExtentWriter> open_;
  Segment segment_;
  std::optional<LogStripe::Predecessor> predecessor_;  // For the open extent's first entries.
  std::optional<LogExtent> left_;                      // The last open extent, until recorded.
  std::unique_ptr<ExtentWriter> spare_;  // Set only while the directory has it as the spare.
  bool abandoned_ = false;
  bool is_committing_ = false;
  size_t appends_ = 0;  // That have not ended.
  Mutex appending_;
  Signal spare_changed_;
  Signal committed_;
  Scope scope_;
};

// Where a log's own extents end. A read-only log has no writer.
inline Applied StoredEnd(const Directory& directory, const LogWriter* writer) {
  return writer != nullptr ? writer->end() : directory.state().SealedEnd();
}

inline std::vector<LogExtent> UnsealedOf(const LogWriter* writer) {
  return writer != nullptr ? writer->unsealed() : std::vector<LogExtent>{};
}

}  // namespace harbor
