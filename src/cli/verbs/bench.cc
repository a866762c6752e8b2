#include <cstdlib>
#include <fstream>

#include "cli/load/report.h"
#include "cli/verbs/load_support.h"
#include "cli/verbs/setup.h"

namespace harbor {
namespace {

using load::LagProbe;
using load::Workload;

const std::map<std::string, Workload> kWorkloads = {{"payments", Workload::kPayments},
                                                    {"counters", Workload::kCounters},
                                                    {"setnx", Workload::kSetNx},
                                                    {"transactions", Workload::kTransactions},
                                                    {"hashes", Workload::kHashes},
                                                    {"blobs", Workload::kBlobs},
                                                    {"payment-txns", Workload::kPaymentTxns},
                                                    {"simple-txns", Workload::kSimpleTxns},
                                                    {"accounts", Workload::kAccounts},
                                                    {"expiring-hashes", Workload::kExpiringHashes}};

const std::map<std::string, LagProbe> kProbes = {
    {"auto", LagProbe::kAuto},           {"none", LagProbe::kNone},
    {"watermark", LagProbe::kWatermark}, {"harbor-wait", LagProbe::kHarborWait},
    {"wait", LagProbe::kWait},           {"waitaof", LagProbe::kWaitAof}};

// An option that takes a number of `unit`s.
CLI::Option* AddTime(CLI::App& app, const std::string& name, Duration& time, Duration unit,
                     const std::string& help) {
  const auto store = [&time, unit](double number) {
    time = Duration(int64_t(number * unit.count()));
  };
  return app.add_option_function<double>(name, store, help)
      ->default_str(fmt::format("{:g}", double(time.count()) / unit.count()));
}

class Bench : public Verb {
 public:
  void Declare(CLI::App& app) override {
    app.option_defaults()->always_capture_default();
    DeclareServer(app);
    DeclareLoad(app);
    DeclarePayments(app);
    DeclareLag(app);
    DeclareRecords(app);
    app.option_defaults()->group("Options");
    AddJsonFlag(app, json_);
  }

  int Run() override {
    if (!report_.empty()) return Print(load::LoadRecords(report_));
    if (options_.share.index >= options_.share.count) {
      Fail(Fault::kInvalid, "--client counts from 0, and must be below --clients");
    }
    return check_.empty() ? Offer() : Check();
  }

 private:
  void DeclareServer(CLI::App& app) {
    app.option_defaults()->group("Server");
    auto* config = app.add_option("-c,--config", config_, "A Harbor cluster's TOML file");
    app.add_option("--server", servers_, "Any Redis-protocol server or cluster, as HOST:PORT")
        ->delimiter(',')
        ->default_str("")
        ->excludes(config);
    app.add_option("--tls-ca", authority_, "Use TLS, and trust the authority in this PEM file");
    app.add_option("--user", user_, "The user for AUTH");
    app.add_option("--password-file", password_file_, "Its first line; else $HARBOR_PASSWORD");
    AddTime(app, "--timeout-seconds", options_.timeout, 1s, "Give a silent server up after this")
        ->check(InRange<double>(0.1, 3600));
  }

