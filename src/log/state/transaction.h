#pragma once

#include "log/state/engine.h"
#include "log/state/log_time.h"

namespace harbor {

// Notes whether a key has changed, for WATCH.
struct KeyWatch;

// A key that a command is going to use.
struct ReadHint {
  BytesView key;
  std::optional<BytesView> field;
  bool only_replaced = false;  // By SetString, without being read.
  bool all_fields = false;     // If it is a hash, any or all of them may be read.
};

// Thrown, in place of a read, at a job that runs on the loop and would hold it up.
struct NeedsThread {};

// What commands see: strings and hashes with expiry, over a snapshot, the committed entries that it
// lacks, and the changes made so far. Expired keys do not exist. Reads throw kUnavailable, as they
// do for a key whose expiry is in doubt. Such a key can be listed, replaced and deleted.
class Transaction {
 public:
  enum class Type : uint8_t { kNone, kString, kHash };

  struct Key {
    Type type = Type::kNone;
    Deadline deadline;
    Bytes value;  // Of a string.
    uint64_t field_count = 0;
    Bytes field_names;  // See log/state/field_names.h.
  };

  // Return false to stop.
  using KeyVisitor = std::function<bool(BytesView key, Type type)>;
  using FieldVisitor = std::function<bool(BytesView field, BytesView value)>;

  virtual ~Transaction() = default;

  // The moment at which the job runs. It makes deadlines, and tells what is left of them.
  virtual const LogTime& time() const = 0;

  virtual Key Get(BytesView key) = 0;
  // `key` must be a hash, here and in ScanFields.
  virtual std::optional<Bytes> GetField(BytesView key, BytesView field) = 0;
  // In byte order, from `from` on.
  virtual void ScanFields(BytesView key, BytesView from, const FieldVisitor& visit) = 0;
  // The same, but it stops and yields where to go on as ScanKeys does.
  virtual std::optional<Bytes> ScanFieldPage(BytesView key, BytesView from,
                                             const FieldVisitor& visit) = 0;
  // Keys of one type in byte order, from `from` on. It looks at about 10,000 rows or 1 MiB at
  // most, expired and deleted ones included, and then yields the key to go on from, as it does a
  // key that `visit` refuses.
  virtual std::optional<Bytes> ScanKeys(Type type, BytesView from, const KeyVisitor& visit) = 0;

  // Makes reads of these keys quick, by waiting for the tables once and not for each in turn. It
  // changes no result and never throws. It replaces the last call's hints.
  virtual void Prefetch(std::span<const ReadHint> hints) = 0;

  // Those of the open entry.
  virtual BytesView effects() const { return {}; }

  // Replaces a key of any type.
  virtual void SetString(BytesView key, BytesView value, Deadline deadline) = 0;
  // Writes `part` at `offset`, padding with zeros. `old` is what Get gives, and is no hash.
  virtual void SetRange(BytesView key, Key old, size_t offset, BytesView part) = 0;
  // Each returns whether the key or field existed.
  virtual bool Delete(BytesView key) = 0;
  virtual bool SetExpiry(BytesView key, Deadline deadline) = 0;
  // `key` must not be a string. A hash appears with its first field and goes with its last.
  virtual bool SetField(BytesView key, BytesView field, BytesView value) = 0;
  virtual bool DeleteField(BytesView key, BytesView field) = 0;

  // Deletes those of these hashes that have expired, and files the others' deadlines, in an entry
  // of its own. No key changes, so no watch notices. See log/state/sweep.h.
  virtual void TidyHashes(std::span<const Bytes> keys, std::optional<BytesView> filed_below) = 0;

  // Calls `work`. If that throws, its changes are dropped, and the entry's earlier ones are kept.
  virtual void Attempt(const std::function<void()>& work) = 0;

  // Makes the changes since the last call one entry, if there are any. Past kMaxEntryBytes it drops
  // them and throws kInvalid. While disks are full, it drops them and throws kNoSpace if they set a
  // string or a field, or if deletes have to wait.
  virtual void EndEntry() = 0;
  // Throws if EndEntry would. Reads may miss the changes of such an entry.
  virtual void CheckEntry() const {}
  // Drops the changes since the last EndEntry.
  virtual void AbandonEntry() = 0;
  // If so, the job must start no other entry. A small command can make a large one.
  virtual bool CommitIsFull() const { return false; }

  // Only in jobs given to ServedLog::Submit. A watch from another owner counts as changed.
  virtual std::shared_ptr<KeyWatch> Watch(BytesView key) = 0;
  virtual bool Changed(const KeyWatch& watch) = 0;
};

}  // namespace harbor
