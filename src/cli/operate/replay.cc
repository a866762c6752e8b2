#include "cli/operate/replay.h"

#include <openssl/sha.h>

#include <algorithm>
#include <deque>
#include <unordered_map>

#include "cli/operate/change_feed.h"
#include "cli/operate/lost_deadlines.h"
#include "cli/operate/slot_writes.h"
#include "core/base/checksum.h"
#include "core/base/hash_tag.h"
#include "core/base/slots.h"
#include "core/base/varint.h"
#include "log/format/held_keys.h"
#include "log/state/clients_write.h"
#include "log/state/slot_note.h"
#include "node/requests/key_reads.h"

namespace harbor {
namespace {

using Fate = LostWrite::Fate;
using Outcome = WriteOutcomes::Outcome;

constexpr size_t kWritesPerCall = 1024;

// Logs store it, so it must never change. It covers the effects, since a file may get more of an
// entry's after a replay.
Bytes MarkOf(const LostWrite& write, LogPoint fork) {
  constexpr size_t kMarkBytes = 16;
  Bytes text =
      fmt::format("{} {} {} {}", fork.position, Raw(fork.term), write.position, write.is_rows);
  for (const ExportedEffect& effect : write.effects) {
    text += fmt::format(" {} {} {} {} {} {} ", Raw(effect.kind), effect.place, effect.id.ms,
                        effect.id.sequence, effect.count, effect.date_ms);
    for (const Bytes* part : {&effect.key, &effect.name, &effect.consumer, &effect.value}) {
      AppendSized(text, *part);
    }
  }
  unsigned char digest[SHA256_DIGEST_LENGTH];
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest);
  return {digest, digest + kMarkBytes};
}

class LogReplay {
 public:
  LogReplay(Site& primary, LostLog& log)
      : primary_(primary), log_(log), writes_(log.writes), borrowers_(writes_.size()) {
    for (size_t i = 0; i < writes_.size(); ++i) {
      for (const Bytes& key : KeysOf(writes_[i].effects)) {
        if (primary.view().LogOf(SlotOf(key)) != log.id) {
          Fail(Fault::kRefused,
               "line {} has a key that is not in log {} of {}, so it is another cluster's",
               writes_[i].lines.front(), Raw(log.id), primary.name());
        }
        if (log.is_joined()) by_group_[GroupOf(key)].push_back(i);
        KeyWrites& of_key = keys_[key];
        of_key.writes.push_back(i);
        of_key.has_rows = writes_[i].is_rows;
      }
      marks_.push_back(MarkOf(writes_[i], log.fork.value_or(LogPoint())));
      by_mark_[marks_.back()] = i;
    }
  }

  Task<> Plan() {
    const std::optional<Filter> checked = co_await ReadSinceFork();
    const auto is_checked = [&](const auto& effect) {
      return checked && checked->Keeps(effect.key);
    };
    for (size_t i = 0; i < writes_.size(); ++i) {
      if (writes_[i].is_withheld()) {
        newly_withheld_.push_back(i);
      } else if (!std::ranges::all_of(writes_[i].effects, is_checked)) {
        Withhold(i, Fate::kUnchecked);
      }
    }
    WithholdConflicts();
    for (size_t i = 0; i < writes_.size(); ++i) {
      if (Pack(writes_[i].effects).size() > kMaxEntryBytes) Withhold(i, Fate::kUnfit);
    }
    BlockDependents();
  }

  Task<> Apply(std::function<void(uint64_t)> count) {
    for (size_t next = 0; next < writes_.size();) {
      if (writes_[next].fate != Fate::kPlanned) {
        ++next;
        continue;
      }
      co_await CatchUp();
      WithholdConflicts();
      BlockDependents();
      std::vector<size_t> sent;
      ReplayWrites request{.dating = dating_};
      for (size_t i = next, bytes = 0;
           i < writes_.size() && sent.size() < kWritesPerCall && bytes < kMiB; ++i) {
        if (writes_[i].fate != Fate::kPlanned) continue;
        bytes += Pack(writes_[i].effects).size();
        sent.push_back(i);
        request.writes.push_back({writes_[i].effects, marks_[i]});
      }
      if (sent.empty()) break;
      const WriteOutcomes reply = co_await feed_->Write(std::move(request));
      // The log will show why any others were not made.
      for (size_t i = 0; i < reply.outcomes.size(); ++i) {
        if (reply.outcomes[i] == Outcome::kWritten) writes_[sent[i]].fate = Fate::kApplied;
        if (reply.outcomes[i] == Outcome::kUnfit) Withhold(sent[i], Fate::kUnfit);
      }
      count(std::ranges::count(reply.outcomes, Outcome::kWritten));
    }
    co_await ReturnDeadlines();
  }

