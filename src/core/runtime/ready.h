#pragma once

#include "core/runtime/task.h"

namespace harbor {

// For a handler that need not wait.
template <class T>
Task<T> Ready(T value) {
  co_return value;
}

}  // namespace harbor
