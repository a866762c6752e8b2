#include "cli/verbs/readiness.h"
#include "cli/verbs/verb.h"
#include "core/base/slots.h"
#include "front/config/key_files.h"
#include "front/config/print.h"
#include "front/config/tunables.h"
#include "front/config/units.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

class Up : public Verb {
 public:
  void Declare(CLI::App& app) override {
    app.add_option("--dir", folder_, "The folder for files, data and logs")->required();
    primary_ = app.add_option("--primary", shape_.primary_nodes, "Nodes in the 3x cluster")
                   ->check(InRange(3, 2000))
                   ->capture_default_str();
    dr_ = app.add_option("--dr", shape_.dr_nodes, "Nodes in the rs(10,4) cluster")
              ->check(InRange(14, 2000))
              ->capture_default_str();
    logs_ = app.add_option("--logs", shape_.logs, "Logs; by default one for each primary node")
                ->check(InRange(1U, kSlots));
    app.add_option("--domains", shape_.domains,
                   "Failure domains in each cluster; by default each node is one");
    round_trip_ = app.add_option("--link-rtt-ms", round_trip_ms_, "The link's round trip")
                      ->check(InRange(0, 10'000))
                      ->capture_default_str();
    cap_ = app.add_option("--link-mbit", mbit_, "The link's cap in each direction; 0 is none")
               ->check(InRange(0.0, 1e6))
               ->capture_default_str();
    app.add_option("--base-port", shape_.base_port, "The first client port")
        ->check(InRange(1, 65535))
        ->capture_default_str();
    app.add_flag("--witness", with_witness_, "Run a witness too, so that a promotion fences");
    app.add_flag("--encrypt", encrypt_, "Encrypt all data at rest, with keys in the folder");
    app.add_option("--set", settings_,
                   "A setting for both files, or for one as in dr:repair.delay=5s; repeatable")
        ->type_name("KEY=VALUE");
  }

  int Run() override {
    const bool fresh = !LocalPair::Exists(folder_);
    fresh ? Create() : Amend();
    LocalPair pair(folder_);
    if (fresh || *round_trip_) pair.Link()->round_trip_us = round_trip_ms_ * 1000;
    if (fresh || *cap_) pair.Link()->SetMbit(mbit_);

    std::vector<std::string> nodes;
    std::vector<std::string> others;
    for (const LocalPair::Process& process : pair.processes()) {
      (process.kind == LocalPair::Kind::kNode ? nodes : others).push_back(process.name);
    }
    try {
      pair.Start(others);
      for (const std::string& evicted : AwaitEtcd(pair)) {
        std::erase(nodes, evicted);
      }
      pair.Start(nodes);
      const std::string missing = AwaitServing(pair, nodes, fresh);
      if (fresh && with_witness_) AddAndAwaitWitness(pair);
      Report(pair, missing);
    } catch (const Error&) {
      if (fresh) LocalPair::KillAll(folder_);
      throw;
    }
    return kExitSuccess;
  }

 private:
  void Create() const {
    PairConfigs configs = LayOutPair(fs::weakly_canonical(fs::absolute(folder_)), shape_);
    ApplySettings(configs);
    if (encrypt_) {
      configs.dr.keys = CreateKeys(configs.dr, {});
      configs.primary.keys =
          CreateKeys(configs.primary, {.archive = ShareArchiveKey(configs.primary, configs.dr)});
    }
    LocalPair::Create(configs, with_witness_);
  }

  void Amend() const {
    const LocalPair pair(folder_);
    if (with_witness_ && !pair.HasWitness()) {
      Fail(Fault::kInvalid,
           "{} exists without a witness; leave the option out, or use a new folder", folder_);
    }
    PairConfigs configs = pair.configs();
    if (encrypt_ && !(configs.primary.keys && configs.dr.keys)) {
      Fail(Fault::kInvalid,
           "{} exists without encryption; use `harbor keys enable`, or a new folder", folder_);
    }
    RequireSame(*primary_, shape_.primary_nodes, configs.primary.nodes.size());
    RequireSame(*dr_, shape_.dr_nodes, configs.dr.nodes.size());
    RequireSame(*logs_, shape_.logs, configs.primary.core.initial.logs);
    if (settings_.empty()) return;
    ApplySettings(configs);
    SaveConfig(configs.primary.path, ConfigText(configs.primary));
    SaveConfig(configs.dr.path, ConfigText(configs.dr));
  }

  void RequireSame(const CLI::Option& option, size_t asked, size_t found) const {
    if (!option || asked == found) return;
    Fail(Fault::kInvalid, "{} exists with {} {}; leave the option out, or use a new folder",
         folder_, option.get_name(), found);
  }

  void ApplySettings(PairConfigs& configs) const {
    for (const std::string_view setting : settings_) {
      if (setting.starts_with("primary:")) {
        SetTunable(configs.primary, setting.substr(setting.find(':') + 1));
      } else if (setting.starts_with("dr:")) {
        SetTunable(configs.dr, setting.substr(setting.find(':') + 1));
      } else {
        SetTunable(configs.primary, setting);
        SetTunable(configs.dr, setting);
      }
    }
  }

  void Report(const LocalPair& pair, const std::string& missing) const {
    for (const Config* config : {&pair.configs().primary, &pair.configs().dr}) {
      const NodeConfig& node = config->nodes.front();
      fmt::print("{:<8} {:>4} nodes  {:<9} clients {}  dashboard http://{}/  {}\n", config->name(),
                 config->nodes.size(), CodeText(config->core.initial.code), node.client_address(),
                 node.http_address(), (fs::path(folder_) / config->path.filename()).string());
    }
    fmt::print("link     {}\n", pair.Link()->Describe());
    if (pair.HasWitness()) fmt::print("witness  {}\n", pair.LocalWitness().address);
    if (encrypt_)
      fmt::print("keys     in primary-keys and dr-keys; no data can be read without them\n");
    if (!missing.empty()) fmt::print("Still waiting for {}\n", missing);
  }

  std::string folder_;
  PairShape shape_;
  uint64_t round_trip_ms_ = 40;
  double mbit_ = 1000;
  bool with_witness_ = false;
  bool encrypt_ = false;
  std::vector<std::string> settings_;
  CLI::Option* primary_ = nullptr;
  CLI::Option* dr_ = nullptr;
  CLI::Option* logs_ = nullptr;
  CLI::Option* round_trip_ = nullptr;
  CLI::Option* cap_ = nullptr;
};

const RegisterVerb<Up> kUp(
    {.name = "up",
     .summary = "Start two mirrored clusters on this machine, or what is not running of them",
     .example = "harbor up --dir demo\nharbor up --dir slow --base-port 7200 --link-mbit 50"});

}  // namespace
}  // namespace harbor
