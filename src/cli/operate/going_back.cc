#include "cli/operate/going_back.h"

#include <set>

#include "cli/operate/row_export.h"

namespace harbor {
namespace {

constexpr size_t kLogsExportedAtOnce = 16;
constexpr size_t kKeysExportedAtOnce = 8;

// False for a heartbeat, and for a primary's own removal of keys that had expired.
bool IsClientsWrite(const Entry& entry) {
  std::set<BytesView> deleted;
  std::set<BytesView> expired;
  for (BytesView rest = entry.effects; const auto effect = TakeEffect(rest);) {
    const EffectKind kind = effect->kind;
    if ((kind == EffectKind::kDeleteDeadline && effect->due_ms <= entry.time_ms) ||
        (kind == EffectKind::kPutLife && HasExpired(effect->expires_ms, entry.time_ms))) {
      expired.insert(effect->key);
    } else if (kind == EffectKind::kDeleteHash || kind == EffectKind::kDeleteField ||
               kind == EffectKind::kDeleteFields || kind == EffectKind::kDeleteString) {
      deleted.insert(effect->key);
    } else if (!IsBookkeeping(kind)) {
      return true;
    }
  }
  return !std::ranges::includes(expired, deleted);
}

// A patch, or a hash's new deadline, is of no use without the value, which may expire elsewhere.
void NoteAmendedRows(const Entry& entry, std::set<Bytes>& row_keys) {
  for (BytesView rest = entry.effects; const auto effect = TakeEffect(rest);) {
    if (IsPatch(effect->kind)) row_keys.insert(RowKey(RowKind::kString, effect->key));
    if (effect->kind == EffectKind::kDeleteDeadline) {
      row_keys.insert(RowKey(RowKind::kHash, effect->key));
    }
  }
}

// The writes themselves are exported by now, so a state that is damaged must not stop the command.
Task<> ExportAmendedRows(Site& site, LogId log, Applied end, const std::set<Bytes>& row_keys,
                         Export& out) {
  // An unfinished seed's rows are of no one position.
  if (!(co_await site.CallOwner(DescribeLog{log})).whole) co_return;
  Gather<> running;
  for (auto next = row_keys.begin(); next != row_keys.end() || running.pending() > 0;) {
    for (; next != row_keys.end() && running.pending() < kKeysExportedAtOnce; ++next) {
      running.Add(0, ExportRowsOfKey(site, log, end, *next, out));
    }
    Result<> exported = (co_await running.Next())->result;
    if (exported.ok()) continue;
    if (exported.Is(Fault::kRefused)) *exported;
    // These throw if it is the file or the log's owner that has failed.
    out.Sync();
    co_await site.CallOwner(DescribeLog{log}, {}, Duration{});
    out.NoteMissingRows(log, exported.error().what());
    co_return;
  }
}

Task<uint64_t> ExportAfter(RoleChange& change, LogId log, Position after, Export& out) {
  Site& site = change.site();
  uint64_t writes = 0;
  std::set<Bytes> amended;
  Applied end{.position = after};
  while (true) {
    const EntryPage read = co_await site.CallOwner(ReadLogEntries{log, end.position + 1});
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
  if (!amended.empty()) co_await ExportAmendedRows(site, log, end, amended, out);
  co_return writes;
}

// The version keeps a request that is delayed from reaching the log under a later command.
Task<> Rewind(Site& site, RewindLog request) {
  co_await site.CallOwner(DescribeLog{request.log, request.settings_version});
  co_await site.CallOwner(request);
}

}  // namespace

Task<uint64_t> ExportWritesAfter(RoleChange& change, std::vector<Position> positions, Export& out) {
  const auto export_log = [&](LogId log) {
    return ExportAfter(change, log, positions[Raw(log)], out);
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
  co_await change.Commit([](Settings&, Unfinished& unfinished) { unfinished.going_back = true; });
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
