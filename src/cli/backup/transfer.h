#pragma once

#include <cstdint>
#include <string_view>

namespace harbor {

// How far some work on a backup has come. The work writes it, and whoever shows it reads it.
struct Transfer {
  std::string_view counted;  // What the present step counts, such as "bases".
  size_t done = 0;
  size_t total = 0;
  uint64_t bytes = 0;  // Of parts, as they are stored, in all steps.

  // Begins a step, and yields a function for ForEach to report to.
  auto Count(std::string_view what, size_t count) {
    return [this, what, count](size_t finished) {
      counted = what;
      done = finished;
      total = count;
    };
  }
};

}  // namespace harbor
