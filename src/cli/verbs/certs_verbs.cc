#include "cli/verbs/verb.h"
#include "front/config/tls_folder.h"
#include "front/config/units.h"

namespace harbor {
namespace {

class CertsIssue : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("names", names_, "Nodes or etcd members; by default all, and the operators");
    app.add_option("--operator", operator_, "Issue one that names this operator in the audit trail")
        ->type_name("NAME");
    app.add_option("--days", days_, "How long they are valid")
        ->check(InRange(1, 3650))
        ->capture_default_str();
  }

  int Run() override {
    const Config config = LoadConfig(path_);
    if (operator_) IssueOperatorCertificate(config, *operator_, days_);
    if (names_.empty() && !operator_) IssueAllCertificates(config, days_);
    for (const std::string& name : names_) {
      IssueMemberCertificate(config, name, days_);
    }
    fmt::print("Wrote new keys and certificates in {}. Processes use them once copied in place.\n",
               config.tls_dir.string());
    if (operator_) {
      fmt::print("The command uses operators/{0}.crt and its key if HARBOR_OPERATOR={0} is set.\n",
                 *operator_);
    }
    return kExitSuccess;
  }

 private:
  std::string path_;
  std::vector<std::string> names_;
  std::optional<std::string> operator_;
  int days_ = kCertificateDays;
};

class CertsTrust : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("peer", peer_, "The peer cluster's name")->required();
    app.add_option("authority", authority_, "The peer's ca.crt")->required()->type_name("FILE");
    auto* receive_only =
        app.add_flag("--receive-only", receive_only_,
                     "It may be shipped to, but may neither ship to this cluster nor depose it");
    auto* may_lead =
        app.add_flag("--may-lead", may_lead_, "It may do both, even if it gets only some keys")
            ->excludes(receive_only);
    app.add_flag("--witness", witness_, "It is a witness, and no cluster")
        ->excludes(receive_only, may_lead);
  }

  int Run() override {
    const Config config = LoadConfig(path_);
    TrustPeer(config, ParseName(peer_), authority_);
    if (receive_only_) SetRight(config, peer_, PeerRight::kReceive);
    if (may_lead_) SetRight(config, peer_, PeerRight::kLead);
    if (witness_) {
      SetRight(config, peer_, PeerRight::kWitness);
      fmt::print("{} trusts {} as a witness.\n", config.name(), peer_);
      return kExitSuccess;
    }
    fmt::print("{0} trusts {1} {2}. {1} must trust {0} too.\n", config.name(), peer_,
               OnlyReceives(*RightOf(config, peer_)) ? "only to receive" : "for shipping");
    return kExitSuccess;
  }

 private:
  std::string path_;
  std::string peer_;
  std::string authority_;
  bool receive_only_ = false;
  bool may_lead_ = false;
  bool witness_ = false;
};

class CertsExport : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("--host", host_, "The machine, as the file names it")->required();
    app.add_option("--to", folder_, "Becomes that machine's /etc/harbor")->required();
  }

  int Run() override {
    ExportForHost(LoadConfig(path_), host_, folder_);
    fmt::print("Wrote the files of {} to {}.\n", host_, folder_);
    return kExitSuccess;
  }

 private:
  std::string path_;
  std::string host_;
  std::string folder_;
};

const RegisterVerb<CertsIssue> kIssue(
    {.name = "certs issue",
     .summary = "Replace keys and certificates, with no restart",
     .example = "harbor certs issue -c dr.toml\nharbor certs issue -c dr.toml dr-3 --days 90"});

const RegisterVerb<CertsTrust> kTrust(
    {.name = "certs trust",
     .summary = "Let another cluster's certificates ship to and from this one",
     .example = "harbor certs trust -c dr.toml primary primary-tls/ca.crt"});

const RegisterVerb<CertsExport> kExport(
    {.name = "certs export",
     .summary = "Gather what one machine needs: the file, and its own keys only",
     .example = "harbor certs export -c dr.toml --host dr7 --to stage/dr7"});

}  // namespace
}  // namespace harbor
