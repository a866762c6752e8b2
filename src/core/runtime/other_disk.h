#pragma once

#include "core/base/error.h"

namespace harbor {

// The refusal of the node that was meant, when it runs on another cluster's disk.
inline constexpr std::string_view kOtherDisk = "its data folder is of another cluster";

inline bool HasOtherDisk(const Error& error) {
  return error.fault() == Fault::kUnreachable && error.what() == kOtherDisk;
}

}  // namespace harbor
