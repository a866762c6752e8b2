#pragma once

// Tasks to give to FirstOf.

#include "core/runtime/future.h"

namespace harbor {

// Drops the task's value.
template <class T>
Task<> Finish(Task<T> task) {
  co_await task;
}

inline Task<> FailAfter(Duration time, Fault fault, const char* message) {
  co_await Sleep(time);
  throw Error(fault, message);
}

}  // namespace harbor
