#include <fmt/ranges.h>

#include <ranges>

#include "cli/operate/branches.h"
#include "cli/verbs/admin.h"
#include "cli/verbs/verb.h"
#include "front/config/units.h"
#include "front/status/clock_advice.h"
#include "front/status/reading.h"
#include "front/status/words.h"
#include "node/messages/log_messages.h"
#include "node/time/clock_keeper.h"

namespace harbor {
namespace {

// Logs stop a heartbeat or so apart.
constexpr int64_t kSameOutageMs = 5000;

// A branch's logs go by their parents' numbers.
uint32_t NumberOf(const LogStatus& log) {
  return Raw(IsBranchLog(log.id) ? ParentOf(log.id) : log.id);
}

bool AreSame(const OpenGaps& one, const OpenGaps& other) {
  return one.count == other.count && std::abs(one.since_ms - other.since_ms) <= kSameOutageMs &&
         std::abs(one.by_date_ms - other.by_date_ms) <= kSameOutageMs;
}

// A log that has counted one of the outages already would count it again.
void RequireSameOutages(std::vector<LogStatus> logs) {
  std::vector<std::string> groups;
  while (!logs.empty()) {
    const OpenGaps gaps = logs.front().open_gaps.value();
    const auto is_same = [&](const LogStatus& log) { return AreSame(gaps, log.open_gaps.value()); };
    std::vector<uint32_t> ids;
    for (const LogStatus& log : logs | std::views::filter(is_same)) {
      ids.push_back(NumberOf(log));
    }
    std::erase_if(logs, is_same);
    groups.push_back(fmt::format("--log {}: {}", fmt::join(ids, ","), GapsText(gaps)));
  }
  if (groups.size() == 1) return;
  Fail(Fault::kRefused,
       "the logs have different outages to settle, so nothing was changed; give each of these its "
       "own --outage:\n  {}",
       fmt::join(groups, "\n  "));
}

std::vector<Member> LiveNodes(const Site& site) {
  std::vector<Member> nodes;
  for (const auto& [id, member] : site.view().members) {
    if (member.Alive()) nodes.push_back(member);
  }
  return nodes;
}

// How far the site's date is ahead of most of its machines' clocks, or of another site's.
Task<int64_t> DateAheadMs(Site& site) {
  const std::vector<Member> nodes = LiveNodes(site);
  std::vector<int64_t> machines_ms;
  int64_t earliest_ms = 0;
  for (auto& reading : co_await site.CallEach(nodes, GetNodeReading{})) {
    if (!reading.ok()) continue;
    if (reading->clock_ahead_ms) machines_ms.push_back(*reading->clock_ahead_ms);
    earliest_ms = std::min(earliest_ms, reading->peer_ahead_ms.value_or(0));
  }
  if (machines_ms.empty()) Fail(Fault::kUnavailable, "no node tells its time; see `harbor status`");
  std::ranges::sort(machines_ms);
  earliest_ms = std::min(earliest_ms, machines_ms[(machines_ms.size() - 1) / 2]);
  co_return ClocksAgree(earliest_ms, 0) ? 0 : -earliest_ms;
}

std::vector<Term> LastTerms(Admin& admin, const std::vector<LogStatus>& logs) {
  const auto describe = [&](size_t i) { return admin.CallOwner(DescribeLog{logs[i].id}); };
  std::vector<Term> terms;
  for (auto& log : admin.Run(Admin::ForEach<LogDescription>("", logs.size(), describe))) {
    terms.push_back(log->history.TimesAt(log->end.position));
  }
  return terms;
}

bool BeganByDeniedDate(const Term& term) {
  auto open =
      term.gaps.remembered | std::views::filter([](const Gap& gap) { return !gap.length_ms; });
  // A log stores a gap only with its first entry after it.
  return open.empty() ? term.gaps.date_is_denied : std::ranges::any_of(open, &Gap::date_was_denied);
}

// A branch has no peers, so it forgets the denial of one that falls silent. Its parent does not.
void RequireParentsDates(Admin& admin, std::vector<LogStatus> logs) {
  for (LogStatus& log : logs) {
    log.id = ParentOf(log.id);
  }
  const std::vector<Term> parents = LastTerms(admin, logs);
  for (size_t i = 0; i < logs.size(); ++i) {
    const WallMs since_ms = logs[i].open_gaps.value().since_ms - kSameOutageMs;
    const auto is_denied = [since_ms](const Gap& gap) {
      return gap.date_was_denied && gap.at_ms - gap.ahead_of_date_ms >= since_ms;
    };
    const Gaps& gaps = parents[i].gaps;
    if (!gaps.date_is_denied && std::ranges::none_of(gaps.remembered, is_denied)) continue;
    Fail(Fault::kRefused,
         "the cluster's date differed from its machines' or a peer's clocks when the outage began, "
         "or has since, so it cannot tell the length; give the length with --outage and --force");
  }
}

// Nothing brings an expired key back, so neither a slip of the hand nor one wrong clock must be
// enough to expire it.
void RequireSupportOfDates(Admin& admin, const std::vector<LogStatus>& logs, int64_t outage_ms) {
  if (outage_ms > 0 && std::ranges::any_of(LastTerms(admin, logs), BeganByDeniedDate)) {
    Fail(Fault::kRefused,
         "the cluster's date differed from its machines' or a peer's clocks when the outage began, "
         "so nothing can check that length; add --force if you are sure of it");
  }
  const auto by_dates = [](const LogStatus& log) { return log.open_gaps.value().TotalByDatesMs(); };
  const int64_t ahead_ms = admin.Run(DateAheadMs(admin.site()));
  const int64_t most_ms =
      std::max<int64_t>(std::ranges::min(logs | std::views::transform(by_dates)) - ahead_ms, 0);
  if (outage_ms <= most_ms) return;
  Fail(Fault::kRefused,
       "that is longer than the {}s that {} show, so nothing was changed; give no more than that, "
       "or add --force if the clocks have fallen behind",
       most_ms / 1000, ahead_ms == 0 ? "the dates" : "the earliest clocks, here or at a peer,");
}

// Logs learn of wrong clocks a moment apart, so one that doubts the dates speaks for all.
void RequireUsableDates(Admin& admin, const std::vector<LogStatus>& logs) {
  for (Term& term : LastTerms(admin, logs)) {
    term.gaps.SettleByDates(term.AheadOfDate());
  }
}

// Until a node has the site's time, its logs cannot tell that there was an outage.
Task<> AwaitAgreedTime(Site& site) {
  const auto is_unsure = [](Result<ClockReading>& read) {
    return read.ok() && read->basis != ClockReading::Basis::kAgreement;
  };
  for (const Instant give_up = Now() + 5s; Now() < give_up; co_await Sleep(50ms)) {
    co_await site.Refresh();
    const std::vector<Member> nodes = LiveNodes(site);
    auto readings = co_await site.CallEach(nodes, ReadClock{});
    if (std::ranges::none_of(readings, is_unsure)) co_return;
  }
  Fail(Fault::kUnavailable, "too few nodes answer to agree on the time; start the others");
}

class SettleOutage : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("--outage", outage_,
                   "How long the site was off in all, such as 12min, if its dates do not tell");
    app.add_flag("--force", force_, "Accept an --outage that the dates do not support")
        ->needs("--outage");
    app.add_option("--branch", branch_, "Settle this branch instead of the cluster");
    app.add_option("--log", only_, "Settle only these logs, such as 0,3")->delimiter(',');
    app.add_flag("--yes", yes_, "Confirm: keys whose deadlines fell in that time expire for good");
  }