  void DeclareLoad(CLI::App& app) {
    app.option_defaults()->group("Load");
    load::Plan& plan = options_.plan;
    app.add_option("--rate", options_.rate, "Requests a second, over all clients; 0 is unpaced")
        ->check(InRange<double>(0, 1e9));
    seconds_ = AddTime(app, "--seconds", options_.length, 1s, "How long to offer load")
                   ->check(InRange<double>(0.01, 1e6));
    app.add_option("--requests", options_.requests, "End the load after this many")
        ->default_str("")
        ->check(InRange<double>(1, 1e15));
    app.add_option("--workload", workload_, "What to write")->check(CLI::IsMember(kWorkloads));
    auto* read =
        app.add_option("--read", read_, "Write nothing; read keys at random from these records")
            ->default_str("");
    app.add_option("--read-percent", options_.read_percent,
                   "Add so many reads for each hundred writes, of keys that this run wrote")
        ->check(InRange<double>(0, 1e6))
        ->excludes(read);
    app.add_option("--value-bytes", plan.value_bytes, "The size of an incompressible blob")
        ->check(InRange(size_t{8}, kMaxValueBytes));
    app.add_option("--hot-percent", plan.hot_percent, "Writes that go to hot keys, not new ones")
        ->check(InRange(0, 100));
    app.add_option("--hot-keys", plan.hot_keys, "How many keys those spread over, by Zipf's law")
        ->check(InRange(1, 1'000'000'000));
    app.add_option("--skew", options_.skew, "Log 0 gets this many times another log's paced rate")
        ->check(InRange<double>(0.001, 1e6));
    app.add_option("--seed", seed_, "Fixes all keys and values; by default they are fresh");
    app.add_option("--connections", plan.connections, "Connections for each log")
        ->check(InRange(1, 1024));
    app.add_flag("--by-node", options_.by_node,
                 "Let a node's logs share those connections, as cluster clients do");
    app.add_option("--pipeline", options_.pipeline,
                   "Requests in flight on each; 0 is 20,000 if paced, else 1,000 a log")
        ->check(InRange(0, 10'000'000));
    app.add_option("--threads", options_.threads, "0 picks by the rate")->check(InRange(0, 1024));
    AddTime(app, "--burst-ms", options_.burst, 1ms, "Requests fall due together, this often")
        ->check(InRange<double>(0.02, 100));
  }

  void DeclarePayments(CLI::App& app) {
    app.option_defaults()->group("Payment transactions");
    load::Plan& plan = options_.plan;
    app.add_option("--txn-percent", plan.txn_percent,
                   "Make this share of the default workload payment-txns")
        ->check(InRange(0, 100));
    auto* accounts = app.add_option("--accounts", plan.accounts,
                                    "How many to open, or to pay from; 0 pays from new ones")
                         ->check(InRange<double>(0, 1e13));
    app.add_option("--first-account", plan.first_account,
                   "Skip those that earlier runs have paid from")
        ->check(InRange<double>(0, 1e13))
        ->needs(accounts);
    app.add_option("--profile-bytes", plan.profile_bytes,
                   "Open each account with this many incompressible bytes")
        ->check(InRange(0, 65'536))
        ->needs(accounts);
    app.add_option("--ttl-seconds", plan.ttl_seconds, "Of idempotency keys and expiring hashes")
        ->check(InRange(1, 1'000'000'000));
  }

  void DeclareLag(CLI::App& app) {
    app.option_defaults()->group("Lag");
    app.add_option("--lag", probe_, "How to learn what the peer holds; auto is for Harbor only")
        ->check(CLI::IsMember(kProbes));
    app.add_option("--peer", peer_, "Harbor's peer; by default the file's first, or dr");
    auto* exposure = app.add_option("--exposure", standby_config_,
                                    "Ask the standby with this TOML file when it held each write");
    app.add_option("--exposure-password-file", standby_password_file_,
                   "The user's password there, if it differs")
        ->needs(exposure);
    AddTime(app, "--probe-ms", options_.probe.interval, 1ms, "The longest time between probes")
        ->check(InRange<double>(1, 1000));
    AddTime(app, "--drain-seconds", options_.drain, 1s,
            "How long to wait after the load for replies and watermarks")
        ->check(InRange<double>(0, 1e6));
  }

  void DeclareRecords(CLI::App& app) {
    app.option_defaults()->group("Records");
    auto* record = app.add_option("--record", record_, "Save the run to this file");
    auto* check =
        app.add_option("--check", check_, "Read back every covered write of these records")
            ->default_str("")
            ->excludes(record);
    app.add_flag("--acknowledged", all_acknowledged_, "Demand every acknowledged write instead")
        ->needs(check);
    app.add_option("--report", report_, "Merge and report these records; contacts no server")
        ->default_str("")
        ->excludes(check, record);
    app.add_option("--from", window_.from, "Leave earlier seconds out of the rate and percentiles");
    app.add_option("--to", window_.to, "Leave this second and later ones out");
    app.add_flag("--series", series_,
                 "Add each second, and each 10 ms of the worst lag, to --json");

    app.option_defaults()->group("Many machines");
    app.add_option("--clients", options_.share.count, "How many clients divide the logs")
        ->check(InRange(1, 1'000'000));
    app.add_option("--client", options_.share.index, "Which of them this is, from 0");
    app.add_option("--start-at", start_at_, "Their common start, in seconds since 1970")
        ->check(InRange<double>(0, 1e11));
  }

  load::Router Connect() {
    if (!config_.empty()) {
      const Config config = LoadConfig(config_);
      servers_ = ClientAddresses(config);
      if (authority_.empty()) authority_ = ClientAuthority(config);
      const auto& peers = config.core.initial.peers;
      if (peer_.empty() && !peers.empty()) peer_ = peers.front().name;
    }
    if (servers_.empty())
      Fail(Fault::kInvalid, "name a server, with -c FILE or --server HOST:PORT");
    return load::Router(servers_, CredentialsOf(authority_, password_file_));
  }

  load::Credentials CredentialsOf(const std::string& authority,
                                  const std::string& password_file) const {
    return {.tls = authority.empty() ? nullptr : load::TrustAuthority(authority),
            .user = user_,
            .password = ClientPassword(password_file)};
  }

  load::Standby FindStandby() const {
    const Config config = LoadConfig(standby_config_);
    return {
        ClientAddresses(config),
        CredentialsOf(ClientAuthority(config), standby_password_file_.value_or(password_file_))};
  }

  void ChooseWorkload() {
    load::Plan& plan = options_.plan;
    plan.workload = kWorkloads.at(workload_);
    if (plan.txn_percent > 0 && plan.workload != Workload::kPayments) {
      Fail(Fault::kInvalid, "--txn-percent is for the default workload only");
    }
    if (plan.accounts > 0 && !plan.HasAccounts()) {
      Fail(Fault::kInvalid, "the workload {} uses no accounts", workload_);
    }
    const bool opens = plan.workload == Workload::kAccounts;
    if (opens && plan.accounts == 0) Fail(Fault::kInvalid, "say how many to open, with --accounts");
    // A load with an end of its own takes as long as it needs.
    if ((opens || options_.requests != UINT64_MAX) && seconds_->empty())
      options_.length = 24h * 365;
    if (options_.read_percent == 0) return;
    if (opens) Fail(Fault::kInvalid, "--read-percent is not for the workload accounts");
    if (plan.KeysExpire() && plan.ttl_seconds * 1s <= options_.length + options_.drain) {
      Fail(Fault::kInvalid,
           "--read-percent needs keys that outlast the run; raise --ttl-seconds or give --seconds");
    }
  }

  int Offer() {
    ChooseWorkload();
    if (options_.share.count > 1 && !start_at_) Fail(Fault::kInvalid, "--clients needs --start-at");
    if (!record_.empty() && !std::ofstream(record_, std::ios::app)) {
      Fail(Fault::kInvalid, "cannot write {}: {}", record_, std::strerror(errno));
    }
    if (!read_.empty()) options_.reads = load::LoadRecords(read_);
    if (!standby_config_.empty()) options_.standby = FindStandby();
    load::Router router = Connect();
    if (start_at_) options_.start_at = load::FromSeconds(*start_at_);
    // Clients that start together must agree on the seed.
    options_.plan.seed = seed_.value_or(start_at_ ? *options_.start_at / 1ms : FreshSeed());
    options_.probe.kind = kProbes.at(probe_);
    if (!peer_.empty()) options_.probe.peer = peer_;

    load::Record record;
    RunInterruptibly("bench", "acknowledged", control_,
                     [&] { record = load::RunBench(router, options_, control_); });
    if (!record_.empty()) load::SaveRecord(record, record_);
    return Print(record);
  }

  int Print(const load::Record& record) const {
    const load::Json summary = load::Summarize(record, window_, series_);
    fmt::print("{}", json_ ? load::Dump(summary) : load::DescribeRun(summary));
    return summary["wrong"] == 0 && summary["acknowledged"] != 0 ? kExitSuccess : kExitFailure;
  }

  int Check() {
    const load::Record record = load::LoadRecords(check_);
    if (record.lanes.size() < record.plan.lanes) {
      fmt::print(stderr, "The records hold {} of the run's {} lanes.\n", record.lanes.size(),
                 record.plan.lanes);
    }
    load::Router router = Connect();
    const load::ReadBackOptions options = {.all_acknowledged = all_acknowledged_,
                                           .patience = 3 * options_.timeout,
                                           .threads = options_.threads,
                                           .share = options_.share};
    load::ReadBackResult result;
    RunInterruptibly("check", "keys read", control_,
                     [&] { result = load::ReadBack(router, record, options, control_); });
    const load::Json summary = load::Summarize(result);
    fmt::print("{}", json_ ? load::Dump(summary) : load::DescribeReadBack(summary));
    return result.ok() ? kExitSuccess : kExitFailure;
  }

  load::BenchOptions options_{.rate = 20'000};
  CLI::Option* seconds_ = nullptr;
  load::Control control_;
  load::Window window_;
  std::string config_, authority_, user_, password_file_, peer_, record_, standby_config_;
  std::optional<std::string> standby_password_file_;
  std::string workload_ = "payments";
  std::string probe_ = "auto";
  std::vector<std::string> servers_, read_, check_, report_;
  std::optional<uint64_t> seed_;
  std::optional<double> start_at_;
  bool all_acknowledged_ = false;
  bool series_ = false;
  bool json_ = false;
};

const RegisterVerb<Bench> kBench(
    {.name = "bench",
     .summary = "Offer open-loop load, check every answer, and measure lag",
     .example = "harbor bench -c demo/primary.toml --rate 50000 --seconds 20 --record run.rec\n"
                "harbor bench -c demo/dr.toml --check run.rec\n"
                "harbor bench --server 127.0.0.1:6379 --rate 0 --lag waitaof"});

}  // namespace
}  // namespace harbor
