#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "core/base/error.h"

namespace harbor {

// Differs whenever the file is written, replaced, removed, or given another owner or mode.
inline std::string FileStamp(const std::filesystem::path& path) {
  struct stat status{};
  stat(path.c_str(), &status);
  return fmt::format("{} {} {}.{};", status.st_ino, status.st_size, status.st_ctim.tv_sec,
                     status.st_ctim.tv_nsec);
}

}  // namespace harbor