 private:
  struct KeyWrites {
    std::vector<size_t> writes;  // Indexes, in order, less the last ones once none is planned.
    bool has_rows = false;
    bool is_taken = false;  // Something other than a lost write has written it since the fork.
  };

  // A write can turn out to be withheld after those that borrowed from it were made. An entry of
  // this step has no lost write's mark, so it takes its key, and is made only once.
  Task<> ReturnDeadlines() {
    std::deque<BorrowedDeadline> due;
    for (size_t i = 0; i < writes_.size(); ++i) {
      for (const BorrowedDeadline& borrowed : borrowers_[i]) {
        if (writes_[i].is_withheld() && writes_[borrowed.write].is_there()) due.push_back(borrowed);
      }
    }
    while (!due.empty()) {
      co_await feed_->CatchUp();
      std::erase_if(due, [this](const auto& borrowed) { return keys_.at(borrowed.key).is_taken; });
      if (due.empty()) break;
      ReplayWrites request{.dating = dating_};
      for (size_t i = 0, bytes = 0; i < std::min(due.size(), kWritesPerCall) && bytes < kMiB; ++i) {
        const auto& [write, key, ends_ms] = due[i];
        const ExportedEffect effect{
            .kind = EffectKind::kPutExpiry, .key = key, .date_ms = ends_ms, .ends_ms = ends_ms};
        request.writes.push_back({{effect}});
        bytes += key.size();
      }
      const WriteOutcomes reply = co_await feed_->Write(std::move(request));
      due.erase(due.begin(), due.begin() + std::ssize(reply.outcomes));
    }
  }

  // Yields the keys whose state at the fork, and whose writes since, the primary has.
  Task<std::optional<Filter>> ReadSinceFork() {
    if (!log_.fork) co_return std::nullopt;
    const LogDescription now = co_await primary_.CallOwner(DescribeLog{log_.id});
    const std::optional<Filter> held = KeysHeldAt(log_.fork->position, now.origin, now.widening);
    if (!held) co_return std::nullopt;
    const LogTime at_fork = now.history.DatesAt(log_.fork->position, 0);
    dating_ = Dating::Of(at_fork);
    DateByFork(writes_, dating_);
    borrowers_ = ProlongDeadlines(writes_, -at_fork.Date());
    ListChanges request{log_.id, {*log_.fork}, *held};
    if (log_.is_joined()) {
      ListChanges of_clients = request;
      of_clients.skips_expiries = true;
      all_keys_.emplace(primary_, primary_, of_clients,
                        std::bind_front(&LogReplay::NoteGroups, this));
    }
    for (const auto& [key, writes] : keys_) {
      request.key_sums.push_back(Crc32c(key));
    }
    std::ranges::sort(request.key_sums);
    feed_.emplace(primary_, primary_, std::move(request),
                  std::bind_front(&LogReplay::ReadPage, this));
    Result<> read = co_await Try(CatchUp());
    if (read.Is(Fault::kNotFound)) co_return std::nullopt;
    *read;
    co_return held;
  }

  Task<> CatchUp() {
    // In this order, so that the marks are known of all entries whose keys have been noted.
    if (all_keys_) co_await all_keys_->CatchUp();
    co_await feed_->CatchUp();
  }

  // One transaction's keys all have the same.
  Bytes GroupOf(BytesView key) const {
    return log_.keeps_to_tags ? Bytes(HashTagOf(key)) : std::to_string(SlotOf(key));
  }

  // A trimmed transaction may have written a key that the export lacks, since both sites deleted or
  // wrote it.
  void NoteGroups(const KeyChanges& page) {
    for (const Bytes& key : page.keys) {
      const auto group = by_group_.find(GroupOf(key));
      if (group == by_group_.end() || keys_.contains(key)) continue;
      std::ranges::copy(std::exchange(group->second, {}), std::back_inserter(conflicting_));
    }
  }

  void Withhold(size_t index, Fate fate) {
    if (writes_[index].fate != Fate::kPlanned) return;
    writes_[index].fate = fate;
    newly_withheld_.push_back(index);
  }

