#include "cli/operate/frozen_branch.h"
#include "cli/operate/key_source.h"
#include "cli/operate/old_copy.h"
#include "cli/operate/one_moment.h"
#include "cli/verbs/admin.h"
#include "cli/verbs/filtered_copy.h"
#include "cli/verbs/interrupts.h"
#include "cli/verbs/past_time.h"
#include "cli/verbs/verb.h"
#include "front/rdb/file_writer.h"
#include "front/status/words.h"
#include "log/state/unfinished.h"
#include "node/branches/branch_shedding.h"

namespace harbor {
namespace {

constexpr size_t kLogsAtOnce = 16;

// An earlier moment lacks writes that the site has confirmed, so only the operator may choose it.
Task<PastMoment> ChooseMoment(Site& site, PastTime time) {
  constexpr int kTries = 2;
  for (int i = 0; i < kTries; ++i) {
    const PastMoment moment = co_await FindPastMoment(site, time);
    if (moment.is_one_moment) co_return moment;
  }
  const std::vector<LogDescription> logs = co_await site.DescribeLogs();
  const Moment last = co_await FindOneMoment(site, logs, 0);
  // A time can be read only if every log has a later entry.
  constexpr int64_t kMarginMs = 100;
  Fail(Fault::kRefused,
       "some logs of {} lag or get no entries, so they have no present moment in common; wait, or "
       "promote it, or export the last moment that all have with --at {}",
       site.name(), Rfc3339Text(last.date_ms - kMarginMs));
}

class ExportVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("--rdb", rdb_path_, "The file to make")->required();
    app.add_option("--at", at_, "A time such as 2027-01-08T14:05:00Z, or an age such as 10m");
    app.add_flag("--before-reseed", before_reseed_, "The copy that an unfinished reseed has kept")
        ->excludes("--at");
    app.add_option("--prefix", filter_.prefixes, "Only keys that start with this; repeatable");
    app.add_option("--listpacks", listpacks_,
                   "The form of streams that the server needs, if the export asks: old or new")
        ->check(CLI::IsMember({"old", "new"}).description(""));
    app.add_flag("--plain", is_plain_,
                 "Confirm, for an encrypted cluster, that the file is not encrypted");
  }

  int Run() override {
    const PastTime time = at_ ? ParsePastTime(*at_) : PastTime{};
    Admin admin(path_);
    admin.Run(admin.Refresh());
    if (admin.view().settings.data_key && !is_plain_) {
      Fail(Fault::kRefused, "{} is encrypted, and an RDB file cannot be; confirm that with --plain",
           admin.config().name());
    }
    using enum rdb::ListpackForm;
    rdb::FileWriter file(rdb_path_, listpacks_.empty()    ? kEither
                                    : listpacks_ == "old" ? kOld
                                                          : kNew);
    CatchInterrupts();
    PastMoment moment;
    Filter held;
    if (before_reseed_) {
      moment.date_ms = admin.Run(WriteOldCopy(admin.site(), file, held));
    } else {
      moment = admin.Run(ChooseMoment(admin.site(), time));
      held = admin.Run(FilterAt(admin.site(), moment));
      admin.Run(Write(admin.site(), moment, file));
    }
    file.Finish();
    fmt::print("{} has {} of {} as of {}, in {}.\n", rdb_path_,
               CountText(file.keys(), "key", "keys"), admin.config().name(),
               TimeText(moment.date_ms), SizeText(file.size()));
    SayIfFiltered(held);
    return kExitSuccess;
  }

 private:
  Task<> Write(Site& site, PastMoment moment, rdb::FileWriter& file) {
    Progress progress("export");
    BranchOrder order{"export", std::move(moment)};
    order.progress = [&](uint64_t left) { progress.Show(CountText(left) + " entries to replay"); };
    const auto use = [&](Branch branch) {
      return WriteLogs(site, std::move(branch), file, progress);
    };
    co_await WithFrozenBranch(site, std::move(order), use);
  }

  // Yields its date.
  Task<WallMs> WriteOldCopy(Site& site, rdb::FileWriter& file, Filter& held) {
    const Branches branches = site.settings().branches;
    const Branch* old = branches.Named(kOldCopyBranch);
    if (old == nullptr || old->stage != Branch::Stage::kFilling) {
      Fail(Fault::kNotFound, "{} has no copy from before a reseed", site.name());
    }
    const std::optional<Filter> noted = co_await FilterOfOldCopy(site, old->number);
    held = noted.value_or(Filter{});
    if (!noted) {
      fmt::print("The old copy's filter is unknown. If its source had one, keys are left out.\n");
    }
    Progress progress("export");
    co_await WriteLogs(site, *old, file, progress);
    for (const LogStatus& log : co_await LogsOfBranch(site, *old)) {
      if (!log.open || log.last > 0) continue;
      fmt::print(stderr, "The file has no key of log {}, which held no copy before the reseed.\n",
                 Raw(ParentOf(log.id)));
    }
    co_return old->moment_ms;
  }

  // The first failure ends all logs' work, since it may have left a key unfinished.
  Task<> WriteLogs(Site& site, Branch branch, rdb::FileWriter& file, Progress& progress) {
    Gather<> running;
    for (uint32_t log = 0; log < site.view().log_count() || running.pending() > 0;) {
      for (; log < site.view().log_count() && running.pending() < kLogsAtOnce; ++log) {
        running.Add(log, WriteLog(site, branch, LogId{log}, file, progress));
      }
      if (auto finished = co_await running.Next()) *finished->result;
    }
  }

  Task<> WriteLog(Site& site, Branch branch, LogId parent, rdb::FileWriter& file,
                  Progress& progress) {
    KeySource source(site, branch.LogFor(parent), filter_);
    const Gaps gaps = (co_await site.CallOwner(ReadKeyStates{branch.LogFor(parent)})).gaps;
    for (std::vector<HeldPart> page; !(page = co_await source.Next()).empty();) {
      if (WasInterrupted()) Fail(Fault::kRefused, "stopped before the end, so no file was made");
      while (page[0].part.first && file.is_within_key()) {
        co_await key_ended_.Wait();
      }
      for (const HeldPart& held : page) {
        if (IsUnfinished(held.deadline)) {
          Fail(Fault::kRefused, "the key {:?} was only partly restored at that time",
               held.part.key);
        }
        // Redis would drop the key on that guess.
        const bool has_passed =
            held.part.expires_ms != 0 && held.part.expires_ms <= branch.moment_ms;
        if (has_passed && held.deadline.gaps < gaps.count() && gaps.HasOpen() &&
            site.settings().TakesWrites()) {
          Fail(Fault::kRefused,
               "a key may have expired in an outage that was not yet measured; export a "
               "later time, once such keys are gone or `harbor outage --at-most 0` has kept them");
        }
        file.Add(held.part);
      }
      if (!file.is_within_key()) key_ended_.Notify();
      progress.Show(
          fmt::format("{}, {}", CountText(file.keys(), "key", "keys"), SizeText(file.size())));
    }
  }

  std::string path_;
  std::string rdb_path_;
  std::string listpacks_;
  std::optional<std::string> at_;
  bool before_reseed_ = false;
  bool is_plain_ = false;
  Filter filter_;
  Signal key_ended_;
};

const RegisterVerb<ExportVerb> kExport(
    {.name = "export",
     .summary = "Write one moment of this cluster as a file that Redis and Valkey load",
     .example = "harbor export -c demo/dr.toml --rdb dump.rdb"});

}  // namespace
}  // namespace harbor
