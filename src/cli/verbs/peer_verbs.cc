#include <nlohmann/json.hpp>

#include "cli/operate/peers.h"
#include "cli/verbs/filtered_trust.h"
#include "cli/verbs/other_cluster.h"
#include "front/config/trust_trial.h"
#include "front/config/units.h"
#include "front/status/words.h"

namespace harbor {
namespace {

constexpr Duration kSeedPollInterval = 300ms;
// A copy whose filter is not the one asked for has an obstacle too, but is still shipped to.
constexpr Duration kLongestObstacle = 10s;

// The options that `peer add` and `peer set` share.
struct PeerOptions {
  void Declare(CLI::App& app) {
    app.add_option("--address", addresses, "A link address of one of its nodes; repeat for more")
        ->type_name("HOST:PORT")
        ->allow_extra_args(false);
    auto* prefix =
        app.add_option("--prefix", prefixes, "Ship only keys with this prefix; repeatable")
            ->allow_extra_args(false);
    app.add_flag("--all-keys", all_keys, "Ship every key")->excludes(prefix);
    app.add_option("--rate", rate,
                   "The most that each server sends, such as 10MiB/s; 0 is no limit");
  }

  void ApplyTo(Peer& peer) const {
    if (!addresses.empty()) peer.addresses.clear();
    for (const std::string& address : addresses) {
      peer.addresses.push_back(ParseAddress(address));
    }
    if (all_keys || !prefixes.empty()) peer.filter.prefixes = prefixes;
    if (!rate.empty()) peer.bytes_per_second = ParseRate(rate);
  }

  std::vector<std::string> addresses;
  std::vector<std::string> prefixes;
  bool all_keys = false;
  std::string rate;
};

class PeerVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("name", name_, "The peer's cluster name")->required();
  }

 protected:
  std::string path_;
  std::string name_;
};

// Follows the peer until it has all that each log held when it was added, by a seed or by entries.
Task<> WaitForFirstCopy(Admin& admin, std::string name) {
  Progress progress("seeding " + name);
  uint64_t sent_before = 0;
  Instant moved_at = Now();
  while (true) {
    std::set<LogId> mirrored;
    uint64_t sent = 0;
    std::string problem;
    const auto logs_held = co_await AfterRecording(WordsOfAdding(name), admin.site().HeldLogs());
    if (!Awaits(admin.view().settings, name)) {
      Fail(Fault::kUnavailable, "{} was paused or removed before its first copy was whole", name);
    }
    for (const LogStatus& log : logs_held) {
      const auto peer = log.peers.find(name);
      if (peer == log.peers.end()) continue;
      const bool may_be_stuck = !peer->second.watermark || Now() > moved_at + kLongestObstacle;
      if (peer->second.watermark && !peer->second.catching_up) {
        mirrored.insert(log.id);
      } else if (may_be_stuck && peer->second.obstacle != Obstacle::kOther) {
        Fail(Fault::kRefused, "{0} is a peer now, but {1}. Run `harbor rejoin --reseed` on {0}",
             name, peer->second.problem);
      }
      if (!peer->second.problem.empty()) problem = "; " + peer->second.problem;
      sent += peer->second.bytes_sent;
    }
    if (std::exchange(sent_before, sent) != sent) moved_at = Now();
    const uint32_t logs = admin.view().log_count();
    if (mirrored.size() == logs) co_return;
    if (admin.view().settings.role.Is<roles::Deposed>()) {
      Fail(Fault::kUnavailable,
           "{} is a peer now, but this cluster was deposed before its first copy was whole", name);
    }
    progress.Show(fmt::format("{} of {} logs, {} sent{}", mirrored.size(), logs,
                              SizeText(static_cast<double>(sent)), problem));
    co_await Sleep(kSeedPollInterval);
  }
}

// A copy keeps the filter that it was made with. The entry's stands in if the peer does not answer.
Task<Filter> FilterOfPeersCopy(Site& site, Peer peer) {
  const LogDescription own{.settings = site.settings()};
  auto sink = co_await Try(ProbeOnce(site.network(), peer, LogId{}, own));
  const bool is_narrower = sink.ok() && peer.filter.Covers(sink->filter);
  co_return is_narrower ? sink->filter : peer.filter;
}

