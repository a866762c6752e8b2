// The verbs that act on a folder made by `harbor up`.

#include <thread>

#include "cli/local/local_pair.h"
#include "cli/local/witness_links.h"
#include "cli/verbs/verb.h"

namespace harbor {
namespace {

void AddFolderOption(CLI::App& app, std::string& folder) {
  app.add_option("--dir", folder, "The folder given to 'harbor up'")->required();
}

class Down : public Verb {
 public:
  void Declare(CLI::App& app) override { AddFolderOption(app, folder_); }

  // All that was acknowledged is synced, and no node is left to hand logs to, so this just kills.
  int Run() override {
    fmt::print("Stopped {} processes. The data stays in {}.\n", LocalPair::KillAll(folder_),
               folder_);
    return kExitSuccess;
  }

 private:
  std::string folder_;
};

class Start : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddFolderOption(app, folder_);
    app.add_option("names", names_, "Names from processes.json")->required();
  }

  int Run() override {
    LocalPair pair(folder_);
    pair.Start(names_);
    // Long enough to report a process that refuses to run. One that waits for etcd is no failure.
    const auto deadline = std::chrono::steady_clock::now() + kPatience;
    for (const std::string& name : names_) {
      const LocalPair::Process& process = pair.Find(name);
      while (process.started_here && !pair.IsServing(process) &&
             std::chrono::steady_clock::now() < deadline) {
        pair.RequireRunning(process);
        std::this_thread::sleep_for(10ms);
      }
      fmt::print("{} {}, pid {}\n", name, process.started_here ? "started" : "was running",
                 process.id.pid);
    }
    return kExitSuccess;
  }

 private:
  static constexpr Duration kPatience = 5s;

  std::string folder_;
  std::vector<std::string> names_;
};

