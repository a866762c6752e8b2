#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "core/runtime/loop.h"

namespace harbor {

// How long each step of a takeover took, so that a slow one names its cause.
class StepTimes {
 public:
  // `step` is a string literal. It has ended now, and began when the one before it ended.
  void Note(std::string_view step) {
    const Instant now = Now();
    Add(step, now - std::exchange(last_end_, now));
  }

  void Add(std::string_view step, Duration took) {
    auto known = std::ranges::find(steps_, step, &Step::first);
    if (known == steps_.end()) known = steps_.insert(known, {step, {}});
    known->second += took;
  }

  // In milliseconds.
  std::string Describe() const {
    std::string text;
    for (const auto& [step, took] : steps_) {
      text += fmt::format("{}{} {}", text.empty() ? "" : ", ", step, took / 1ms);
    }
    return text;
  }

 private:
  using Step = std::pair<std::string_view, Duration>;

  std::vector<Step> steps_;
  Instant last_end_ = Now();
};

}  // namespace harbor
