#include "cli/operate/going_back.h"

#include <set>

#include "cli/operate/row_export.h"
#include "node/requests/promotion_requests.h"

namespace harbor {
namespace {

constexpr size_t kLogsExportedAtOnce = 16;
constexpr size_t kKeysExportedAtOnce = 8;
constexpr Duration kRetryPause = 1s;

// A patch, or a hash's new deadline, is of no use without the value, which may expire elsewhere.
void NoteAmendedRows(const Entry& entry, std::set<Bytes>& row_keys) {
  for (BytesView rest = entry.effects; const auto effect = TakeEffect(rest);) {
    if (IsPatch(effect->kind)) row_keys.insert(RowKey(RowKind::kString, effect->key));
    if (effect->kind == EffectKind::kDeleteDeadline) {
      row_keys.insert(RowKey(RowKind::kHash, effect->key));
    }
  }
}

// Tries each once, and leaves those that could not be read. Yields the last reason.
Task<std::string> TryExportingRows(Site& site, LogId log, Applied end, std::vector<Bytes>& row_keys,
                                   const std::set<Bytes>& certain, Export& out) {
  if (auto problem = co_await site.CallOwner(AwaitState{log}, {.timeout = Site::kPatience})) {
    co_return *problem;
  }
  const std::vector<Bytes> tried = std::exchange(row_keys, {});
  const auto export_rows = [&](size_t i) {
    return ExportRowsOfKey(site, log, end, tried[i], certain.contains(tried[i]), out);
  };
  auto outcomes = co_await ForEach<void>(tried.size(), kKeysExportedAtOnce, export_rows);
  std::string problem;
  for (size_t i = 0; i < tried.size(); ++i) {
    if (outcomes[i].ok()) continue;
    if (outcomes[i].Is(Fault::kRefused)) *outcomes[i];
    row_keys.push_back(tried[i]);
    problem = outcomes[i].error().what();
  }
  // This throws if it is the file that has failed.
  if (!row_keys.empty()) out.Sync();
  co_return problem;
}

// The writes themselves are exported by now, so a state that is damaged must not stop the command.
Task<> ExportAmendedRows(Site& site, LogId log, Applied end, std::vector<Bytes> row_keys,
                         std::set<Bytes> certain, Export& out) {
  // An unfinished seed's rows are of no one position.
  const LogDescription own = co_await site.CallOwner(DescribeLog{log});
  if (!own.whole) co_return;
  out.NoteTerms(log, own.history);
  for (Instant give_up = Now() + Site::kPatience;; co_await Sleep(kRetryPause)) {
    const size_t before = row_keys.size();
    const std::string problem = co_await TryExportingRows(site, log, end, row_keys, certain, out);
    if (row_keys.empty()) co_return;
    if (row_keys.size() < before) give_up = Now() + Site::kPatience;
    if (Now() < give_up) continue;
    co_return out.NoteMissingRows(log, fmt::format("{} keys; {}", row_keys.size(), problem));
  }
}

Task<uint64_t> ExportAfter(RoleChange& change, LogId log, Position after, Export& out,
                           const PickCertain& pick_certain) {
  Site& site = change.site();
  uint64_t writes = 0;
  std::set<Bytes> amended;
  Applied end{.position = after};
  Position lost = 0;
  while (true) {
    const EntryPage read = co_await site.CallOwner(
        ReadLogEntries{.log = log, .from = end.position + 1, .skips_lost = true});
    out.NoteTerms(log, read.history);
    lost += read.first - 1 - end.position;
    end.position = read.first - 1;
    if (read.entries.empty()) break;
    // Under a later command the log may have other entries, which nobody is going to drop.
    co_await change.Check();
    for (BytesView rest = read.entries; const auto entry = TakeEntry(rest);) {
      end = {end.position + 1, entry->time_ms};
      if (!IsClientsWrite(*entry)) continue;
      out.Add(log, end.position, *entry);
      NoteAmendedRows(*entry, amended);
      ++writes;
    }
  }
  if (!amended.empty()) {
    if (lost > 0) end = (co_await site.CallOwner(DescribeLog{log})).end;
    std::vector<Bytes> row_keys(amended.begin(), amended.end());
    std::set<Bytes> certain = std::move(amended);
    if (pick_certain) certain = co_await pick_certain(log, std::move(certain));
    co_await ExportAmendedRows(site, log, end, std::move(row_keys), std::move(certain), out);
  }
  if (lost == 0) co_return writes;
  // Accepting the loss may drop the entries after it too.
  out.Sync();
  Fail(Fault::kUnavailable,
       "{} entries of log {} are lost, and the export has its other writes; start every node that "
       "still has its disk, or run `harbor accept-loss`; then run this again with the same export",
       lost, Raw(log));
}

// The version keeps a request that is delayed from reaching the log under a later command.
Task<> Rewind(Site& site, RewindLog request) {
  co_await site.Describe(request.log, request.settings_version);
  co_await site.CallOwner(request);
}

}  // namespace

void NoteCopies(std::span<const LogDescription> logs, Export& out) {
  for (uint32_t log = 0; log < logs.size(); ++log) {
    const Term* term = logs[log].history.At(logs[log].end.position);
    if (term == nullptr || !term->tags.empty()) out.NoteCopy(LogId{log});
  }
}

Task<uint64_t> ExportWritesAfter(RoleChange& change, std::vector<Position> positions, Export& out,
                                 PickCertain pick_certain) {
  const auto export_log = [&](LogId log) {
    return ExportAfter(change, log, positions[Raw(log)], out, pick_certain);
  };
  uint64_t writes = 0;
  for (const uint64_t count :
       co_await change.site().ForEachLog<uint64_t>(export_log, kLogsExportedAtOnce)) {
    writes += count;
  }
  out.Sync();
  co_return writes;
}

Task<> DropEntriesAfter(RoleChange& change, std::vector<Position> positions) {
  Site& site = change.site();
  co_await change.Commit(role_events::GoBack{});
  while (true) {
    const uint64_t version = change.settings().version;
    auto dropped = co_await Try(site.ForEachLog<void>(
        [&](LogId log) { return Rewind(site, {log, version, positions[Raw(log)]}); }));
    if (dropped.ok()) co_return;
    // Nodes make new versions too, for addresses and clocks.
    co_await change.Check();
    if (!dropped.Is(Fault::kRefused) || change.settings().version == version) *dropped;
  }
}

}  // namespace harbor