class Link : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddFolderOption(app, folder_);
    CLI::App& actions = *app.add_option_group("Actions")->require_option();
    auto* cut = actions.add_flag("--cut", cut_, "Let nothing through, and tell nobody");
    app.add_option("--node", cut_node_, "Cut only the other site's connections to this node")
        ->needs(cut);
    app.add_option("--toward", cut_toward_, "Cut only what travels to this site")
        ->check(CLI::IsMember({"dr", "primary"}))
        ->needs(cut);
    actions.add_flag("--heal", heal_, "End a cut")->excludes("--cut");
    actions.add_option("--isolate", isolated_, "Cut one site off from both others")
        ->check(CLI::IsMember({"primary", "dr", "witness"}))
        ->excludes("--cut", "--heal");
    actions.add_option("--mbit", mbit_, "One cap over all connections, each way; 0 is none")
        ->check(InRange(0.0, 1e6));
    actions.add_option("--rtt-ms", round_trip_ms_, "The round trip")->check(InRange(0, 10'000));
    auto* slow =
        actions.add_option("--slow", slow_node_, "Slow the path to this node; one for each site");
    app.add_option("--slow-ms", slow_ms_, "What that adds to its round trip; 0 mends it")
        ->capture_default_str()
        ->check(InRange(0, 10'000))
        ->needs(slow);
    actions.add_flag("--stats", stats_,
                     "Print the bytes carried each way and the round trip, as JSON");
    actions.add_flag("--serve", serve_, "Be the link; 'harbor up' runs this");
    app.add_flag("--json")->description("Accepted for --stats, which is always JSON");
  }

  int Run() override {
    const LocalPair pair(folder_);
    const std::shared_ptr<LinkState> link = pair.Link();
    if (cut_ || heal_ || !isolated_.empty()) CutOrHeal(pair, *link);
    if (mbit_) link->SetMbit(*mbit_);
    if (round_trip_ms_) link->round_trip_us = *round_trip_ms_ * 1000;
    if (!slow_node_.empty()) SlowPath(pair, *link);

    if (serve_) Serve(pair, *link);
    if (stats_) {
      fmt::print("{{\"bytes_to_dr\": {}, \"bytes_to_primary\": {}, \"rtt_ms\": {}}}\n",
                 link->bytes_delivered[LinkState::kToDr].load(),
                 link->bytes_delivered[LinkState::kToPrimary].load(), link->round_trip_us / 1000);
    } else {
      fmt::print("{}\n", link->Describe());
    }
    // No failure, since the conditions are stored, and hold once it runs.
    if (pair.Find("link").id.state() != ProcessId::State::kRunning) {
      fmt::print(stderr, "warning: the link is not running; run 'harbor start --dir {} link'\n",
                 folder_);
    }
    return kExitSuccess;
  }

 private:
  static const LocalPair::Process& FindNode(const LocalPair& pair, const std::string& name) {
    const LocalPair::Process& process = pair.Find(name);
    if (process.kind != LocalPair::Kind::kNode) Fail(Fault::kInvalid, "{} is no node", name);
    return process;
  }

  // Each cut replaces the last.
  void CutOrHeal(const LocalPair& pair, LinkState& link) const {
    if (isolated_ == "witness" && !pair.HasWitness())
      Fail(Fault::kInvalid, "{} has no witness", folder_);
    const bool is_partial = !cut_node_.empty() || !cut_toward_.empty();
    link.cut_node_port =
        cut_node_.empty() ? 0 : FindNode(pair, cut_node_).cluster->Node(cut_node_).port;
    link.cut_directions[LinkState::kToDr] = is_partial && cut_toward_ != "primary" ? 1 : 0;
    link.cut_directions[LinkState::kToPrimary] = is_partial && cut_toward_ != "dr" ? 1 : 0;
    link.cut = (cut_ && !is_partial) || isolated_ == "primary" || isolated_ == "dr" ? 1 : 0;
    if (!pair.HasWitness()) return;
    for (const char* site : {"primary", "dr"}) {
      pair.LinkToWitness(site)->cut = isolated_ == site || isolated_ == "witness" ? 1 : 0;
    }
  }

  void SlowPath(const LocalPair& pair, LinkState& link) const {
    const LocalPair::Process& process = FindNode(pair, slow_node_);
    const bool in_dr = process.cluster == &pair.configs().dr;
    LinkState::SlowPath& path = link.slow_paths[in_dr ? LinkState::kToDr : LinkState::kToPrimary];
    path.node_port = process.cluster->Node(slow_node_).port;
    path.extra_round_trip_us = slow_ms_ * 1000;
  }

  static void Serve(const LocalPair& pair, LinkState& link) {
    boost::asio::io_context io(1);
    LinkShaper shaper(io, link);
    for (const LinkShaper::Route& route : pair.LinkRoutes()) {
      shaper.Relay(route);
    }
    if (pair.HasWitness()) std::thread(ServeWitnessLinks, std::cref(pair)).detach();
    io.run();
  }

  std::string folder_;
  bool cut_ = false;
  bool heal_ = false;
  bool stats_ = false;
  bool serve_ = false;
  std::string cut_node_;
  std::string cut_toward_;
  std::string isolated_;
  std::string slow_node_;
  uint64_t slow_ms_ = 200;
  std::optional<double> mbit_;
  std::optional<uint64_t> round_trip_ms_;
};

const RegisterVerb<Down> kDown({.name = "down",
                                .summary = "Stop the processes of 'harbor up', keeping the data",
                                .example = "harbor down --dir demo"});

const RegisterVerb<Start> kStart(
    {.name = "start",
     .summary = "Start processes of 'harbor up' again, on whatever their folders hold",
     .example = "harbor start --dir demo dr-3 dr-4"});

const RegisterVerb<Link> kLink(
    {.name = "link",
     .summary = "Cut, heal, cap or measure the link of 'harbor up'",
     .example = "harbor link --dir demo --cut\nharbor link --dir demo --heal --mbit 100"});

}  // namespace
}  // namespace harbor
