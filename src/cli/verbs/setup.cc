#include "cli/verbs/setup.h"

#include <openssl/rand.h>

#include <fstream>

namespace harbor {

void NodePlacement::Declare(CLI::App& app) {
  app.add_option("--hosts", hosts_, "The machines, each HOST or HOST/DOMAIN; by default this one")
      ->delimiter(',');
  app.add_option("--nodes", nodes_, "How many nodes to deal out to the machines")
      ->check(InRange(1, 10'000));
  app.add_flag("--domain-per-node", domain_per_node_,
               "For tests: count each node as a failure domain, even if it shares a machine");
  app.add_option("--disks", disks_, "Where each machine's disks are mounted; each gets a node")
      ->type_name("PATH")
      ->delimiter(',')
      ->excludes("--nodes", "--domain-per-node");
  app.add_option("--base-port", base_port_,
                 fmt::format("Each machine's ports start here; by default as in the file, or at {}",
                             kDefaultBasePort))
      ->check(InRange(1, 65535));
}

std::vector<Machine> NodePlacement::Machines() const {
  std::vector<Machine> machines;
  for (const std::string& host : hosts_) {
    machines.push_back(ParseMachine(host));
    if (domain_per_node_) machines.back().domain.clear();
  }
  return machines;
}

void NodePlacement::AddTo(Config& config, size_t default_count, const WasUsed& was_used) const {
  if (!disks_.empty())
    return AddNodesOnDisks(config, Machines(), disks_, BasePortFor(config), was_used);
  const size_t count = nodes_ != 0 ? nodes_ : std::max(default_count, hosts_.size());
  AddNodes(config, Machines(), count, BasePortFor(config), was_used);
}

void NodePlacement::ReportMachines(const Config& config) const {
  if (disks_.empty() || !config.nodes.back().machine.empty()) return;
  const Code code = config.core.initial.code;
  fmt::print(
      stderr,
      "warning: there are too few machines to keep each block of a stripe on its own, which "
      "takes {} with at most {} counted in a failure domain. One machine may hold several.\n",
      code.width() + 1, code.m);
}

void KeyOptions::Declare(CLI::App& app, CLI::Option* needed) {
  for (auto [name, source] :
       {std::pair("master", &chosen_.master), {"archive", &chosen_.archive}}) {
    CLI::Option* file =
        app.add_option(fmt::format("--{}-key-file", name), source->file,
                       fmt::format("A file with the {} key; by default a new one", name))
            ->type_name("FILE");
    CLI::Option* command = app.add_option(fmt::format("--{}-key-command", name), source->command,
                                          fmt::format("A command that prints the {} key", name))
                               ->excludes(file);
    if (needed == nullptr) continue;
    file->needs(needed);
    command->needs(needed);
  }
}

KeyChoices KeyOptions::Choices() const {
  KeyChoices choices = chosen_;
  for (SecretSource* source : {&choices.master, &choices.archive}) {
    if (!source->file.empty())
      source->file = std::filesystem::absolute(source->file).lexically_normal();
  }
  return choices;
}

std::string NewPassword() {
  std::array<unsigned char, 32> random{};
  HARBOR_CHECK(RAND_priv_bytes(random.data(), random.size()) == 1);
  return fmt::format("{:02x}", fmt::join(random, ""));
}

std::string ReadPassword(const std::string& file) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::ifstream lines(file);
  if (!lines) Fail(Fault::kInvalid, "cannot read a password from {}", file);
  std::string password;
  std::getline(lines, password);
  if (password.starts_with(kByteOrderMark)) password.erase(0, kByteOrderMark.size());
  password = password.substr(0, password.find('\r'));
  if (password.empty()) Fail(Fault::kInvalid, "the first line of {} is empty", file);
  if (password.find('\0') != std::string::npos)
    Fail(Fault::kInvalid, "save {} as UTF-8 text", file);
  return password;
}

}  // namespace harbor
