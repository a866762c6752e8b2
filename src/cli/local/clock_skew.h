#pragma once

#include <filesystem>

#include "core/system/asio_loop.h"

namespace harbor {

inline std::filesystem::path ClockSkewFile(const std::filesystem::path& folder,
                                           const std::string& node) {
  return folder / (node + ".clock-skew");
}

// Has a process see the machine's clock as wrong by the milliseconds in a file, while that exists.
class ClockSkew {
 public:
  ClockSkew(AsioLoop& loop, std::filesystem::path file);

 private:
  void Read();
  Task<> Follow();

  AsioLoop& loop_;
  const std::filesystem::path file_;
  Scope scope_;
};

}  // namespace harbor
