// The verbs that change which cluster is the primary.

#include <nlohmann/json.hpp>

#include "cli/operate/feeding.h"
#include "cli/operate/promote.h"
#include "cli/operate/rejoin.h"
#include "cli/operate/rivals.h"
#include "cli/operate/switchover.h"
#include "cli/operate/users.h"
#include "cli/verbs/archive_key.h"
#include "cli/verbs/export_file.h"
#include "cli/verbs/filtered_copy.h"
#include "cli/verbs/filtered_trust.h"
#include "cli/verbs/other_cluster.h"
#include "front/config/recorded_users.h"
#include "front/config/tls_folder.h"
#include "front/status/cores_report.h"
#include "front/status/user_advice.h"
#include "front/status/words.h"

namespace harbor {
namespace {

// A dry run exports nothing, and must not create the file.
class NoExport final : public Export {
 public:
  void Add(LogId /*log*/, Position /*position*/, const Entry& /*entry*/) override {}
  void AddRow(LogId /*log*/, Applied /*end*/, const Effect& /*effect*/, bool /*certain*/) override {
  }
  void Sync() override {}
};

class PromoteVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
    app.add_flag("--dry-run", dry_run_, "Show the report and change nothing");
    auto* consistent =
        app.add_flag("--consistent", consistent_,
                     "First go back to the time through which all logs are complete");
    app.add_option("--export", export_path_,
                   "Where the entries after that time go (default: NAME-dropped.jsonl beside FILE)")
        ->type_name("FILE")
        ->needs(consistent);
    app.add_flag("--yes", yes_,
                 "Confirm: writes that have not reached this cluster are left behind");
    app.add_flag("--force", force_,
                 "Promote even beside a healthy primary, or if confirmed writes may be missing");
    app.add_flag("--unfenced", unfenced_,
                 "Promote even if the witness cannot stop the old primary from taking writes");
    key_.DeclareForWriting(app);
  }

  int Run() override {
    if (!yes_ && !dry_run_) {
      Fail(Fault::kInvalid,
           "promotion leaves behind the writes that have not reached this cluster; "
           "see them with --dry-run, and confirm with --yes");
    }
    Admin admin(path_);
    const Config& config = admin.config();
    if (export_path_.empty()) {
      export_path_ = config.path.parent_path() / (config.name() + "-dropped.jsonl");
    }
    NoExport nowhere;
    std::optional<ExportFile> file;
    Export* out = nullptr;
    if (consistent_ && dry_run_) out = &nowhere;
    if (consistent_ && !dry_run_) out = &file.emplace(export_path_, key_.ToWrite(admin));
    if (force_) NameRival(admin);
    Promotion promotion;
    {
      Progress progress("promote");
      progress.Show("waiting for every log");
      promotion = admin.Run(Promote(admin.site(), {dry_run_, out, force_, unfenced_}));
    }
    if (dry_run_) cores_ = ReportCores(admin.site().view());
    // An interrupted run may have exported and dropped them.
    if (file) promotion.exported = file->size();
    json_ ? PrintJson(promotion) : Print(config.name(), promotion);
    if (!json_ && !dry_run_ && !promotion.was_primary)
      PrintConfirmingUsers(admin, promotion.fence.is_fenced());
    FailForUnreadableLogs(promotion);
    return kExitSuccess;
  }

 private:
  // Before anything changes, so that even a run that is interrupted has said it.
  void NameRival(Admin& admin) {
    rival_ = admin.Run(FindRival(admin.site()));
    if (!rival_ || json_) return;
    fmt::print("This {} {}, {}.\n", dry_run_ ? "would depose" : "deposes", rival_->name,
               rival_->is_healthy ? "which is a healthy primary"
                                  : "if that is still running, as soon as the news reaches it");
    std::ignore = std::fflush(stdout);
  }

  void PrintConfirmingUsers(const Admin& admin, bool is_fenced) const {
    std::vector<std::string> names;
    for (const User& user :
         WithRecords(admin.config().clients.users, UsersOf(admin.view().settings))) {
      if (user.confirms && !(user.may_be_alone && is_fenced)) names.push_back(user.name);
    }
    if (names.empty()) return;
    fmt::print(
        "These users get no reply confirmed until a peer is back: {}. To serve one from this site "
        "alone, run:\n  harbor user set -c {} {} --no-confirm\n",
        ListText(names), path_, names.size() == 1 ? names.front() : "NAME");
    fmt::print(
        "They wait for every peer, the old primary too. To go on with the others, run:\n"
        "  harbor peer pause -c {} PEER\n",
        path_);
  }