class Add : public PeerVerb {
 public:
  void Declare(CLI::App& app) override {
    PeerVerb::Declare(app);
    options_.Declare(app);
    app.add_option("--peer-config", peer_path_,
                   "Its file, for its addresses and authority (default: NAME.toml beside -c FILE)")
        ->type_name("FILE");
    app.add_flag("--no-wait", no_wait_, "Let the seed go on without this command");
    app.add_flag(
        "--force", force_,
        "Add it even if that deposes its primary, which has not heard of a promotion here");
  }

  int Run() override {
    Peer peer{.name = ParseName(name_)};
    // Bad options are refused before anything changes.
    options_.ApplyTo(peer);
    std::optional<Config> other;
    if (options_.addresses.empty()) {
      const Config own = LoadConfig(path_);
      if (name_ == own.name()) Fail(Fault::kRefused, "a cluster cannot be its own peer");
      other = LoadOtherConfig(own, name_, peer_path_);
      peer = other->AsPeer();
    }
    Admin admin(path_);
    admin.Run(admin.Refresh());
    // What was set for a known peer stays, unless an option changes it.
    if (const Peer* known = admin.view().settings.FindPeer(peer.name)) {
      peer.filter = known->filter;
    }
    options_.ApplyTo(peer);
    std::optional<TrustTrial> trust;
    if (other) {
      // News travels as soon as the two trust each other. So the peer is first asked by its own
      // operator.
      Admin there(other->path);
      admin.Run(CheckPeer(admin.site(), there.network(), peer, force_));
      trust.emplace(admin.config(), *other);
      TrustAsFilterAllows(admin.config(), admin.view().settings, peer);
    }
    std::string obstacle;
    try {
      obstacle = admin.Run(
          AddPeer(admin.site(), peer, force_, [this](Peer& entry) { options_.ApplyTo(entry); }));
    } catch (const Error& error) {
      if (trust && error.fault() == Fault::kRefused) trust->Withdraw();
      throw;
    }
    if (trust) trust->Confirm();
    if (const Peer* stored = admin.view().settings.FindPeer(peer.name)) peer = *stored;
    Peer copy = peer;
    if (!options_.all_keys) copy.filter = admin.Run(FilterOfPeersCopy(admin.site(), peer));
    TrustAsFilterAllows(admin.config(), admin.view().settings, copy);
    if (!obstacle.empty()) {
      Fail(Fault::kRefused,
           "{0} is a peer now, and the log is kept for it, but nothing can be shipped: {1}. Run "
           "`harbor rejoin` on {0}, with --reseed if it asks for that",
           name_, obstacle);
    }
    const auto* founding = admin.view().settings.role.As<roles::Founding>();
    if (founding != nullptr && founding->awaited != std::vector{name_}) {
      fmt::print("{} is a peer now, but this cluster still awaits others; see `harbor status`.\n",
                 name_);
      return kExitSuccess;
    }
    if (peer.paused) {
      fmt::print("Shipping to {} stays paused until `harbor peer resume`.\n", name_);
      return kExitSuccess;
    }
    if (!no_wait_) admin.Run(WaitForFirstCopy(admin, name_));
    if (admin.Run(AwaitFollowing(admin.site(), peer))) {
      fmt::print("{} ships to {}.\n", admin.config().name(), name_);
    } else {
      fmt::print("{} is a peer now, but has yet to follow; see `harbor status`.\n", name_);
    }
    return kExitSuccess;
  }

 private:
  PeerOptions options_;
  std::string peer_path_;
  bool no_wait_ = false;
  bool force_ = false;
};

class Remove : public PeerVerb {
 public:
  int Run() override {
    Admin admin(path_);
    admin.Run(RemovePeer(admin.site(), name_));
    fmt::print("{} no longer ships to {}, nor keeps log for it.\n", admin.config().name(), name_);
    return kExitSuccess;
  }
};

