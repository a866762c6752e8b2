#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <stdexcept>
#include <string>
#include <utility>
#include <variant>

namespace harbor {

// Why an operation failed. The numbers travel on the wire.
enum class Fault : uint8_t {
  kInvalid = 1,          // Bad input. Nothing was done.
  kNotFound = 2,         // The named thing does not exist.
  kUnreachable = 3,      // The connection was refused or broke. The call may have run.
  kTimeout = 4,          // No answer in time. The call may have run, or may still.
  kFenced = 5,           // A later epoch owns the log.
  kCorrupt = 6,          // Bytes fail their checksum or format.
  kUnavailable = 7,      // Too few nodes, or not ready. Nothing was done.
  kNoSpace = 8,          // Disks are full. Nothing was done.
  kNotOwner = 9,         // This node does not serve the log. Nothing was done.
  kReadOnly = 10,        // The cluster is not the primary. Nothing was done.
  kUnknownOutcome = 11,  // A write may or may not be committed.
  kRefused = 12,         // Understood, but not allowed in this state.
  kIo = 13,              // The operating system reported an error.
};

// An operating error. Broken invariants use HARBOR_CHECK instead.
class Error : public std::runtime_error {
 public:
  Error(Fault fault, const std::string& message) : std::runtime_error(message), fault_(fault) {}
  Fault fault() const { return fault_; }

 private:
  Fault fault_;
};

template <class... Args>
[[noreturn]] void Fail(Fault fault, fmt::format_string<Args...> format, Args&&... args) {
  throw Error(fault, fmt::format(format, std::forward<Args>(args)...));
}

// The value of an operation that returns nothing.
struct Done {};

// A value or an Error, for callers that expect failure.
template <class T = Done>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::in_place_index<0>, std::move(value)) {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}

  bool ok() const { return state_.index() == 0; }
  bool Is(Fault fault) const { return !ok() && error().fault() == fault; }
  const Error& error() const { return std::get<1>(state_); }

  // These throw the error if there is one.
  T& operator*() {
    if (!ok()) throw Error(error());
    return std::get<0>(state_);
  }
  T* operator->() { return &**this; }

 private:
  std::variant<T, Error> state_;
};

[[noreturn]] void CheckFailed(const char* condition, const char* file, int line);

}  // namespace harbor

// Stops the process on a broken invariant, in every build.
#define HARBOR_CHECK(condition) \
  ((condition) ? void() : ::harbor::CheckFailed(#condition, __FILE__, __LINE__))
