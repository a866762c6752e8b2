// The verbs that run one of a cluster's processes in the foreground.

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "cli/local/clock_skew.h"
#include "cli/local/process.h"
#include "cli/operate/recover.h"
#include "cli/operate/unattended.h"
#include "cli/verbs/admin.h"
#include "cli/verbs/verb.h"
#include "front/server/etcd_member.h"
#include "front/server/node_process.h"

namespace harbor {
namespace {

class NodeVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("name,--name", name_, "One of the file's [[nodes]]")->required();
    app.add_flag("--moved", moved_, "Its address has changed since it ran 0.1.0 or 0.2.0");
    app.add_option("--clock-skew-file", skew_file_,
                   "For fault tests: see the clock as wrong by the milliseconds in this file");
  }

  int Run() override {
    spdlog::set_level(spdlog::level::info);
    spdlog::cfg::load_env_levels();
    Config config = LoadConfig(path_);
    config.core.boot = BootId();
    config.core.moved = moved_;
    AsioLoop& loop = MainLoop();
    std::optional<ClockSkew> skew;
    if (!skew_file_.empty()) skew.emplace(loop, skew_file_);
    RunNode(
        loop, config, name_,
        [&config](Network& network, MetaStore& meta, StripeKeys keys, std::vector<Member> nodes) {
          return RecoverAsDeputy(network, meta, std::move(keys), config.core.initial,
                                 std::move(nodes));
        },
        PromoteAsDeputy);
    return kExitSuccess;
  }

 private:
  std::string path_;
  std::string name_;
  std::string skew_file_;
  bool moved_ = false;
};

class EtcdVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("name,--name", name_, "One of the file's [[etcd]] members")->required();
    // Scripts may still pass it. To believe it of a member that has run would undo commits.
    app.add_flag("--new")->description(
        "Has no effect, since the members find out whether they are new");
  }

  int Run() override { RunEtcdMember(MainLoop(), LoadConfig(path_), name_); }

 private:
  std::string path_;
  std::string name_;
};

const RegisterVerb<NodeVerb> kNode(
    {.name = "node",
     .summary = "Run one node; SIGTERM hands its logs over and stops it",
     .example = "harbor node -c /etc/harbor/cluster.toml dr-3"});

const RegisterVerb<EtcdVerb> kEtcd(
    {.name = "etcd",
     .summary = "Run one member of a cluster's etcd",
     .example = "harbor etcd -c /etc/harbor/cluster.toml dr-etcd-0"});

}  // namespace
}  // namespace harbor
