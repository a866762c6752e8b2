#include "cli/operate/past_key.h"
#include "cli/operate/recorded_change.h"
#include "cli/verbs/admin.h"
#include "cli/verbs/past_time.h"
#include "cli/verbs/verb.h"
#include "front/config/units.h"
#include "log/collections/key_json.h"

namespace harbor {
namespace {

// A floor protects a log once that has recorded it.
Task<> AwaitPolicy(Site& site) { co_await site.DescribeLogs(); }

using Json = nlohmann::ordered_json;

class HistorySet : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
    app.add_option("--keep", keep_, "How much to keep while disks have room, such as 3d, or 0")
        ->required();
    app.add_option("--floor", floor_,
                   "How much to keep even if that fills the disks. By default it stays as it is");
    app.add_flag("--yes", yes_, "Confirm a lower floor");
  }

  int Run() override {
    const int64_t keep_ms = ParseSpan(keep_) / 1ms;
    std::optional<int64_t> floor_ms;
    if (floor_) floor_ms = ParseSpan(*floor_) / 1ms;
    if (floor_ms > keep_ms) Fail(Fault::kInvalid, "--floor cannot be longer than --keep");

    Admin admin(path_);
    HistoryPolicy before;
    const auto change = [&](Settings& settings) {
      before = settings.KeptHistory();
      settings.history = {keep_ms, floor_ms.value_or(std::min(before.floor_ms, keep_ms))};
      if (settings.history->floor_ms >= before.floor_ms || yes_) return;
      Fail(Fault::kInvalid,
           "nothing was changed: this lowers the floor of {}, so that history may be dropped; "
           "confirm that with --yes",
           DurationText(1ms * before.floor_ms));
    };
    const auto await = [&](const Settings& stored) {
      Print(stored, before);
      return AwaitPolicy(admin.site());
    };
    const ChangeWords words{"the new policy", "To undo it, run this again with the former values"};
    admin.Run(RecordAndAwait(admin.site(), words, change, await));
    return kExitSuccess;
  }

 private:
  void Print(const Settings& settings, HistoryPolicy before) const {
    const auto [keep_ms, floor_ms] = settings.KeptHistory();
    const bool drops = keep_ms < before.keep_ms;
    if (json_) {
      const Json report{{"keep_ms", keep_ms}, {"floor_ms", floor_ms}, {"drops_history", drops}};
      fmt::print("{}\n", report.dump());
    } else if (keep_ms == 0) {
      fmt::print("{} keeps no history{}.\n", settings.name, drops ? ", and drops what it has" : "");
    } else {
      fmt::print("{} keeps {} of history, with a floor of {}.{}\n", settings.name,
                 DurationText(1ms * keep_ms), DurationText(1ms * floor_ms),
                 drops ? " It drops what is older." : "");
    }
  }

  std::string path_;
  std::string keep_;
  std::optional<std::string> floor_;
  bool json_ = false;
  bool yes_ = false;
};

class HistoryGet : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
    app.add_option("key", key_, "The key to read")->required();
    app.add_option("--at", at_, "A date, such as 2027-01-05T13:46:12Z, or an age, such as 10m")
        ->type_name("TIME")
        ->required();
  }

  int Run() override {
    const PastTime time = ParsePastTime(at_);
    if (key_.size() > kMaxKeyBytes) Fail(Fault::kInvalid, "no key is as long as that");
    Admin admin(path_);
    const PastKey found = admin.Run(ReadPastKey(admin.site(), key_, time));
    Transaction& data = found.reading->transaction();
    const Transaction::Key key = data.Get(key_);
    if (json_) {
      Json report = KeyToJson(data, key_, SIZE_MAX);
      report["at"] = Rfc3339Text(time.date_ms.value_or(found.cut.date_ms()));
      report["log"] = Raw(found.log);
      report["position"] = found.cut.point.position;
      fmt::print("{}\n", report.dump());
    } else if (key.type == KeyType::kNone) {
      fmt::print("(nil)\n");
    } else if (key.type == KeyType::kString) {
      fmt::print("{}\n", key.value);
    } else {
      fmt::print("{}\n", KeyToJson(data, key_, SIZE_MAX).dump(2));
    }
    return kExitSuccess;
  }

 private:
  std::string path_;
  std::string key_;
  std::string at_;
  bool json_ = false;
};

const RegisterVerb<HistorySet> kHistorySet(
    {.name = "history set",
     .summary = "Say how long this cluster keeps its past",
     .example = "harbor history set -c demo/dr.toml --keep 3d --floor 1d"});

const RegisterVerb<HistoryGet> kHistoryGet(
    {.name = "history get",
     .summary = "Read a key as it was at a past time",
     .example = "harbor history get -c demo/dr.toml acct:1 --at 10m\n"
                "harbor history get -c demo/dr.toml acct:1 --at 2027-01-05T13:46:12Z --json"});

}  // namespace
}  // namespace harbor
