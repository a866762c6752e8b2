#include "cli/chaos/pair_folder.h"

#include <fmt/ranges.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "cli/load/clock.h"

namespace harbor::load {
namespace {

namespace fs = std::filesystem;

constexpr Duration kCommandLimit = 180s;
constexpr Duration kExitLimit = 60s;

int OpenProcess(int pid) { return syscall(SYS_pidfd_open, pid, 0); }

bool EndsWithin(int handle, Duration limit) {
  const Instant deadline = Now() + limit;
  pollfd ended{.fd = handle, .events = POLLIN};
  int ready = -1;
  while (handle >= 0 && ready < 0) {
    ready = poll(&ended, 1, std::max(deadline - Now(), 0us) / 1ms);
  }
  return ready != 0;
}

std::string TakeText(int file) {
  std::string text(lseek(file, 0, SEEK_END), '\0');
  text.resize(std::max<ssize_t>(pread(file, text.data(), text.size(), 0), 0));
  close(file);
  return text;
}

bool IsCrashReport(std::string_view line) {
  for (const char* sign :
       {"Sanitizer", "runtime error:", "heck failed", "terminate called", "Assertion `"}) {
    if (line.find(sign) != std::string_view::npos) return true;
  }
  return false;
}

}  // namespace

PairFolder::PairFolder(const fs::path& folder, const std::vector<std::string>& up_arguments)
    : folder_(fs::absolute(folder)) {
  if (fs::exists(folder_ / "processes.json")) {
    ReadProcesses();
    was_running_ = std::ranges::any_of(
        processes_, [](const auto& named) { return !EndsWithin(named.second.handle, 0s); });
  }
  std::vector<std::string> up = {"up"};
  up.insert(up.end(), up_arguments.begin(), up_arguments.end());
  OnFolder(up);
  notes_.open(folder_ / "chaos.log", std::ios::app);
  ReadProcesses();
  Crashes();
}

PairFolder::~PairFolder() {
  for (const auto& [name, process] : processes_) {
    close(process.handle);
  }
}

void PairFolder::ReadProcesses() {
  const std::lock_guard lock(mutex_);
  for (const auto& listed : nlohmann::json::parse(std::ifstream(folder_ / "processes.json"))) {
    const auto text = [&](const char* field) {
      return listed.contains(field) && listed[field].is_string() ? listed[field].get<std::string>()
                                                                 : "";
    };
    Process& process = processes_[text("name")];
    if (!listed["pid"].is_number() || listed["pid"] == process.pid) continue;
    close(process.handle);
    process = {text("cluster"),
               text("kind"),
               text("client"),
               text("data_dir"),
               listed["pid"],
               OpenProcess(listed["pid"]),
               true,
               process.log_read};
  }
}

fs::path PairFolder::ConfigOf(const std::string& cluster) const {
  return folder_ / (cluster + ".toml");
}

std::vector<std::string> PairFolder::Names(const std::string& cluster,
                                           std::string_view kind) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (const auto& [name, process] : processes_) {
    if (process.cluster == cluster && process.kind == kind) names.push_back(name);
  }
  return names;
}

std::vector<std::string> PairFolder::ClientAddresses(const std::string& cluster) const {
  std::vector<std::string> addresses = Names(cluster, "node");
  const std::lock_guard lock(mutex_);
  for (std::string& address : addresses) {
    address = processes_.at(address).client;
  }
  return addresses;
}

fs::path PairFolder::DataOf(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  // These get deleted, and a copied folder's list still names those of the original.
  const fs::path& data = processes_.at(name).data;
  if (fs::weakly_canonical(data).parent_path() != fs::canonical(folder_)) {
    Fail(Fault::kRefused, "{} keeps its data outside {}", name, folder_.string());
  }
  return data;
}

int PairFolder::HandleOf(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  return processes_.at(name).handle;
}

PairFolder::Exit PairFolder::Run(std::vector<std::string> arguments,
                                 const std::function<void()>& meanwhile) {
  arguments.insert(arguments.begin(), fs::read_symlink("/proc/self/exe"));
  std::vector<char*> words;
  for (std::string& argument : arguments) {
    words.push_back(argument.data());
  }
  words.push_back(nullptr);

  const int output = memfd_create("output", MFD_CLOEXEC);
  const int errors = memfd_create("errors", MFD_CLOEXEC);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, errors, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  // In a process group of its own, it is spared the Ctrl-C that ends the faults.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, words[0], &actions, &attributes, words.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) Fail(Fault::kIo, "cannot run {}: {}", arguments[0], std::strerror(error));

  std::exception_ptr thrown;
  try {
    if (meanwhile) meanwhile();
  } catch (...) {
    thrown = std::current_exception();
  }
  const int handle = OpenProcess(pid);
  const bool ended = EndsWithin(handle, meanwhile ? 0s : kCommandLimit);
  close(handle);
  if (!ended) kill(pid, SIGKILL);
  int status = 0;
  waitpid(pid, &status, 0);
  Exit exit{meanwhile ? !ended : status == 0, TakeText(output),
            TakeText(errors) + (ended ? "" : " (timed out)")};
  if (thrown) std::rethrow_exception(thrown);
  return exit;
}

