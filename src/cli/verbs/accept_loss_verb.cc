#include "cli/operate/given_up.h"
#include "cli/operate/loss_request.h"
#include "cli/operate/lost_streams.h"
#include "cli/verbs/admin.h"
#include "cli/verbs/verb.h"
#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/site/other_copies.h"
#include "node/messages/log_messages.h"
#include "node/messages/status_messages.h"

namespace harbor {
namespace {

using Outcomes = std::map<LogId, Result<Position>>;

class AcceptLossVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("--log", request_.log, "Only this log");
    app.add_flag("--empty", request_.empty,
                 "Give up the whole of each log that needs it, or of the one that --log names");
    app.add_flag("--yes", yes_, "Confirm: acknowledged writes are given up for good");
    app.add_flag("--force", force_, "On a primary, give them up although a peer may hold them");
  }

  int Run() override {
    Admin admin(path_);
    std::vector<LogStatus> logs = admin.Run(admin.site().HeldLogs());
    if (logs.empty()) Fail(Fault::kUnavailable, "no node that holds a log answers; start them");
    if (request_.log) admin.site().RequireLog(LogId{*request_.log});
    const std::set<LogId> waiting = request_.log ? std::set<LogId>{} : WaitingForLostStreams(logs);
    const std::set<uint32_t> unsettled = Unsettled(logs, admin.view().log_count());
    std::erase_if(logs, [this](const LogStatus& log) {
      return !(log.has_lost || IsUnfilled(log)) || (request_.log && *request_.log != Raw(log.id));
    });
    if (logs.empty() && !unsettled.empty()) {
      Fail(Fault::kUnavailable,
           "these logs are not open, and have not said whether they lost data: {}; see 'harbor "
           "status'",
           fmt::join(unsettled, ", "));
    }
    if (logs.empty()) {
      RequireNoOtherLoss(admin, {});
      fmt::print("No log is waiting for lost data.\n");
      return kExitSuccess;
    }
    if (IsUnfilled(logs.front())) return GiveUpSeed(admin, logs.front().id);
    const Settings& settings = admin.view().settings;
    const bool keeps_history = settings.KeptHistory().keep_ms != 0;
    fmt::print("{}", request_.Describe(logs, waiting, keeps_history, settings.branches));
    const std::optional<std::string> other_copies = DescribeOtherCopies(settings);
    const bool overlooks_copy = other_copies && request_.MayDropKeys(logs);
    if (overlooks_copy) fmt::print("{}\n", *other_copies);
    RequireYes();
    if (overlooks_copy && !force_) {
      Fail(Fault::kRefused,
           "nothing was changed, since a peer may hold what this would give up; promote that, or "
           "add --force");
    }

    Outcomes outcomes;
    GiveUpEnough(admin, logs, outcomes);
    GiveUpEnough(admin, admin.Run(TurnOutLost(admin.site(), waiting)), outcomes);
    int code = kExitSuccess;
    for (auto& [log, outcome] : outcomes) {
      if (outcome.ok()) {
        fmt::print("Log {} goes on from position {}.\n", Raw(log), *outcome);
      } else {
        fmt::print(stderr, "{}\n", outcome.error().what());
        code = kExitFailure;
      }
    }
    if (code == kExitSuccess) RequireNoOtherLoss(admin, outcomes);
    return code;
  }

 private:
  // A log says that it has lost data only once its repair has failed.
  void RequireNoOtherLoss(Admin& admin, const Outcomes& accepted) const {
    std::vector<LogStatus> logs = admin.Run(admin.site().HeldLogs());
    std::erase_if(logs, [&](const LogStatus& log) {
      return accepted.contains(log.id) || (request_.log && *request_.log != Raw(log.id));
    });
    const std::set<uint32_t> others = MayHaveLost(logs, admin.view().settings.code);
    if (others.empty()) return;
    // A log never declares the loss of a table that it keeps only for a branch.
    std::string of_branches;
    for (const Branch& branch : admin.view().settings.branches.all) {
      of_branches +=
          fmt::format("\nIf only branch {0} needs that data, `harbor branch drop {0}` gives it up",
                      branch.name);
    }
    Fail(Fault::kUnavailable,
         "these logs cannot read some of their data, and nothing of theirs was given up: {}; start "
         "every node that still has its disk, and run this again{}",
         fmt::join(others, ", "), of_branches);
  }

