#pragma once

#include <endian.h>

#include <algorithm>
#include <span>
#include <vector>

#include "core/base/types.h"

namespace harbor {

namespace detail {

template <class T>
void SortFromByte(std::span<std::pair<uint64_t, const T*>> items, size_t depth) {
  constexpr size_t kFewItems = 8;
  constexpr size_t kMaxDepth = 128;
  if (items.size() <= kFewItems || depth >= kMaxDepth) {
    std::ranges::sort(items, {}, [](const auto& item) { return item.second->bytes(); });
    return;
  }
  for (auto& [word, item] : items) {
    const BytesView bytes = item->bytes();
    word = 0;
    bytes.copy(reinterpret_cast<char*>(&word), sizeof word, std::min(depth, bytes.size()));
    word = be64toh(word);
  }
  std::ranges::sort(items, {}, [](const auto& item) { return item.first; });
  while (!items.empty()) {
    size_t tied = 1;
    while (tied < items.size() && items[tied].first == items[0].first) {
      ++tied;
    }
    if (tied > 1) SortFromByte(items.first(tied), depth + sizeof(uint64_t));
    items = items.subspan(tied);
  }
}

}  // namespace detail

// Sorts by `bytes()`. It copies eight bytes of each item at a time and sorts those, which spares
// most comparisons a cache miss.
template <class T>
void PrefixSort(std::vector<const T*>& items) {
  std::vector<std::pair<uint64_t, const T*>> sorted;
  sorted.reserve(items.size());
  for (const T* item : items) {
    sorted.emplace_back(0, item);
  }
  detail::SortFromByte<T>(sorted, 0);
  std::ranges::transform(sorted, items.begin(), [](const auto& item) { return item.second; });
}

}  // namespace harbor
