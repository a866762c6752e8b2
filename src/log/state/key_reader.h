#pragma once

#include <map>

#include "log/state/read_ahead.h"
#include "log/state/rows.h"
#include "log/state/transaction.h"

namespace harbor {

// The reading half of a Transaction: turns rows into keys, and hides the expired ones.
class KeyReader : public Transaction {
 public:
  WallMs now_ms() const final { return now_ms_ + doubted_ms; }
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
  // Whether the key exists now.
  bool IsLive(BytesView key, const Key& stored) {
    return stored.type != Type::kNone && !Hides(key, stored.expires_ms);
  }
  // Whether this expiry time has come. If so, it counts as seen.
  bool Hides(BytesView key, WallMs expires_ms);

  WallMs now_ms_ = 0;
  WallMs latest_expiry_seen_ = 0;
  // The hidden keys whose deadlines are in the doubted time, with those. They must be deleted
  // before a reply is shown, or they would be back if that time proved not to have passed.
  std::map<Bytes, WallMs, std::less<>> overdue_;

 private:
  // The value of the key's row 'l', if that is for this deadline.
  std::optional<Bytes> LifeOf(BytesView key, WallMs expires_ms);
  bool HasOutlived(BytesView life) const;

  // A command looks a key up, and then the change that it makes does so again.
  std::optional<Key> last_hash_;
  Bytes last_hash_key_;
};

}  // namespace harbor