template <bool kPaused>
class SetPaused : public PeerVerb {
 public:
  int Run() override {
    Admin admin(path_);
    admin.Run(SetPeerPaused(admin.site(), name_, kPaused));
    fmt::print("Shipping to {} {}.\n", name_, kPaused ? "is paused; its log is kept" : "goes on");
    if (kPaused) fmt::print("Until it has caught up again, it may lack confirmed replies.\n");
    return kExitSuccess;
  }
};

class Set : public PeerVerb {
 public:
  void Declare(CLI::App& app) override {
    PeerVerb::Declare(app);
    options_.Declare(app);
  }

  int Run() override {
    Admin admin(path_);
    bool filter_changed = false;
    admin.Run(ChangePeer(admin.site(), name_, [&](Peer& peer) {
      const Filter before = peer.filter;
      options_.ApplyTo(peer);
      filter_changed |= peer.filter != before;
    }));
    fmt::print("Changed peer {}.\n", name_);
    if (const Peer* peer = admin.view().settings.FindPeer(name_)) {
      RestoreTrustIfWhole(admin.config(), admin.view().settings, *peer);
    }
    if (filter_changed && !admin.view().settings.TakesWrites()) {
      fmt::print(
          "Its copy is still shipped with the filter that it was made with. To apply this one, "
          "empty its nodes and etcd, and start it again.\n");
    } else if (filter_changed) {
      fmt::print(
          "Its copy is still shipped with the filter that it was made with. To apply this one:\n"
          "  harbor rejoin -c {}.toml --from {} --export FILE --reseed\n",
          name_, admin.config().name());
    }
    return kExitSuccess;
  }

 private:
  PeerOptions options_;
};

class List : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
  }

  int Run() override {
    Admin admin(path_);
    admin.Run(admin.Refresh());
    auto report = nlohmann::ordered_json::array();
    for (const Peer& peer : admin.view().settings.peers) {
      report.push_back({{"name", peer.name},
                        {"paused", peer.paused},
                        {"prefixes", peer.filter.prefixes},
                        {"bytes_per_second", peer.bytes_per_second},
                        {"addresses", peer.addresses}});
      if (json_) continue;
      const bool limited = peer.bytes_per_second != 0;
      fmt::print(
          "{}  {}  keys: {}  rate: {}  at {}\n", peer.name, peer.paused ? "paused" : "active",
          peer.filter.prefixes.empty() ? "all" : Text(report.back()["prefixes"]),
          limited ? SizeText(peer.bytes_per_second) + "/s" : "unlimited", ListText(peer.addresses));
    }
    if (json_) fmt::print("{}\n", Text(report));
    if (!json_ && report.empty()) fmt::print("{} has no peers.\n", admin.config().name());
    return kExitSuccess;
  }

 private:
  // A prefix may be any bytes.
  static std::string Text(const nlohmann::ordered_json& value) {
    return value.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
  }

  std::string path_;
  bool json_ = false;
};

const RegisterVerb<Add> kAdd(
    {.name = "peer add",
     .summary = "Start shipping to another cluster, and seed it if it is empty",
     .example = "harbor peer add -c demo/primary.toml audit --prefix pay: --rate 10MiB/s"});
const RegisterVerb<Remove> kRemove({.name = "peer remove",
                                    .summary = "Stop shipping to a peer, and let go of its log",
                                    .example = "harbor peer remove -c demo/primary.toml audit"});
const RegisterVerb<SetPaused<true>> kPause(
    {.name = "peer pause",
     .summary = "Stop shipping to a peer, but keep its log",
     .example = "harbor peer pause -c demo/primary.toml dr"});
const RegisterVerb<SetPaused<false>> kResume(
    {.name = "peer resume",
     .summary = "Go on shipping to a paused peer",
     .example = "harbor peer resume -c demo/primary.toml dr"});
const RegisterVerb<Set> kSet({.name = "peer set",
                              .summary = "Change a peer's rate limit, filter or addresses",
                              .example = "harbor peer set -c demo/primary.toml dr --rate 5MiB/s"});
const RegisterVerb<List> kList({.name = "peer list",
                                .summary = "List the clusters that this one ships to",
                                .example = "harbor peer list -c demo/primary.toml"});

}  // namespace
}  // namespace harbor
