#include <nlohmann/json.hpp>

#include "cli/operate/upgrade.h"
#include "cli/verbs/admin.h"
#include "cli/verbs/verb.h"
#include "front/status/words.h"

namespace harbor {
namespace {

using Json = nlohmann::ordered_json;

Json ToJson(FormatLevel level) {
  return level == FormatLevel::kUnknown ? Json() : Json(Raw(level));
}

std::string TextOf(FormatLevel level) {
  return level == FormatLevel::kUnknown ? "unknown" : std::to_string(Raw(level));
}

Json ToJson(const std::string& cluster, const UpgradeStatus& status) {
  Json nodes = Json::object();
  for (const auto& [ceiling, names] : status.nodes) {
    for (const std::string& name : names) {
      nodes[name] = ToJson(ceiling);
    }
  }
  Json peers = Json::object();
  for (const auto& [name, levels] : status.peers) {
    const Levels known = levels.value_or(Levels{});
    peers[name] = {{"level", ToJson(known.level)}, {"ceiling", ToJson(known.ceiling)}};
  }
  return {{"cluster", cluster},
          {"level", ToJson(status.level)},
          {"target", ToJson(status.target)},
          {"nodes", nodes},
          {"peers", peers},
          {"obstacles", status.obstacles}};
}

void Print(const std::string& cluster, const UpgradeStatus& status) {
  fmt::print("{} is at level {}.\n", cluster, Raw(status.level));
  for (const auto& [ceiling, names] : status.nodes) {
    fmt::print("  ceiling {}: {} ({})\n", TextOf(ceiling), CountText(names.size(), "node", "nodes"),
               ListText(names));
  }
  for (const auto& [name, levels] : status.peers) {
    fmt::print(
        "  peer {}: {}\n", name,
        levels ? fmt::format("level {}, ceiling {}", TextOf(levels->level), TextOf(levels->ceiling))
               : "no answer");
  }
  if (!status.obstacles.empty()) {
    fmt::print("It cannot be finalized yet:\n  {}\n", fmt::join(status.obstacles, "\n  "));
  } else if (status.level < status.target) {
    fmt::print(
        "`harbor upgrade finalize` can raise it to level {}. No node can go back after that.\n",
        Raw(status.target));
  } else {
    fmt::print("This release knows no higher level.\n");
  }
}

class Status : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
  }

  int Run() override {
    Admin admin(path_);
    const UpgradeStatus status = admin.Run(SurveyUpgrade(admin.site()));
    if (json_) {
      fmt::print("{}\n", ToJson(admin.config().name(), status).dump());
    } else {
      Print(admin.config().name(), status);
    }
    return kExitSuccess;
  }

 private:
  std::string path_;
  bool json_ = false;
};

class Finalize : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_flag(
        "--force", force_,
        "Go on even if a peer is not ready. Nothing is shipped to it until it is finalized");
  }

  int Run() override {
    Admin admin(path_);
    const UpgradeStatus before = admin.Run(FinalizeUpgrade(admin.site(), force_));
    fmt::print("{} is {} at level {}.\n", admin.config().name(),
               before.level < before.target ? "now" : "already", Raw(before.target));
    for (const auto& [name, levels] : before.peers) {
      if (levels && levels->level < before.target) fmt::print("Finalize {} next.\n", name);
    }
    return kExitSuccess;
  }

 private:
  std::string path_;
  bool force_ = false;
};

const RegisterVerb<Status> kStatus(
    {.name = "upgrade status",
     .summary = "Show the cluster's level, and whether its nodes and peers allow a higher one",
     .example = "harbor upgrade status -c demo/dr.toml"});

const RegisterVerb<Finalize> kFinalize(
    {.name = "upgrade finalize",
     .summary = "Raise the cluster to this release's level. No node can go back after that",
     .example = "harbor upgrade finalize -c demo/dr.toml"});

}  // namespace
}  // namespace harbor
