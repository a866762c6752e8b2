#include "cli/operate/replay.h"

#include <algorithm>
#include <deque>
#include <unordered_map>

#include "cli/operate/change_feed.h"
#include "cli/operate/row_export.h"
#include "core/base/checksum.h"
#include "core/base/slots.h"
#include "log/format/held_keys.h"
#include "log/state/entry_json.h"

namespace harbor {
namespace {

using Fate = LostWrite::Fate;
using Outcome = WriteOutcomes::Outcome;

constexpr size_t kWritesPerCall = 1024;

class LogReplay {
 public:
  LogReplay(Site& primary, LostLog& log) : primary_(primary), log_(log), writes_(log.writes) {
    for (size_t i = 0; i < writes_.size(); ++i) {
      for (const Bytes& key : KeysOf(writes_[i].effects)) {
        if (LogOfSlot(SlotOf(key), primary.settings().logs) != log.id) {
          Fail(Fault::kRefused,
               "line {} has a key that is not in log {} of {}, so it is another cluster's",
               writes_[i].lines.front(), Raw(log.id), primary.name());
        }
        keys_[key].writes.push_back(i);
      }
    }
  }

  Task<> Plan() {
    const std::optional<Filter> checked = co_await ReadSinceFork();
    const auto is_checked = [&](const auto& effect) {
      return checked && checked->Keeps(effect.key);
    };
    for (size_t i = 0; i < writes_.size(); ++i) {
      if (writes_[i].is_withheld()) {
        Withhold(i, writes_[i].fate);
      } else if (!writes_[i].is_there() && !std::ranges::all_of(writes_[i].effects, is_checked)) {
        Withhold(i, Fate::kUnchecked);
      }
    }
    // Rows that are withheld take their key's earlier entries with them.
    for (bool again = true; std::exchange(again, false);) {
      for (size_t i = 0; i < writes_.size(); ++i) {
        if (writes_[i].fate == Fate::kPlanned && !Judge(i)) again = true;
      }
    }
  }

  Task<> Apply(std::function<void(uint64_t)> count) {
    for (size_t next = 0; next < writes_.size();) {
      if (writes_[next].fate != Fate::kPlanned) {
        ++next;
        continue;
      }
      co_await feed_->CatchUp();
      std::vector<size_t> sent;
      ReplayWrites request;
      for (size_t i = next, bytes = 0;
           i < writes_.size() && sent.size() < kWritesPerCall && bytes < kMiB; ++i) {
        if (writes_[i].fate != Fate::kPlanned || !Judge(i)) continue;
        const size_t size = Pack(writes_[i].effects).size();
        if (size > kMaxEntryBytes) {
          Withhold(i, Fate::kUnfit);
          continue;
        }
        bytes += size;
        sent.push_back(i);
        request.writes.push_back(writes_[i].effects);
      }
      if (sent.empty()) break;
      own_ = co_await feed_->Write(std::move(request));
      // The log will show why any others were not made.
      for (size_t i = 0; i < own_.outcomes.size(); ++i) {
        if (own_.outcomes[i] == Outcome::kWritten) writes_[sent[i]].fate = Fate::kApplied;
        if (own_.outcomes[i] == Outcome::kUnfit) Withhold(sent[i], Fate::kUnfit);
      }
      count(std::ranges::count(own_.outcomes, Outcome::kWritten));
    }
  }

 private:
  struct KeyWrites {
    std::vector<size_t> writes;  // Indexes, in order.
    size_t there = 0;            // The primary has at least so many of them.
    size_t withheld_from = SIZE_MAX;
    bool conflicts = false;
  };

  // Yields the keys whose state at the fork, and whose writes since, the primary has.
  Task<std::optional<Filter>> ReadSinceFork() {
    if (!log_.fork) co_return std::nullopt;
    const LogDescription now = co_await primary_.CallOwner(DescribeLog{log_.id});
    const std::optional<Filter> held = KeysHeldAt(log_.fork->position, now.origin, now.widening);
    if (!held) co_return std::nullopt;
    ListChanges request{log_.id, {*log_.fork}, *held};
    for (const auto& [key, writes] : keys_) {
      request.key_sums.push_back(Crc32c(key));
    }
    std::ranges::sort(request.key_sums);
    feed_.emplace(primary_, primary_, std::move(request),
                  std::bind_front(&LogReplay::NotePage, this));
    Result<> read = co_await Try(feed_->CatchUp());
    if (read.Is(Fault::kNotFound)) co_return std::nullopt;
    *read;
    co_return held;
  }

