#include "front/resp/begun_scans.h"

#include <algorithm>
#include <set>

namespace harbor::resp {
namespace {

constexpr size_t kMostStarts = 4096;
// A scan that was given up looks overtaken too. These bound the errors that it causes.
constexpr int kMostAlike = 2;
constexpr Duration kLongestScan = 1h;

}  // namespace

ScanHistory BegunScans::History() const {
  const auto age_ms = [now = Now()](Instant at) -> uint64_t { return (now - at) / 1ms; };
  ScanHistory history{.span_ms = age_ms(complete_since_)};
  for (const Start& start : starts_) {
    if (start.kind == Kind::kAnswered) history.starts.push_back({start.scan, age_ms(start.at)});
  }
  return history;
}

bool BegunScans::NeedsCount() const {
  return ask_ && uncounted_move_ && Now() < *uncounted_move_ + kLongestScan;
}

Task<> BegunScans::Count() {
  if (NeedsCount()) co_await rounds_.Join();
}

Task<> BegunScans::AskOwners() {
  const Instant move = uncounted_move_.value_or(kNever);
  const Instant asked_at = Now();
  if (asked_at < move) co_return;
  std::set<NodeId> asked = {router_.self(), NodeId{}};
  Gather<ScanHistory> calls;
  for (uint32_t log = 0; log < router_.view().settings.logs; ++log) {
    const NodeId owner = router_.view().OwnerOf(LogId{log}).node;
    if (asked.insert(owner).second) calls.Add(0, ask_(owner));
  }
  std::map<uint64_t, int> overtaken;
  while (auto call = co_await calls.Next()) {
    // A node of an earlier release keeps no history.
    if (call->result.Is(Fault::kUnavailable)) continue;
    if (!call->result.ok()) co_return;
    for (const auto& [scan, count] : Unmatched(*call->result, asked_at, move)) {
      if (count > 0) overtaken[scan] = std::max(overtaken[scan], std::min(count, kMostAlike));
    }
  }
  if (uncounted_move_ != move) co_return;
  uncounted_move_.reset();
  overtaken_ = std::move(overtaken);
  overtaken_until_ = move + kLongestScan;
}

std::map<uint64_t, int> BegunScans::Unmatched(const ScanHistory& other, Instant asked_at,
                                              Instant move) const {
  const auto instant = [&](uint64_t age_ms) {
    return asked_at - std::chrono::milliseconds(age_ms);
  };
  std::vector<Start> starts(starts_.begin(), starts_.end());
  for (const ScanHistory::Start& start : other.starts) {
    const Instant at = instant(start.age_ms);
    if (at < move) starts.push_back({at, Kind::kElsewhere, start.scan});
  }
  const Instant since = std::max(complete_since_, instant(other.span_ms));
  std::erase_if(starts, [since](const Start& start) { return start.at < since; });
  std::ranges::sort(starts);
  std::map<uint64_t, int> unmatched;
  for (const Start& start : starts) {
    int& count = unmatched[start.scan];
    if (start.kind == Kind::kElsewhere) {
      ++count;
    } else if (start.kind == Kind::kAnswered || count > 0) {
      // A scan that is refused does not go on to the other node.
      --count;
    }
  }
  return unmatched;
}

bool BegunScans::MayBeOvertaken(uint64_t scan) const {
  return NeedsCount() || (Now() < overtaken_until_ && overtaken_.contains(scan));
}

void BegunScans::NoteStart(uint64_t scan, bool refused) {
  if (starts_.size() == kMostStarts) {
    starts_.pop_front();
    complete_since_ = starts_.front().at;
  }
  starts_.push_back({Now(), refused ? Kind::kRefused : Kind::kAnswered, scan});
  const auto overtaken = overtaken_.find(scan);
  if (overtaken != overtaken_.end() && --overtaken->second == 0) overtaken_.erase(overtaken);
}

}  // namespace harbor::resp
