#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>

#include "core/base/types.h"

namespace harbor {

// How much of a flow may be under way. It widens while work comes back promptly and narrows while
// it does not, so whatever queue the flow builds takes about `prompt` to drain, at any rate.
// Thread-safe. A race can only lose one step.
class FlowWindow {
 public:
  struct Shape {
    size_t least;
    size_t first;
    size_t most;
    Duration prompt;
    // The part of the returned work by which the width moves.
    double widening;
    double narrowing;
  };

  explicit FlowWindow(const Shape& shape) : shape_(shape), width_(shape.first) {}

  size_t width() const { return width_.load(std::memory_order_relaxed); }
  void Restart() { width_ = shape_.first; }

  // Only a window that was full tells whether a wider one would do.
  void NoteReturn(size_t amount, Duration took, bool was_full = true) {
    const auto part = [amount](double share) {
      return static_cast<size_t>(std::ceil(share * static_cast<double>(amount)));
    };
    size_t next = width();
    if (took > shape_.prompt) {
      next -= std::min(next, part(shape_.narrowing));
    } else if (was_full) {
      next += part(shape_.widening);
    }
    width_.store(std::clamp(next, shape_.least, shape_.most), std::memory_order_relaxed);
  }

 private:
  const Shape shape_;
  std::atomic<size_t> width_;
};

}  // namespace harbor
