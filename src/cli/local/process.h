#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace harbor {

// Differs after each start of the machine.
const std::string& BootId();

// Names one process for good: a pid alone may come to mean another.
struct ProcessId {
  pid_t pid = 0;
  std::string birth;  // The boot, and the time within it.

  enum class State : uint8_t { kRunning, kDying, kGone };
  State state() const;
  void Kill() const;
  // Throws kTimeout if it is still there after a minute.
  void AwaitGone() const;
};

// Whether one of these has the calling end of a TCP connection between those ports of 127.0.0.1.
bool AnyHasConnection(const std::vector<ProcessId>& processes, uint16_t from, uint16_t to);

// Starts this program again with `arguments`, detached, with its output appended to `log`.
ProcessId SpawnSelf(const std::vector<std::string>& arguments, const std::filesystem::path& log);

}  // namespace harbor
