#include "log/state/workspace.h"

#include "cluster/members/clock.h"
#include "core/base/varint.h"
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

  Transaction& Begin(std::shared_ptr<const Snapshot> snapshot, WallMs now_ms,
                     Position oldest_fetch) override {
    log_.Begin(std::move(snapshot), oldest_fetch);
    now_ms_ = std::max(now_ms, log_.applied().time_ms);
    latest_expiry_seen_ = 0;
    overdue_.clear();
    watches_.Tidy();
    return *this;
  }

  bool Use(std::shared_ptr<const Prefetched> rows) override { return log_.Use(std::move(rows)); }
  void SetOnLoop(bool on_loop) override { log_.base().on_loop = on_loop; }
  void SetDisksFull(bool full) override { disks_full_ = full; }
  void SetDeletesWait(bool wait) override { deletes_wait_ = wait; }
  bool SetsAreBlind() const override { return !may_have_hashes_; }
  Position last() const override { return log_.applied().position; }
  size_t batch_bytes() const override { return bytes_to_flush() - log_.patched().longest(); }
  uint64_t bytes_to_flush() const override { return log_.batch_bytes() + log_.patched().bytes(); }
  WallMs latest_expiry_seen() const override { return latest_expiry_seen_; }

  void DeleteOverdue() override {
    if (overdue_.empty()) return;
    for (const auto& [key, expires_ms] : std::exchange(overdue_, {})) {
      if (StoredString(key).expires_ms == expires_ms) {
        log_.Add({.kind = EffectKind::kDeleteString, .key = key});
      }
      if (const Key hash = StoredHash(key); hash.expires_ms == expires_ms) DropHash(key, hash);
      if (log_.effects().empty()) continue;  // The job has written it again.
      // A life that is over tells this from a client's delete.
      log_.Add({.kind = EffectKind::kPutLife, .key = key, .expires_ms = 1});
      EndEntryUnlessSpoiled();
    }
  }

  std::shared_ptr<const Run> Finish(bool heartbeat) override {
    AbandonEntry();
    if (heartbeat && log_.batch_bytes() == 0) log_.EndEntry(now_ms_);
    return log_.Finish();
  }

 private:
  const Snapshot& rows() override { return log_; }
  ReadAhead& base() override { return log_.base(); }
  bool MayHaveHashes() const override { return may_have_hashes_; }
  BytesView effects() const override { return log_.effects(); }
  bool CommitIsFull() const override { return batch_bytes() >= kFullCommitBytes; }

  void SetString(BytesView key, BytesView value, WallMs expires_ms) override {
    if (disks_full_) return log_.Spoil(DisksFull());
    if (may_have_hashes_) DropHash(key, StoredHash(key));
    PutString(key, value, expires_ms);
  }

  void SetRange(BytesView key, Key old, size_t offset, BytesView part) override {
    HARBOR_CHECK(old.type != Type::kHash && offset + part.size() <= kMaxValueBytes);
    const size_t size = std::max(old.value.size(), offset + part.size());
    if (old.value.size() <= kMaxWholeStringBytes) {
      old.value.resize(size);
      return SetString(key, old.value.replace(offset, part.size(), part), old.expires_ms);
    }
    if (disks_full_) return log_.Spoil(DisksFull());
    // The entry carries the padding, since the limits on memory count the bytes of entries.
    Bytes padded;
    if (offset > old.value.size()) {
      part = padded.append(offset - old.value.size(), '\0').append(part);
      offset = old.value.size();
    }
    log_.Add({.kind = EffectKind::kPutRange,
              .key = key,
              .value = part,
              .expires_ms = old.expires_ms,
              .offset = offset,
              .size = size});
  }

  bool Delete(BytesView key) override {
    const Key found = Get(key);
    if (found.type == Type::kString) log_.Add({.kind = EffectKind::kDeleteString, .key = key});
    if (found.type == Type::kHash) DropHash(key, found);
    return found.type != Type::kNone;
  }

  bool SetExpiry(BytesView key, WallMs expires_ms) override {
    Key found = Get(key);
    expires_ms = Storable(expires_ms);
    if (found.type == Type::kHash) {
      MoveDeadline(key, std::exchange(found.expires_ms, expires_ms), expires_ms);
      PutHeader(key, found);
    } else if (found.value.size() > kMaxWholeStringBytes) {
      if (disks_full_) log_.Spoil(DisksFull());  // Its flush stores the string again.
      log_.Add({.kind = EffectKind::kPutExpiry,
                .key = key,
                .expires_ms = expires_ms,
                .size = found.value.size()});
    } else if (found.type == Type::kString) {
      PutString(key, found.value, expires_ms);
    }
    return found.type != Type::kNone;
  }

  void NoteLife(BytesView key, WallMs expires_ms) override {
    const int64_t life_ms = expires_ms - now_ms();
    if (doubted_ms + guessed_ms == 0 || life_ms > guessed_ms + kLongestClockTrial / 1ms) return;
    Bytes life;
    if (guessed_ms == 0) AppendVarint(life, life_ms);
    log_.Add({.kind = EffectKind::kPutLife, .key = key, .value = life, .expires_ms = expires_ms});
  }

  void CarryLife(BytesView from, BytesView to) override {
    if (doubted_ms + guessed_ms == 0) return;
    const Bytes row_key = RowKey(RowKind::kLife, from);
    const std::optional<Bytes> stored = log_.Get(row_key);
    if (!stored) return;
    const Row life = ParseRow(row_key, *stored);
    log_.Add({.kind = EffectKind::kPutLife,
              .key = to,
              .value = life.value,
              .expires_ms = life.expires_ms});
  }

  bool SetField(BytesView key, BytesView field, BytesView value) override {
    if (disks_full_) log_.Spoil(DisksFull());
    Key hash = StoredHash(key);
    bool existed = false;
    if (IsLive(key, hash)) {
      existed = HasField(key, hash, field);
    } else {
      // An expired string may stay: no entry is older than this one, so it never shows again.
      // That does not hold for one that is overdue.
      if (overdue_.contains(key)) log_.Add({.kind = EffectKind::kDeleteString, .key = key});
      DropHash(key, std::exchange(hash, {}));
    }
    if (!existed) log_.RetractHeader(key);
    log_.Add({.kind = EffectKind::kPutField, .key = key, .field = field, .value = value});
    if (existed) return true;
    AddFieldName(hash.field_names, hash.field_count++, field);
    PutHeader(key, hash);
    return false;
  }

  bool DeleteField(BytesView key, BytesView field) override {
    Key hash = StoredHash(key);
    if (!IsLive(key, hash) || !HasField(key, hash, field)) return false;
    log_.RetractHeader(key);
    log_.Add({.kind = EffectKind::kDeleteField, .key = key, .field = field});
    if (--hash.field_count > 0) {
      RemoveFieldName(hash.field_names, field);
      PutHeader(key, hash);
    } else {
      DeleteHeader(key, hash);
    }
    return true;
  }

  void TidyHashes(std::span<const Bytes> keys, std::optional<BytesView> filed_below) override {
    HARBOR_CHECK(log_.effects().empty());
    if (deletes_wait_) throw DeletesWait();
    for (const Bytes& key : keys) {
      const Key hash = StoredHash(key);
      HasExpired(hash.expires_ms, now_ms_) ? DropHash(key, hash)
                                           : MoveDeadline(key, 0, hash.expires_ms);
    }
    if (filed_below) log_.Add({.kind = EffectKind::kPutFiledBelow, .value = *filed_below});
    if (!log_.effects().empty()) log_.EndEntry(now_ms_);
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

  void EndEntry() override {
    if (MustEntryWait()) log_.Spoil(DeletesWait());
    EndEntryUnlessSpoiled();
  }

  void CheckEntry() const override {
    if (const std::optional<Error>& why = log_.spoiled()) throw Error(*why);
    if (MustEntryWait()) throw DeletesWait();
  }

  void AbandonEntry() override {
    ForgetLastHash();
    log_.AbandonEntry();
  }

  std::shared_ptr<KeyWatch> Watch(BytesView key) override {
    return watches_.Watch(key, Get(key).expires_ms);
  }

  bool Changed(const KeyWatch& watch) override {
    return watches_.Changed(watch) || Hides(watch.key, watch.expires_ms);
  }

  // Entries hold no negative times; any time in the past does as well.
  static WallMs Storable(WallMs expires_ms) { return expires_ms < 0 ? 1 : expires_ms; }

  void PutString(BytesView key, BytesView value, WallMs expires_ms) {
    log_.Add({.kind = EffectKind::kPutString,
              .key = key,
              .value = value,
              .expires_ms = Storable(expires_ms)});
  }

  void PutHeader(BytesView key, const Key& hash) {
    may_have_hashes_ = true;
    ForgetLastHash();
    log_.Add({.kind = EffectKind::kPutHash,
              .key = key,
              .field_count = hash.field_count,
              .expires_ms = hash.expires_ms,
              .names = hash.field_names});
  }

  void DeleteHeader(BytesView key, const Key& hash) {
    MoveDeadline(key, hash.expires_ms, 0);
    ForgetLastHash();
    log_.Add({.kind = EffectKind::kDeleteHash, .key = key});
  }

  // Takes the hash's expiry times before and after.
  void MoveDeadline(BytesView key, WallMs from_ms, WallMs to_ms) {
    const WallMs from = DueTime(from_ms);
    const WallMs to = DueTime(to_ms);
    if (from == to) return;
    if (from != 0) log_.Add({.kind = EffectKind::kDeleteDeadline, .key = key, .due_ms = from});
    if (to != 0) log_.Add({.kind = EffectKind::kPutDeadline, .key = key, .due_ms = to});
  }

  bool HasField(BytesView key, const Key& hash, BytesView field) {
    return hash.field_names.empty() ? GetField(key, field).has_value()
                                    : HasFieldName(hash.field_names, field);
  }

  // Deletes a stored hash, expired or not, with all its fields. Reads nothing.
  void DropHash(BytesView key, const Key& stored) {
    if (stored.type != Type::kHash) return;
    if (stored.field_names.empty() || key.size() * stored.field_count > kMaxRepeatedKeyBytes ||
        log_.effects().size() > kMaxListingEntryBytes) {
      log_.Add({.kind = EffectKind::kDeleteFields, .key = key});
    } else {
      for (const BytesView field : SplitFieldNames(stored.field_names)) {
        log_.Add({.kind = EffectKind::kDeleteField, .key = key, .field = field});
      }
    }
    DeleteHeader(key, stored);
  }

  bool MustEntryWait() const { return deletes_wait_ && !log_.effects().empty(); }

  void EndEntryUnlessSpoiled() {
    if (const std::optional<Error> why = log_.spoiled()) {
      AbandonEntry();
      throw Error(*why);
    }
    if (log_.effects().empty()) return;
    watches_.NoteEffects(log_.effects());
    log_.EndEntry(now_ms_);
  }

  PendingLog log_;
  WatchTable watches_;
  bool disks_full_ = false;
  bool deletes_wait_ = false;
  bool may_have_hashes_ = false;
};

}  // namespace

std::unique_ptr<Workspace> Workspace::Create(const Snapshot& snapshot) {
  return std::make_unique<LogWorkspace>(snapshot);
}

}  // namespace harbor
