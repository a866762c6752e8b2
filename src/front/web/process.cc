#include "front/web/process.h"

#include <sys/resource.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>

#include "core/base/error.h"

namespace harbor {

uint64_t ResidentBytes() {
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

ProcessUsage ReadProcessUsage() {
  ProcessUsage usage;
  usage.cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  usage.resident_bytes = ResidentBytes();

  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  usage.max_files = files.rlim_cur;

  try {
    for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code closed_meanwhile;
      ++usage.open_files;
      usage.sockets += file.is_socket(closed_meanwhile);
    }
  } catch (const std::filesystem::filesystem_error& error) {
    Fail(Fault::kIo, "cannot count open files: {}", error.code().message());
  }
  return usage;
}

}  // namespace harbor
