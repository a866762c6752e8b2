#include "log/state/workspace.h"

#include "log/state/coming_rows.h"
#include "log/state/field_names.h"
#include "log/state/key_reader.h"
#include "log/state/patch.h"
#include "log/state/pending_log.h"
#include "log/state/scan_page.h"
#include "log/state/watch_table.h"

namespace harbor {
namespace {

// Deleting a hash's fields by name repeats its key, so it is done only while that takes little
// room.
constexpr size_t kMaxRepeatedKeyBytes = 4 * kKiB;
constexpr size_t kMaxListingEntryBytes = 1 * kMiB;

// After so many deleted ones, a new owner takes it that there may be hashes.
constexpr size_t kMostRowsToFirstHash = 10'000;

// Reading so many bytes takes about as long as coming to another row.
constexpr size_t kBytesPerPassedRow = 512;
constexpr uint64_t kMostRowsOnLoop = 4096;

Error AboveLevel() {
  return {Fault::kInvalid,
          "the cluster's level does not allow this type of key yet; an operator must run `harbor "
          "upgrade finalize`"};
}

Error DisksFull() {
  return {Fault::kNoSpace,
          "the cluster's disks are full; delete keys, let peers catch up, or add space"};
}

Error DeletesWait() {
  return {Fault::kNoSpace,
          "the cluster's disks are full, and earlier deletes have yet to free space; try again, "
          "let peers catch up, or add space"};
}

class LogWorkspace final : public Workspace, private KeyReader {
 public:
  explicit LogWorkspace(const Snapshot& snapshot) : log_(snapshot.applied()) {
    const Bytes hashes = RowKey(RowKind::kHash, "");
    const auto stop = [](BytesView, BytesView) { return false; };
    may_have_hashes_ =
        ScanPage(snapshot, hashes, PrefixEnd(hashes), kMostRowsToFirstHash, stop).has_value();
  }

  Transaction& Begin(std::shared_ptr<const Snapshot> snapshot, LogTime time,
                     Position oldest_fetch) override {
    log_.Begin(std::move(snapshot), oldest_fetch);
    time_ = std::move(time);
    time_.now_ms = std::max(time_.now_ms, log_.applied().time_ms);
    latest_expiry_seen_ = 0;
    watches_.Tidy();
    AllowRows(UINT64_MAX);
    return *this;
  }

  bool Use(std::shared_ptr<const Prefetched> rows) override { return log_.Use(std::move(rows)); }
  void SetOnLoop(bool on_loop) override { log_.base().on_loop = on_loop; }
  void SetDisksFull(bool full) override { disks_full_ = full; }
  void SetDeletesWait(bool wait) override { deletes_wait_ = wait; }
  void SetLevel(FormatLevel level) override { level_ = level; }
  void SetTerm(TermId term) override { term_ = term; }
  void SetPatchBytes(uint64_t bytes) override { patch_bytes_ = bytes; }
  bool SetsAreBlind() const override { return !may_have_hashes_; }
  Position last() const override { return log_.applied().position; }
  size_t batch_bytes() const override { return bytes_to_flush() - log_.patched().longest(); }
  uint64_t bytes_to_flush() const override { return log_.batch_bytes() + log_.patched().bytes(); }
  WallMs latest_expiry_seen() const override { return latest_expiry_seen_; }
  std::vector<Bytes> TakeComingRows() override { return coming_rows_.Take(); }
  DeadlineChanges TakeDeadlineChanges() override { return std::exchange(deadlines_, {}); }

  std::shared_ptr<const Run> Finish(bool heartbeat) override {
    AbandonEntry();
    if (heartbeat && log_.batch_bytes() == 0) log_.EndEntry(time_.now_ms);
    return log_.Finish();
  }

 private:
  const Snapshot& rows() override { return log_; }
  ReadAhead& base() override { return log_.base(); }
  ComingRows* coming_rows() override { return &coming_rows_; }
  bool MayHaveHashes() const override { return may_have_hashes_; }
  BytesView effects() const override { return log_.effects(); }
  bool DisksAreFull() const override { return disks_full_; }
  bool CommitIsFull() const override {
    return batch_bytes() >= kFullCommitBytes || batch_bytes() - log_.batch_bytes() > patch_bytes_;
  }

  void SetString(BytesView key, BytesView value, Deadline deadline) override {
    if (disks_full_) return log_.Spoil(DisksFull());
    if (may_have_hashes_) DropCollection(key, StoredHash(key));
    PutString(key, value, deadline);
  }

  void SetRange(BytesView key, Key old, size_t offset, BytesView part) override {
    HARBOR_CHECK(!IsCollection(old.type) && offset + part.size() <= kMaxValueBytes);
    const size_t size = std::max(old.value.size(), offset + part.size());
    if (old.value.size() <= kMaxWholeStringBytes) {
      old.value.resize(size);
      return SetString(key, old.value.replace(offset, part.size(), part), old.deadline);
    }
    if (disks_full_) return log_.Spoil(DisksFull());
    // The entry carries the padding, since the limits on memory count the bytes of entries.
    Bytes padded;
    if (offset > old.value.size()) {
      part = padded.append(offset - old.value.size(), '\0').append(part);
      offset = old.value.size();
    }
    Add({.kind = EffectKind::kPutRange,
         .key = key,
         .value = part,
         .deadline = old.deadline,
         .offset = offset,
         .size = size});
  }

