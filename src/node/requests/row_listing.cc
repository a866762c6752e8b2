#include "node/requests/row_listing.h"

#include <isa-l/crc64.h>

#include "log/state/rows.h"

namespace harbor {
namespace {

constexpr size_t kPageBytes = kMiB;
constexpr size_t kUnlistedPageBytes = 16 * kMiB;

RowPage PageOf(const Snapshot& snapshot, const ListRows& request) {
  RowPage page{.applied = snapshot.applied()};
  size_t scanned = 0;
  const bool lists = request.detail != ListRows::Detail::kNone;
  const bool values = request.detail == ListRows::Detail::kValues;
  const auto visit = [&](BytesView key, BytesView value) {
    if (scanned >= (lists ? kPageBytes : kUnlistedPageBytes)) {
      page.next = key;
      return false;
    }
    scanned += key.size() + value.size();
    if (!lists || IsDroppable(key, value, page.applied.time_ms)) return true;
    const Row row = ParseRow(key, value);
    if (IsBookkeeping(row) || !request.filter.Keeps(row.key)) return true;
    const uint64_t hash =
        crc64_ecma_refl(0, reinterpret_cast<const uint8_t*>(value.data()), value.size());
    if (!values) value.remove_suffix(row.value.size());
    page.rows.push_back({Bytes(key), hash, Bytes(value)});
    return true;
  };
  // A scan of one row goes on to the next, which may be damaged.
  if (request.to != request.from + '\0') {
    snapshot.Scan(request.from, request.to, visit);
  } else if (const std::optional<Bytes> value = snapshot.Get(request.from)) {
    visit(request.from, *value);
  }
  return page;
}

}  // namespace

Task<RowPage> ListRowsOf(OpenLog& open_log, ListRows request) {
  const Position last = co_await open_log.ConfirmLast();
  // A seed's first rows may not have come yet, and then the state has no position.
  auto snapshot = co_await open_log.applier.SnapshotFrom(open_log.state().seed.copying ? 0 : last);
  co_return co_await BlockingOnTables(
      [snapshot = std::move(snapshot), request = std::move(request)] {
        return PageOf(*snapshot, request);
      });
}

}  // namespace harbor
