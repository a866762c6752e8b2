#include "state/workspace.h"

#include "state/key_reader.h"
#include "state/pending_log.h"
#include "state/watch_table.h"

namespace harbor {
namespace {

// Range deletes slow every later read of a table, so small hashes lose their fields one by one.
constexpr uint64_t kMaxListedFields = 32;
constexpr size_t kMaxListedNameBytes = 4 * kKiB;
constexpr size_t kMaxListingEntryBytes = 1 * kMiB;

Error DisksFull() {
  return {Fault::kNoSpace,
          "the cluster's disks are full; delete keys, let peers catch up, or add space"};
}

class LogWorkspace final : public Workspace, private KeyReader {
 public:
  explicit LogWorkspace(const Snapshot& snapshot) : log_(snapshot.applied()) {
    const Bytes hashes = RowKey(RowKind::kHash, "");
    snapshot.Scan(hashes, PrefixEnd(hashes), [this](BytesView, BytesView) {
      may_have_hashes_ = true;
      return false;
    });
  }

  Transaction& Begin(std::shared_ptr<const Snapshot> snapshot, WallMs now_ms,
                     Position oldest_fetch) override {
    log_.Begin(std::move(snapshot), oldest_fetch);
    now_ms_ = std::max(now_ms, log_.applied().time_ms);
    latest_expiry_seen_ = 0;
    watches_.Tidy();
    return *this;
  }

  bool Use(std::shared_ptr<const Prefetched> rows) override { return log_.Use(std::move(rows)); }
  void SetOnLoop(bool on_loop) override { log_.base().on_loop = on_loop; }
  void SetDisksFull(bool full) override { disks_full_ = full; }
  bool SetsAreBlind() const override { return !may_have_hashes_; }
  Position last() const override { return log_.applied().position; }
  size_t batch_bytes() const override { return log_.batch_bytes(); }
  WallMs latest_expiry_seen() const override { return latest_expiry_seen_; }

  std::shared_ptr<const Run> Finish(bool heartbeat) override {
    AbandonEntry();
    if (heartbeat && log_.batch_bytes() == 0) log_.EndEntry(now_ms_);
    return log_.Finish();
  }

 private:
  const Snapshot& rows() override { return log_; }
  ReadAhead& base() override { return log_.base(); }
  bool MayHaveHashes() const override { return may_have_hashes_; }
  bool CommitIsFull() const override { return log_.batch_bytes() >= kFullCommitBytes; }

  void SetString(BytesView key, BytesView value, WallMs expires_ms) override {
    if (disks_full_) return log_.Spoil(DisksFull());
    if (may_have_hashes_) DropHash(key, StoredHash(key));
    PutString(key, value, expires_ms);
  }

  bool Delete(BytesView key) override {
    const Key found = Get(key);
    if (found.type == Type::kString) log_.Add({.kind = EffectKind::kDeleteString, .key = key});
    if (found.type == Type::kHash) DropHash(key, found);
    return found.type != Type::kNone;
  }

  bool SetExpiry(BytesView key, WallMs expires_ms) override {
    Key found = Get(key);
    if (found.type == Type::kString) PutString(key, found.value, expires_ms);
    if (found.type == Type::kHash) {
      found.expires_ms = expires_ms;
      PutHeader(key, found);
    }
    return found.type != Type::kNone;
  }

  bool SetField(BytesView key, BytesView field, BytesView value) override {
    if (disks_full_) log_.Spoil(DisksFull());
    Key hash = StoredHash(key);
    bool existed = false;
    if (IsLive(hash)) {
      existed = GetField(key, field).has_value();
    } else {
      // An expired string may stay: no entry is older than this one, so it never shows again.
      DropHash(key, std::exchange(hash, {}));
    }
    if (!existed) log_.RetractHeader(key);
    log_.Add({.kind = EffectKind::kPutField, .key = key, .field = field, .value = value});
    if (existed) return true;
    ++hash.field_count;
    PutHeader(key, hash);
    return false;
  }

  bool DeleteField(BytesView key, BytesView field) override {
    Key hash = StoredHash(key);
    if (!IsLive(hash) || !GetField(key, field)) return false;
    log_.RetractHeader(key);
    log_.Add({.kind = EffectKind::kDeleteField, .key = key, .field = field});
    if (--hash.field_count > 0) {
      PutHeader(key, hash);
    } else {
      DeleteHeader(key);
    }
    return true;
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
    if (const std::optional<Error> why = log_.spoiled()) {
      AbandonEntry();
      throw Error(*why);
    }
    if (log_.effects().empty()) return;
    watches_.NoteEffects(log_.effects());
    log_.EndEntry(now_ms_);
  }

  void AbandonEntry() override {
    ForgetLastHash();
    log_.AbandonEntry();
  }

  std::shared_ptr<KeyWatch> Watch(BytesView key) override {
    return watches_.Watch(key, Get(key).expires_ms);
  }

  bool Changed(const KeyWatch& watch) override {
    return watches_.Changed(watch) || Hides(watch.expires_ms);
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
              .expires_ms = Storable(hash.expires_ms)});
  }

  void DeleteHeader(BytesView key) {
    ForgetLastHash();
    log_.Add({.kind = EffectKind::kDeleteHash, .key = key});
  }

  // Deletes a stored hash, expired or not, with all its fields. Reads before it changes anything.
  void DropHash(BytesView key, const Key& stored) {
    if (stored.type != Type::kHash) return;
    if (const auto fields = ListFewFields(key, stored)) {
      for (const Bytes& field : *fields) {
        log_.Add({.kind = EffectKind::kDeleteField, .key = key, .field = field});
      }
    } else {
      log_.Add({.kind = EffectKind::kDeleteFields, .key = key});
    }
    DeleteHeader(key);
  }

  // Nothing, if naming them all would take much room.
  std::optional<std::vector<Bytes>> ListFewFields(BytesView key, const Key& hash) {
    if (hash.field_count > kMaxListedFields || log_.effects().size() > kMaxListingEntryBytes) {
      return std::nullopt;
    }
    std::vector<Bytes> fields;
    size_t name_bytes = 0;
    ScanFields(key, "", [&](BytesView field, BytesView) {
      name_bytes += key.size() + field.size();
      if (name_bytes > kMaxListedNameBytes) return false;
      fields.emplace_back(field);
      return fields.size() < hash.field_count;
    });
    if (fields.size() < hash.field_count) return std::nullopt;
    return fields;
  }

  PendingLog log_;
  WatchTable watches_;
  bool disks_full_ = false;
  bool may_have_hashes_ = false;
};

}  // namespace

std::unique_ptr<Workspace> Workspace::Create(const Snapshot& snapshot) {
  return std::make_unique<LogWorkspace>(snapshot);
}

}  // namespace harbor
