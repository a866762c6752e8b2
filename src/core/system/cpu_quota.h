#pragma once

#include <filesystem>
#include <optional>

namespace harbor {

// How many cores' worth of time this process's control group may use, as a container's limit or
// systemd's CPUQuota sets it. Empty if it has no limit. `root` stands for / in tests.
std::optional<double> CpuQuota(const std::filesystem::path& root = "/");

}  // namespace harbor
