#include "cli/verbs/admin.h"
#include "cli/verbs/archive_key.h"
#include "cli/verbs/export_reader.h"
#include "cli/verbs/shown_keys.h"
#include "cli/verbs/verb.h"
#include "front/status/words.h"

namespace harbor {
namespace {

using Json = nlohmann::ordered_json;
using Fate = LostWrite::Fate;

struct FateWords {
  const char* name;
  const char* text;
};
// By LostWrite::Fate.
constexpr std::array<FateWords, 9> kFates{{
    {"planned", "to apply"},
    {"applied", "applied"},
    {"present", "already on the primary"},
    {"uncertain", "that the export is not certain of"},
    {"conflict", "to a key that the primary has written since"},
    {"unchecked", "from a fork that the primary's history does not have"},
    {"unfit", "too large, or to a key that has expired or is not as it was"},
    {"blocked", "built on a write that is left out"},
    {"begun", "in a slot of which an earlier run has applied only a part"},
}};

class ReplayVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
    app.add_option("export", export_path_, "A file from `rejoin` or `promote --consistent`")
        ->type_name("FILE")
        ->required();
    app.add_flag("--dry-run", dry_run_, "Show the plan and change nothing");
    app.add_flag("--untrimmed", untrimmed_,
                 "State that an export of 0.4.0 is not from `rejoin --reseed`");
    app.add_flag("--one-tag", one_tag_,
                 "State that no command or transaction had keys of two hash tags");
    app.add_flag("--yes", yes_, "Confirm the plan");
    key_.DeclareForReading(app);
  }

  int Run() override {
    logs_ = ReadExport(export_path_, [&] {
      const Config config = LoadConfig(path_);
      return key_.ToRead(&config);
    });
    for (LostLog& log : logs_) {
      log.is_said_untrimmed = untrimmed_;
      log.keeps_to_tags = one_tag_;
    }
    Admin admin(path_);
    const bool writes = yes_ && !dry_run_;
    auto progress = std::make_unique<Progress>("replay");
    progress->Show("reading what was written since the fork");
    const auto proceed = [&] {
      progress = std::make_unique<Progress>("replay");
      if (!json_) PrintPlan(admin.config().name());
      return writes;
    };
    const auto show = [&](uint64_t count) { progress->Show(CountText(count) + " writes applied"); };
    admin.Run(Replay(admin.site(), logs_, proceed, show));
    progress.reset();
    json_ ? PrintJson(writes) : PrintResult(writes);
    if (!yes_ && !dry_run_)
      Fail(Fault::kInvalid, "nothing was changed; confirm the plan with --yes");
    return kExitSuccess;
  }

 private:
  uint64_t Count(Fate fate) const {
    uint64_t count = 0;
    for (const LostLog& log : logs_) {
      count += std::ranges::count(log.writes, fate, &LostWrite::fate);
    }
    return count;
  }

  // In the order of the file.
  std::vector<const LostWrite*> Withheld() const {
    std::vector<const LostWrite*> withheld;
    for (const LostLog& log : logs_) {
      for (const LostWrite& write : log.writes) {
        if (write.is_withheld()) withheld.push_back(&write);
      }
    }
    std::ranges::sort(withheld, {}, &LostWrite::lines);
    return withheld;
  }

  void PrintPlan(const std::string& cluster) const {
    fmt::print("Plan to replay {} on {}:\n", export_path_, cluster);
    for (size_t fate = 0; fate < kFates.size(); ++fate) {
      const uint64_t count = Count(static_cast<Fate>(fate));
      if (count == 0 && fate > 0) continue;
      fmt::print("  {} {}\n", CountText(count, "write", "writes"), kFates[fate].text);
    }
    std::ignore = std::fflush(stdout);
  }

  void PrintResult(bool wrote) const {
    const std::vector<const LostWrite*> withheld = Withheld();
    for (const LostWrite* write : withheld) {
      fmt::print("Left out line {} ({}): {}\n", write->lines.front(), kFates[Raw(write->fate)].name,
                 KeysText(KeysOf(write->effects)));
    }
    const auto conflicts_by_slot = [](const LostLog& log) {
      return log.is_joined() && !log.keeps_to_tags &&
             std::ranges::count(log.writes, Fate::kConflict, &LostWrite::fate) > 0;
    };
    if (std::ranges::any_of(logs_, conflicts_by_slot)) {
      fmt::print(
          "The export may lack keys of its transactions, so any write to a line's slot is a "
          "conflict. If each transaction kept to one hash tag, add --one-tag.\n");
    }
    const auto is_held_by_doubt = [](const LostLog& log) {
      return log.is_joined() && !log.is_trimmed &&
             std::ranges::any_of(log.writes, &LostWrite::is_withheld);
    };
    if (std::ranges::any_of(logs_, is_held_by_doubt)) {
      fmt::print(
          "This export of 0.4.0 does not show whether it was trimmed, so a slot's lines stand or "
          "fall together. If it is not from `rejoin --reseed`, add --untrimmed.\n");
    }
    if (!wrote) return;
    fmt::print("Applied {}, and left out {}.\n",
               CountText(Count(Fate::kApplied), "write", "writes"), CountText(withheld.size()));
  }

  void PrintJson(bool wrote) const {
    Json report{{"dry_run", !wrote}};
    for (const Fate fate : {Fate::kPlanned, Fate::kApplied, Fate::kPresent}) {
      report[kFates[Raw(fate)].name] = Count(fate);
    }
    report["left_out"] = Json::array();
    for (const LostWrite* write : Withheld()) {
      report["left_out"].push_back({{"lines", write->lines},
                                    {"reason", kFates[Raw(write->fate)].name},
                                    {"keys", KeysToJson(KeysOf(write->effects))}});
    }
    fmt::print("{}\n", report.dump());
  }

  std::string path_;
  std::string export_path_;
  bool json_ = false;
  ArchiveKey key_;
  bool dry_run_ = false;
  bool untrimmed_ = false;
  bool one_tag_ = false;
  bool yes_ = false;
  std::vector<LostLog> logs_;
};

const RegisterVerb<ReplayVerb> kReplay(
    {.name = "replay",
     .summary = "Apply an export's lost writes to the new primary, where nothing conflicts",
     .example = "harbor replay -c demo/dr.toml lost.jsonl --dry-run\n"
                "harbor replay -c demo/dr.toml lost.jsonl --yes"});

}  // namespace
}  // namespace harbor
