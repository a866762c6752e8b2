#include "node/requests/past_requests.h"

#include "log/directory/fixed_files.h"
#include "log/format/held_keys.h"
#include "log/format/past_states.h"
#include "log/owner/past_cut.h"
#include "log/owner/past_entries.h"
#include "log/state/rows.h"

namespace harbor {
namespace {

constexpr size_t kPageBytes = 4 * kMiB;
constexpr size_t kScannedBytes = 32 * kMiB;

void RequireHeld(const DirectoryState& state, BytesView key, Position position) {
  const std::optional<Filter> held = KeysHeldAt(position, state.origin, state.widening);
  if (!held || !held->Keeps(key)) Fail(Fault::kRefused, "this copy's filter leaves that key out");
}

// The rows that a key of any type may have are those that deleting it would delete. Each is a row
// key, and whether that is a prefix.
std::map<Bytes, bool> RowsOfKey(BytesView key) {
  std::map<Bytes, bool> rows;
  for (const KindTraits& traits : kEffectKinds) {
    if (!IsDelete(traits.kind) || traits.flags != 0) continue;
    RowChange change;
    change.Assign({.kind = traits.kind, .key = key});
    rows[change.key] = change.op == RowChange::Op::kDeletePrefix;
  }
  return rows;
}

PastRows PageOf(const Snapshot& snapshot, const ReadPastRows& request) {
  PastRows page{.position = snapshot.applied().position};
  size_t bytes = 0;
  const RowVisitor add = [&](BytesView row_key, BytesView value) {
    if (bytes >= kPageBytes) {
      page.next = row_key;
      return false;
    }
    bytes += sizeof(Rows::value_type) + row_key.size() + value.size();
    page.rows.emplace_back(row_key, value);
    return true;
  };
  for (const auto& [start, is_prefix] : RowsOfKey(request.key)) {
    if (is_prefix && request.from_row < PrefixEnd(start)) {
      snapshot.Scan(std::max(start, request.from_row), PrefixEnd(start), add);
    } else if (!is_prefix && request.from_row <= start) {
      if (const std::optional<Bytes> value = snapshot.Get(start)) add(start, *value);
    }
    if (page.next) break;
  }
  return page;
}

// Goes on from `found`, and stops early if that gets large.
PastEffects AddEffects(PastEffects found, std::span<const RunPtr> runs, BytesView key) {
  for (const RunPtr& run : runs) {
    for (BytesView rest = run->entries; auto entry = TakeEntry(rest); ++found.through) {
      if (found.effects.size() >= kPageBytes) return found;
      while (const auto effect = TakeEffect(entry->effects)) {
        if (effect->key == key) AppendEffect(found.effects, *effect);
      }
    }
  }
  return found;
}

}  // namespace

Task<LogCut> AnswerCutLog(OpenLog& open_log, CutLog request) {
  if (request.by == CutLog::By::kDate) return CutAtDate(open_log, request.ms);
  if (request.by == CutLog::By::kAge) return CutAtAge(open_log, request.ms);
  return CutAtLogTime(open_log, request.ms);
}

Task<PastRows> AnswerPastRows(OpenLog& open_log, ReadPastRows request) {
  LogContext& context = open_log.context;
  const auto turn = co_await context.node->past_reads.Take();
  co_await open_log.ConfirmLast();
  RequirePoint(open_log, request.at);
  RequireHeld(open_log.state(), request.key, request.at.position);
  std::optional<PastFiles> found = FilesFor(open_log.state(), request.at.position);
  if (!found) Fail(Fault::kNotFound, "history does not have that time");
  FixedFiles files(context.cluster, open_log.id(), std::move(found->files),
                   open_log.state().extents, context.ReportDamage());
  const std::unique_ptr<Engine> engine = co_await open_log.applier.engines().Open(files);
  const Position position = engine->applied().position;
  if (position < found->low || position > request.at.position) {
    Fail(Fault::kCorrupt, "a checkpoint for position {} is at {}", request.at.position, position);
  }
  co_return co_await BlockingOnTables(
      [snapshot = engine->TakeSnapshot(), request] { return PageOf(*snapshot, request); });
}

Task<PastEffects> AnswerPastEffects(OpenLog& open_log, ReadPastEffects request) {
  const auto turn = co_await open_log.context.node->past_reads.Take();
  co_await open_log.ConfirmLast();
  KeptEntries entries(open_log, request.after + 1, request.at);
  PastEffects found{.through = request.after};
  size_t scanned = 0;
  while (found.through < request.at.position && found.effects.size() < kPageBytes &&
         (scanned < kScannedBytes || entries.has_fetched())) {
    std::vector<RunPtr> runs = co_await entries.Next();
    for (const RunPtr& run : runs) {
      scanned += run->entries.size();
    }
    found = co_await Blocking(
        [found = std::move(found), runs = std::move(runs), key = request.key]() mutable {
          return AddEffects(std::move(found), runs, key);
        });
  }
  co_return found;
}

}  // namespace harbor