  int Run() override {
    std::optional<int64_t> outage_ms;
    if (outage_) outage_ms = ParseDuration(*outage_) / 1ms;
    Admin admin(path_);
    const std::vector<LogStatus> logs = LogsWithGaps(admin);
    if (logs.empty()) {
      fmt::print("No log has an outage to settle.\n");
      return kExitSuccess;
    }
    if (outage_ms) RequireSameOutages(logs);
    if (outage_ms && !force_) RequireSupportOfDates(admin, logs, *outage_ms);
    if (branch_ && !force_ && outage_ms != 0) RequireParentsDates(admin, logs);
    Describe(logs, outage_ms);
    if (!yes_) Fail(Fault::kInvalid, "nothing was changed; confirm that length with --yes");
    if (!outage_ms) RequireUsableDates(admin, logs);

    const auto settle = [&](size_t i) {
      return admin.CallOwner(SettleGaps{logs[i].id, logs[i].open_gaps.value().spell, outage_ms});
    };
    size_t settled = 0;
    for (const auto& outcome : admin.Run(Admin::ForEach<Empty>("settle", logs.size(), settle))) {
      settled += outcome.ok();
      if (!outcome.ok()) fmt::print(stderr, "{}\n", outcome.error().what());
    }
    fmt::print("Settled {} of {}.\n", settled, CountText(logs.size(), "log", "logs"));
    return settled == logs.size() ? kExitSuccess : kExitFailure;
  }

