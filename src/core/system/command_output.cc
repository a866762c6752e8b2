#include "core/system/command_output.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <thread>

#include "core/base/error.h"

namespace harbor {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMostOutputBytes = 64 * kKiB;

// In a process group of its own, so that its children can be killed with it. Yields an errno.
int SpawnShell(std::string command, const std::filesystem::path& folder, int output, pid_t& pid) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, folder.c_str());
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  std::string shell = "/bin/sh";
  std::string flag = "-c";
  const std::array<char*, 4> arguments = {shell.data(), flag.data(), command.data(), nullptr};
  const int error =
      posix_spawn(&pid, shell.c_str(), &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

Bytes ReadUntil(int input, Clock::time_point deadline) {
  Bytes output(kMostOutputBytes, '\0');
  size_t size = 0;
  while (size < output.size() && Clock::now() < deadline) {
    pollfd readable{.fd = input, .events = POLLIN};
    if (poll(&readable, 1, /*timeout=*/100) <= 0) continue;
    const ssize_t got = read(input, &output[size], output.size() - size);
    if (got <= 0) break;
    size += got;
  }
  output.resize(size);
  return output;
}

}  // namespace

Bytes CommandOutput(const std::string& command, const std::filesystem::path& folder,
                    Duration patience) {
  const Clock::time_point deadline = Clock::now() + patience;
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) {
    Fail(Fault::kIo, "cannot run `{}`: {}", command, std::strerror(errno));
  }
  pid_t pid = 0;
  const int error = SpawnShell(command, folder, ends[1], pid);
  close(ends[1]);
  Bytes output = error == 0 ? ReadUntil(ends[0], deadline) : "";
  close(ends[0]);
  if (error != 0) Fail(Fault::kIo, "cannot run `{}`: {}", command, std::strerror(error));
  int status = -1;
  while (waitpid(pid, &status, WNOHANG) == 0) {
    if (Clock::now() >= deadline) {
      kill(-pid, SIGKILL);
      waitpid(pid, &status, 0);
      Fail(Fault::kTimeout, "`{}` did not finish in {} s", command, patience / 1s);
    }
    std::this_thread::sleep_for(2ms);
  }
  if (status != 0) Fail(Fault::kIo, "`{}` failed", command);
  return output;
}

}  // namespace harbor
