#include "log/rocks/needless_deletes.h"

#include <algorithm>

#include "core/base/error.h"
#include "log/state/rows.h"
#include "log/state/scan_page.h"

namespace harbor {
namespace {

// A deleted small hash is not even worth counting ahead.
constexpr size_t kDeletesBeforeFirstLook = 16;
constexpr size_t kDeletesPerLook = 1024;
constexpr size_t kRowsPerLook = 4096;
constexpr size_t kBytesPerLook = kMiB;

}  // namespace

bool NeedlessDeletes::Includes(BytesView row_key) {
  const std::optional<BytesView> collection = FieldsPrefix(row_key);
  if (!collection) return false;
  if (*collection != collection_) {
    collection_ = *collection;
    deletes_before_look_ = kDeletesBeforeFirstLook;
  }
  if (deletes_before_look_ > 0) {
    --deletes_before_look_;
  } else if (row_key >= listed_to_) {
    deletes_before_look_ = kDeletesPerLook;
    const Bytes end = PrefixEnd(collection_);
    if (ManyDeletesFollow(row_key, end)) ListStoredRows(row_key, end);
  }
  return row_key < listed_to_ && !std::ranges::binary_search(stored_, row_key, std::less<>());
}

bool NeedlessDeletes::ManyDeletesFollow(BytesView from, BytesView to) const {
  size_t deletes = 0;
  size_t rows = 0;
  for (const auto row = changes_.Seek(from, to);
       row->valid() && row->key() < to && ++rows <= kRowsPerLook; row->Next()) {
    if (!row->value() && ++deletes == kDeletesPerLook) return true;
  }
  return false;
}

void NeedlessDeletes::ListStoredRows(BytesView from, BytesView to) try {
  stored_.clear();
  size_t bytes = 0;
  const auto note = [&](BytesView key, BytesView value) {
    bytes += stored_.emplace_back(key).size() + value.size();
    return bytes < kBytesPerLook;
  };
  listed_to_ = ScanPage(tables_, from, to, kRowsPerLook, note).value_or(Bytes(to));
} catch (const Error&) {
  listed_to_.clear();
}

}  // namespace harbor
