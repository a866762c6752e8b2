#pragma once

// For tests only.

#include <gtest/gtest.h>

#include <functional>

#include "core/base/error.h"

namespace harbor {

template <class T>
testing::AssertionResult FailedWith(const Result<T>& result, Fault fault,
                                    std::string_view text = "") {
  if (result.ok()) return testing::AssertionFailure() << "it succeeded";
  const std::string message = result.error().what();
  if (result.Is(fault) && message.find(text) != std::string::npos)
    return testing::AssertionSuccess();
  return testing::AssertionFailure() << "fault " << +Raw(result.error().fault()) << ": " << message;
}

// Turns a function's Error into a Result.
inline Result<> Attempt(const std::function<void()>& function) {
  try {
    function();
    return Done{};
  } catch (const Error& error) {
    return error;
  }
}

}  // namespace harbor
