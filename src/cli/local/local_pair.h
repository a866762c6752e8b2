#pragma once

#include <span>

#include "cli/local/layout.h"
#include "cli/local/link_shaper.h"
#include "cli/local/process.h"

namespace harbor {

// The folder of `harbor up`, and the processes that run from it.
class LocalPair {
 public:
  enum class Kind : uint8_t { kEtcd, kLink, kNode, kWitness };

  struct Process {
    std::string name;
    Kind kind{};
    const Config* cluster = nullptr;  // Null for the link and the witness.
    ProcessId id;
    bool started_here = false;
    uint64_t log_start = 0;  // Where the output of its latest run begins, if started here.
  };

  static bool Exists(const std::filesystem::path& folder);
  // Writes the files and certificates of a new pair, once they are known to be good.
  static void Create(const PairConfigs& configs, bool with_witness = false);
  // Kills the folder's processes, and waits for them. Works even if its TOML files are broken.
  // Returns how many were running.
  static size_t KillAll(const std::filesystem::path& folder);

  // Throws kInvalid unless the folder holds a pair.
  explicit LocalPair(const std::filesystem::path& folder);
  LocalPair(const LocalPair&) = delete;
  LocalPair& operator=(const LocalPair&) = delete;

  const PairConfigs& configs() const { return configs_; }
  const std::vector<Process>& processes() const { return processes_; }
  // Throws kInvalid for an unknown name.
  const Process& Find(std::string_view name) const;
  std::shared_ptr<LinkState> Link() const;
  std::vector<LinkShaper::Route> LinkRoutes() const;
  bool HasWitness() const;
  // As the primary is to record it.
  WitnessEntry LocalWitness() const;
  LinkShaper::Route WitnessRoute() const;
  std::shared_ptr<LinkState> LinkToWitness(const std::string& site) const;
  // Of a cluster's nodes, as the folder lists them now.
  std::vector<ProcessId> PresentIdsOf(const Config& cluster) const;

  // Starts those that are not running, and returns their names. If a port is taken, starts none.
  std::vector<std::string> Start(std::span<const std::string> names);
  // Whether it accepts connections; for a node, from clients.
  bool IsServing(const Process& process) const;
  // Throws, quoting its log, if the process has exited.
  void RequireRunning(const Process& process) const;

 private:
  void RequireFreePorts(const Process& process) const;
  std::vector<std::string> Arguments(const Process& process) const;
  std::filesystem::path LogOf(const Process& process) const;
  void ReadIds();
  void WriteList() const;

  std::filesystem::path folder_;
  PairConfigs configs_;
  std::vector<Process> processes_;
};

}  // namespace harbor
