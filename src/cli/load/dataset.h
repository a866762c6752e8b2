#pragma once

#include <optional>

#include "cli/load/key.h"
#include "cli/load/record.h"

namespace harbor::load {

constexpr uint64_t kBranches = 64;  // See Payments.

// The keys and values of one lane, as functions of the sequence number. A write makes a new key,
// overwrites a hot one, or in a transaction does both.
class Dataset {
 public:
  Dataset(const Plan& plan, const LaneRecord& lane);

  uint64_t hot_keys() const { return hot_keys_; }
  bool MakesNewKey(uint64_t sequence) const;
  // The rank of the hot key that a write changes, if any. Ranks follow Zipf's law.
  std::optional<uint64_t> HotRank(uint64_t sequence) const;
  // The new key that a write makes, or else its hot one.
  Key KeyOf(uint64_t sequence) const;

  // Payment transactions are spread evenly among the requests, and numbered from 0. The new key
  // of one is its idempotency key.
  uint64_t PaymentsBelow(uint64_t sequence) const { return sequence * payment_percent_ / 100; }
  std::optional<uint64_t> PaymentAt(uint64_t sequence) const;
  uint64_t SequenceOf(uint64_t payment) const { return (payment * 100 + 99) / payment_percent_; }
  uint32_t BranchSlot(uint64_t branch) const;

  // These replace `out`. Keys have 24 bytes.
  void NewKey(uint64_t sequence, Bytes& out) const;
  void HotKey(uint64_t rank, Bytes& out) const;
  void Name(Key key, Bytes& out) const;  // Of either kind.
  void Value(uint64_t sequence, Bytes& out) const;

  // The write whose value is exactly `value`, if there is one.
  std::optional<uint64_t> WriterOf(BytesView value) const;

  // Appends the command that reads a key of this workload.
  void AppendRead(BytesView key, Bytes& out) const;

 private:
  enum class Use : uint64_t;
  // A random number for each use and index. No two lanes or indexes share one.
  uint64_t Draw(Use use, uint64_t index) const;
  uint64_t SaltFor(Use use) const;
  uint32_t PickSlot(uint64_t random) const;
  bool IsHot(uint64_t sequence) const;
  void Payment(uint64_t sequence, Bytes& out) const;

  const Plan plan_;
  const uint32_t payment_percent_;
  const uint64_t lane_bits_;
  const uint32_t first_slot_;
  const uint32_t slots_;
  const uint64_t hot_keys_;
  const double hot_bits_;
};

// Replaces `out` with incompressible bytes, which start with those of `id`.
void FillWithNoise(uint64_t id, size_t bytes, Bytes& out);

constexpr BytesView kHashField = "payment";

}  // namespace harbor::load
