// The verbs that read or extend a cluster's file. None of them contacts the cluster.

#include <nlohmann/json.hpp>

#include "cli/verbs/setup.h"
#include "cluster/members/placement/domains.h"
#include "core/system/posix_disk.h"
#include "front/config/etcd_key_pair.h"
#include "front/config/print.h"
#include "front/config/tls_folder.h"
#include "front/status/power_cut_advice.h"

namespace harbor {
namespace {

using Json = nlohmann::ordered_json;

void NotePowerCuts(const Config& config) {
  MachineCount machines;
  std::vector<std::string> domains;
  for (const NodeConfig& node : config.nodes) {
    if (machines.Add(node.AsMember())) domains.push_back(node.domain);
  }
  if (const auto note = AdviceOnPowerCuts(config.core.initial.code, domains)) {
    fmt::print("{} {}\n", note->problem, note->action);
  }
}

class ConfigCheck : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_flag("--print", print_, "Print the file as Harbor understands it");
  }

  int Run() override {
    const Config config = LoadConfig(path_);
    for (const EtcdMember& member : config.etcd) {
      CheckEtcdKeyPair(config, member.name);
    }
    if (print_) {
      fmt::print("{}", ConfigText(config));
    } else {
      fmt::print("{} is good: cluster {}, {} nodes.\n", path_, config.name(), config.nodes.size());
      NotePowerCuts(config);
    }
    return kExitSuccess;
  }

 private:
  std::string path_;
  bool print_ = false;
};

class ConfigList : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("--host", host_, "Only this machine's processes");
    AddJsonFlag(app, json_);
  }

  int Run() override {
    const Config config = LoadConfig(path_);
    Json processes = Json::array();
    for (const EtcdMember& member : config.etcd) {
      if (Wanted(member.host)) processes.push_back(Describe("etcd", member, member.address()));
    }
    for (const NodeConfig& node : config.nodes) {
      if (!Wanted(node.host)) continue;
      processes.push_back(Describe("node", node, node.client_address()));
      processes.back().update(
          {{"http", node.http_address()}, {"link", node.link_address}, {"domain", node.domain}});
      if (!node.machine.empty()) processes.back()["machine"] = node.machine;
    }
    if (processes.empty()) Fail(Fault::kNotFound, "{} has nothing on the host '{}'", path_, host_);

    if (json_) fmt::print("{}\n", processes.dump());
    for (const Json& process : json_ ? Json::array() : processes) {
      fmt::print("{} {} {}\n", process.value("kind", ""), process.value("name", ""),
                 process.value("client", ""));
    }
    return kExitSuccess;
  }

 private:
  bool Wanted(const std::string& host) const { return host_.empty() || host == host_; }

  template <class Process>
  static Json Describe(std::string_view kind, const Process& process, const Address& client) {
    return {{"kind", kind},
            {"name", process.name},
            {"host", process.host},
            {"data_dir", process.data_dir},
            {"client", client}};
  }

  std::string path_;
  std::string host_;
  bool json_ = false;
};

class NodesAdd : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    placement_.Declare(app);
  }

  int Run() override {
    std::vector<NodeConfig> added;
    EditConfig(path_, [&](Config config, const std::string& text) {
      const auto before = std::ssize(config.nodes);
      placement_.AddTo(config, 1, [&](const std::string& name) {
        return std::filesystem::exists(MemberTlsFiles(config, name).certificate);
      });
      placement_.ReportMachines(config);
      added.assign(config.nodes.begin() + before, config.nodes.end());
      for (const NodeConfig& node : added) {
        IssueMemberCertificate(config, node.name);
      }
      // Appending keeps the operator's own comments and layout.
      return text + NodesText(config, added);
    });
    for (const NodeConfig& node : added) {
      fmt::print("node {} {}\n", node.name, node.client_address());
    }
    return kExitSuccess;
  }

 private:
  std::string path_;
  NodePlacement placement_;
};

const RegisterVerb<ConfigCheck> kCheck({.name = "config check",
                                        .summary = "Name the first mistake in a cluster's file",
                                        .example = "harbor config check -c dr.toml"});

const RegisterVerb<ConfigList> kList(
    {.name = "config list",
     .summary = "Print each process's verb, name and client address",
     .example = "harbor config list -c dr.toml --host dr7"});

const RegisterVerb<NodesAdd> kNodesAdd(
    {.name = "nodes add",
     .summary = "Add nodes to a cluster's file, with certificates; they join when started",
     .example = "harbor nodes add -c dr.toml --hosts dr51/rack6 dr52/rack6"});

}  // namespace
}  // namespace harbor
