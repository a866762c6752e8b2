#include "cli/operate/verify.h"
#include "cli/verbs/other_cluster.h"
#include "front/status/words.h"
#include "log/state/entry_json.h"

namespace harbor {
namespace {

// Each comparison reads all of a log's tables on both sites.
constexpr size_t kLogsAtOnce = 32;

// A prefix may be any bytes.
std::string TextOf(const nlohmann::ordered_json& json) {
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

class VerifyVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
    peer_.Declare(app, "--peer", "The cluster to compare with");
  }

  int Run() override {
    Admin admin(path_);
    const auto peer = peer_.Open(admin.config());
    admin.Run(admin.Refresh());
    const auto compare = [&](size_t log) {
      return CompareLog(admin.site(), peer->site(), static_cast<LogId>(log));
    };
    auto logs = admin.Run(
        Admin::ForEach<LogComparison>("verify", admin.view().log_count(), compare, kLogsAtOnce));

    nlohmann::ordered_json report{{"same", true}, {"rows", 0}};
    uint64_t rows = 0;
    size_t same = 0;
    std::set<Bytes> prefixes;
    for (size_t id = 0; id < logs.size(); ++id) {
      report["logs"].push_back(Describe(id, logs[id]));
      if (!logs[id].ok()) continue;
      rows += logs[id]->rows;
      prefixes.insert(logs[id]->filter.prefixes.begin(), logs[id]->filter.prefixes.end());
      same += logs[id]->ranges_differing == 0 ? 1 : 0;
    }
    report["same"] = same == logs.size();
    report["rows"] = rows;
    report["prefixes"] = prefixes;
    json_ ? fmt::print("{}\n", TextOf(report)) : Print(report, same);
    return same == logs.size() ? kExitSuccess : kExitFailure;
  }

 private:
  static nlohmann::ordered_json Describe(size_t id, Result<LogComparison>& log) {
    if (!log.ok()) return {{"id", id}, {"error", log.error().what()}};
    auto differing = nlohmann::ordered_json::array();
    for (const Bytes& key : log->keys) {
      SetBytesMember(differing.emplace_back(), "key", key);
    }
    return {{"id", id}, {"position", log->position}, {"rows", log->rows}, {"differing", differing}};
  }

  // Keys are shown as JSON, so that they cannot act on a terminal.
  void Print(const nlohmann::ordered_json& report, size_t same) const {
    for (const auto& log : report["logs"]) {
      if (log.contains("error")) {
        fmt::print("log {} was not compared: {}\n", log["id"].dump(),
                   log["error"].get<std::string>());
        continue;
      }
      for (const auto& key : log["differing"]) {
        fmt::print("log {} differs at position {}: {}\n", log["id"].dump(), log["position"].dump(),
                   key.dump());
      }
    }
    fmt::print("{} of {} logs are the same in {} ({} compared).\n", same, report["logs"].size(),
               peer_.name(), CountText(report["rows"].get<uint64_t>(), "row", "rows"));
    if (report["prefixes"].empty()) return;
    fmt::print("Only keys that start with one of {} were compared.\n", TextOf(report["prefixes"]));
  }

  std::string path_;
  OtherCluster peer_;
  bool json_ = false;
};

const RegisterVerb<VerifyVerb> kVerify(
    {.name = "verify",
     .summary = "Compare this cluster with a peer, at one position per log, while writes go on",
     .example = "harbor verify -c demo/primary.toml --peer dr"});

}  // namespace
}  // namespace harbor
