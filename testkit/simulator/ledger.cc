#include "testkit/simulator/ledger.h"

namespace harbor::simulate {
namespace {

Bytes KeptEffects(BytesView effects, const Filter& filter) {
  Bytes kept;
  while (const std::optional<Effect> effect = TakeEffect(effects)) {
    if (filter.Keeps(effect->key)) AppendEffect(kept, *effect);
  }
  return kept;
}

// Not by LogTime::Judge, whose answers this is to check.
bool ExpiredBy(const std::optional<Cell>& cell, const LogTime& time) {
  return cell && !cell->deadline.never() && time.SureEnd(cell->deadline) <= time.now_ms;
}

}  // namespace

bool IsReceipt(BytesView key) { return key.find('#') != Bytes::npos; }

void Ledger::SawRun(const Run& run) {
  Position position = run.first;
  BytesView entries = run.entries;
  while (const std::optional<Entry> entry = TakeEntry(entries)) {
    SawEntry(position++, *entry);
  }
  verdict_.Require(position == run.last + 1, "{}: a run {}..{} has {} entries", name_, run.first,
                   run.last, position - run.first);
  highest_seen_ = std::max(highest_seen_, run.last);
}

void Ledger::DoubtLastHeartbeats() {
  HARBOR_CHECK(doubted_.empty());
  doubted_ = timeline_->TakeHeartbeatsAfter(floor_);
}

// Every new entry is seen, in order. So those that this one passes over were kept.
void Ledger::ResolveHeartbeats(Position position, const Entry& entry) {
  for (; !doubted_.empty() && timeline_->last() + 1 < position; doubted_.pop_front()) {
    BytesView encoded = doubted_.front();
    timeline_->Append(*TakeEntry(encoded));
  }
  if (doubted_.empty() || position <= timeline_->last()) return;
  doubted_.front() == entry.encoded ? doubted_.pop_front() : doubted_.clear();
}

void Ledger::SawEntry(Position position, const Entry& entry) {
  if (verdict_.broken()) return;  // An entry of another history may not even apply.
  ResolveHeartbeats(position, entry);
  Timeline* timeline = timeline_.get();
  if (filter_.prefixes.empty() && position == timeline->last() + 1) {
    verdict_.Require(position == 1 || timeline->At(position - 1).time_ms <= entry.time_ms,
                     "{}: time goes back at entry {}", name_, position);
    return timeline->Append(entry);
  }
  if (position <= timeline->last() && timeline->At(position).encoded == entry.encoded &&
      filter_.prefixes.empty()) {
    return;
  }
  timeline->WhenKnown(position, [=, this, time_ms = entry.time_ms, effects = Bytes(entry.effects)] {
    const Entry known = timeline->At(position);
    verdict_.Require(known.time_ms == time_ms && KeptEffects(known.effects, filter_) == effects,
                     "{}: entry {} differs from what was shown at that position before", name_,
                     position);
  });
}

void Ledger::Answered(Start start, Position position, Observation observation) {
  if (start.branch != branch_) return;
  if (going_back_) start = {};
  shown_ = std::max(shown_, position);
  verdict_.Require(position >= start.floor, "{}: a stale answer at {}, after {} was promised",
                   name_, position, start.floor);
  Promise(position);
  Timeline* timeline = timeline_.get();
  timeline->WhenKnown(position, [=, this, observation = std::move(observation)] {
    if (timeline != timeline_.get()) return;
    if (observation.receipt.empty()) {
      CheckRead(*timeline, start, position, observation);
    } else {
      CheckWrite(*timeline, start, position, observation);
    }
  });
}

void Ledger::CheckWrite(const Timeline& timeline, Start start, Position position,
                        const Observation& write) {
  const Timeline::Version version = timeline.VersionAt(write.receipt, position);
  if (version.cell != write.written || version.position <= start.floor) {
    return verdict_.Require(false, "{}: write {} was acknowledged at {} but is not in the log",
                            name_, write.receipt, position);
  }
  CheckRead(timeline, start, version.position - 1, write);
}

void Ledger::CheckRead(const Timeline& timeline, Start start, Position position,
                       const Observation& read) {
  const std::optional<Bytes> wrong = FindMismatch(timeline, position, read);
  verdict_.Require(!wrong, "{}: a request saw a wrong {} at {}", name_, wrong.value_or(""),
                   position);

  // A key that one reply showed as expired must not come back, whatever the next owner's clock.
  const WallMs expired_before = start.expiries_seen == 0 ? 0 : expired_[start.expiries_seen - 1];
  for (const auto& [key, seen] : read.seen) {
    const WallMs end_ms = seen ? read.time.SureEnd(seen->deadline) : 0;
    verdict_.Require(end_ms == 0 || end_ms > expired_before, "{}: {} came back after expiring",
                     name_, key);
    const std::optional<Cell> stored = timeline.VersionAt(key, position).cell;
    if (seen || !filter_.Keeps(key) || !ExpiredBy(stored, read.time)) continue;
    const WallMs ended_ms = read.time.SureEnd(stored->deadline);
    if (expired_.empty() || expired_.back() < ended_ms) expired_.push_back(ended_ms);
  }
}

std::optional<Bytes> Ledger::FindMismatch(const Timeline& timeline, Position position,
                                          const Observation& observation) const {
  const auto matches = [&](const Bytes& key, const std::optional<Cell>& seen) {
    if (!filter_.Keeps(key)) return !seen;
    const std::optional<Cell> stored = timeline.VersionAt(key, position).cell;
    return seen == stored || (!seen && ExpiredBy(stored, observation.time));
  };
  for (const auto& [key, seen] : observation.seen) {
    if (!matches(key, seen)) return key;
  }
  if (!observation.saw_all) return std::nullopt;
  for (const auto& [key, versions] : timeline.keys()) {
    if (!observation.seen.contains(key) && !matches(key, std::nullopt)) return key;
  }
  return std::nullopt;
}

size_t Ledger::Writes() const {
  return std::ranges::count_if(timeline_->keys(),
                               [](const auto& key) { return IsReceipt(key.first); });
}

void Ledger::Audit() const {
  for (const Bytes& receipt : refused_) {
    verdict_.Require(!timeline_->keys().contains(receipt), "{}: refused write {} took effect",
                     name_, receipt);
  }
  for (const auto& [key, versions] : timeline_->keys()) {
    verdict_.Require(!IsReceipt(key) || versions.size() == 1, "{}: write {} took effect {} times",
                     name_, key, versions.size());
  }
}

void Ledger::Fork(Epoch epoch, std::optional<Position> kept) {
  auto own = timeline_->Through(kept.value_or(std::max(floor_, highest_seen_)));
  const Position floor = std::min(floor_, kept.value_or(floor_));
  Follow(epoch, std::move(own));
  floor_ = floor;
}

void Ledger::Accompany(const Ledger& source) {
  timeline_ = source.timeline_;
  ++branch_;
}

void Ledger::Follow(Epoch epoch, std::shared_ptr<Timeline> timeline) {
  if (std::exchange(going_back_, false)) expired_.clear();
  timeline_ = std::move(timeline);
  floor_ = shown_ = highest_seen_ = 0;
  first_epoch_ = epoch;
  ++branch_;
}

}  // namespace harbor::simulate
