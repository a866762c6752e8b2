#include <set>

#include "cli/operate/duties.h"
#include "cli/verbs/admin.h"
#include "cli/verbs/verb.h"
#include "cluster/members/upkeep/eviction.h"
#include "core/system/posix_disk.h"
#include "front/config/print.h"

namespace harbor {
namespace {

constexpr Duration kPollInterval = 500ms;

Task<Member> FindMember(Admin& admin, std::string name) {
  co_await admin.Refresh();
  const Member* member = admin.view().Find(NodeIdOf(name));
  if (member == nullptr) {
    Fail(Fault::kNotFound, "cluster {} has no node named {}", admin.view().settings.name, name);
  }
  co_return *member;
}

class NodeVerb : public Verb {
 public:
  void Declare(CLI::App& app) override { AddConfigOption(app, path_); }

  int Run() override {
    Admin admin(path_);
    admin.Run(Act(admin));
    return kExitSuccess;
  }

 protected:
  virtual Task<> Act(Admin& admin) = 0;

 private:
  std::string path_;
};

class Drain : public NodeVerb {
 public:
  void Declare(CLI::App& app) override {
    NodeVerb::Declare(app);
    app.add_option("name", name_, "The node")->required();
    app.add_flag("--cancel", cancel_, "Let the node take logs and blocks again");
  }

 private:
  Task<> Act(Admin& admin) override {
    co_await FindMember(admin, name_);
    if (!cancel_) {
      co_await BeginDrain(admin.site(), name_);
    } else {
      co_await CancelDrain(admin.site(), name_);
      fmt::print("{} takes logs and blocks again.\n", name_);
      co_return;
    }
    Progress progress("drain");
    const auto show = [&progress](const std::string& left) { progress.Show(left); };
    if (co_await AwaitDrained(admin.site(), name_, show)) {
      fmt::print("{} is empty. ", name_);
    } else {
      fmt::print("{} cannot delete its files, but the cluster needs nothing on it. ", name_);
    }
    fmt::print("Stop it, and evict it if it is not coming back.\n");
  }

  std::string name_;
  bool cancel_ = false;
};

class Evict : public NodeVerb {
 public:
  void Declare(CLI::App& app) override {
    NodeVerb::Declare(app);
    app.add_option("names", names_, "The nodes")->required();
    app.add_flag("--accept-loss", accepts_loss_,
                 "Evict them even if they may hold the last blocks of acknowledged writes");
  }

 private:
  Task<> Act(Admin& admin) override {
    bool gives_up_disks = false;
    for (const std::string& name : names_) {
      const Member member = co_await AwaitDown(admin, name);
      RequireDown(member);
      gives_up_disks |= member.duty != Duty::kEvicted;
    }
    if (gives_up_disks && !accepts_loss_) co_await RequireDispensable(admin.site(), names_);
    co_await EvictTogether(admin.meta(), names_, co_await NodesWithoutDirectories(admin.site()));
    for (const std::string& name : names_) {
      fmt::print("{} is evicted. Its blocks are being rebuilt on other nodes.\n", name);
    }
    fmt::print("'harbor nodes remove' takes evicted nodes out of the file.\n");
  }

  // A node that has only just died is still listed as up.
  static Task<Member> AwaitDown(Admin& admin, std::string name) {
    Member member = co_await FindMember(admin, name);
    for (int i = 0; member.Alive() && i < 10; ++i) {
      co_await Sleep(kPollInterval);
      member = co_await FindMember(admin, name);
    }
    co_return member;
  }

  std::vector<std::string> names_;
  bool accepts_loss_ = false;
};

class Remove : public NodeVerb {
 public:
  void Declare(CLI::App& app) override {
    NodeVerb::Declare(app);
    app.add_option("names", names_, "The nodes")->required();
  }

 private:
  Task<> Act(Admin& admin) override {
    const Config& config = admin.config();
    const std::set<std::string> names(names_.begin(), names_.end());
    for (const std::string& name : names) {
      config.Node(name);
    }
    co_await admin.Refresh();
    // `harbor recover` looks for blocks only on the nodes in the file.
    for (const std::string& name : names) {
      const Member* member = admin.view().Find(NodeIdOf(name));
      if (member == nullptr || member->duty == Duty::kEvicted) continue;
      Fail(Fault::kRefused, "{} is still a member; drain it, stop it and evict it first", name);
    }
    EditConfig(config.path, [&](const Config& latest, std::string text) {
      for (const std::string& name : names) {
        text = ReplaceEntry(text, "nodes", latest.Node(name).name, "");
      }
      return text;
    });
    fmt::print("Removed {} from {}.\n", fmt::join(names, ", "), config.path.string());
  }

  std::vector<std::string> names_;
};

const RegisterVerb<Drain> kDrain(
    {.name = "nodes drain",
     .summary = "Move a live node's logs and blocks to others, and wait",
     .example = "harbor nodes drain -c demo/dr.toml dr-3"});
const RegisterVerb<Evict> kEvict(
    {.name = "nodes evict",
     .summary = "Declare stopped nodes' disks gone for good, and rebuild them now",
     .example = "harbor nodes evict -c demo/dr.toml dr-3"});
const RegisterVerb<Remove> kRemove(
    {.name = "nodes remove",
     .summary = "Take evicted nodes, or ones that never joined, out of a cluster's file",
     .example = "harbor nodes remove -c demo/dr.toml dr-3"});

}  // namespace
}  // namespace harbor
