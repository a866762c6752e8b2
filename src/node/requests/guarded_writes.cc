#include "node/requests/guarded_writes.h"

#include <algorithm>
#include <unordered_map>

#include "log/collections/reapply.h"
#include "log/owner/past_entries.h"
#include "log/state/slot_note.h"
#include "log/state/unfinished.h"
#include "log/state/watch_table.h"

namespace harbor {
namespace {

using Outcome = WriteOutcomes::Outcome;

struct GuardedWrite {
  std::vector<Bytes> keys;
  // Makes one entry's changes, on any thread. Throws kRefused if they do not fit what the keys
  // hold.
  std::function<void(Transaction&)> change;
};

struct Guard {
  std::shared_ptr<KeyWatch> watch;
  Outcome outcome = Outcome::kWritten;  // Of any write to the key.
};
using Guards = std::unordered_map<Bytes, Guard, BytesHash, std::equal_to<>>;

class JobOnGuards : public Job {
 public:
  explicit JobOnGuards(std::shared_ptr<Guards> guards) : guards_(std::move(guards)) {}

  void Foresee(std::vector<ReadHint>& hints) const override {
    for (const auto& [key, guard] : *guards_) {
      if (hints.size() < kMostHints) hints.push_back({key});
    }
  }

 protected:
  const std::shared_ptr<Guards> guards_;
};

class WatchJob final : public JobOnGuards {
 public:
  using JobOnGuards::JobOnGuards;

  void Run(Transaction& data) override {
    const UnfinishedKeysShown shown;
    for (auto& [key, guard] : *guards_) {
      guard.watch = data.Watch(key);
      guard.watch->sees_notes = true;
    }
  }
};

class WriteJob final : public JobOnGuards {
 public:
  WriteJob(std::shared_ptr<Guards> guards, std::vector<GuardedWrite> writes)
      : JobOnGuards(std::move(guards)), writes_(std::move(writes)) {}

  void Run(Transaction& data) override {
    const UnfinishedKeysShown shown;
    data.AllowRows(UINT64_MAX);
    for (auto& [key, guard] : *guards_) {
      if (data.Changed(*guard.watch)) guard.outcome = Outcome::kChanged;
    }
    try {
      for (const GuardedWrite& write : writes_) {
        if (!outcomes.empty() && data.CommitIsFull()) break;
        outcomes.push_back(Attempt(write, data));
        if (outcomes.back() != Outcome::kWritten) BlockKeysOf(write);
      }
    } catch (const Error&) {
      // Otherwise the next call begins with that write, and reports it.
      if (outcomes.empty()) throw;
      data.AbandonEntry();
    }
  }

  std::vector<Outcome> outcomes;
  uint64_t entries = 0;

 private:
  Outcome Attempt(const GuardedWrite& write, Transaction& data) {
    for (const Bytes& key : write.keys) {
      if (const Outcome fate = guards_->at(key).outcome; fate != Outcome::kWritten) return fate;
    }
    try {
      write.change(data);
    } catch (const Error& error) {
      if (error.fault() != Fault::kRefused) throw;
      data.AbandonEntry();
      return Outcome::kUnfit;
    }
    const bool has_effects = !data.effects().empty();
    data.EndEntry();
    if (has_effects) ++entries;
    return Outcome::kWritten;
  }

  void BlockKeysOf(const GuardedWrite& write) {
    for (const Bytes& key : write.keys) {
      Outcome& fate = guards_->at(key).outcome;
      if (fate == Outcome::kWritten) fate = Outcome::kBlocked;
    }
  }

  const std::vector<GuardedWrite> writes_;
};

void NoteChanges(std::span<const RunPtr> runs, Guards& guards) {
  for (const RunPtr& run : runs) {
    ForEachEffect(run->entries, [&guards](const Effect& effect) {
      if (const std::optional<uint16_t> slot = NotedSlot(effect)) {
        for (auto& [key, guard] : guards) {
          if (SlotOf(key) == *slot) guard.outcome = Outcome::kChanged;
        }
        return;
      }
      const auto found = ShowsWrite(effect.kind) ? guards.find(effect.key) : guards.end();
      if (found != guards.end()) found->second.outcome = Outcome::kChanged;
    });
  }
}

// The log tells of the changes before the watches begin, and the watches of all later ones. So
// nothing is searched in the log's turn.
Task<WriteOutcomes> WriteUnlessChanged(OpenLog& open_log, LogPoint since,
                                       std::vector<GuardedWrite> writes) {
  const auto guards = std::make_shared<Guards>();
  for (const GuardedWrite& write : writes) {
    for (const Bytes& key : write.keys) {
      guards->try_emplace(key);
    }
  }
  const std::shared_ptr<ServedLog> log = open_log.served();
  const Position watched = co_await log->Submit(std::make_shared<WatchJob>(guards)).Get();

  RequirePoint(open_log, since);
  KeptEntries entries(open_log, since.position + 1, {watched, log->TermAt(watched)});
  for (std::vector<RunPtr> runs; !(runs = co_await entries.Next()).empty();) {
    co_await Blocking([guards, runs] { NoteChanges(runs, *guards); });
  }

  const auto job = std::make_shared<WriteJob>(guards, std::move(writes));
  const Position after = co_await log->Submit(job).Get();
  co_return WriteOutcomes{job->outcomes, after - job->entries, {after, log->TermAt(after)}};
}

// It gets the deadline that it had, so no date decides its life.
void PutBack(const HeldPart& held, Transaction& data) {
  const auto& [part, deadline] = held;
  if (data.time().Judge(deadline) == LogTime::Fate::kExpired) return void(data.Delete(part.key));
  if (part.type == KeyType::kString) return data.SetString(part.key, part.value, deadline);
  StorePart(data, part);
  const Deadline wanted = part.last ? deadline : AsUnfinished(deadline);
  if (data.Get(part.key).deadline != wanted) data.SetExpiry(part.key, wanted);
}

void MakeAgain(const MarkedWrite& write, Dating dating, Transaction& data) {
  data.AddNote({.kind = EffectKind::kNoteReplay, .key = write.effects[0].key, .value = write.mark});
  Reapply(data, write.effects, dating);
}

}  // namespace

Task<WriteOutcomes> AnswerRestoreParts(OpenLog& open_log, RestoreParts request) {
  std::vector<GuardedWrite> writes;
  for (HeldPart& held : request.writes) {
    held.part.expires_ms = 0;
    std::vector<Bytes> keys{held.part.key};
    writes.push_back({std::move(keys), std::bind_front(PutBack, std::move(held))});
  }
  return WriteUnlessChanged(open_log, request.since, std::move(writes));
}

Task<WriteOutcomes> AnswerReplayWrites(OpenLog& open_log, ReplayWrites request) {
  std::vector<GuardedWrite> writes;
  for (MarkedWrite& write : request.writes) {
    std::vector<Bytes> keys = KeysOf(write.effects);
    if (keys.empty()) Fail(Fault::kInvalid, "a write has no effects");
    writes.push_back(
        {std::move(keys), std::bind_front(MakeAgain, std::move(write), request.dating)});
  }
  return WriteUnlessChanged(open_log, request.since, std::move(writes));
}

}  // namespace harbor
