#include "cli/load/dataset.h"

#include <fmt/compile.h>

#include <charconv>
#include <cmath>
#include <cstring>

#include "cli/load/reply.h"
#include "cli/load/router.h"
#include "core/base/checksum.h"

namespace harbor::load {
namespace {

constexpr int kSequenceBits = 44;
constexpr BytesView kValueStart = R"({"id":")";
constexpr size_t kIdDigits = 16;
constexpr double kMillionBits = 19.93;
constexpr uint64_t kFirstTimestamp = 1'799'000'000'000;

// The inverse of Mix.
constexpr uint64_t Unmix(uint64_t value) {
  value = (value ^ (value >> 31) ^ (value >> 62)) * 0x319642b2d24d8ec3;
  value = (value ^ (value >> 27) ^ (value >> 54)) * 0x96de1b173f119089;
  return value ^ (value >> 30) ^ (value >> 60);
}
static_assert(Unmix(Mix(0xfedcba9876543210)) == 0xfedcba9876543210);

// From 1 to 2^bits, with a chance inversely proportional to the result.
uint64_t Zipf(uint32_t random, double bits) { return std::exp2(random * 0x1p-32 * bits); }

}  // namespace

enum class Dataset::Use : uint64_t { kKind = 1, kNewKey, kHotKey, kId, kCard, kSums, kStatus };

Dataset::Dataset(const Plan& plan, const LaneRecord& lane)
    : plan_(plan),
      payment_percent_(plan.PaymentPercent()),
      lane_bits_(uint64_t{lane.id} << kSequenceBits),
      first_slot_(lane.first_slot),
      slots_(lane.end_slot - lane.first_slot),
      hot_keys_(std::max<uint64_t>(plan.hot_keys / plan.lanes, 1)),
      hot_bits_(std::log2(hot_keys_ + 1)) {}

uint64_t Dataset::SaltFor(Use use) const { return Mix(Mix(plan_.seed) + Raw(use)); }

uint64_t Dataset::Draw(Use use, uint64_t index) const {
  return Mix(Mix(lane_bits_ | index) ^ SaltFor(use));
}

uint32_t Dataset::PickSlot(uint64_t random) const {
  return first_slot_ + uint32_t(random) % slots_;
}

std::optional<uint64_t> Dataset::PaymentAt(uint64_t sequence) const {
  if (PaymentsBelow(sequence + 1) == PaymentsBelow(sequence)) return std::nullopt;
  return PaymentsBelow(sequence);
}

// The same in every run, since accounts outlast one.
uint32_t Dataset::BranchSlot(uint64_t branch) const { return PickSlot(Mix(branch + 1)); }

bool Dataset::IsHot(uint64_t sequence) const {
  if (plan_.workload == Workload::kSetNx || plan_.workload == Workload::kAccounts ||
      plan_.workload == Workload::kExpiringHashes || PaymentAt(sequence)) {
    return false;
  }
  if (plan_.workload == Workload::kCounters || plan_.workload == Workload::kTransactions) {
    return true;
  }
  return uint32_t(Draw(Use::kKind, sequence)) % 100 < plan_.hot_percent;
}

bool Dataset::MakesNewKey(uint64_t sequence) const {
  if (plan_.workload == Workload::kAccounts) return false;
  return plan_.workload == Workload::kTransactions || !IsHot(sequence);
}

std::optional<uint64_t> Dataset::HotRank(uint64_t sequence) const {
  if (!IsHot(sequence)) return std::nullopt;
  return Zipf(Draw(Use::kKind, sequence) >> 32, hot_bits_) - 1;
}

Key Dataset::KeyOf(uint64_t sequence) const {
  if (MakesNewKey(sequence)) return {Key::Kind::kNew, sequence};
  return {Key::Kind::kHot, *HotRank(sequence)};
}

void Dataset::Name(Key key, Bytes& out) const {
  key.kind == Key::Kind::kHot ? HotKey(key.number, out) : NewKey(key.number, out);
}

void Dataset::NewKey(uint64_t sequence, Bytes& out) const {
  const uint64_t id = Draw(Use::kNewKey, sequence);
  char text[24];
  out.assign(text, fmt::format_to(text, FMT_COMPILE("txn:{:016x}:"), id) - text);
  // The keys of a transaction must share a slot.
  if (const std::optional<uint64_t> payment = PaymentAt(sequence)) {
    return SteerToSlot(out, BranchSlot(*payment % kBranches));
  }
  const std::optional<uint64_t> rank = HotRank(sequence);
  SteerToSlot(out, PickSlot(rank ? Draw(Use::kHotKey, *rank) : id));
}

void Dataset::HotKey(uint64_t rank, Bytes& out) const {
  const uint64_t id = Draw(Use::kHotKey, rank);
  char text[24];
  out.assign(text, fmt::format_to(text, FMT_COMPILE("acct:{:016x}"), id) - text);
  SteerToSlot(out, PickSlot(id));
}

void Dataset::Value(uint64_t sequence, Bytes& out) const {
  if (plan_.workload != Workload::kBlobs) return Payment(sequence, out);
  FillWithNoise(Draw(Use::kId, sequence), plan_.value_bytes, out);
}

void Dataset::Payment(uint64_t sequence, Bytes& out) const {
  const uint64_t sums = Draw(Use::kSums, sequence);
  const uint64_t status = Draw(Use::kStatus, sequence);
  char text[200];
  const char* end = fmt::format_to(
      text,
      FMT_COMPILE(R"({{"id":"{:016x}","card":"tok_{:016x}","mid":{},"amount":{},"cur":"USD",)"
                  R"("status":"{}","auth":"{:06x}","ts":{}}})"),
      Draw(Use::kId, sequence), Draw(Use::kCard, sequence), Zipf(sums, kMillionBits),
      Zipf(sums >> 32, kMillionBits), status % 20 == 0 ? "declined" : "approved", status >> 40,
      kFirstTimestamp + sequence / 5);
  out.assign(text, end - text);
}

void FillWithNoise(uint64_t id, size_t bytes, Bytes& out) {
  out.resize(bytes + sizeof(id));
  for (size_t at = 0; at < bytes; at += sizeof(id)) {
    const uint64_t word = at == 0 ? id : Mix(id + at);
    std::memcpy(&out[at], &word, sizeof(word));
  }
  out.resize(bytes);
}

std::optional<uint64_t> Dataset::WriterOf(BytesView value) const {
  uint64_t id = 0;
  if (plan_.workload == Workload::kBlobs) {
    value.copy(reinterpret_cast<char*>(&id), sizeof(id));
  } else if (value.size() > kValueStart.size()) {
    const BytesView digits = value.substr(kValueStart.size(), kIdDigits);
    std::from_chars(digits.begin(), digits.end(), id, 16);
  }
  const uint64_t sequence = Unmix(Unmix(id) ^ SaltFor(Use::kId)) ^ lane_bits_;
  if (sequence >> kSequenceBits != 0) return std::nullopt;
  Bytes expected;
  Value(sequence, expected);
  if (value != expected) return std::nullopt;
  return sequence;
}

void Dataset::AppendRead(BytesView key, Bytes& out) const {
  if (plan_.workload == Workload::kHashes || plan_.workload == Workload::kExpiringHashes) {
    return AppendCommand(out, {"HGET", key, kHashField});
  }
  AppendCommand(out, {"GET", key});
}

}  // namespace harbor::load
