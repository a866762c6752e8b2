#pragma once

#include "log/state/hints_in_parts.h"
#include "log/state/read_ahead.h"
#include "log/state/rows.h"
#include "log/state/transaction.h"

namespace harbor {

// The reading half of a Transaction: turns rows into keys, and hides the expired ones.
class KeyReader : public Transaction {
 public:
  const LogTime& time() const override { return time_; }
  Key Get(BytesView key) final;
  std::optional<Bytes> GetMember(BytesView key, MemberKind member, BytesView name) final;
  void ScanFields(BytesView key, BytesView from, const FieldVisitor& visit) final;
  void ScanMembers(BytesView key, const MemberRange& range, ScanOrder order,
                   const FieldVisitor& visit) final;
  std::optional<Bytes> ScanMemberPage(BytesView key, MemberKind member, BytesView from,
                                      const FieldVisitor& visit) final;
  std::optional<Bytes> ScanKeys(Type type, BytesView from, const KeyVisitor& visit) final;
  uint64_t EstimateKeys(Type type) final;
  void Prefetch(std::span<const ReadHint> hints) final;
  void PrefetchInParts(std::vector<ReadHint> hints) final { parts_.emplace(std::move(hints)); }
  ReadSizes read_sizes() const final { return read_sizes_; }
  void CountWork(size_t bytes) final { Count(0, bytes); }
  void SetRowCheck(std::function<void()> check) final { row_check_ = std::move(check); }

 protected:
  virtual const Snapshot& rows() = 0;
  // The engine's snapshot, on which rows() rests.
  virtual ReadAhead& base() = 0;
  // False only if there is no collection's header at all.
  virtual bool MayHaveHashes() const { return true; }
  // Is told of all that counts for AllowRows.
  virtual void PassOver(uint64_t /*rows*/, size_t /*bytes*/) {}

  // For AllowRows.
  void BeginRequest();
  // The key's string or header, expired or not. Its type is kNone if there is no such row.
  Key StoredString(BytesView key);
  Key StoredHash(BytesView key);
  // Call it before any header changes.
  void ForgetLastHash() { last_hash_.reset(); }
  // Whether the key exists now. Throws kUnavailable if that is in doubt.
  bool IsLive(const Key& stored) { return stored.type != Type::kNone && !Hides(stored.deadline); }
  bool Hides(Deadline deadline);
  // An expiry that it finds counts as seen. Throws NeedsThread at one after `stop_after_ms_`.
  LogTime::Fate FateOf(Deadline deadline);

  LogTime time_;
  WallMs latest_expiry_seen_ = 0;
  std::optional<WallMs> stop_after_ms_;

 private:
  void FetchPartFor(BytesView key, std::optional<BytesView> name = {});
  void NoteValue(size_t bytes);
  void Count(uint64_t rows, size_t bytes);
  void Walk(BytesView from, BytesView to, ScanOrder order, const RowVisitor& visit);
  RowVisitor Counting(size_t prefix_bytes, const FieldVisitor& visit);

  std::function<void()> row_check_;
  uint64_t reads_ = 0;
  ReadSizes read_sizes_;
  std::optional<HintsInParts> parts_;
  // A command looks a key up, and then the change that it makes does so again.
  std::optional<Key> last_hash_;
  Bytes last_hash_key_;
};

}  // namespace harbor
