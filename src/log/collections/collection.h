#pragma once

#include <random>

#include "log/state/members.h"
#include "log/state/transaction.h"

namespace harbor {

// What lists, sets, sorted sets and streams share: one key, which may not exist, for the length of
// one command. Changes to members go to the transaction at once, and the header follows when the
// collection is saved. So nothing else may use the key between a change and that.
//
// Invariant: at the end of every entry, a header's count and summary are true of its members.
class Collection {
 public:
  bool exists() const { return stored_; }
  uint64_t size() const { return size_; }
  BytesView key() const { return key_; }

 protected:
  using Visitor = Transaction::FieldVisitor;

  // `found` is what Get gave: nothing, or a header of this type. `key` outlives the collection.
  Collection(Transaction& data, BytesView key, Transaction::Key found, KeyType type);

  BytesView summary() const { return header_.summary; }
  std::optional<Bytes> Get(MemberKind member, BytesView name) const;
  void Scan(const MemberRange& range, ScanOrder order, const Visitor& visit) const;
  // Throws kCorrupt unless a scan found as many as the header promised.
  void RequireFound(uint64_t found, uint64_t expected) const;

  void Put(EffectKind kind, BytesView name, BytesView value);
  void Put(MemberKind member, BytesView name, BytesView value = {}) {
    Put(KindThatPuts(member), name, value);
  }
  void Erase(MemberKind member, BytesView name) {
    data_.ChangeMembers({KindThatDeletes(member), key_, name});
  }
  // In one effect, however many there are.
  void EraseAll();
  // Writes the header if it has changed. Only a stream outlasts its last member.
  void SaveHeader(Bytes summary);

  uint64_t size_;

 private:
  void Start();

  Transaction& data_;
  BytesView key_;
  bool stored_;   // It has a header.
  bool started_;  // It may have members.
  Transaction::Key header_;
};

// Rows that are read in order to be written again, since a scan's visitor may not write.
class MovedRows {
 public:
  // Throws kInvalid once they cannot fit one entry.
  void Add(BytesView name, BytesView value);
  const Rows& rows() const { return rows_; }

 private:
  Rows rows_;
  size_t bytes_ = 0;
};

std::vector<MemberKind> MemberKindsOf(KeyType type);

// Makes `to`, whatever it was, a copy of `from`, which has this header and is no hash.
void CopyCollection(Transaction& data, BytesView from, Transaction::Key header, BytesView to);

constexpr ScanOrder Opposite(ScanOrder order) {
  return order == ScanOrder::kAscending ? ScanOrder::kDescending : ScanOrder::kAscending;
}

std::mt19937_64& ThreadGenerator();
// `count` random numbers below `limit`, in ascending order. Unless they `may_repeat`, there must be
// so many.
std::vector<uint64_t> DrawBelow(uint64_t limit, uint64_t count, bool may_repeat);

}  // namespace harbor
