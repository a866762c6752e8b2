#include "testkit/simulator/verdict.h"

#include <spdlog/spdlog.h>

namespace harbor::simulate {

void Verdict::Record(std::string message) {
  spdlog::error("VIOLATION: {}", message);
  first_ = std::move(message);
}

void Verdict::ThrowIfBroken() const {
  if (first_) throw Violation(*first_);
}

}  // namespace harbor::simulate
