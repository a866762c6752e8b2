#include "log/state/pending_log.h"

namespace harbor {
namespace {

constexpr size_t kLargeBufferBytes = 256 * kKiB;
// What a batch may index and read on the loop: about a millisecond's work.
constexpr size_t kLoopBytes = 256 * kKiB;
constexpr size_t kLeastReadBytes = 128;

// Empty if there is none.
std::string BrokenLimit(const Effect& effect) {
  if (effect.key.size() > kMaxKeyBytes) {
    return fmt::format("a key is over the limit of {} KiB", kMaxKeyBytes / kKiB);
  }
  if (effect.field.size() > kMaxFieldBytes) {
    return fmt::format("a field name is over the limit of {} KiB", kMaxFieldBytes / kKiB);
  }
  if (effect.value.size() > kMaxValueBytes) {
    return fmt::format("a value is over the limit of {} MiB", kMaxValueBytes / kMiB);
  }
  return {};
}

}  // namespace

void PendingLog::Begin(std::shared_ptr<const Snapshot> base, Position oldest_fetch) {
  HARBOR_CHECK(batch_.entries.empty() && effects_.empty());
  base_.Reset(std::move(base));
  const Position applied = base_.applied().position;
  const Position unneeded = std::min(applied, oldest_fetch);
  read_bytes_ = 0;
  for (; !runs_.empty() && runs_.front()->last <= unneeded; runs_.pop_front()) {
    forgotten_ = runs_.front()->last;
    const size_t bytes = runs_.front()->entries.size();
    runs_bytes_ -= bytes;
    index_.stale_bytes += bytes;
    if (index_.runs > 0) {
      --index_.runs;
      index_.runs_bytes -= bytes;
    } else {
      index_ = {};  // It lacks this run, so it could hide later rows of the base.
    }
  }
  HARBOR_CHECK(runs_.empty() ? applied == end_.position : applied + 1 >= runs_.front()->first);
  if (index_.stale_bytes > 2 * runs_bytes_) index_ = {};
  batch_.entries.reserve(std::min(last_batch_bytes_, kLargeBufferBytes));
}

bool PendingLog::Use(std::shared_ptr<const Prefetched> rows) {
  const bool usable = rows && rows->position() >= forgotten_;
  base_.Use(usable ? std::move(rows) : nullptr);
  return usable;
}

void PendingLog::Add(const Effect& effect) {
  if (const std::string why = BrokenLimit(effect); !why.empty()) Spoil({Fault::kInvalid, why});
  if (spoiled_) return;
  last_effect_offset_ = effects_.size();
  AppendEffect(effects_, effect);
  patched_.Note(effect);
  index_.lacks_only_strings &= effect.kind == EffectKind::kPutString;
  if (effects_.size() > kMaxEffectsBytes) {
    Spoil({Fault::kInvalid,
           fmt::format("the changes of one command or transaction are over the limit of {} MiB",
                       kMaxEntryBytes / kMiB)});
  }
}

void PendingLog::RetractHeader(BytesView key) {
  if (spoiled_) return;
  BytesView rest = BytesView(effects_).substr(last_effect_offset_);
  const std::optional<Effect> last = TakeEffect(rest);
  if (!last || last->kind != EffectKind::kPutHash || last->key != key) return;
  effects_.resize(last_effect_offset_);
  index_.has_retracted |= index_.effects_bytes > effects_.size();
  index_.effects_bytes = std::min(index_.effects_bytes, effects_.size());
}

PendingLog::Mark PendingLog::SetMark() {
  // Nothing before the mark may be retracted.
  last_effect_offset_ = effects_.size();
  return {effects_.size()};
}

void PendingLog::ReturnTo(Mark mark) {
  const bool has_changed = effects_.size() != mark.effects_bytes || index_.has_retracted;
  effects_.resize(mark.effects_bytes);
  last_effect_offset_ = effects_.size();
  if (!has_changed) return;
  // Now, so that the time counts for the script that failed.
  index_ = {};
  UpdateIndex();
}

void PendingLog::EndEntry(WallMs time_ms) {
  HARBOR_CHECK(!spoiled_ && time_ms >= end_.time_ms);
  end_ = {end_.position + 1, time_ms};
  if (batch_.entries.empty()) {
    batch_.first = end_.position;
    batch_.first_time_ms = time_ms;
  }
  const bool indexing = index_.effects_bytes > 0;
  if (indexing) UpdateIndex();
  AppendEntry(batch_.entries, time_ms, effects_);
  if (indexing) index_.batch_bytes = batch_.entries.size();
  ClearEntry();
}

void PendingLog::AbandonEntry() {
  if (!effects_.empty() || index_.has_retracted) index_ = {};
  ClearEntry();
}

void PendingLog::ClearEntry() {
  effects_.clear();
  if (effects_.capacity() > kLargeBufferBytes) effects_.shrink_to_fit();
  last_effect_offset_ = 0;
  index_.effects_bytes = 0;
  index_.has_retracted = false;
  spoiled_.reset();
}

std::shared_ptr<const Run> PendingLog::Finish() {
  HARBOR_CHECK(effects_.empty());
  base_.Reset(nullptr);
  batch_.patched_bytes = std::exchange(patched_, {}).bytes();
  if (batch_.entries.empty()) return nullptr;
  if (index_.batch_bytes > 0) {
    UpdateIndex();  // It counts whole runs only.
    index_.batch_bytes = 0;
    ++index_.runs;
    index_.runs_bytes += batch_.entries.size();
  }
  batch_.last = end_.position;
  batch_.last_time_ms = end_.time_ms;
  last_batch_bytes_ = batch_.entries.size();
  // The log keeps runs in memory and counts them by size.
  if (batch_.entries.capacity() > last_batch_bytes_ / 4 * 5) batch_.entries.shrink_to_fit();
  runs_bytes_ += last_batch_bytes_;
  return runs_.emplace_back(std::make_shared<const Run>(std::exchange(batch_, {})));
}

void PendingLog::UpdateIndex() const {
  if (!index_.rows) {
    index_.rows = std::make_shared<WriteBuffer>(/*expected_rows=*/0);
    index_.view = index_.rows->TakeLiveView();
  }
  read_bytes_ += runs_bytes_ - std::exchange(index_.runs_bytes, runs_bytes_);
  for (; index_.runs < runs_.size(); ++index_.runs) {
    index_.rows->Apply(runs_[index_.runs]->entries);
  }
  index_.rows->Apply(BytesView(batch_.entries).substr(index_.batch_bytes));
  index_.batch_bytes = batch_.entries.size();
  BytesView rest = BytesView(effects_).substr(index_.effects_bytes);
  while (const auto effect = TakeEffect(rest)) {
    index_.rows->Apply(*effect);
  }
  index_.effects_bytes = effects_.size();
  index_.lacks_only_strings = true;
}

void PendingLog::SpareLoop(bool indexes) const {
  const size_t to_index = indexes ? runs_bytes_ - index_.runs_bytes : 0;
  const size_t bytes = to_index + batch_.entries.size() + effects_.size() + read_bytes_;
  if (base_.on_loop && bytes > kLoopBytes) throw NeedsThread();
}

std::optional<Bytes> PendingLog::Get(BytesView row_key) const {
  // Each SET looks for a header, and need not have the ones before it indexed for that.
  const bool indexes = !index_.lacks_only_strings || !row_key.starts_with(Raw(RowKind::kHash));
  SpareLoop(indexes);
  if (indexes) UpdateIndex();
  std::optional<Bytes> value = index_.view->GetOver(base_, row_key);
  read_bytes_ += kLeastReadBytes + (value ? value->size() : 0);
  return value;
}

void PendingLog::Walk(BytesView from, BytesView to, const RowVisitor& visit,
                      const GapVisitor& gap) const {
  if (base_.on_loop) throw NeedsThread();
  UpdateIndex();
  const std::shared_ptr<const RowLayer> view = index_.view;  // `visit` may drop the index.
  view->ScanOver(base_, from, to, visit, gap);
}

void PendingLog::WalkBack(BytesView from, BytesView to, const RowVisitor& visit,
                          const GapVisitor& gap) const {
  if (base_.on_loop) throw NeedsThread();
  UpdateIndex();
  const std::shared_ptr<const RowLayer> view = index_.view;  // `visit` may drop the index.
  view->ScanBackOver(base_, from, to, visit, gap);
}

}  // namespace harbor
