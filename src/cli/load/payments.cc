#include "cli/load/payments.h"

#include <fmt/compile.h>

#include "cli/load/router.h"
#include "core/base/checksum.h"

namespace harbor::load {
namespace {

constexpr uint64_t kFreshAccounts = 10'000'000;
constexpr uint64_t kRowsPerOpening = 100;

}  // namespace

Payments::Payments(const Plan& plan, const LaneRecord& lane)
    : plan_(plan),
      data_(plan, lane),
      log_salt_(Mix(Mix(lane.first_slot) + (filled() ? 0 : Mix(plan.seed)))),
      lane_salt_(Mix(Mix(plan.seed) + Mix(lane.id))) {
  const uint64_t per_row = plan.lanes / plan.connections * kBranches;
  const uint64_t first = plan.first_account / per_row;
  const uint64_t end = (plan.first_account + (filled() ? plan.accounts : kFreshAccounts)) / per_row;
  if (end - first < plan.connections) {
    Fail(Fault::kInvalid, "{} connections need {} accounts or more", plan.lanes,
         plan.lanes * kBranches);
  }
  const uint64_t connection = lane.id % plan.connections;
  first_row_ = first + (end - first) * connection / plan.connections;
  rows_ = first + (end - first) * (connection + 1) / plan.connections - first_row_;
}

int64_t Payments::Amount(uint64_t payment) const {
  return simple() ? 1 : 1 + int64_t(Mix(lane_salt_ + payment) % 10'000);
}

uint64_t Payments::AccountId(uint64_t account) const {
  return Mix(Mix(first_row_ * kBranches + account) ^ log_salt_);
}

int64_t Payments::OpeningBalance(uint64_t account) const {
  return filled() ? 1'000'000 + int64_t(Mix(AccountId(account)) % 9'000'000) : 0;
}

uint64_t Payments::PageOf(uint64_t payment) {
  return payment / kBranches / kPageLines * kBranches + payment % kBranches;
}

uint64_t Payments::PaymentAt(uint64_t page, uint64_t line) {
  return (page / kBranches * kPageLines + line) * kBranches + page % kBranches;
}

Bytes Payments::Line(uint64_t payment) const {
  return fmt::format(FMT_COMPILE("{:016x} {:014}\n"), AccountId(payment % accounts()) ^ payment,
                     Amount(payment));
}

// All kinds mingle with the new keys, so that no table's range of keys answers a lookup.
Bytes Payments::NameIn(uint64_t branch, uint64_t id, char kind) const {
  return KeyInSlot(fmt::format(FMT_COMPILE("txn:{:016x}{}"), id, kind), data_.BranchSlot(branch));
}

Bytes Payments::Name(Key key) const {
  const uint64_t branch = key.number % kBranches;
  if (key.kind == Key::Kind::kColdBalance) return NameIn(branch, AccountId(key.number), '$');
  return NameIn(branch, Mix(Mix(key.number) ^ lane_salt_), char('0' + Raw(key.kind)));
}

void Payments::AppendRead(Key key, Bytes& out) const {
  if (key.kind != Key::Kind::kOrder) return AppendCommand(out, {"GET", Name(key)});
  AppendCommand(out, {"HMGET", Name(key), "amount", "state"});
}

size_t Payments::Commands(uint64_t payment) const {
  if (simple()) return 4;
  return payment < kOrderLife ? 7 : 8;
}

void Payments::Append(uint64_t payment, Bytes& out) const {
  using enum Key::Kind;
  Bytes key;
  Bytes value;
  data_.NewKey(data_.SequenceOf(payment), key);
  data_.Value(data_.SequenceOf(payment), value);
  const Bytes account = Name({kColdBalance, payment % accounts()});
  AppendCommand(out, {"MULTI"});
  if (simple()) {
    AppendCommand(out, {"SET", key, value, "NX"});
    AppendCommand(out, {"INCR", account});
    return AppendCommand(out, {"EXEC"});
  }
  const Bytes amount = std::to_string(Amount(payment));
  AppendCommand(out, {"SET", key, value, "NX", "EX", std::to_string(plan_.ttl_seconds)});
  AppendCommand(out, {"DECRBY", account, amount});
  AppendCommand(out, {"INCRBY", Name({kHotBalance, payment % kBranches}), amount});
  AppendCommand(out, {"HSET", Name({kOrder, payment}), "amount", amount, "state", "open"});
  AppendCommand(out, {"APPEND", Name({kJournal, PageOf(payment)}), Line(payment)});
  if (payment >= kOrderLife) {
    const Bytes order = Name({kOrder, payment - kOrderLife});
    IsCancelled(payment - kOrderLife) ? AppendCommand(out, {"DEL", order})
                                      : AppendCommand(out, {"HSET", order, "state", "settled"});
  }
  AppendCommand(out, {"EXEC"});
}

uint64_t Payments::openings() const {
  return (rows_ + kRowsPerOpening - 1) / kRowsPerOpening * kBranches;
}

uint64_t Payments::OpeningOf(uint64_t account) const {
  return account / kBranches / kRowsPerOpening * kBranches + account % kBranches;
}

void Payments::AppendOpening(uint64_t opening, Bytes& out) const {
  const uint64_t branch = opening % kBranches;
  const uint64_t first = opening / kBranches * kRowsPerOpening;
  Command command = {"MSET"};
  for (uint64_t row = first; row < std::min(first + kRowsPerOpening, rows_); ++row) {
    const uint64_t account = row * kBranches + branch;
    command.push_back(Name({Key::Kind::kColdBalance, account}));
    command.push_back(std::to_string(OpeningBalance(account)));
    if (plan_.profile_bytes == 0) continue;
    command.push_back(NameIn(branch, AccountId(account), '%'));
    FillWithNoise(AccountId(account), plan_.profile_bytes, command.emplace_back());
  }
  AppendCommand(out, command);
}

}  // namespace harbor::load
