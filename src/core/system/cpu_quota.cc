#include "core/system/cpu_quota.h"

#include <fstream>
#include <string>

namespace harbor {
namespace {

// No limit is spelt "max" in version 2 of control groups, and -1 in version 1.
std::optional<double> QuotaOf(const std::filesystem::path& group) {
  double quota = 0;
  double period = 0;
  std::ifstream(group / "cpu.max") >> quota >> period;
  std::ifstream(group / "cpu.cfs_quota_us") >> quota;
  std::ifstream(group / "cpu.cfs_period_us") >> period;
  return quota > 0 && period > 0 ? std::optional(quota / period) : std::nullopt;
}

}  // namespace

std::optional<double> CpuQuota(const std::filesystem::path& root) {
  std::optional<double> least;
  std::ifstream groups(root / "proc/self/cgroup");
  std::string number;
  std::string controllers;
  std::string name;
  while (getline(groups, number, ':') && getline(groups, controllers, ':') &&
         getline(groups, name)) {
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos) {
      continue;
    }
    // The groups above it bind too. A container may see its own group as the top one.
    for (auto group = std::filesystem::path(name).relative_path();; group = group.parent_path()) {
      const std::optional<double> quota = QuotaOf(root / "sys/fs/cgroup" / controllers / group);
      if (quota && (!least || *quota < *least)) least = quota;
      if (group.empty()) break;
    }
  }
  return least;
}

}  // namespace harbor
