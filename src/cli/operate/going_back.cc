#include "cli/operate/going_back.h"

namespace harbor {
namespace {

constexpr size_t kLogsExportedAtOnce = 16;

Task<uint64_t> ExportAfter(Site& site, LogId log, Position after, Export& out) {
  uint64_t writes = 0;
  for (Position next = after + 1;;) {
    const EntryPage read = co_await site.CallOwner(ReadLogEntries{log, next});
    if (read.entries.empty()) co_return writes;
    BytesView rest = read.entries;
    for (; const auto entry = TakeEntry(rest); ++next) {
      if (entry->effects.empty()) continue;
      out.Add(log, next, *entry);
      ++writes;
    }
  }
}

}  // namespace

Task<uint64_t> GoBack(Site& site, std::vector<Cut> cuts, Export& out) {
  const uint64_t version = site.settings().version;
  const auto export_log = [&](LogId log) {
    return ExportAfter(site, log, cuts[Raw(log)].export_after, out);
  };
  uint64_t writes = 0;
  for (const uint64_t count : co_await site.ForEachLog<uint64_t>(export_log, kLogsExportedAtOnce)) {
    writes += count;
  }
  out.Sync();
  co_await site.ForEachLog<Empty>(
      [&](LogId log) { return site.CallOwner(RewindLog{log, version, cuts[Raw(log)].keep}); });
  co_return writes;
}

}  // namespace harbor
