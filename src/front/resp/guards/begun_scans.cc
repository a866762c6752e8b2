#include "front/resp/guards/begun_scans.h"

#include <algorithm>
#include <set>

namespace harbor::resp {
namespace {

constexpr size_t kMostStarts = 4096;
// A scan that was given up looks overtaken too. This bounds the errors that it causes.
constexpr int kMostAlike = 2;

Instant Before(Instant time, uint64_t age_ms) { return time - std::chrono::milliseconds(age_ms); }

}  // namespace

void ScanHistory::Age(Duration by) {
  span_ms += by / 1ms;
  for (Start& start : starts) {
    start.age_ms += by / 1ms;
  }
}

ScanHistory BegunScans::History() const {
  const auto age_ms = [now = Now()](Instant at) -> uint64_t { return (now - at) / 1ms; };
  ScanHistory history{.span_ms = age_ms(complete_since_)};
  for (const Start& start : starts_) {
    history.starts.push_back({start.scan, age_ms(start.at), start.kind == Kind::kRefused});
  }
  return history;
}

void BegunScans::Inherit(const ScanHistory& earlier) {
  const Instant now = Now();
  std::vector<Start> starts;
  starts.reserve(earlier.starts.size());
  for (const auto& [scan, age_ms, refused] : earlier.starts) {
    starts.push_back({std::min(Before(now, age_ms), started_ - 1ms),
                      refused ? Kind::kRefused : Kind::kAnswered, scan});
  }
  const auto own = std::ranges::lower_bound(starts_, started_, {}, &Start::at);
  if (starts.empty() || (own != starts_.begin() && std::prev(own)->at >= starts.back().at)) return;
  starts_.insert(starts_.erase(starts_.begin(), own), starts.begin(), starts.end());
  complete_since_ = Before(now, earlier.span_ms);
  NoteChange();
  NoteMove(last_move_);
}

void BegunScans::NoteChange() {
  while (starts_.size() > kMostStarts) {
    starts_.pop_front();
    complete_since_ = starts_.front().at;
  }
  ++changes_;
  changed_.Notify();
}

void BegunScans::NoteMove(Instant known_at) {
  last_move_ = known_at;
  is_counted_ = false;
}

Task<> BegunScans::Count(uint64_t scan) {
  if (MayBeOvertaken(scan)) co_await rounds_.Join();
}

Task<> BegunScans::AskOwners() {
  const Instant move = last_move_;
  const Instant asked_at = Now();
  if (asked_at < move) co_return;
  std::set<NodeId> asked = {router_.self(), NodeId{}};
  Gather<std::vector<ScanHistory>> calls;
  calls.Add(0, ask_(router_.self()));
  for (uint32_t log = 0; log < router_.view().settings.logs; ++log) {
    const NodeId owner = router_.view().OwnerOf(LogId{log}).node;
    if (asked.insert(owner).second) calls.Add(0, ask_(owner));
  }
  std::map<uint64_t, int> overtaken;
  while (auto call = co_await calls.Next()) {
    // A node of an earlier release keeps no history.
    if (call->result.Is(Fault::kUnavailable)) continue;
    if (!call->result.ok()) co_return;
    for (const ScanHistory& history : *call->result) {
      for (const auto& [scan, count] : Unmatched(history, asked_at, move)) {
        if (count > 0) overtaken[scan] = std::max(overtaken[scan], std::min(count, kMostAlike));
      }
    }
  }
  if (last_move_ != move) co_return;
  is_counted_ = true;
  overtaken_ = std::move(overtaken);
}

std::map<uint64_t, int> BegunScans::Unmatched(const ScanHistory& other, Instant asked_at,
                                              Instant move) const {
  std::vector<Start> starts(starts_.begin(), starts_.end());
  for (const ScanHistory::Start& start : other.starts) {
    const Instant at = Before(asked_at, start.age_ms);
    if (at < move && !start.refused) starts.push_back({at, Kind::kElsewhere, start.scan});
  }
  const Instant since = std::max(complete_since_, Before(asked_at, other.span_ms));
  std::erase_if(starts, [since](const Start& start) { return start.at < since; });
  std::ranges::sort(starts);
  std::map<uint64_t, int> unmatched;
  for (const Start& start : starts) {
    int& count = unmatched[start.scan];
    if (start.kind == Kind::kElsewhere) {
      ++count;
    } else if (start.kind == Kind::kAnswered) {
      --count;
    } else if (count > 0) {
      // A scan that is refused does not go on to the other node, so it only matches an earlier
      // start.
      count = std::min(count, kMostAlike) - 1;
    }
  }
  // One that has started again since has ended. Else each try that failed during the move would
  // cost another.
  for (const ScanHistory::Start& start : other.starts) {
    if (Before(asked_at, start.age_ms) >= move) unmatched.erase(start.scan);
  }
  return unmatched;
}

bool BegunScans::MayBeOvertaken(uint64_t scan) const {
  return ask_ && Now() < last_move_ + kLongestScan && (!is_counted_ || overtaken_.contains(scan));
}

void BegunScans::NoteStart(uint64_t scan, bool refused) {
  starts_.push_back({Now(), refused ? Kind::kRefused : Kind::kAnswered, scan});
  NoteChange();
  const auto overtaken = overtaken_.find(scan);
  if (overtaken != overtaken_.end() && --overtaken->second == 0) overtaken_.erase(overtaken);
}

}  // namespace harbor::resp
