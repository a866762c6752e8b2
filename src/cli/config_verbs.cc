// The verbs that read or extend a cluster's file. None of them contacts the cluster.

#include <nlohmann/json.hpp>

#include "cli/setup.h"
#include "config/print.h"
#include "config/tls_folder.h"
#include "config/units.h"
#include "system/posix_disk.h"

namespace harbor {
namespace {

using Json = nlohmann::ordered_json;

// Appending keeps the operator's own comments and layout.
Config AppendToFile(const std::string& path, const std::string& entries) {
  return SaveConfig(path, ReadWholeFile(path) + entries);
}

class ConfigCheck : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_flag("--print", print_, "Print the file as Harbor understands it");
  }

  int Run() override {
    const Config config = LoadConfig(path_);
    if (print_) {
      fmt::print("{}", ConfigText(config));
    } else {
      fmt::print("{} is good: cluster {}, {} nodes.\n", path_, config.name(), config.nodes.size());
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
    Config config = LoadConfig(path_);
    const size_t before = config.nodes.size();
    placement_.AddTo(config, 1);
    const auto added = std::span(config.nodes).subspan(before);
    for (const NodeConfig& node : added) {
      IssueMemberCertificate(config, node.name);
    }
    AppendToFile(path_, NodesText(config, added));
    for (const NodeConfig& node : added) {
      fmt::print("node {} {}\n", node.name, node.client_address());
    }
    return kExitSuccess;
  }

 private:
  std::string path_;
  NodePlacement placement_;
};

class UserAdd : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("name", name_, "The user's name")->required();
    app.add_option("--access", access_, "read-only, read-write or admin")->required();
    app.add_option("--password-file", password_file_,
                   "Its first line is the password. If it is missing, it is made with a random one")
        ->required()
        ->type_name("FILE");
  }

  int Run() override {
    User user{.name = ParseName(name_), .access = ParseAccess(access_)};
    if (std::ranges::count(LoadConfig(path_).clients.users, user.name, &User::name) > 0) {
      Fail(Fault::kRefused, "{} has the user '{}'; delete that entry first to replace it", path_,
           user.name);
    }
    if (!std::filesystem::exists(password_file_)) {
      WriteWholeFile(std::filesystem::absolute(password_file_), NewPassword() + "\n", 0600);
    }
    const Bytes lines = ReadWholeFile(password_file_);
    const std::string password = lines.substr(0, lines.find_first_of("\r\n"));
    if (password.empty()) Fail(Fault::kInvalid, "the first line of {} is empty", password_file_);

    user.password_hash = HashPassword(password);
    AppendToFile(path_, UserText(user));
    fmt::print("Added {} to {}. A node knows the user from its next start.\n", user.name, path_);
    return kExitSuccess;
  }

 private:
  std::string path_;
  std::string name_;
  std::string access_;
  std::string password_file_;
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

const RegisterVerb<UserAdd> kUserAdd(
    {.name = "user add",
     .summary = "Add a client user to a cluster's file",
     .example = "harbor user add -c primary.toml payments --access read-write --password-file pw"});

}  // namespace
}  // namespace harbor
