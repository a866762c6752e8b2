#pragma once

#include "log/state/engine.h"
#include "log/state/log_time.h"

namespace harbor {

// Notes whether a key has changed, for WATCH.
struct KeyWatch;
class ComingRows;

// A key that a command is going to use.
struct ReadHint {
  BytesView key;
  std::optional<BytesView> field;
  bool only_replaced = false;              // By SetString, without being read.
  bool all_fields = false;                 // If it is a collection, any or all of them may be read.
  MemberKind member = MemberKind::kField;  // What `field` names.
  // The element at a list's head is read, or if negative the last one of a list or a set.
  int8_t end = 0;
};

// The sizes of the stored values that a request has read.
struct ReadSizes {
  size_t longest = 0;
  uint64_t total = 0;
};

// Names one entry of a log, in every cluster and for ever.
struct EntryId {
  TermId term{};
  Position position = 0;
};

// Thrown, in place of a read, at a job that runs on the loop and would hold it up.
struct NeedsThread {};

// Thrown in the log's turn, once a command has used up the rows that it was allowed.
struct TurnTooLong : Error {
  explicit TurnTooLong(uint64_t rows)
      : Error(Fault::kInvalid,
              fmt::format("a write, transaction or script may pass over at most {} elements; work "
                          "on a part at a time",
                          rows)) {}
};

// The members of one kind whose names are in [from, to). An empty `to` has no end.
struct MemberRange {
  MemberKind member{};
  Bytes from;
  Bytes to;
};

// What commands see: strings and collections with expiry, over a snapshot, the committed entries
// that it lacks, and the changes made so far. Expired keys do not exist. Reads throw kUnavailable,
// as they do for a key whose expiry is in doubt. Such a key can be listed, replaced and deleted.
class Transaction {
 public:
  using Type = KeyType;

  struct Key {
    Type type = Type::kNone;
    Deadline deadline;
    Bytes value;               // Of a string.
    uint64_t field_count = 0;  // Or the size of another collection.
    Bytes field_names;         // See log/state/field_names.h.
    Bytes summary;             // See log/state/members.h.
  };

  // Return false to stop.
  using KeyVisitor = std::function<bool(BytesView key, Type type)>;
  using FieldVisitor = std::function<bool(BytesView field, BytesView value)>;

  virtual ~Transaction() = default;

  // The moment at which the job runs. It makes deadlines, and tells what is left of them.
  virtual const LogTime& time() const = 0;

  virtual Key Get(BytesView key) = 0;
  // `key` must be a collection with such members, here and in the scans of one.
  virtual std::optional<Bytes> GetMember(BytesView key, MemberKind member, BytesView name) = 0;
  std::optional<Bytes> GetField(BytesView key, BytesView field) {
    return GetMember(key, MemberKind::kField, field);
  }
  // In byte order, from `from` on.
  virtual void ScanFields(BytesView key, BytesView from, const FieldVisitor& visit) = 0;
  // `visit` may read, but must not write.
  virtual void ScanMembers(BytesView key, const MemberRange& range, ScanOrder order,
                           const FieldVisitor& visit) = 0;
  // It stops and yields where to go on as ScanKeys does.
  virtual std::optional<Bytes> ScanMemberPage(BytesView key, MemberKind member, BytesView from,
                                              const FieldVisitor& visit) = 0;
  std::optional<Bytes> ScanFieldPage(BytesView key, BytesView from, const FieldVisitor& visit) {
    return ScanMemberPage(key, MemberKind::kField, from, visit);
  }
  // The strings, or for any other `type` all collections, in byte order from `from` on. It looks at
  // about 10,000 rows or 1 MiB at most, expired and deleted ones included, and then yields the key
  // to go on from, as it does a key that `visit` refuses.
  virtual std::optional<Bytes> ScanKeys(Type type, BytesView from, const KeyVisitor& visit) = 0;
  // About how many keys ScanKeys would find in all. It reads none.
  virtual uint64_t EstimateKeys(Type type) = 0;

  // In the log's turn, lets reads and ChangeMembers pass over this many rows from now on. A large
  // row counts as several. A string or field that is looked up by name counts only by its size.
  virtual void AllowRows(uint64_t /*rows*/) {}
  // Since AllowRows.
  virtual ReadSizes read_sizes() const = 0;
  // Counts a command's own work, as if it had read so many bytes.
  virtual void CountWork(size_t bytes) = 0;
  // Has `check` called every so many rows, until it is replaced. It throws to end a command.
  virtual void SetRowCheck(std::function<void()> check) = 0;
  // Runs reads that the size of an entry bounds, and that do not count for AllowRows.
  virtual void ReadUncounted(const std::function<void()>& reads) { reads(); }

  // Makes reads of these keys quick, by waiting for the tables once and not for each in turn. It
  // changes no result and never throws. It replaces the last call's hints.
  virtual void Prefetch(std::span<const ReadHint> hints) = 0;

  // For more keys than Prefetch could hold, in about the order of their use. A part is fetched each
  // time that the reads come to it. What the hints name must last until the next AllowRows.
  virtual void PrefetchInParts(std::vector<ReadHint> hints) = 0;

  // Null unless it may write.
  virtual ComingRows* coming_rows() { return nullptr; }

  // Those of the open entry.
  virtual BytesView effects() const { return {}; }

  // Replaces a key of any type.
  virtual void SetString(BytesView key, BytesView value, Deadline deadline) = 0;
  // Writes `part` at `offset`, padding with zeros. `old` is what Get gives, and is no collection.
  virtual void SetRange(BytesView key, Key old, size_t offset, BytesView part) = 0;
  // Each returns whether the key or field existed.
  virtual bool Delete(BytesView key) = 0;
  virtual bool SetExpiry(BytesView key, Deadline deadline) = 0;
  // `key` must not be a string. A hash appears with its first field and goes with its last.
  virtual bool SetField(BytesView key, BytesView field, BytesView value) = 0;
  virtual bool DeleteField(BytesView key, BytesView field) = 0;

  // For the other collections, whose headers the caller keeps true: see
  // log/collections/collection.h. Clears away what has expired under a key that does not exist,
  // before it gets its first member.
  virtual void StartCollection(BytesView key) = 0;
  virtual void PutHeader(BytesView key, const Key& header) = 0;
  virtual void DeleteHeader(BytesView key, const Key& header) = 0;
  // Puts or deletes one, or deletes all. Throws as soon as EndEntry would.
  virtual void ChangeMembers(const Effect& effect) = 0;

  // Adds an effect that changes nothing. See log/state/kinds.h.
  virtual void AddNote(const Effect& /*note*/) {}

  // Deletes those of these collections that have expired, and files the others' deadlines, in an
  // entry of its own. No key changes, so no watch notices. See log/state/sweep.h.
  virtual void TidyHashes(std::span<const Bytes> keys, std::optional<BytesView> filed_below) = 0;

  // Calls `work`. If that throws, its changes are dropped, and the entry's earlier ones are kept.
  virtual void Attempt(const std::function<void()>& work) = 0;

  // That of the open entry, which EndEntry then makes even if it is empty. Only where it may write.
  virtual EntryId NameEntry() { Fail(Fault::kReadOnly, "only the primary makes entries"); }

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
  // If so, an entry that stores anything is refused.
  virtual bool DisksAreFull() const { return false; }

  // Only in jobs given to ServedLog::Submit. A watch from another owner counts as changed.
  virtual std::shared_ptr<KeyWatch> Watch(BytesView key) = 0;
  virtual bool Changed(const KeyWatch& watch) = 0;
};

}  // namespace harbor
