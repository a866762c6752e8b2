#pragma once

#include "log/state/read_ahead.h"
#include "log/state/rows.h"
#include "log/state/transaction.h"

namespace harbor {

// The reading half of a Transaction: turns rows into keys, and hides the expired ones.
class KeyReader : public Transaction {
 public:
  const LogTime& time() const final { return time_; }
  Key Get(BytesView key) final;
  std::optional<Bytes> GetField(BytesView key, BytesView field) final;
  void ScanFields(BytesView key, BytesView from, const FieldVisitor& visit) final;
  std::optional<Bytes> ScanFieldPage(BytesView key, BytesView from,
                                     const FieldVisitor& visit) final;
  std::optional<Bytes> ScanKeys(Type type, BytesView from, const KeyVisitor& visit) final;
  void Prefetch(std::span<const ReadHint> hints) final;

 protected:
  virtual const Snapshot& rows() = 0;
  // The engine's snapshot, on which rows() rests.
  virtual ReadAhead& base() = 0;
  // False only if there is no hash row at all.
  virtual bool MayHaveHashes() const { return true; }

  // The key's row of one type, expired or not. Its type is kNone if there is no such row.
  Key StoredString(BytesView key);
  Key StoredHash(BytesView key);
  // Call it before any hash's row changes.
  void ForgetLastHash() { last_hash_.reset(); }
  // Whether the key exists now. Throws kUnavailable if that is in doubt.
  bool IsLive(const Key& stored) { return stored.type != Type::kNone && !Hides(stored.deadline); }
  bool Hides(Deadline deadline);
  // An expiry that it finds counts as seen.
  LogTime::Fate FateOf(Deadline deadline);

  LogTime time_;
  WallMs latest_expiry_seen_ = 0;

 private:
  // A command looks a key up, and then the change that it makes does so again.
  std::optional<Key> last_hash_;
  Bytes last_hash_key_;
};

}  // namespace harbor