 private:
  Task<std::vector<LogStatus>> LogsToSettle(Site& site) const {
    co_await AwaitAgreedTime(site);
    if (branch_) {
      const Branch* branch = site.settings().branches.Named(*branch_);
      if (branch == nullptr)
        Fail(Fault::kNotFound, "{} has no branch named {}", site.name(), *branch_);
      co_return co_await LogsOfBranch(site, *branch);
    }
    if (!site.settings().TakesWrites()) {
      Fail(Fault::kRefused, "{} is not the primary, and only that settles an outage", site.name());
    }
    co_return co_await site.HeldLogs();
  }

  std::vector<LogStatus> LogsWithGaps(Admin& admin) const {
    std::vector<LogStatus> logs = admin.Run(LogsToSettle(admin.site()));
    const Settings& settings = admin.view().settings;
    const auto is_open = [&](const LogStatus& log) {
      return log.open && NumberOf(log) < settings.logs;
    };
    if (std::cmp_less(std::ranges::count_if(logs, is_open), settings.logs)) {
      Fail(Fault::kUnavailable, "not every log is open; see `harbor status`");
    }
    for (const uint32_t log : only_) {
      if (log >= settings.logs) Fail(Fault::kInvalid, "{} has no log {}", settings.name, log);
    }
    std::erase_if(logs, [this](const LogStatus& log) {
      return !log.open_gaps || (!only_.empty() && std::ranges::count(only_, NumberOf(log)) == 0);
    });
    return logs;
  }

  static void Describe(const std::vector<LogStatus>& logs, std::optional<int64_t> outage_ms) {
    const auto by_date = [](const LogStatus& log) { return log.open_gaps.value().by_date_ms; };
    const OpenGaps longest = std::ranges::max(logs, {}, by_date).open_gaps.value();
    fmt::print("{} {}.\n", CountText(logs.size(), "log has", "logs have"), GapsText(longest));
    if (outage_ms) {
      fmt::print("The outage will count as {}.\n", SpanText(*outage_ms));
    } else {
      fmt::print("It will count as the dates say. If they are ahead, keys will expire early.\n");
    }
  }

  std::string path_;
  std::optional<std::string> outage_;
  std::vector<uint32_t> only_;
  std::optional<std::string> branch_;
  bool force_ = false;
  bool yes_ = false;
};

const RegisterVerb<SettleOutage> kSettleOutage(
    {.name = "settle-outage",
     .summary = "Say how long an outage lasted that no peer has measured, so that expiry is exact",
     .example = "harbor settle-outage -c demo/primary.toml --yes\n"
                "harbor settle-outage -c demo/primary.toml --outage 12min --yes"});

}  // namespace
}  // namespace harbor