  // A key has rows if its entries do not tell all, so neither is right without the other.
  void Withhold(size_t index, Fate fate) {
    writes_[index].fate = fate;
    for (const ExportedEffect& effect : writes_[index].effects) {
      KeyWrites& key = keys_.at(effect.key);
      key.withheld_from =
          writes_[key.writes.back()].is_rows ? 0 : std::min(key.withheld_from, index);
    }
  }

  // Withholds a planned write, unless it may still be made.
  bool Judge(size_t index) {
    bool conflicts = false;
    bool is_blocked = false;
    for (const ExportedEffect& effect : writes_[index].effects) {
      const KeyWrites& key = keys_.at(effect.key);
      conflicts |= key.conflicts;
      is_blocked |= key.withheld_from <= index;
    }
    if (conflicts || is_blocked) Withhold(index, conflicts ? Fate::kConflict : Fate::kBlocked);
    return !conflicts && !is_blocked;
  }

  // Nothing if the primary has them all, or has gone another way.
  std::optional<size_t> NextWriteOf(KeyWrites& key) const {
    while (key.there < key.writes.size() && writes_[key.writes[key.there]].is_there()) {
      ++key.there;
    }
    if (key.conflicts || key.there == key.writes.size()) return std::nullopt;
    return key.writes[key.there];
  }

  void NotePage(const KeyChanges& page) {
    for (const auto& [position, encoded] : page.entries) {
      BytesView rest = encoded;
      const Entry entry = TakeEntry(rest).value();
      const bool is_own = position > own_.before && position <= own_.after.position;
      if (is_own || !IsClientsWrite(entry)) continue;
      const LogTime dates = page.history.DatesAt(position, entry.time_ms);
      NoteWrite(ParseEffects(EntryToJson(position, entry, dates).at("effects")), dates.Date());
    }
  }

  // An entry of the primary is the next lost write of all its keys, or a conflict for them.
  void NoteWrite(const ExportedEffects& effects, WallMs date_ms) {
    std::vector<KeyWrites*> touched;
    for (const Bytes& key : KeysOf(effects)) {
      if (const auto found = keys_.find(key); found != keys_.end())
        touched.push_back(&found->second);
    }
    if (touched.empty()) return;
    const std::optional<size_t> next = NextWriteOf(*touched.front());
    const auto is_next = [&](KeyWrites* key) { return NextWriteOf(*key) == next; };
    if (next && std::ranges::all_of(touched, is_next) &&
        IsSameWrite(writes_[*next].effects, writes_[*next].is_rows, effects, date_ms)) {
      writes_[*next].fate = Fate::kPresent;
      return;
    }
    for (KeyWrites* key : touched) {
      key->conflicts = true;
    }
  }

  Site& primary_;
  const LostLog& log_;
  std::vector<LostWrite>& writes_;
  std::unordered_map<Bytes, KeyWrites> keys_;
  std::optional<ChangeFeed> feed_;
  WriteOutcomes own_;  // Of the last call.
};

}  // namespace

Task<> Replay(Site& primary, std::span<LostLog> logs, std::function<bool()> proceed,
              std::function<void(uint64_t)> progress) {
  co_await RequirePrimary(primary);
  std::deque<LogReplay> replays;
  for (LostLog& log : logs) {
    replays.emplace_back(primary, log);
  }
  const auto plan = [&](size_t i) { return replays[i].Plan(); };
  for (Result<>& planned : co_await ForEach<void>(logs.size(), Site::kParallel, plan)) {
    *planned;
  }
  if (!proceed()) co_return;
  uint64_t applied = 0;
  const auto count = [&](uint64_t more) { progress(applied += more); };
  const auto apply = [&](size_t i) { return replays[i].Apply(count); };
  for (Result<>& done : co_await ForEach<void>(logs.size(), Site::kParallel, apply)) {
    *done;
  }
}

}  // namespace harbor