  // A key that is in doubt counts as one that existed, since nothing has shown it missing.
  bool Delete(BytesView key) override {
    const auto may_exist = [this](const Key& stored) {
      return stored.type != Type::kNone && FateOf(stored.deadline) != LogTime::Fate::kExpired;
    };
    if (may_exist(StoredString(key))) {
      Add({.kind = EffectKind::kDeleteString, .key = key});
      return true;
    }
    const Key hash = StoredHash(key);
    if (!may_exist(hash)) return false;
    DropCollection(key, hash);
    return true;
  }

  bool SetExpiry(BytesView key, Deadline deadline) override {
    Key found = Get(key);
    if (IsCollection(found.type)) {
      MoveDeadline(key, std::exchange(found.deadline, deadline), deadline);
      PutHeader(key, found);
    } else if (found.value.size() > kMaxWholeStringBytes) {
      if (disks_full_) log_.Spoil(DisksFull());  // Its flush stores the string again.
      Add({.kind = EffectKind::kPutExpiry,
           .key = key,
           .deadline = deadline,
           .size = found.value.size()});
    } else if (found.type == Type::kString) {
      PutString(key, found.value, deadline);
    }
    return found.type != Type::kNone;
  }

  bool SetField(BytesView key, BytesView field, BytesView value) override {
    if (disks_full_) log_.Spoil(DisksFull());
    Key hash = StoredHash(key);
    bool existed = false;
    if (IsLive(hash)) {
      existed = HasField(key, hash, field);
    } else {
      StartCollection(key);
      hash = {.type = Type::kHash};
    }
    if (!existed) log_.RetractHeader(key);
    Add({.kind = EffectKind::kPutField, .key = key, .field = field, .value = value});
    if (existed) return true;
    AddFieldName(hash.field_names, hash.field_count++, field);
    PutHeader(key, hash);
    return false;
  }

  bool DeleteField(BytesView key, BytesView field) override {
    Key hash = StoredHash(key);
    if (!IsLive(hash) || !HasField(key, hash, field)) return false;
    log_.RetractHeader(key);
    Add({.kind = EffectKind::kDeleteField, .key = key, .field = field});
    if (--hash.field_count > 0) {
      RemoveFieldName(hash.field_names, field);
      PutHeader(key, hash);
    } else {
      DeleteHeader(key, hash);
    }
    return true;
  }

  void StartCollection(BytesView key) override {
    DropStringUnlessReached(key);
    DropCollection(key, StoredHash(key));
  }

  void PutHeader(BytesView key, const Key& header) override {
    may_have_hashes_ = true;
    ForgetLastHash();
    Add({.kind = KindThatPuts(header.type),
         .key = key,
         .field_count = header.field_count,
         .deadline = header.deadline,
         .names = header.field_names,
         .summary = header.summary});
  }

  void DeleteHeader(BytesView key, const Key& header) override {
    MoveDeadline(key, header.deadline, 0);
    ForgetLastHash();
    Add({.kind = KindThatDeletes(header.type), .key = key});
  }

  void ChangeMembers(const Effect& effect) override {
    HARBOR_CHECK(TraitsOf(effect.kind).row == RowKind::kField);
    if (disks_full_ && TraitsOf(effect.kind).Has(KindTraits::kGrows)) log_.Spoil(DisksFull());
    if (!IsBookkeeping(effect.kind)) PassOver(1, 0);
    Add(effect);
    CheckEntry();
  }

  void AddNote(const Effect& note) override {
    HARBOR_CHECK(IsNote(note.kind));
    if (note.key.size() <= kMaxKeyBytes) Add(note);
  }

  void AllowRows(uint64_t rows) override {
    BeginRequest();
    rows_allowed_ = rows;
    rows_passed_ = 0;
  }

  void ReadUncounted(const std::function<void()>& reads) override {
    const uint64_t passed = rows_passed_;
    const uint64_t allowed = std::exchange(rows_allowed_, UINT64_MAX);
    reads();  // An error ends the request, and the next one has an allowance of its own.
    rows_passed_ = passed;
    rows_allowed_ = allowed;
  }

  // A spoiled entry takes no more effects, so its members could be out of step with their header.
  void PassOver(uint64_t rows, size_t bytes) override {
    if (rows > 0) CheckEntry();
    rows += bytes / kBytesPerPassedRow;
    if (rows == 0) return;
    rows_passed_ += rows;
    if (rows_passed_ > kMostRowsOnLoop && base().on_loop) throw NeedsThread();
    if (rows_passed_ > rows_allowed_) throw TurnTooLong(rows_allowed_);
  }

