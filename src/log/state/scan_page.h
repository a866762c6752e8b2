#pragma once

#include "log/state/row_layer.h"

namespace harbor {

// As Snapshot::Scan, but it also stops after about `most_rows`, of which deleted ones count too.
// Yields where to go on, if it stopped early. A row that `visit` refuses comes again from there.
std::optional<Bytes> ScanPage(const Snapshot& rows, BytesView from, BytesView to, size_t most_rows,
                              const RowVisitor& visit, size_t* deleted_rows = nullptr);

}  // namespace harbor
