// The witness's process, and the verbs that tell a primary of it.

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "cli/operate/witness.h"
#include "cli/verbs/other_cluster.h"
#include "core/system/host_port.h"
#include "core/system/tls_network.h"
#include "front/config/units.h"
#include "front/config/witness_folder.h"
#include "front/status/fence_report.h"
#include "front/status/words.h"
#include "node/fencing/witness_server.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

Task<> Forever() { co_await SleepUntil(kNever); }

class WitnessVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    // The parser would demand a required option of `witness add` too.
    app.add_option("--dir", folder_, "The folder that `harbor witness add` made");
    app.add_option("--listen", listen_, "By default 0.0.0.0, at the port of its address")
        ->type_name("IP:PORT");
  }

  int Run() override {
    if (folder_.empty()) Fail(Fault::kInvalid, "--dir is required");
    spdlog::set_level(spdlog::level::info);
    spdlog::cfg::load_env_levels();
    const uint16_t port = ParseHostPort(WitnessAddressIn(folder_)).port;
    const HostPort listen = listen_.empty() ? HostPort{"0.0.0.0", port} : ParseHostPort(listen_);
    if (listen.port == 0) Fail(Fault::kInvalid, "'{}' has port 0", listen_);
    const Address bind = JoinAddress(ParseListenHost(listen.host), listen.port);
    AsioLoop& loop = MainLoop();
    TlsCredentials credentials(WitnessTlsFiles(folder_));
    TlsNetwork network(loop, credentials);
    const WitnessServer server(network);
    network.Listen(bind);
    spdlog::info("the witness listens at {}, version {}", bind, HARBOR_VERSION);
    // It stores nothing, so any signal may end it.
    loop.Run(Forever());
    return kExitSuccess;
  }

 private:
  std::string folder_;
  std::string listen_;
};

// What `add` and `set` share.
class RecordingVerb : public Verb {
 protected:
  void DeclareShared(CLI::App& app, bool is_new) {
    AddConfigOption(app, path_);
    app.add_option("--address", change_.address, "Where both sites reach it")
        ->type_name("HOST:PORT")
        ->required(is_new);
    app.add_option("--dir", folder_, "Where to write its keys and certificates")->required(is_new);
    app.add_option("--heir", change_.heir, "The standby whose promotion fences the primary")
        ->type_name("NAME");
    app.add_option("--peer-config", peer_path_,
                   "The heir's file, so that it trusts the witness (default: NAME.toml beside -c "
                   "FILE)")
        ->type_name("FILE");
    const auto add_mode = [&](const char* flag, FailoverPolicy::Mode mode, const char* help) {
      return app.add_flag_callback(flag, [this, mode] { change_.mode = mode; }, help);
    };
    using enum FailoverPolicy::Mode;
    CLI::Option* automatic =
        add_mode("--automatic", kAutomatic, "The heir promotes itself after a disaster");
    CLI::Option* report =
        add_mode("--report-only", kReport, "It only records when it would have done so");
    add_mode("--manual", kManual, "Only `harbor promote` promotes it, as at first")
        ->excludes(automatic->excludes(report), report);
    app.add_option("--max-loss", max_loss_,
                   "It does so only if it can lack no more than so many of the last seconds")
        ->type_name("DURATION");
  }

  int Record(Admin& admin) {
    if (!change_.address.empty()) change_.address = ParseAddress(change_.address);
    if (!max_loss_.empty()) change_.max_loss = ParseDuration(max_loss_);
    const WitnessEntry entry = WitnessAfter(admin.site(), change_);
    const std::string& heir = entry.HeirOf(admin.config().name());
    if (!folder_.empty()) WriteFiles(admin.config(), entry, heir);
    const std::vector<std::string> unaware = admin.Run(SetWitness(admin.site(), change_));
    fmt::print(
        "{} has the witness at {}, and its heir is {}. `harbor status` says when a promotion can "
        "fence it.\n",
        admin.config().name(), entry.address, heir);
    fmt::print("Failover is {}.\n", PolicyText(entry.failover));
    if (unaware.empty()) return kExitSuccess;
    Fail(Fault::kUnknownOutcome,
         "the witness is recorded, but {} has not confirmed that. A site that has yet to hear of "
         "it is promoted without a fence, and without --unfenced. Run this again to check",
         ListText(unaware));
  }