  // The logs in question that are neither open nor known to have lost data.
  std::set<uint32_t> Unsettled(const std::vector<LogStatus>& heard, uint32_t count) const {
    std::set<uint32_t> logs;
    for (uint32_t log = 0; log < count; ++log) {
      logs.insert(log);
    }
    if (request_.log) logs = {*request_.log};
    for (const LogStatus& log : heard) {
      if (log.open || log.has_lost) logs.erase(Raw(log.id));
    }
    return logs;
  }

  void GiveUpEnough(Admin& admin, std::vector<LogStatus> logs, Outcomes& outcomes) const {
    for (; !logs.empty(); logs = NeedMore(admin, logs, outcomes)) {
      GiveUp(admin, logs, outcomes);
    }
  }

  void GiveUp(Admin& admin, const std::vector<LogStatus>& logs, Outcomes& outcomes) const {
    for (const LogStatus& log : logs) {
      admin.Run(NoteGivenUp(admin.site(), log.id, request_.LossOf(log)));
    }
    const auto accept = [&](size_t i) {
      return admin.CallOwner(AcceptLoss{logs[i].id, logs[i].epoch, request_.LossOf(logs[i])});
    };
    auto answers = admin.Run(Admin::ForEach<Position>("accept-loss", logs.size(), accept));
    for (size_t i = 0; i < logs.size(); ++i) {
      outcomes.insert_or_assign(logs[i].id, std::move(answers[i]));
    }
  }

  // Giving up a log's end may show that the rest is lost too, which --empty covers.
  std::vector<LogStatus> NeedMore(Admin& admin, const std::vector<LogStatus>& tried,
                                  const Outcomes& outcomes) const {
    if (std::ranges::all_of(outcomes, [](const auto& one) { return one.second.ok(); })) return {};
    std::vector<LogStatus> logs = admin.Run(admin.site().HeldLogs());
    std::erase_if(logs, [&](const LogStatus& log) {
      const auto before = std::ranges::find(tried, log.id, &LogStatus::id);
      return before == tried.end() || !log.has_lost ||
             request_.LossOf(log) <= request_.LossOf(*before);
    });
    return logs;
  }

  void RequireYes() const {
    if (!yes_) Fail(Fault::kInvalid, "nothing was changed; confirm the loss with --yes");
  }

  // Any standby's logs begin so, and only the operator knows that no source will come.
  bool IsUnfilled(const LogStatus& log) const {
    return request_.empty && request_.log && log.open && !log.has_lost &&
           !IsLandingStream(log.id) && log.role != Role::kPrimary && (log.seeding || log.last == 0);
  }

  int GiveUpSeed(Admin& admin, LogId log) const {
    fmt::print("Log {}: it has not been seeded, so a promotion would lose all its keys\n",
               Raw(log));
    RequireYes();
    admin.Run(NoteGivenUp(admin.site(), log, AcceptedLoss::kWholeLog));
    fmt::print("Log {} no longer holds up a promotion.\n", Raw(log));
    return kExitSuccess;
  }

  std::string path_;
  LossRequest request_;
  bool yes_ = false;
  bool force_ = false;
};

const RegisterVerb<AcceptLossVerb> kAcceptLoss(
    {.name = "accept-loss",
     .summary = "Let logs that have lost more disks than the code bears go on with what is left",
     .example = "harbor accept-loss -c demo/dr.toml\nharbor accept-loss -c demo/dr.toml --yes"});

}  // namespace
}  // namespace harbor
