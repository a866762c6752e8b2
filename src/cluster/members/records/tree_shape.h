#pragma once

#include <algorithm>
#include <optional>
#include <ranges>

namespace harbor {

// Arranges the places of a list, from 0, in trees of even depth. A parent comes before its
// children, so a message that only goes up, or only down, never circles.
struct NodeTreeShape {
  size_t roots = 1;   // The first so many places have no parent.
  size_t fanout = 8;  // The most children of one place.

  constexpr std::optional<size_t> Parent(size_t place) const {
    if (place < roots) return std::nullopt;
    return (place - roots) / fanout;
  }

  // In a list of `size` places.
  constexpr auto Children(size_t place, size_t size) const {
    const size_t first = roots + place * fanout;
    return std::views::iota(std::min(first, size), std::min(first + fanout, size));
  }
};

}  // namespace harbor
