#pragma once

#include <fmt/format.h>

#include <optional>
#include <stdexcept>

#include "core/base/types.h"

namespace harbor::simulate {

// A broken promise. Not an Error, so that no product code can swallow it.
class Violation : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

// Keeps the first broken promise. Checks run deep inside nodes, from where they cannot throw.
class Verdict {
 public:
  template <class... Args>
  void Require(bool holds, fmt::format_string<Args...> format, Args&&... args) {
    if (!holds && !first_) Record(fmt::format(format, std::forward<Args>(args)...));
  }

  bool broken() const { return first_.has_value(); }
  void ThrowIfBroken() const;

 private:
  void Record(std::string message);

  std::optional<std::string> first_;
};

}  // namespace harbor::simulate
