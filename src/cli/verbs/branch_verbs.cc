#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "cli/operate/branch_ports.h"
#include "cli/operate/branches.h"
#include "cli/operate/past_moment.h"
#include "cli/verbs/admin.h"
#include "cli/verbs/past_time.h"
#include "cli/verbs/verb.h"
#include "front/config/units.h"
#include "front/status/words.h"

namespace harbor {
namespace {

using Json = nlohmann::ordered_json;

std::string_view StateOf(const Branch& branch) {
  if (branch.stage < Branch::Stage::kOpen) return "unfinished";
  return branch.stage == Branch::Stage::kOpen ? "open" : "dropping";
}

Json ToJson(const View& view, const Branch& branch) {
  const bool is_open = branch.stage == Branch::Stage::kOpen;
  return {{"name", branch.name},
          {"state", StateOf(branch)},
          {"at_ms", branch.moment_ms},
          {"port_offset", branch.port_offset},
          {"addresses", is_open ? AddressesOf(view, branch) : std::vector<Address>{}}};
}

class Create : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("name", name_, "A name for the branch")->required();
    app.add_option("--at", at_, "A time such as 2027-01-08T14:05:00Z, or an age such as 10m");
    app.add_option("--port-offset", port_offset_,
                   "Serve it this far above each node's client port. By default, the first free "
                   "multiple of ten")
        ->check(InRange<int>(1, UINT16_MAX));
    AddJsonFlag(app, json_);
  }

  int Run() override {
    ParseName(name_);
    const PastTime time = at_ ? ParsePastTime(*at_) : PastTime{};
    Admin admin(path_);
    const Branch branch = admin.Run(MakeAndOpen(admin, time));
    if (json_) {
      fmt::print("{}\n", ToJson(admin.view(), branch).dump());
      return kExitSuccess;
    }
    fmt::print("Branch {} is {} as of {}. It takes writes at {}.\n", name_, admin.config().name(),
               TimeText(branch.moment_ms), ListText(AddressesOf(admin.view(), branch)));
    return kExitSuccess;
  }

 private:
  Task<Branch> MakeAndOpen(Admin& admin, PastTime time) const {
    Site& site = admin.site();
    co_await site.Refresh();
    RequireRoomForBranch(site);
    const uint16_t offset =
        ChoosePortOffset(site.view(), name_, EtcdPorts(admin.config()), port_offset_);
    const PastMoment moment = co_await FindPastMoment(site, time);
    Progress progress("branch");
    BranchOrder order{name_, moment, offset};
    order.progress = [&](uint64_t left) { progress.Show(CountText(left) + " entries to replay"); };
    Branch branch = co_await MakeBranch(site, std::move(order));
    if (Result<> listening = co_await Try(RequireListening(site, branch)); !listening.ok()) {
      co_await DropBranch(site, branch);
      *listening;
    }
    co_await OpenBranch(site, branch);
    if (!moment.is_one_moment) {
      fmt::print(stderr, "No entries are arriving, so the branch has each log to its own end.\n");
    }
    branch.stage = Branch::Stage::kOpen;
    co_return branch;
  }

  static std::vector<Address> EtcdPorts(const Config& config) {
    std::vector<Address> addresses = config.EtcdAddresses();
    std::ranges::transform(config.etcd, std::back_inserter(addresses), &EtcdMember::peer_address);
    return addresses;
  }

  std::string path_;
  std::string name_;
  std::optional<std::string> at_;
  std::optional<uint16_t> port_offset_;
  bool json_ = false;
};

class List : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
  }

  int Run() override {
    Admin admin(path_);
    const Json branches = admin.Run(Survey(admin.site()));
    if (json_) {
      fmt::print("{}\n", branches.dump(-1, ' ', false, Json::error_handler_t::replace));
      return kExitSuccess;
    }
    if (branches.empty()) fmt::print("{} has no branches.\n", admin.config().name());
    std::ranges::for_each(branches, Print);
    return kExitSuccess;
  }

 private:
  static Task<Json> Survey(Site& site) {
    co_await site.Refresh();
    Json all = Json::array();
    for (const Branch& branch : std::vector(site.settings().branches.all)) {
      uint64_t bytes = 0;
      Json problem;
      for (const LogStatus& log : co_await LogsOfBranch(site, branch)) {
        bytes += log.health.data_bytes;
        if (log.problem.empty() || branch.stage != Branch::Stage::kOpen) continue;
        problem = fmt::format("log {}: {}", Raw(ParentOf(log.id)),
                              log.has_lost ? "it has lost data; drop the branch" : log.problem);
      }
      if (branch.stage == Branch::Stage::kOpen) {
        const Result<> listening = co_await Try(RequireListening(site, branch));
        if (!listening.ok()) problem = listening.error().what();
      }
      all.push_back(ToJson(site.view(), branch));
      all.back().update({{"own_bytes", bytes}, {"problem", problem}});
    }
    co_return all;
  }

  static void Print(const Json& branch) {
    fmt::print("{}: {}, as of {}, with {} of its own\n", branch["name"].get<std::string>(),
               branch["state"].get<std::string>(), TimeText(branch["at_ms"]),
               SizeText(branch["own_bytes"].get<double>()));
    if (!branch["addresses"].empty()) fmt::print("  {}\n", ListText(branch["addresses"]));
    if (!branch["problem"].is_null()) fmt::print("  {}\n", branch["problem"].get<std::string>());
  }

  std::string path_;
  bool json_ = false;
};

class Drop : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("name", name_, "The branch")->required();
  }

  int Run() override {
    Admin admin(path_);
    admin.Run(admin.Refresh());
    const Branch* branch = admin.view().settings.branches.Named(name_);
    if (branch == nullptr) {
      Fail(Fault::kNotFound, "{} has no branch named {}", admin.config().name(), name_);
    }
    admin.Run(DropBranch(admin.site(), *branch));
    fmt::print("Dropped branch {}, and all that was written to it.\n", name_);
    return kExitSuccess;
  }

 private:
  std::string path_;
  std::string name_;
};

const RegisterVerb<Create> kCreate(
    {.name = "branch create",
     .summary = "Make a writable copy at other ports, for a drill, while mirroring goes on",
     .example = "harbor branch create -c demo/dr.toml drill\n"
                "harbor branch create -c demo/dr.toml before-deploy --at 10m --json"});
const RegisterVerb<List> kList({.name = "branch list",
                                .summary = "List the branches, with their addresses",
                                .example = "harbor branch list -c demo/dr.toml"});
const RegisterVerb<Drop> kDrop({.name = "branch drop",
                                .summary = "Delete a branch, and all that was written to it",
                                .example = "harbor branch drop -c demo/dr.toml drill"});

}  // namespace
}  // namespace harbor
