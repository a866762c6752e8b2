#include "log/state/scan_page.h"

namespace harbor {

std::optional<Bytes> ScanPage(const Snapshot& rows, BytesView from, BytesView to, size_t most_rows,
                              const RowVisitor& visit, size_t* deleted_rows) {
  std::optional<Bytes> next;
  size_t seen = 0;
  const auto on_row = [&](BytesView key, BytesView value) {
    // Every page gets past `from`, however many deleted versions lie on that row.
    if ((seen++ >= most_rows && key > from) || !visit(key, value)) next = key;
    return !next;
  };
  rows.Walk(from, to, on_row, [&](BytesView key, size_t deleted) {
    seen += deleted;
    if (deleted_rows != nullptr) *deleted_rows += deleted;
    if (seen >= most_rows && key > from) next = key;
    return !next;
  });
  return next;
}

}  // namespace harbor