  void FailForUnreadableLogs(const Promotion& promotion) const {
    std::vector<std::string> problems;
    for (const Promotion::Log& log : promotion.logs) {
      if (!log.problem.empty()) problems.push_back(log.problem);
    }
    if (problems.empty()) return;
    Fail(Fault::kUnavailable,
         "the state of {} does not open, so those keys give errors; the others {}. Start every "
         "node that has its disk, and run this again.\n  {}",
         CountText(problems.size(), "log", "logs"), dry_run_ ? "can be promoted" : "are promoted",
         fmt::join(problems, "\n  "));
  }

  void PrintJson(const Promotion& promotion) const {
    nlohmann::ordered_json report{{"dry_run", dry_run_},
                                  {"was_primary", promotion.was_primary},
                                  {"primary_is_healthy", !promotion.live_primary.empty()},
                                  {"may_lack_confirmed", !promotion.may_lack.empty()},
                                  {"era", promotion.reign.era},
                                  {"complete_through_ms", promotion.complete_ms},
                                  {"filtered", !promotion.filter.prefixes.empty()},
                                  {"exported", promotion.exported}};
    report["fenced"] = promotion.fence.is_fenced();
    if (cores_) report["has_cores"] = cores_->HasCores();
    if (rival_) report["deposes"] = rival_->name;
    for (size_t id = 0; id < promotion.logs.size(); ++id) {
      const Promotion::Log& log = promotion.logs[id];
      report["logs"].push_back({{"id", id},
                                {"last", log.end.position},
                                {"time_ms", log.end.time_ms},
                                {"kept", log.kept},
                                {"state_opens", log.problem.empty()}});
      if (!log.known)
        report["logs"].back().update({{"last", nullptr}, {"time_ms", nullptr}, {"kept", nullptr}});
    }
    fmt::print("{}\n", report.dump());
  }

  void PrintExported(const Promotion& promotion) const {
    fmt::print("Exported {} to {}, counting earlier runs.\n",
               CountText(promotion.exported, "later write", "later writes"), export_path_);
  }

  void PrintFence(const FenceOutlook& fence) const {
    if (dry_run_ && fence.hears_primary && !force_) {
      fmt::print("The witness still hears from the primary, so a promotion needs --force.\n");
    }
    if (fence.is_fenced()) {
      fmt::print("The old primary {} fenced.\n", dry_run_ ? "would be" : "is");
    } else if (fence.has_witness && dry_run_) {
      fmt::print("The old primary cannot be fenced, so a promotion needs --unfenced: {}.\n",
                 fence.obstacle);
    } else if (fence.has_witness) {
      fmt::print("The old primary is not fenced, and may still take writes: {}.\n", fence.obstacle);
    }
  }

  void Print(const std::string& name, const Promotion& promotion) const {
    fmt::print("{:>5}  {:>14}  {:<27}{}\n", "log", "last position", "time of that entry",
               consistent_ ? "  kept through" : "");
    for (size_t id = 0; id < promotion.logs.size(); ++id) {
      const Promotion::Log& log = promotion.logs[id];
      if (!log.known) {
        fmt::print("{:>5}  {:>14}\n", id, "unknown");
        continue;
      }
      if (log.end.position == 0) {
        fmt::print("{:>5}  {:>14}  it holds nothing\n", id, 0);
        continue;
      }
      fmt::print("{:>5}  {:>14}  {:<27}{}\n", id, log.end.position, TimeText(log.end.time_ms),
                 consistent_ ? fmt::format("  {:>12}", log.kept) : "");
    }
    const bool all_known = std::ranges::all_of(promotion.logs, &Promotion::Log::known);
    const auto is_empty = [](const Promotion::Log& log) {
      return log.known && log.end.position == 0;
    };
    if (promotion.complete_ms != 0) {
      fmt::print("Every {}{}log is complete through {}.\n",
                 std::ranges::any_of(promotion.logs, is_empty) ? "other " : "",
                 all_known ? "" : "known ", TimeText(promotion.complete_ms));
    }
    SayIfFiltered(promotion.filter);
    if (promotion.was_primary) {
      if (promotion.exported > 0) PrintExported(promotion);
      fmt::print("{} is already the primary.\n", name);
      return;
    }
    if (!promotion.live_primary.empty()) {
      fmt::print("{} is a healthy primary: use `harbor switchover` or `rejoin`, or add --force.\n",
                 promotion.live_primary);
    }
    if (!promotion.may_lack.empty()) {
      fmt::print("{}: promote another standby, or add --force.\n", promotion.may_lack);
    }
    PrintFence(promotion.fence);
    if (dry_run_) {
      if (cores_) fmt::print("This cluster's cores are {}.\n", CoresText(*cores_));
      fmt::print("Nothing was changed.\n");
      return;
    }
    if (consistent_) PrintExported(promotion);
    fmt::print("{} is now the primary. Point clients at it.\n", name);
    if (promotion.former_source.empty()) return;
    fmt::print(
        "Its log is kept for {0} to rejoin. If that cluster is gone for good, run:\n"
        "  harbor peer remove -c {1} {0}\n",
        promotion.former_source, path_);
  }

