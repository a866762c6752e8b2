#include <nlohmann/json.hpp>
#include <ranges>

#include "cli/operate/recover.h"
#include "cli/operate/stall.h"
#include "cli/verbs/admin.h"
#include "cli/verbs/verb.h"
#include "front/config/key_files.h"
#include "node/messages/keyring_messages.h"

namespace harbor {
namespace {

constexpr Duration kServePatience = 2min;

// Recovery fences the logs that still serve before it reads a directory, and so finds a key
// missing. Asking also has each node read its ring again, as it must after `keys unretire`.
Task<> RequireKeysOfNodes(Site& site, const std::vector<Member>& nodes) {
  for (auto& held : co_await site.CallEach(nodes, ReloadKeys{}, ClusterId{})) {
    if (held.ok()) site.keys().ring().Require(held->in_use);
  }
}

class RecoverVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
    app.add_flag("--force", force_, "Also replace contents that look right, as from an old backup");
  }

  int Run() override {
    Admin admin(path_);
    admin.site().SetKeys(StripeKeys(OpenKeyring(admin.config())));
    const auto [recovery, stall] = admin.Run(Work(admin));
    if (json_) {
      std::vector<LogId> lost;
      std::ranges::copy(std::views::keys(stall.lost), std::back_inserter(lost));
      const nlohmann::json report{{"needed", recovery.needed},
                                  {"generation", recovery.generation},
                                  {"logs_found", recovery.logs_found},
                                  {"nodes_missing", recovery.nodes_missing},
                                  {"logs_waiting", stall.logs},
                                  {"nodes_awaited", stall.nodes},
                                  {"logs_lost", lost},
                                  {"logs_seeding", stall.seeding}};
      fmt::print("{}\n", report.dump());
    } else if (!recovery.needed) {
      fmt::print("etcd already matches the nodes. Nothing was changed.\n");
    } else {
      fmt::print("Rebuilt etcd from the blocks of {} logs.\n", recovery.logs_found);
    }
    if (!stall.logs.empty()) {
      Fail(Fault::kUnavailable,
           "{} of the logs cannot tell where they end without {}; start those nodes, or 'harbor "
           "nodes evict --accept-loss' the ones whose disks are gone for good, and run this again",
           stall.logs.size(), fmt::join(stall.nodes, " "));
    }
    for (const auto& [log, problem] : stall.lost) {
      fmt::print(stderr, "Log {}: {}\n", Raw(log), problem);
    }
    if (!stall.lost.empty()) {
      Fail(Fault::kUnavailable, "{} of the logs stay closed for lost data", stall.lost.size());
    }
    if (!stall.shortage.empty())
      Fail(Fault::kUnavailable, "the logs cannot write: {}", stall.shortage);
    if (!stall.seeding.empty()) {
      Fail(Fault::kUnavailable, "{} of the logs serve nothing until their seed has finished",
           stall.seeding.size());
    }
    if (!json_) fmt::print("All logs are served.\n");
    if (!json_ && !recovery.nodes_missing.empty()) {
      fmt::print("Start the missing nodes, or evict those whose disks are gone for good: {}\n",
                 fmt::join(recovery.nodes_missing, " "));
    }
    return kExitSuccess;
  }

 private:
  Task<std::pair<Recovery, Stall>> Work(Admin& admin) const {
    std::vector<Member> nodes;
    for (const NodeConfig& node : admin.config().nodes) {
      nodes.push_back(node.AsMember());
    }
    co_await RequireKeysOfNodes(admin.site(), nodes);
    Progress progress("recover");
    progress.Show("reading directories");
    Recovery recovery =
        co_await Recover(admin.site(), admin.config().core.initial, std::move(nodes), force_);
    progress.Show("waiting for every log");
    // A log that opened before enough nodes had joined opens again, for writes, once they have.
    Stall stall = co_await AwaitLogsUnlessStalled(admin.site(), kServePatience);
    co_return std::pair(std::move(recovery), std::move(stall));
  }

  std::string path_;
  bool json_ = false;
  bool force_ = false;
};

const RegisterVerb<RecoverVerb> kRecover(
    {.name = "recover",
     .summary = "Rebuild etcd's contents from the nodes' blocks",
     .example = "harbor recover -c demo/dr.toml"});

}  // namespace
}  // namespace harbor
