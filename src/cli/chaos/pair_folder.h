#pragma once

#include <filesystem>
#include <fstream>
#include <functional>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "core/base/types.h"

namespace harbor::load {

// A folder made by `harbor up`, handled as an operator would: through the harbor command, signals
// and files. Thread-safe, for callers that work on different processes. Failures throw.
class PairFolder {
 public:
  // Runs `harbor up` with these further arguments.
  PairFolder(const std::filesystem::path& folder, const std::vector<std::string>& up_arguments);
  ~PairFolder();

  const std::filesystem::path& folder() const { return folder_; }
  bool was_running() const { return was_running_; }
  std::filesystem::path ConfigOf(const std::string& cluster) const;
  std::vector<std::string> Names(const std::string& cluster, std::string_view kind) const;
  std::vector<std::string> ClientAddresses(const std::string& cluster) const;
  std::filesystem::path DataOf(const std::string& name) const;

  // Runs the harbor command, and returns its output. Throws unless it exits with 0.
  std::string Harbor(std::vector<std::string> arguments);
  std::string OnCluster(const std::string& cluster, std::vector<std::string> arguments);
  std::string OnFolder(std::vector<std::string> arguments);
  nlohmann::json Status(const std::string& cluster);

  void Signal(const std::vector<std::string>& names, int signal);
  // Signals them, and waits until they are gone.
  void End(const std::vector<std::string>& names, int signal);
  void Start(const std::vector<std::string>& names);
  // Makes their writes to any file fail, until they restart.
  void ForbidWrites(const std::vector<std::string>& names);
  Duration RoundTrip();
  void SetRoundTrip(Duration round_trip);
  // Runs a node that the folder does not list until `meanwhile` returns. It must last that long.
  void RunStrayNode(const std::filesystem::path& config, const std::string& name,
                    const std::function<void()>& meanwhile);
  // From now on it is no crash if the process ends by itself.
  void AllowExit(const std::string& name);
  // Waits until it has.
  void AwaitExit(const std::string& name);
  // Wakes and starts every process, and heals the link.
  void Revive();

  // Processes that ended by themselves, and crash reports that came into the logs, since the last
  // call.
  std::vector<std::string> Crashes();
  // Adds a line, with the time, to chaos.log in the folder.
  void Note(std::string_view text);

 private:
  struct Process {
    std::string cluster, kind, client;
    std::filesystem::path data;
    int pid = 0;
    int handle = -1;  // A pidfd, so that no signal reaches a later process with the same id.
    bool expected = false;
    std::streamoff log_read = 0;
  };

  struct Exit {
    bool success;
    std::string output, errors;
  };

  // With `meanwhile`, the command is killed when that ends, and succeeds if it ran until then.
  Exit Run(std::vector<std::string> arguments, const std::function<void()>& meanwhile = {});
  void ReadProcesses();
  int HandleOf(const std::string& name) const;

  const std::filesystem::path folder_;
  bool was_running_ = false;
  mutable std::mutex mutex_;
  std::map<std::string, Process> processes_;
  std::ofstream notes_;
};

}  // namespace harbor::load