  void TidyHashes(std::span<const Bytes> keys, std::optional<BytesView> filed_below) override {
    HARBOR_CHECK(log_.effects().empty());
    if (deletes_wait_) throw DeletesWait();
    const DeadlineChanges before = deadlines_;
    for (const Bytes& key : keys) {
      const Key hash = StoredHash(key);
      hash.deadline.IsReachedBy(time_.now_ms) ? DropCollection(key, hash)
                                              : MoveDeadline(key, 0, hash.deadline);
    }
    deadlines_ = {before.added, before.swept + std::ssize(keys)};
    if (filed_below) Add({.kind = EffectKind::kPutFiledBelow, .value = *filed_below});
    if (!log_.effects().empty()) log_.EndEntry(time_.now_ms);
  }

  void Attempt(const std::function<void()>& work) override {
    const PendingLog::Mark mark = log_.SetMark();
    try {
      work();
    } catch (...) {
      ForgetLastHash();
      log_.ReturnTo(mark);
      throw;
    }
  }

  EntryId NameEntry() override {
    is_named_ = true;
    return {term_, last() + 1};
  }

  void EndEntry() override {
    if (MustEntryWait()) log_.Spoil(DeletesWait());
    EndEntryUnlessSpoiled();
  }

  void CheckEntry() const override {
    if (const std::optional<Error>& why = log_.spoiled()) throw Error(*why);
    if (MustEntryWait()) throw DeletesWait();
  }

  void AbandonEntry() override {
    is_named_ = false;
    ForgetLastHash();
    log_.AbandonEntry();
  }

  std::shared_ptr<KeyWatch> Watch(BytesView key) override {
    return watches_.Watch(key, Get(key).deadline);
  }

  bool Changed(const KeyWatch& watch) override {
    return watches_.Changed(watch) || Hides(watch.deadline);
  }

  // Every effect that a primary writes comes through here.
  void Add(const Effect& effect) {
    if (!MayWrite(effect.kind, level_)) log_.Spoil(AboveLevel());
    log_.Add(effect);
  }

  void PutString(BytesView key, BytesView value, Deadline deadline) {
    Add({.kind = EffectKind::kPutString, .key = key, .value = value, .deadline = deadline});
  }

  void MoveDeadline(BytesView key, Deadline before, Deadline after) {
    const WallMs from = DueTime(before);
    const WallMs to = DueTime(after);
    if (from == to) return;
    deadlines_.added += (to != 0) - (from != 0);
    if (from != 0) Add({.kind = EffectKind::kDeleteDeadline, .key = key, .due_ms = from});
    if (to != 0) Add({.kind = EffectKind::kPutDeadline, .key = key, .due_ms = to});
  }

  // An expired string may stay beside a hash if the log's time has reached its deadline: no later
  // entry is older, so it never shows again. One that a gap has expired must go.
  void DropStringUnlessReached(BytesView key) {
    if (time_.gaps.count() == 0) return;
    const Key string = StoredString(key);
    if (string.type == Type::kNone || string.deadline.IsReachedBy(time_.now_ms)) return;
    Add({.kind = EffectKind::kDeleteString, .key = key});
  }

  bool HasField(BytesView key, const Key& hash, BytesView field) {
    return hash.field_names.empty() ? GetField(key, field).has_value()
                                    : HasFieldName(hash.field_names, field);
  }

  // Deletes a stored collection, expired or not, with all its members. Reads nothing.
  void DropCollection(BytesView key, const Key& stored) {
    if (stored.type == Type::kNone) return;
    if (stored.type != Type::kHash) {
      Add({.kind = EffectKind::kDeleteMembers, .key = key});
    } else if (stored.field_names.empty() ||
               key.size() * stored.field_count > kMaxRepeatedKeyBytes ||
               log_.effects().size() > kMaxListingEntryBytes) {
      Add({.kind = EffectKind::kDeleteFields, .key = key});
    } else {
      for (const BytesView field : SplitFieldNames(stored.field_names)) {
        Add({.kind = EffectKind::kDeleteField, .key = key, .field = field});
      }
    }
    DeleteHeader(key, stored);
  }

  bool MustEntryWait() const { return deletes_wait_ && HasEntry(); }
  bool HasEntry() const { return is_named_ || !log_.effects().empty(); }

  void EndEntryUnlessSpoiled() {
    if (const std::optional<Error> why = log_.spoiled()) {
      AbandonEntry();
      throw Error(*why);
    }
    if (!HasEntry()) return;
    is_named_ = false;
    watches_.NoteEffects(log_.effects());
    log_.EndEntry(time_.now_ms);
  }

  PendingLog log_;
  WatchTable watches_;
  ComingRows coming_rows_;
  DeadlineChanges deadlines_;
  TermId term_{};
  bool is_named_ = false;  // The open entry.
  bool disks_full_ = false;
  bool deletes_wait_ = false;
  uint64_t patch_bytes_ = UINT64_MAX;
  FormatLevel level_ = FormatLevel::kNewest;
  uint64_t rows_allowed_ = UINT64_MAX;
  uint64_t rows_passed_ = 0;
  bool may_have_hashes_ = false;
};

}  // namespace

std::unique_ptr<Workspace> Workspace::Create(const Snapshot& snapshot) {
  return std::make_unique<LogWorkspace>(snapshot);
}

}  // namespace harbor
