#include "cli/load/books.h"

#include <algorithm>
#include <charconv>

namespace harbor::load {
namespace {

// A key that does not exist holds 0.
std::optional<int64_t> NumberIn(const Reply& found) {
  if (found.Is(Reply::Kind::kNil)) return 0;
  int64_t number = 0;
  std::from_chars(found.text.data(), found.text.data() + found.text.size(), number);
  return found.text == std::to_string(number) ? std::optional(number) : std::nullopt;
}

}  // namespace

void Books::Bounds::Add(Bounds times, int64_t amount) {
  least += times.least * amount;
  most += times.most * amount;
}

Verdict Books::Bounds::Judge(int64_t sum) const {
  if (sum < 0 || sum > most) return Verdict::kWrong;
  return sum < least ? Verdict::kMissing : Verdict::kRight;
}

bool Books::Bounds::Confirm(int64_t sum) {
  if (Judge(sum) != Verdict::kRight) return false;
  least = sum;
  return true;
}

Books::Books(const Plan& plan, const LaneRecord& lane, uint64_t promised)
    : payments_(plan, lane),
      opening_(plan.workload == Workload::kAccounts),
      lane_(lane),
      promised_(promised) {
  PostBelow(payments_.data().PaymentsBelow(lane.sent));
}

Books::Bounds Books::TimesDone(uint64_t sequence) const {
  return {.least = sequence < promised_ && lane_.Acknowledged(sequence),
          .most = sequence < lane_.sent && !lane_.refused.Contains(sequence)};
}

Books::Bounds Books::TimesPaid(uint64_t payment) const {
  return TimesDone(payments_.data().SequenceOf(payment));
}

void Books::PostBelow(uint64_t end) {
  for (; posted_ < end; ++posted_) {
    const Bounds times = TimesPaid(posted_);
    const uint64_t branch = posted_ % kBranches;
    if (posted_ < payments_.accounts()) cold_.emplace_back();
    cold_[posted_ % payments_.accounts()].Add(times, payments_.Amount(posted_));
    hot_[branch].Add(times, payments_.Amount(posted_));
    if (posted_ == Payments::PaymentAt(Payments::PageOf(posted_), 0)) page_bytes_[branch] = {};
    page_bytes_[branch].Add(times, Payments::kLineBytes);
  }
}

int64_t Books::Moved(uint64_t account, int64_t balance) const {
  // Unsigned, since a wrong balance may be any number.
  const uint64_t gain = uint64_t(balance) - uint64_t(payments_.OpeningBalance(account));
  return int64_t(payments_.simple() ? gain : -gain);
}

bool Books::IsRight(uint64_t payment, const Reply& reply) {
  PostBelow(payment + 1);
  const std::vector<Reply>& results = reply.items;
  if (results.size() != payments_.Commands(payment) - 2 || !results[0].IsStatus("OK")) return false;
  const auto is_number = [](const Reply& result) { return result.Is(Reply::Kind::kInteger); };
  if (!std::all_of(results.begin() + 1, results.end(), is_number)) return false;

  const uint64_t account = payment % payments_.accounts();
  if (!cold_[account].Confirm(Moved(account, results[1].integer))) return false;
  if (payments_.simple()) return true;
  const uint64_t branch = payment % kBranches;
  return hot_[branch].Confirm(results[2].integer) && results[3].integer == 2 &&
         page_bytes_[branch].Confirm(results[4].integer) &&
         (payment < Payments::kOrderLife ||
          IsRightClosing(payment - Payments::kOrderLife, results[5]));
}

// DEL counts the keys that were there, and HSET the fields that were not.
bool Books::IsRightClosing(uint64_t order, const Reply& reply) const {
  if (reply.integer != 0 && reply.integer != 1) return false;
  const int64_t existed = payments_.IsCancelled(order) ? reply.integer : 1 - reply.integer;
  return TimesPaid(order).Judge(existed) == Verdict::kRight;
}

void Books::ForEachKey(const std::function<void(Key)>& visit) const {
  using enum Key::Kind;
  for (uint64_t account = 0; account < (opening_ ? payments_.accounts() : cold_.size());
       ++account) {
    visit({kColdBalance, account});
  }
  if (payments_.simple()) return;
  for (uint64_t payment = 0; payment < posted_; ++payment) {
    const uint64_t page = Payments::PageOf(payment);
    if (payment < kBranches) visit({kHotBalance, payment});
    if (payment == Payments::PaymentAt(page, 0)) visit({kJournal, page});
    visit({kOrder, payment});
  }
}

Verdict Books::Judge(Key key, const Reply& found) const {
  using enum Key::Kind;
  if (opening_) return OfOpening(key.number, found);
  if (key.kind == kOrder) return OfOrder(key.number, found);
  if (key.kind == kJournal) return OfJournal(key.number, found.text);
  const std::optional<int64_t> balance = NumberIn(found);
  if (!balance) return Verdict::kWrong;
  if (key.kind == kHotBalance) return hot_[key.number].Judge(*balance);
  if (payments_.filled() && found.Is(Reply::Kind::kNil)) return Verdict::kMissing;
  return cold_[key.number].Judge(Moved(key.number, *balance));
}

Verdict Books::OfOpening(uint64_t account, const Reply& found) const {
  const bool there = !found.Is(Reply::Kind::kNil);
  if (there && NumberIn(found) != payments_.OpeningBalance(account)) return Verdict::kWrong;
  return TimesDone(payments_.OpeningOf(account)).Judge(there);
}

Verdict Books::OfOrder(uint64_t payment, const Reply& found) const {
  if (found.items.size() != 2) return Verdict::kWrong;
  const Bounds opened = TimesPaid(payment);
  const Bounds closed = TimesPaid(payment + Payments::kOrderLife);
  const bool cancelled = payments_.IsCancelled(payment);
  const bool has_amount = !found.items[0].Is(Reply::Kind::kNil);
  if (has_amount && (opened.most == 0 || NumberIn(found.items[0]) != payments_.Amount(payment))) {
    return Verdict::kWrong;
  }
  const auto right_if = [](bool current) { return current ? Verdict::kRight : Verdict::kMissing; };
  const Reply& state = found.items[1];
  if (state.text == "open" && has_amount) {
    // A write left on a broken connection may land after those sent on the next.
    return right_if(closed.least == 0 ||
                    lane_.unknown.Contains(payments_.data().SequenceOf(payment)));
  }
  if (state.text == "settled" && !cancelled && closed.most == 1) {
    return right_if(has_amount || opened.least == 0);
  }
  if (!state.Is(Reply::Kind::kNil) || has_amount) return Verdict::kWrong;
  return right_if(cancelled ? opened.least == 0 || closed.most == 1
                            : opened.least + closed.least == 0);
}

Verdict Books::OfJournal(uint64_t page, BytesView lines) const {
  size_t known = 0;
  size_t last_sure = 0;
  bool missing = false;
  for (uint64_t line = 0; line < Payments::kPageLines; ++line) {
    const uint64_t payment = Payments::PaymentAt(page, line);
    const Bounds times = TimesPaid(payment);
    const size_t at = lines.find(payments_.Line(payment));
    if (at == BytesView::npos) {
      missing = missing || times.least == 1;
      continue;
    }
    known += times.most * Payments::kLineBytes;
    if (times.least == 1 && at < std::exchange(last_sure, at)) return Verdict::kWrong;
  }
  if (known != lines.size()) return Verdict::kWrong;
  return missing ? Verdict::kMissing : Verdict::kRight;
}

}  // namespace harbor::load
