#include "cli/operate/restore.h"

#include <algorithm>
#include <unordered_set>

#include "cli/operate/change_feed.h"
#include "cli/operate/frozen_branch.h"
#include "cli/operate/key_source.h"
#include "core/base/slots.h"
#include "log/format/held_keys.h"
#include "log/state/unfinished.h"

namespace harbor {
namespace {

using Step = RestorePlan::Step;
using Steps = std::vector<std::optional<Step>>;
using Outcome = WriteOutcomes::Outcome;

// With two names, making a plan does not stop a restore that is writing.
constexpr std::string_view kBranchForWrites = "restore";
constexpr std::string_view kBranchForPlans = "restore-plan";

constexpr size_t kComparisonsAtOnce = 4;  // For each log.
constexpr size_t kMostPlanBytes = 8192 * kMiB;
constexpr size_t kBytesPerKey = 80;  // Beside its own.
// Logs read one date up to 100 ms apart, so the date for an undo lies this far from any write that
// came before the command, and from the command's own.
constexpr Duration kDateMargin = 250ms;
constexpr int kMostUndoDates = 20;

// What the logs of one restore share.
struct Work {
  Site& primary;
  Site& source;
  const RestoreOrder& order;
  PastMoment moment;
  Branch branch;
  RestorePlan plan;
  std::vector<LogPoint> planned_at;  // By log.
  Restored restored;
  size_t plan_bytes = 0;
  uint64_t found = 0;
  uint64_t compared = 0;
};

Task<KeyStates> StatesOf(Site& site, LogId log, std::span<const Bytes> keys) {
  KeyStates all;
  while (all.states.size() < keys.size()) {
    ReadKeyStates request{log, {keys.begin() + std::ssize(all.states), keys.end()}};
    KeyStates page = co_await site.CallOwner(std::move(request), ReadKeyStates::kCall);
    page.states.insert(page.states.begin(), all.states.begin(), all.states.end());
    all = std::move(page);
  }
  co_return all;
}

std::optional<Step> StepFor(const KeyState& then, const KeyState& now, const LogTime& time) {
  const bool exists = now.digest.type != KeyType::kNone;
  if (then == now || IsUnfinished(then.deadline)) return std::nullopt;
  if (time.Judge(then.deadline) == LogTime::Fate::kExpired) {
    return exists ? std::optional(Step::kExpire) : std::nullopt;
  }
  if (then.digest.type == KeyType::kNone) return Step::kDelete;
  return exists ? Step::kReplace : Step::kRecreate;
}

Task<Steps> CompareSome(Work& work, LogId log, std::span<const Bytes> keys) {
  auto read = co_await ForEach<KeyStates>(2, 2, [&](size_t side) {
    return side == 0 ? StatesOf(work.source, work.branch.LogFor(log), keys)
                     : StatesOf(work.primary, log, keys);
  });
  for (size_t i = 0; i < keys.size(); ++i) {
    if (IsUnfinished(read[0]->states[i].deadline)) work.restored.without_past.push_back(keys[i]);
  }
  LogTime time(read[1]->now_ms);
  time.gaps = read[1]->gaps;
  Steps steps(keys.size());
  std::ranges::transform(
      read[0]->states, read[1]->states, steps.begin(),
      [&](const auto& then, const auto& now) { return StepFor(then, now, time); });
  work.order.progress(work.compared += keys.size(), "keys compared");
  co_return steps;
}

// What each key needs, if anything.
Task<Steps> Compare(Work& work, LogId log, std::span<const Bytes> keys) {
  Steps steps(keys.size());
  Gather<Steps> calls;
  for (size_t sent = 0; sent < keys.size() || calls.pending() > 0;) {
    while (sent < keys.size() && calls.pending() < kComparisonsAtOnce) {
      const std::span<const Bytes> some = KeysForOneCall(keys.subspan(sent));
      calls.Add(sent, CompareSome(work, log, some));
      sent += some.size();
    }
    auto done = (co_await calls.Next()).value();
    std::ranges::copy(*done.result, &steps[done.tag]);
  }
  co_return steps;
}

Task<std::vector<Bytes>> FindChangedKeys(Work& work, LogId log) {
  std::unordered_set<Bytes> changed;
  const auto take = [&](KeyChanges& page) {
    work.plan.straddling += page.straddling;
    for (Bytes& key : page.keys) {
      const size_t bytes = key.size() + kBytesPerKey;
      if (!changed.insert(std::move(key)).second) continue;
      work.plan_bytes += bytes;
      ++work.found;
    }
    work.order.progress(work.found, "changed keys found");
    if (work.plan_bytes <= kMostPlanBytes) return;
    Fail(Fault::kRefused,
         "over {} keys have changed, which is too many for one plan; restore a part at a time with "
         "--prefix",
         work.found);
  };
  ChangeFeed feed(work.primary, work.source,
                  {log, {work.moment.points[Raw(log)]}, work.plan.filter}, take);
  co_await feed.CatchUp();
  work.planned_at[Raw(log)] = feed.at();
  std::vector<Bytes> keys;
  while (!changed.empty()) {
    keys.push_back(std::move(changed.extract(changed.begin()).value()));
  }
  co_return co_await Blocking([keys = std::move(keys)]() mutable {
    std::ranges::sort(keys);
    return std::move(keys);
  });
}

Task<RestorePlan::Log> PlanLog(Work& work, LogId log) {
  std::vector<Bytes> changed = co_await FindChangedKeys(work, log);
  const Steps steps = co_await Compare(work, log, changed);
  RestorePlan::Log plan;
  for (size_t i = 0; i < steps.size(); ++i) {
    if (const std::optional<Step>& step = steps[i]) {
      plan.keys.push_back(std::move(changed[i]));
      plan.steps.push_back(*step);
    }
  }
  work.plan.unchanged += changed.size() - plan.keys.size();
  co_return plan;
}

// Carries out one log's plan.
class LogRestore {
 public:
  LogRestore(Work& work, LogId log)
      : work_(work),
        log_(log),
        keys_(work.plan.logs[Raw(log)].keys),
        past_(work.source, work.branch.LogFor(log), keys_),
        feed_(work.primary, work.source, {log, {work.planned_at[Raw(log)]}, work.plan.filter},
              std::bind_front(&LogRestore::NoteChanges, this)),
        changed_(keys_.size()) {}

