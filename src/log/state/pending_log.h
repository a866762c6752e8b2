#pragma once

#include <deque>

#include "core/base/error.h"
#include "log/state/patched_strings.h"
#include "log/state/read_ahead.h"
#include "log/state/write_buffer.h"

namespace harbor {

// The end of a primary's log that its engine has not applied: finished batches, the open batch and
// the open entry. Reads see all of them over the engine's snapshot. They are indexed only when
// something reads, and only by one thread at a time.
class PendingLog final : public Snapshot {
 public:
  // A point in the open entry.
  struct Mark {
    size_t effects_bytes;
  };

  explicit PendingLog(Applied end) : end_(end), forgotten_(end.position) {}

  // Opens a batch, and forgets those that `base` has, through `oldest_fetch` at most. `base` never
  // goes back.
  void Begin(std::shared_ptr<const Snapshot> base, Position oldest_fetch);
  // As Workspace's.
  bool Use(std::shared_ptr<const Prefetched> rows);
  ReadAhead& base() { return base_; }
  // Adds to the open entry. An effect that breaks a size limit spoils the entry instead.
  void Add(const Effect& effect);
  // Drops the last effect if it puts this hash's header. The caller must put it again.
  void RetractHeader(BytesView key);
  // The open entry's effects.
  BytesView effects() const { return effects_; }
  // Makes the open entry one that cannot be ended. The first reason counts.
  void Spoil(const Error& why) { spoiled_ = spoiled_.value_or(why); }
  const std::optional<Error>& spoiled() const { return spoiled_; }
  Mark SetMark();
  // Drops what was added since. A spoiled entry stays so.
  void ReturnTo(Mark mark);
  void EndEntry(WallMs time_ms);
  void AbandonEntry();
  size_t batch_bytes() const { return batch_.entries.size(); }
  const PatchedStrings& patched() const { return patched_; }  // By this batch.
  // Null if the batch has no entry. Reads are not allowed until the next Begin.
  std::shared_ptr<const Run> Finish();

  // The last entry ended.
  Applied applied() const override { return end_; }
  std::optional<Bytes> Get(BytesView row_key) const override;
  void Scan(BytesView from, BytesView to, const RowVisitor& visit) const override {
    Walk(from, to, visit, nullptr);
  }
  void Walk(BytesView from, BytesView to, const RowVisitor& visit,
            const GapVisitor& gap) const override;
  void WalkBack(BytesView from, BytesView to, const RowVisitor& visit,
                const GapVisitor& gap) const override;

 private:
  // The changes from some point at or before `forgotten_` up to these marks. Changes that
  // the base has too are harmless, as replaying them would be.
  struct Index {
    std::shared_ptr<WriteBuffer> rows;
    std::shared_ptr<const RowLayer> view;
    size_t runs = 0;
    size_t runs_bytes = 0;
    size_t batch_bytes = 0;
    size_t effects_bytes = 0;
    bool lacks_only_strings = false;  // All effects beyond the marks put whole ones.
    bool has_retracted = false;       // A header that the open entry has dropped since.
    size_t stale_bytes = 0;           // Of the runs in `rows` that were forgotten since.
  };

  void UpdateIndex() const;
  void SpareLoop(bool indexes) const;
  void ClearEntry();

  ReadAhead base_;
  Applied end_;
  Position forgotten_;  // `runs_` has all that were finished after it.
  std::deque<std::shared_ptr<const Run>> runs_;
  size_t runs_bytes_ = 0;
  Run batch_;
  PatchedStrings patched_;
  size_t last_batch_bytes_ = 0;
  Bytes effects_;
  size_t last_effect_offset_ = 0;
  std::optional<Error> spoiled_;
  mutable Index index_;
  mutable size_t read_bytes_ = 0;  // By this batch, with the earlier runs that it has indexed.
};

}  // namespace harbor
