#pragma once

#include "core/base/types.h"

namespace harbor {

// The part of a key that decides its slot.
inline BytesView HashTagOf(BytesView key) {
  const size_t open = key.find('{');
  const size_t close = open == BytesView::npos ? open : key.find('}', open);
  if (close == BytesView::npos || close == open + 1) return key;
  return key.substr(open + 1, close - open - 1);
}

}  // namespace harbor