  std::string path_;
  WitnessChange change_;

 private:
  void WriteFiles(const Config& own, const WitnessEntry& entry, const std::string& heir) const {
    std::optional<Config> other;
    if (!peer_path_.empty() || fs::exists(own.path.parent_path() / (heir + ".toml"))) {
      other = LoadOtherConfig(own, heir, peer_path_);
    }
    const std::optional<PeerRight> right = RightOf(own, entry.name);
    if (right && right != PeerRight::kWitness) {
      Fail(Fault::kInvalid, "{} is a cluster; give the witness another name", entry.name);
    }
    WriteWitnessFolder(folder_, entry, own);
    TrustWitness(own, entry.name, folder_);
    if (other) TrustWitness(*other, entry.name, folder_);
    fmt::print(
        "Copy {0} to the witness's machine, and run `harbor witness --dir` with it there.\n"
        "Every node of {1} and {2} needs peers/{3}.crt from its cluster's TLS folder.\n",
        folder_, own.name(), heir, entry.name);
    if (other) return;
    fmt::print(
        "To put it in that of {}, run there:\n  harbor certs trust -c FILE {} {} "
        "--witness\n",
        heir, entry.name, WitnessTlsFiles(folder_).authority.string());
  }

  std::string folder_;
  std::string peer_path_;
  std::string max_loss_;
};

class Add : public RecordingVerb {
 public:
  void Declare(CLI::App& app) override {
    DeclareShared(app, /*is_new=*/true);
    app.add_option("--name", change_.name = "witness", "Its name among the trusted peers")
        ->capture_default_str();
  }

  int Run() override {
    change_.name = ParseName(change_.name);
    change_.address = ParseAddress(change_.address);
    Admin admin(path_);
    admin.Run(admin.Refresh());
    const Added<WitnessEntry>& known = admin.view().settings.witness;
    if (known && (known->name != change_.name || known->address != change_.address)) {
      Fail(Fault::kRefused, "{} has a witness at {}; change it with `harbor witness set`",
           admin.config().name(), known->address);
    }
    return Record(admin);
  }
};

class Set : public RecordingVerb {
 public:
  void Declare(CLI::App& app) override { DeclareShared(app, /*is_new=*/false); }

  int Run() override {
    Admin admin(path_);
    admin.Run(admin.Refresh());
    if (!admin.view().settings.witness) {
      Fail(Fault::kNotFound, "{} has no witness", admin.config().name());
    }
    return Record(admin);
  }
};

class Remove : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_flag("--force", force_,
                 "Serve again without the witness and the heir. Only if no standby has been "
                 "promoted, or will be");
  }

  int Run() override {
    Admin admin(path_);
    const bool broke_pact = admin.Run(RemoveWitness(admin.site(), force_));
    fmt::print("{} has no witness, and serves without a lease.\n", admin.config().name());
    if (broke_pact) {
      fmt::print(
          "Neither the witness nor the heir knows that until this site reaches one of them. If the "
          "heir is promoted before then, both sites take writes. Stop the witness.\n");
    }
    return kExitSuccess;
  }

 private:
  std::string path_;
  bool force_ = false;
};

const RegisterVerb<WitnessVerb> kWitness(
    {.name = "witness",
     .summary = "Run a witness at a third site, or: witness add | remove | set",
     .example = "harbor witness --dir /etc/harbor/witness"});

const RegisterVerb<Add> kAdd(
    {.name = "witness add",
     .summary = "Let a promotion fence this primary, through a witness at a third site",
     .example = "harbor witness add -c primary.toml --address w.example.com:7400 --dir witness"});

const RegisterVerb<Set> kSet(
    {.name = "witness set",
     .summary =
         "Fail over automatically, or change the heir, or the witness's address or certificate",
     .example = "harbor witness set -c primary.toml --automatic --max-loss 30s\n"
                "harbor witness set -c primary.toml --heir far\n"
                "harbor witness set -c primary.toml --dir witness"});

const RegisterVerb<Remove> kRemove({.name = "witness remove",
                                    .summary = "Go on without a witness",
                                    .example = "harbor witness remove -c primary.toml"});

}  // namespace
}  // namespace harbor
