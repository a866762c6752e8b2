#pragma once

#include <string>

#include "core/base/types.h"

namespace harbor {

// One line on standard error that follows long work, and is erased at the end. It prints nothing
// unless standard error is a terminal and there is a label.
class Progress {
 public:
  explicit Progress(std::string label);
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress();

  void Show(size_t done, size_t total);
  void Show(std::string_view text);

 private:
  std::string label_;
  bool visible_;
};

}  // namespace harbor
