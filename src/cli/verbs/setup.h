#pragma once

// What the verbs that write a cluster's file share.

#include <optional>

#include "cli/verbs/verb.h"
#include "front/config/key_files.h"
#include "front/config/machines.h"

namespace harbor {

// The options that say where new nodes go.
class NodePlacement {
 public:
  void Declare(CLI::App& app);
  std::vector<Machine> Machines() const;
  // Adds a node for each disk, if any were given.
  // Otherwise `default_count` nodes if no number was given, or one for each machine if that is
  // more.
  void AddTo(Config& config, size_t default_count, const WasUsed& was_used = NeverUsed) const;
  // Warns if the nodes that were added for disks could not be counted by machine.
  void ReportMachines(const Config& config) const;
  uint16_t BasePortFor(const Config& config) const {
    return base_port_.value_or(BasePortOf(config));
  }

 private:
  std::vector<std::string> hosts_ = {"127.0.0.1"};
  std::vector<std::filesystem::path> disks_;
  size_t nodes_ = 0;
  bool domain_per_node_ = false;
  std::optional<uint16_t> base_port_;
};

// The options that say where a cluster's master and archive keys come from.
class KeyOptions {
 public:
  // They are allowed only with `needed`, if that is given.
  void Declare(CLI::App& app, CLI::Option* needed = nullptr);
  KeyChoices Choices() const;

 private:
  KeyChoices chosen_;
};

// 256 random bits, as text.
std::string NewPassword();
// The file's first line. Throws kInvalid if it has none.
std::string ReadPassword(const std::string& file);

}  // namespace harbor