  void WithholdConflicts() {
    for (const size_t index : std::exchange(conflicting_, {})) {
      Withhold(index, Fate::kConflict);
    }
  }

  void BlockDependents() {
    while (!newly_withheld_.empty()) {
      const size_t index = newly_withheld_.back();
      newly_withheld_.pop_back();
      for (const BorrowedDeadline& borrowed : borrowers_[index]) {
        Withhold(borrowed.write, Fate::kBlocked);
      }
      for (const ExportedEffect& effect : writes_[index].effects) {
        // A key has rows if its entries do not tell all, so neither is right without the other.
        auto& [writes, has_rows, is_taken] = keys_.at(effect.key);
        for (; !writes.empty() && (has_rows || writes.back() >= index); writes.pop_back()) {
          Withhold(writes.back(), Fate::kBlocked);
        }
      }
    }
  }

  void ReadPage(const KeyChanges& page) {
    for (BytesView encoded : page.entries) {
      ReadEntry(TakeEntry(encoded).value());
    }
  }

  // An entry of the primary has the mark of a lost write, or is a conflict for its keys.
  void ReadEntry(Entry entry) {
    const bool is_clients = IsClientsWrite(entry);
    while (const std::optional<Effect> effect = TakeEffect(entry.effects)) {
      // A mark is its entry's first effect.
      const bool is_mark = effect->kind == EffectKind::kNoteReplay;
      const auto own = is_mark ? by_mark_.find(effect->value) : by_mark_.end();
      if (own != by_mark_.end()) {
        if (!writes_[own->second].is_there()) writes_[own->second].fate = Fate::kPresent;
        return;
      }
      if (const std::optional<uint16_t> slot = NotedSlot(*effect)) {
        for (auto& [key, of_key] : keys_) {
          if (SlotOf(key) == *slot) NoteTaken(of_key);
        }
      } else if (const auto key = keys_.find(effect->key); key != keys_.end()) {
        if (is_clients || IsNote(effect->kind)) NoteTaken(key->second);
      }
    }
  }

  void NoteTaken(KeyWrites& key) {
    key.is_taken = true;
    std::ranges::copy(std::exchange(key.writes, {}), std::back_inserter(conflicting_));
  }

  Site& primary_;
  const LostLog& log_;
  std::vector<LostWrite>& writes_;
  std::unordered_map<Bytes, KeyWrites, BytesHash, std::equal_to<>> keys_;
  std::unordered_map<Bytes, size_t, BytesHash, std::equal_to<>> by_mark_;
  // These two are by write.
  std::vector<Bytes> marks_;
  std::vector<std::vector<BorrowedDeadline>> borrowers_;  // As ProlongDeadlines yields them.
  std::vector<size_t> conflicting_;
  std::vector<size_t> newly_withheld_;
  Dating dating_;
  std::optional<ChangeFeed> feed_;
  std::optional<ChangeFeed> all_keys_;
  std::map<Bytes, std::vector<size_t>, std::less<>> by_group_;
};

// Stands in for a trimmed log.
class JoinedLog {
 public:
  explicit JoinedLog(LostLog& original)
      : original_(original),
        log_{.id = original.id,
             .fork = original.fork,
             .is_trimmed = true,
             .keeps_to_tags = original.keeps_to_tags} {
    for (SlotWrite& write : JoinBySlot(original.writes)) {
      log_.writes.push_back(std::move(write.whole));
      parts_.push_back(std::move(write.parts));
    }
  }

  LostLog& log() { return log_; }

  void PassOnFates() {
    for (size_t i = 0; i < parts_.size(); ++i) {
      const auto is_withheld = [this](size_t part) { return original_.writes[part].is_withheld(); };
      const auto is_there = [this](size_t part) { return original_.writes[part].is_there(); };
      const bool is_blocked = std::ranges::any_of(parts_[i], is_withheld);
      const bool is_begun =
          log_.writes[i].is_withheld() && std::ranges::any_of(parts_[i], is_there);
      for (const size_t part : parts_[i]) {
        Fate& fate = original_.writes[part].fate;
        if (fate == Fate::kPlanned && is_begun) fate = Fate::kBegun;
        if (fate == Fate::kPlanned && is_blocked) fate = Fate::kBlocked;
        if (fate == Fate::kPlanned || log_.writes[i].is_there()) fate = log_.writes[i].fate;
      }
    }
  }