  std::string path_;
  std::string export_path_;
  ArchiveKey key_;
  bool json_ = false;
  std::optional<Forecast> cores_;  // Of a dry run.
  bool dry_run_ = false;
  bool consistent_ = false;
  bool yes_ = false;
  bool force_ = false;
  bool unfenced_ = false;
  std::optional<Rival> rival_;
};

// Confirming users get only errors if one of them is still down.
void NameResumedPeers(const Settings& before, const Settings& now) {
  for (const Peer& peer : before.peers) {
    if (!peer.paused || !Awaits(now, peer.name)) continue;
    fmt::print(
        stderr,
        "The pause of {0} has ended. If it is still down, run `harbor peer pause {0}` on {1}.\n",
        peer.name, now.name);
  }
}

// This also hands it any change that it has missed.
void NameUsersThatDiffer(Admin& from, const std::string& heir) {
  from.Run(from.Refresh());
  const Settings& own = from.view().settings;
  const bool has_users = own.users || !from.config().clients.users.empty();
  if (!has_users || own.level < FormatLevel::kContinuity) return;
  auto sites = from.Run(Try(CompareUsers(from.site())));
  if (!sites.ok()) return;
  std::erase_if(*sites, [&](const UserComparison& other) { return other.site != heir; });
  for (const Advice& advice : AdviseOnUsers(*sites)) {
    fmt::print(stderr, "{}\n", advice.problem);
  }
}

class SwitchoverVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
    to_.Declare(app, "--to", "The standby that becomes the primary");
  }

  int Run() override {
    Admin admin(path_);
    const auto to = to_.Open(admin.config());
    admin.Run(to->site().Refresh());
    const Settings heir_before = to->site().settings();
    NameUsersThatDiffer(admin, to_.name());
    int64_t paused_ms = 0;
    {
      Progress progress("switchover");
      progress.Show("waiting for the standby to catch up");
      paused_ms = admin.Run(Switchover(admin.site(), to->site())) / 1ms;
    }
    if (json_) {
      const nlohmann::json report{{"primary", to_.name()}, {"paused_ms", paused_ms}};
      fmt::print("{}\n", report.dump());
    } else {
      fmt::print("{} is the primary and {} is its standby. Writes were paused for {}.\n",
                 to_.name(), admin.config().name(), SpanText(paused_ms));
    }
    NameResumedPeers(heir_before, to->site().settings());
    return kExitSuccess;
  }

 private:
  std::string path_;
  OtherCluster to_;
  bool json_ = false;
};

class RejoinVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
    from_.Declare(app, "--from", "The primary to follow");
    app.add_option("--export", export_path_, "Where the writes that it lacks go, as JSON Lines")
        ->type_name("FILE")
        ->required();
    app.add_flag("--reseed", reseed_, "Empty this cluster and copy everything anew");
    app.add_flag("--yes", yes_, "Confirm that a reseed drops history, if that has a floor");
    key_.DeclareForWriting(app);
  }

  int Run() override {
    Admin admin(path_);
    const auto from = from_.Open(admin.config());
    if (reseed_) TellOfHistory(admin);
    ExportFile out(export_path_, key_.ToWrite(admin));
    const bool only_receives = from->site().network().IsReceiver(admin.config().name());
    Rejoined rejoined;
    {
      Progress progress("rejoin");
      progress.Show("exporting, and going back to the fork");
      rejoined = admin.Run(Rejoin(admin.site(), from->site(), out, reseed_, only_receives));
    }
    json_ ? PrintJson(rejoined, out) : PrintExported(out);
    std::ignore = std::fflush(stdout);
    const std::string name = admin.config().name();
    if (rejoined.why_no_old_copy) {
      fmt::print(stderr, "{} keeps no old copy while it is seeded: {}\n", name,
                 *rejoined.why_no_old_copy);
    }
    if (rejoined.spared > 0) {
      fmt::print(stderr,
                 "{} keeps {} that an earlier reseed had finished. To copy all again, let this one "
                 "finish first.\n",
                 name, CountText(rejoined.spared, "log", "logs"));
    }
    const Settings& leader = from->view().settings;
    if (const Peer* peer = leader.FindPeer(name);
        peer != nullptr && (reseed_ || peer->filter.Covers(rejoined.held))) {
      TrustAsFilterAllows(from->config(), leader, *peer, json_ ? stderr : stdout);
    }
    const Result<> reached = admin.Run(Reach(from->site(), admin.site()));
    if (!reached.ok()) {
      Fail(reached.error().fault(), "{} is a standby now, but gets nothing: {}", name,
           reached.error().what());
    }
    if (!json_) fmt::print("{} is a standby of {}, and is catching up.\n", name, from_.name());
    return kExitSuccess;
  }

 private:
  void TellOfHistory(Admin& admin) const {
    admin.Run(admin.Refresh());
    const std::string name = admin.config().name();
    const HistoryPolicy history = admin.view().settings.KeptHistory();
    if (history.floor_ms > 0 && !yes_) {
      Fail(
          Fault::kInvalid,
          "nothing was changed: a reseed drops the history of {}, which has a floor of {}; confirm "
          "that with --yes",
          name, SpanText(history.floor_ms));
    }
    if (history.keep_ms == 0) return;
    fmt::print(json_ ? stderr : stdout, "A reseed drops the history of {}.\n", name);
  }

  static Task<Result<>> Reach(Site& primary, Site& site) {
    co_return co_await Try(CheckReaches(primary, site));
  }

  // Both count all that the file holds, since an interrupted run may have dropped it.
  static void PrintJson(const Rejoined& rejoined, const ExportFile& out) {
    nlohmann::ordered_json report{{"exported", out.size()}, {"rows", out.rows()}};
    for (size_t id = 0; id < rejoined.logs.size(); ++id) {
      const Rejoined::Log& log = rejoined.logs[id];
      report["logs"].push_back({{"id", id}, {"last", log.last}, {"fork", log.fork}});
    }
    fmt::print("{}\n", report.dump());
  }

  void PrintExported(const ExportFile& out) const {
    fmt::print("{} holds {} that {} never got.\n", export_path_,
               CountText(out.size(), "write", "writes"), from_.name());
    if (out.rows() == 0) return;
    fmt::print(
        "It also holds {0} from {1}'s, where writes had left the log or only amend a value.\n"
        "A row with \"certain\":false may just be older than {1}'s.\n",
        CountText(out.rows(), "row that differs", "rows that differ"), from_.name());
  }

  std::string path_;
  std::string export_path_;
  ArchiveKey key_;
  OtherCluster from_;
  bool json_ = false;
  bool reseed_ = false;
  bool yes_ = false;
};

const RegisterVerb<PromoteVerb> kPromote(
    {.name = "promote",
     .summary = "Make a standby the primary, without the old one",
     .example = "harbor promote -c demo/dr.toml --dry-run\nharbor promote -c demo/dr.toml --yes"});

const RegisterVerb<SwitchoverVerb> kSwitchover(
    {.name = "switchover",
     .summary = "Swap the roles of the primary and a standby, losing nothing",
     .example = "harbor switchover -c demo/primary.toml --to dr"});

const RegisterVerb<RejoinVerb> kRejoin(
    {.name = "rejoin",
     .summary = "Make an old primary a standby, exporting the writes that only it has",
     .example = "harbor rejoin -c demo/primary.toml --from dr --export lost.jsonl"});

}  // namespace
}  // namespace harbor
