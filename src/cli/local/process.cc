#include "cli/local/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>

#include "core/base/error.h"
#include "core/base/types.h"

namespace harbor {
namespace {

// The fields of /proc/PID/stat that follow the program's name; see proc(5).
constexpr size_t kStateField = 0;
constexpr size_t kThreadsField = 17;
constexpr size_t kStartTimeField = 19;

std::string FirstLine(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// Empty if there is no such process.
std::vector<std::string> StatFields(pid_t pid) {
  const std::string line = FirstLine(fmt::format("/proc/{}/stat", pid));
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  return {std::istream_iterator<std::string>(fields), {}};
}

std::string Birth(const std::vector<std::string>& fields) {
  return fields.size() > kStartTimeField ? BootId() + "+" + fields[kStartTimeField] : "";
}

bool WasKilled(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string word; status >> word;) {
    if (word != "ShdPnd:") continue;
    uint64_t pending = 0;
    status >> std::hex >> pending;
    return (pending >> (SIGKILL - 1) & 1) != 0;
  }
  return true;
}

}  // namespace

const std::string& BootId() {
  static const std::string kBoot = FirstLine("/proc/sys/kernel/random/boot_id");
  return kBoot;
}

ProcessId::State ProcessId::state() const {
  const std::vector<std::string> fields = StatFields(pid);
  if (birth.empty() || Birth(fields) != birth) return State::kGone;
  // A zombie's other threads hold its ports and locks until they have all ended.
  if (fields[kStateField] == "Z") {
    return std::stoi(fields[kThreadsField]) <= 1 ? State::kGone : State::kDying;
  }
  return WasKilled(pid) ? State::kDying : State::kRunning;
}

void ProcessId::Kill() const {
  if (state() == State::kRunning && kill(pid, SIGKILL) != 0 && errno != ESRCH) {
    Fail(Fault::kIo, "cannot stop process {}: {}", pid, std::strerror(errno));
  }
}

void ProcessId::AwaitGone() const {
  const auto deadline = std::chrono::steady_clock::now() + 1min;
  while (state() != State::kGone) {
    if (std::chrono::steady_clock::now() > deadline) {
      Fail(Fault::kTimeout, "process {} does not exit", pid);
    }
    std::this_thread::sleep_for(2ms);
  }
}

bool AnyHasConnection(const std::vector<ProcessId>& processes, uint16_t from, uint16_t to) {
  constexpr size_t kInodeField = 9;
  const std::string ends = fmt::format("0100007F:{:04X} 0100007F:{:04X}", from, to);
  std::ifstream table("/proc/net/tcp");
  std::string line;
  while (std::getline(table, line) && line.find(ends) == std::string::npos) {
  }
  if (!table) return false;
  std::istringstream words(line);
  const std::vector<std::string> fields(std::istream_iterator<std::string>(words), {});
  const std::string socket = fmt::format("socket:[{}]", fields.at(kInodeField));
  for (const ProcessId& process : processes) {
    std::error_code gone;
    for (std::filesystem::directory_iterator file(fmt::format("/proc/{}/fd", process.pid), gone);
         file != std::filesystem::directory_iterator(); file.increment(gone)) {
      if (std::filesystem::read_symlink(*file, gone) == socket) return true;
    }
  }
  return false;
}

ProcessId SpawnSelf(const std::vector<std::string>& arguments, const std::filesystem::path& log) {
  std::vector<std::string> words = {std::filesystem::read_symlink("/proc/self/exe")};
  words.insert(words.end(), arguments.begin(), arguments.end());
  std::vector<char*> argv;
  for (std::string& word : words) {
    argv.push_back(word.data());
  }
  argv.push_back(nullptr);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  pid_t pid = 0;
  const int error = posix_spawn(&pid, argv[0], &files, &attributes, argv.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) Fail(Fault::kIo, "cannot start {}: {}", words[0], std::strerror(error));
  return {pid, Birth(StatFields(pid))};
}

}  // namespace harbor
