#pragma once

#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>

#include "core/erasure/coder.h"

namespace harbor::bench {

// What one log holds.
struct Shape {
  Code code;
  size_t nodes = 0;
  size_t tables = 0;
  uint64_t table_bytes = 0;
  uint64_t extent_bytes = 0;
  size_t log_extents = 0;
  size_t manifest_bytes = 0;
};

// Makes a real database of this many tiny tables and opens it. Returns the size of its manifest.
size_t MeasureEngineStart(size_t tables);
void MeasureCompactions(double terabytes);
void MeasureDirectory(const Shape& shape);
// Fills `folder` with sparse copies, opens a block store on it, and removes it.
void MeasureStoreStart(const std::filesystem::path& folder, size_t tables, size_t log_copies);

inline void Report(std::string_view what, double value, std::string_view unit) {
  fmt::print("{:<52}{:>12.3f} {}\n", what, value, unit);
  std::ignore = std::fflush(stdout);
}

// Of the whole process, so that a busy machine matters little.
inline double CpuMs() { return 1000.0 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

template <class Work>
void ReportCpu(std::string_view what, Work work, int times = 1) {
  const double start = CpuMs();
  for (int i = 0; i < times; ++i) {
    work();
  }
  Report(what, (CpuMs() - start) / times, "ms of CPU");
}

inline double ResidentMb() {
  size_t mapped = 0;
  size_t resident = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident;
  return static_cast<double>(resident * ::getpagesize()) / 1e6;
}

}  // namespace harbor::bench