  Task<> Run() {
    Gather<std::vector<HeldPart>> reading;
    while (true) {
      if (reading.pending() == 0) reading.Add(0, past_.Next());
      std::vector<HeldPart> parts = std::move(*(co_await reading.Next()).value().result);
      if (parts.empty()) break;
      const bool ends_a_key = parts.back().part.last;
      if (ends_a_key) reading.Add(0, past_.Next());
      co_await WriteFirstParts(std::move(parts));
      if (!ends_a_key) past_.SkipRestOfKey();
      work_.order.progress(work_.restored.written, "keys restored");
    }
    // The change may be our own, by a call whose answer was lost.
    const auto steps = co_await Compare(work_, log_, passed_over_);
    for (size_t i = 0; i < steps.size(); ++i) {
      Restored& restored = work_.restored;
      const Bytes& key = passed_over_[i];
      if (steps[i]) (torn_.contains(key) ? restored.torn : restored.skipped).push_back(key);
      restored.written += steps[i] ? 0 : 1;
    }
  }

 private:
  size_t IndexOf(const Bytes& key) const {
    return std::ranges::lower_bound(keys_, key) - keys_.begin();
  }

  void NoteChanges(const KeyChanges& page) {
    for (const Bytes& key : page.keys) {
      const size_t index = IndexOf(key);
      if (index < keys_.size() && keys_[index] == key) changed_[index] = true;
    }
    for (size_t i = 0; !page.noted_slots.empty() && i < keys_.size(); ++i) {
      if (page.noted_slots.contains(SlotOf(keys_[i]))) changed_[i] = true;
    }
  }

  Task<> WriteFirstParts(std::vector<HeldPart> parts) {
    while (!parts.empty()) {
      co_await feed_.CatchUp();
      std::erase_if(parts, [this](const HeldPart& held) {
        const bool has_changed = changed_[IndexOf(held.part.key)];
        if (has_changed) passed_over_.push_back(held.part.key);
        return has_changed;
      });
      if (parts.empty()) break;
      RestoreParts request{.writes = parts};
      const WriteOutcomes reply = co_await feed_.Write(std::move(request));
      for (size_t i = 0; i < reply.outcomes.size(); ++i) {
        const KeyPart& part = parts[i].part;
        bool is_whole = reply.outcomes[i] == Outcome::kWritten;
        if (is_whole && !part.last) is_whole = co_await WriteLaterParts(part.key, reply.after);
        is_whole ? void(++work_.restored.written) : passed_over_.push_back(part.key);
        if (!is_whole && !part.last) torn_.insert(part.key);
      }
      parts.erase(parts.begin(), parts.begin() + std::ssize(reply.outcomes));
    }
  }