 private:
  LostLog& original_;
  LostLog log_;
  std::vector<std::vector<size_t>> parts_;  // By write.
};

// An export is uncertain of a row that the primary lacks, if it may just have expired there. But if
// it has expired and the key is gone, the same is true whether it was a lost write or not.
Task<> TrustExpiredRows(Site& primary, LostLog& log) {
  std::unordered_map<BytesView, Position> last;
  std::deque<std::pair<LostWrite*, WallMs>> doubted;  // With its deadline's date.
  for (LostWrite& write : log.writes) {
    WallMs latest_ms = 0;
    for (const ExportedEffect& effect : write.effects) {
      last[effect.key] = std::max(last[effect.key], write.position);
      if (!TraitsOf(effect.kind).Has(KindTraits::kDeadline)) continue;
      latest_ms = std::max(latest_ms, effect.date_ms == 0 ? INT64_MAX : effect.date_ms);
    }
    if (write.is_rows && write.fate == Fate::kUncertain && latest_ms > 0 && latest_ms < INT64_MAX &&
        last[write.effects[0].key] == write.position) {
      doubted.emplace_back(&write, latest_ms);
    }
  }
  if (doubted.empty() || !log.fork) co_return;
  const LogDescription now = co_await primary.CallOwner(DescribeLog{log.id});
  const Dating of_fork = Dating::Of(now.history.DatesAt(log.fork->position, 0));
  while (!doubted.empty()) {
    ReadKeyStates request{log.id};
    for (size_t i = 0, bytes = 0; i < std::min(doubted.size(), kWritesPerCall) && bytes < kMiB;
         ++i) {
      bytes += request.keys.emplace_back(doubted[i].first->effects[0].key).size();
    }
    const KeyStates found = co_await primary.CallOwner(std::move(request), ReadKeyStates::kCall);
    LogTime time(found.now_ms);
    time.gaps = found.gaps;
    for (const KeyState& state : found.states) {
      const auto [write, date_ms] = doubted.front();
      doubted.pop_front();
      const Dating dating = write->dating.value_or(of_fork);
      const Deadline deadline(std::max<WallMs>(date_ms + dating.ahead_of_date_ms, 1), dating.gaps);
      if (state.digest.type == KeyType::kNone && time.Judge(deadline) == LogTime::Fate::kExpired) {
        write->fate = Fate::kPlanned;
      }
    }
  }
}

// Earlier releases, and runs that were told of no trim, left the marks of the single writes.
// Other runs left those of the slots.
Task<> FindReplayed(Site& primary, LostLog& log, bool joined) {
  LostLog trial = log;
  trial.is_trimmed = trial.may_be_trimmed = false;
  std::optional<JoinedLog> slots;
  LogReplay replay(primary, joined ? slots.emplace(trial).log() : trial);
  co_await replay.Plan();
  if (slots) slots->PassOnFates();
  for (size_t i = 0; i < log.writes.size(); ++i) {
    if (trial.writes[i].is_there()) log.writes[i].fate = Fate::kPresent;
  }
}

}  // namespace

Task<> Replay(Site& primary, std::span<LostLog> logs, std::function<bool()> proceed,
              std::function<void(uint64_t)> progress) {
  co_await RequirePrimary(primary);
  std::deque<JoinedLog> joined;
  std::deque<LogReplay> replays;
  for (LostLog& log : logs) {
    if (log.is_trimmed) co_await TrustExpiredRows(primary, log);
    if (log.may_be_trimmed && !log.is_joined())
      co_await FindReplayed(primary, log, /*joined=*/true);
    replays.emplace_back(primary, log.is_joined() ? joined.emplace_back(log).log() : log);
  }
  const auto plan = [&](size_t i) { return replays[i].Plan(); };
  for (Result<>& planned : co_await ForEach<void>(logs.size(), Site::kParallel, plan)) {
    *planned;
  }
  for (LostLog& log : logs) {
    if (log.is_joined()) co_await FindReplayed(primary, log, /*joined=*/false);
  }
  std::ranges::for_each(joined, &JoinedLog::PassOnFates);
  if (!proceed()) co_return;
  uint64_t applied = 0;
  const auto count = [&](uint64_t more) { progress(applied += more); };
  const auto apply = [&](size_t i) { return replays[i].Apply(count); };
  for (Result<>& done : co_await ForEach<void>(logs.size(), Site::kParallel, apply)) {
    *done;
  }
  std::ranges::for_each(joined, &JoinedLog::PassOnFates);
}

}  // namespace harbor