void PairFolder::RunStrayNode(const fs::path& config, const std::string& name,
                              const std::function<void()>& meanwhile) {
  const Exit exit = Run({"node", "-c", config, name}, meanwhile);
  if (!exit.success) Fail(Fault::kUnavailable, "the stray {} ended: {}", name, exit.errors);
}

void PairFolder::AllowExit(const std::string& name) {
  const std::lock_guard lock(mutex_);
  processes_.at(name).expected = false;
}

void PairFolder::AwaitExit(const std::string& name) {
  if (!EndsWithin(HandleOf(name), kExitLimit)) {
    Fail(Fault::kTimeout, "{} did not stop by itself in {} s", name, kExitLimit / 1s);
  }
}

std::string PairFolder::Harbor(std::vector<std::string> arguments) {
  const Exit exit = Run(arguments);
  if (exit.success) return exit.output;
  Fail(Fault::kUnavailable, "harbor {} failed: {}", fmt::join(arguments, " "),
       (exit.errors + exit.output).substr(0, 1000));
}

std::string PairFolder::OnCluster(const std::string& cluster, std::vector<std::string> arguments) {
  arguments.insert(arguments.end(), {"-c", ConfigOf(cluster)});
  return Harbor(std::move(arguments));
}

std::string PairFolder::OnFolder(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin() + 1, {"--dir", folder_});
  return Harbor(std::move(arguments));
}

nlohmann::json PairFolder::Status(const std::string& cluster) {
  const Exit exit = Run({"status", "--json", "-c", ConfigOf(cluster)});
  nlohmann::json status = nlohmann::json::parse(exit.output, nullptr, false);
  if (!status.is_object()) Fail(Fault::kUnavailable, "no status of {}: {}", cluster, exit.errors);
  return status;
}

void PairFolder::Signal(const std::vector<std::string>& names, int signal) {
  for (const std::string& name : names) {
    syscall(SYS_pidfd_send_signal, HandleOf(name), signal, nullptr, 0);
  }
}

void PairFolder::End(const std::vector<std::string>& names, int signal) {
  for (const std::string& name : names) {
    const std::lock_guard lock(mutex_);
    Process& process = processes_.at(name);
    if (process.expected && EndsWithin(process.handle, 0s)) {
      Fail(Fault::kUnavailable, "{} ended by itself", name);
    }
    process.expected = false;
  }
  Signal(names, signal);
  for (const std::string& name : names) {
    if (!EndsWithin(HandleOf(name), kExitLimit)) {
      Fail(Fault::kTimeout, "{} still runs {} s after signal {}", name, kExitLimit / 1s, signal);
    }
  }
}

void PairFolder::Start(const std::vector<std::string>& names) {
  std::vector<std::string> start = {"start"};
  start.insert(start.end(), names.begin(), names.end());
  OnFolder(start);
  ReadProcesses();
}

void PairFolder::ForbidWrites(const std::vector<std::string>& names) {
  const std::lock_guard lock(mutex_);
  for (const std::string& name : names) {
    const Process& process = processes_.at(name);
    const rlimit none{};
    // The id of one that has ended may be another's by now.
    if (EndsWithin(process.handle, 0s) || prlimit(process.pid, RLIMIT_FSIZE, &none, nullptr) != 0) {
      Fail(Fault::kUnavailable, "cannot limit the writes of {}", name);
    }
  }
}

Duration PairFolder::RoundTrip() {
  return 1ms * nlohmann::json::parse(OnFolder({"link", "--stats"}))["rtt_ms"].get<int64_t>();
}

void PairFolder::SetRoundTrip(Duration round_trip) {
  OnFolder({"link", "--rtt-ms", std::to_string(round_trip / 1ms)});
}

void PairFolder::Revive() {
  for (const auto& [name, process] : processes_) {
    Signal({name}, SIGCONT);
  }
  OnFolder({"link", "--heal"});
  OnFolder({"up"});
  ReadProcesses();
}

std::vector<std::string> PairFolder::Crashes() {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> crashes;
  for (auto& [name, process] : processes_) {
    if (process.expected && EndsWithin(process.handle, 0s)) {
      crashes.push_back(name + " ended by itself");
      process.expected = false;
    }
    std::ifstream log(folder_ / "logs" / (name + ".log"));
    log.seekg(process.log_read);
    for (std::string line; std::getline(log, line) && !log.eof();) {
      process.log_read += line.size() + 1;
      if (IsCrashReport(line)) crashes.push_back(fmt::format("{}: {}", name, line));
    }
  }
  return crashes;
}

void PairFolder::Note(std::string_view text) {
  const std::lock_guard lock(mutex_);
  notes_ << TimeOfDay(Now()) << ' ' << text << std::endl;
}

}  // namespace harbor::load