  // Each is guarded from the entry of the one before. Yields whether all were written.
  Task<bool> WriteLaterParts(Bytes key, LogPoint after) {
    bool has_changed = false;
    const auto take = [&](const KeyChanges& page) {
      has_changed |=
          std::ranges::binary_search(page.keys, key) || page.noted_slots.contains(SlotOf(key));
    };
    for (bool is_last = false; !is_last;) {
      RestoreParts request;
      request.writes = co_await past_.NextPart();
      is_last = request.writes.front().part.last;
      ChangeFeed feed(work_.primary, work_.source, {log_, {after}, Filter{{key}}}, take);
      WriteOutcomes reply = co_await feed.Write(request);
      while (reply.outcomes.empty()) {
        co_await feed.CatchUp();
        if (has_changed) co_return false;
        reply = co_await feed.Write(request);
      }
      if (reply.outcomes.front() != Outcome::kWritten) co_return false;
      after = reply.after;
      work_.order.progress(request.writes.front().part.before, "elements of a large key restored");
    }
    co_return true;
  }

  Work& work_;
  const LogId log_;
  const std::vector<Bytes>& keys_;
  KeySource past_;
  ChangeFeed feed_;
  std::vector<bool> changed_;  // Since the plan, for each key.
  std::vector<Bytes> passed_over_;
  std::unordered_set<Bytes> torn_;  // Those of them that may have got some of their parts.
};

Task<> RestoreLog(Work& work, LogId log) {
  LogRestore restore(work, log);
  co_await restore.Run();
}

// A key that a copy lacked looks like one that did not exist, and would be deleted.
void NarrowToHeld(std::span<const LogDescription> logs, const PastMoment& moment, Filter& filter) {
  for (size_t log = 0; log < logs.size(); ++log) {
    std::optional<Filter> held =
        KeysHeldAt(moment.points[log].position, logs[log].origin, logs[log].widening);
    if (held) held = KeptByBoth(*held, filter);
    if (!held)
      Fail(Fault::kRefused, "{} held none of those keys then, since its filter left them out",
           logs[log].settings.name);
    filter = std::move(*held);
  }
}

// A date near a change of ruler names no moment. One that the clocks show twice never will, but an
// undo is then told to give an age.
Task<WallMs> PickUndoDate(Site& primary) {
  for (int tries = 1;; ++tries) {
    const WallMs date_ms = (co_await primary.CallOwner(DescribeLog{})).date_ms;
    const Result<PastMoment> moment = co_await Try(FindPastMoment(primary, {date_ms}));
    if (moment.ok() || tries == kMostUndoDates) co_return date_ms;
    co_await Sleep(kDateMargin);
  }
}

Task<> PlanAndWrite(Work& work) {
  const Instant began = Now();
  work.planned_at.resize(work.moment.points.size());
  work.plan.logs =
      co_await work.primary.ForEachLog<RestorePlan::Log>(std::bind_front(PlanLog, std::ref(work)));
  if (work.order.only_plans) co_return work.order.show_plan(work.plan);
  co_await SleepUntil(began + kDateMargin);
  work.plan.undo_date_ms = co_await PickUndoDate(work.primary);
  work.order.show_plan(work.plan);
  co_await Sleep(kDateMargin);
  co_await work.primary.ForEachLog<void>(std::bind_front(RestoreLog, std::ref(work)));
}

Task<> UseBranch(Work& work, Branch branch) {
  work.branch = std::move(branch);
  if (!work.order.interruption) return PlanAndWrite(work);
  return FirstOf(PlanAndWrite(work), work.order.interruption());
}

}  // namespace

Task<Restored> Restore(Site& primary, Site& source, RestoreOrder order) {
  const Instant began = Now();
  co_await RequirePrimary(primary);
  co_await source.RefreshToChange();
  const std::vector<LogDescription> own = co_await primary.DescribeLogs();
  const std::vector<LogDescription> kept = co_await source.DescribeLogs();
  if (own.size() != kept.size() || !Related(own, kept)) {
    Fail(Fault::kRefused, "{} is no copy of {}", source.name(), primary.name());
  }
  if (order.time.age) *order.time.age += Now() - began;
  Work work{primary, source, order};
  work.moment = co_await FindPastMoment(source, order.time);
  work.plan = {.date_ms = work.moment.date_ms, .filter = order.filter};
  NarrowToHeld(kept, work.moment, work.plan.filter);
  NarrowToHeld(own, work.moment, work.plan.filter);

  const Branch* left = source.settings().branches.Named(kBranchForPlans);
  if (left != nullptr && left->port_offset == 0) co_await DropBranch(source, *left);
  BranchOrder branch{std::string(order.only_plans ? kBranchForPlans : kBranchForWrites),
                     work.moment};
  branch.progress = [&](uint64_t entries) { order.progress(entries, "entries to replay"); };
  co_await WithFrozenBranch(source, std::move(branch), std::bind_front(UseBranch, std::ref(work)));
  co_return std::move(work.restored);
}

}  // namespace harbor
