#include <nlohmann/json.hpp>
#include <regex>

#include "cli/backup/agent.h"
#include "cli/backup/check.h"
#include "cli/backup/encrypted_store.h"
#include "cli/backup/lost_rounds.h"
#include "cli/backup/prune.h"
#include "cli/backup/restore.h"
#include "cli/objects/folder_store.h"
#include "cli/objects/s3_store.h"
#include "cli/verbs/admin.h"
#include "cli/verbs/archive_key.h"
#include "cli/verbs/filtered_copy.h"
#include "cli/verbs/past_time.h"
#include "cli/verbs/verb.h"
#include "core/runtime/promise.h"
#include "front/config/units.h"
#include "front/status/words.h"

namespace harbor {
namespace {

using Json = nlohmann::ordered_json;

std::string BytesText(uint64_t bytes) { return SizeText(static_cast<double>(bytes)); }

std::optional<LogRange> ParseLogs(const std::optional<std::string>& text) {
  if (!text) return std::nullopt;
  std::smatch part;
  if (std::regex_match(*text, part, std::regex(R"((\d{1,5})(?:-(\d{1,5}))?)"))) {
    const auto number = [&part](size_t i) { return static_cast<uint32_t>(std::stoul(part[i])); };
    const LogRange logs{number(1), number(part[2].matched ? 2 : 1)};
    if (logs.first <= logs.last) return logs;
  }
  Fail(Fault::kInvalid, "'{}' is no range of logs, such as 0-49", *text);
}

Json ToJson(std::span<const DateSpan> spans) {
  Json list = Json::array();
  for (const auto& [from_ms, through_ms] : spans) {
    list.push_back({{"from", Rfc3339Text(from_ms)}, {"through", Rfc3339Text(through_ms)}});
  }
  return list;
}

void PrintSpans(std::span<const DateSpan> spans) {
  for (const auto& [from_ms, through_ms] : spans) {
    fmt::print("It can be restored to any time from {} to {}.\n", Rfc3339Text(from_ms),
               Rfc3339Text(through_ms));
  }
}

// The newest manifests tell, unless a run was killed just after a stop or a step of the clocks.
Task<std::optional<WallMs>> LatestDateOf(ObjectStore& store, const BackupContents& contents) {
  if (contents.HasStopped()) co_return contents.Ends().value().from_ms;
  if (const std::optional<DateSpan> latest = contents.Latest()) co_return latest->through_ms;
  Transfer unseen;
  Result<FoundPoint> found = co_await Try(FindRestorePoint(store, contents, {}, unseen));
  const bool is_known_broken = found.Is(Fault::kCorrupt) && !contents.broken.empty();
  if (found.Is(Fault::kNotFound) || is_known_broken) co_return std::nullopt;
  co_return found->point.date_ms;
}

// What `list` shows, and the other verbs end with.
class Overview {
 public:
  Overview(ObjectStore& store, const BackupContents& contents)
      : source_(contents.source.value()),
        spans_(contents.Restorable()),
        has_stopped_(contents.HasStopped()),
        latest_ms_(MainLoop().Run(LatestDateOf(store, contents))) {
    for (const auto& [log, chains] : contents.chains) {
      chains_ += chains.size();
      for (const auto& [began, chain] : chains) {
        bytes_ += chain.bytes;
        is_filtered_ |= !chain.base.filter.prefixes.empty();
      }
      growing_ += !chains.empty() && chains.rbegin()->second.stage == Chain::Stage::kGrowing;
    }
    if (!latest_ms_) problem_ = contents.WhyNotRestorable();
  }

  bool restorable() const { return latest_ms_.has_value(); }
  // Why it is not.
  const std::string& problem() const { return problem_; }

  Json AsJson() const {
    return {{"cluster", source_.name},
            {"logs", source_.logs},
            {"chains", chains_},
            {"bytes", bytes_},
            {"restorable", ToJson(spans_)},
            {"latest", latest_ms_ ? Json(Rfc3339Text(*latest_ms_)) : Json()},
            {"age_ms", latest_ms_ ? Json(AgeMs()) : Json()},
            {"stopped", has_stopped_},
            {"filtered", is_filtered_},
            {"logs_awaiting_base", source_.logs - growing_}};
  }

  void Print() const {
    fmt::print("The backup of {} has {} in {}, and takes {}.\n", source_.name,
               CountText(source_.logs, "log", "logs"), CountText(chains_, "chain", "chains"),
               BytesText(bytes_));
    if (is_filtered_)
      fmt::print("Some or all of it is of a filtered copy, and lacks other keys.\n");
    PrintSpans(spans_);
    if (has_stopped_) {
      fmt::print("The logs got no entries after {}, and it has all of theirs.\n",
                 Rfc3339Text(latest_ms_.value()));
    }
    if (latest_ms_) {
      fmt::print("Its latest time is {} old.\n", SpanText(AgeMs()));
    } else {
      fmt::print("It cannot be restored yet, since {}.\n", problem_);
    }
    if (growing_ < source_.logs) {
      fmt::print("{} for a base.\n", CountText(source_.logs - growing_, "log waits", "logs wait"));
    }
  }

 private:
  int64_t AgeMs() const { return std::max<int64_t>(MainLoop().WallNow() - latest_ms_.value(), 0); }

  BackupSource source_;
  std::vector<DateSpan> spans_;
  bool has_stopped_;
  bool is_filtered_ = false;
  std::optional<WallMs> latest_ms_;
  std::string problem_;
  size_t chains_ = 0;
  size_t growing_ = 0;
  uint64_t bytes_ = 0;
};

class BackupVerb : public Verb {
 protected:
  // `name` is the option's, or that of the positional argument.
  void DeclareStore(CLI::App& app, const std::string& name) {
    app.add_option(name, url_, "The backup: a folder, or s3://bucket/path")
        ->type_name("URL")
        ->required();
    app.add_option("--credentials", credentials_, "For s3: a file with the endpoint and the keys")
        ->type_name("FILE");
    AddJsonFlag(app, json_);
  }

  void DeclareLogs(CLI::App& app) {
    app.add_option("--logs", logs_, "Only these, such as 0-49, while other agents take the rest")
        ->type_name("RANGE");
  }

  // For a verb that has declared the archive key for reading.
  std::unique_ptr<ObjectStore> OpenToRead(
      const std::optional<std::string>& config_path = {}) const {
    std::unique_ptr<ObjectStore> store = OpenStore();
    const auto config = config_path ? std::optional(LoadConfig(*config_path)) : std::nullopt;
    const auto read_key = [key = key_, config] { return key.ToRead(config ? &*config : nullptr); };
    return MainLoop().Run(OpenBackup(std::move(store), read_key));
  }

  std::unique_ptr<ObjectStore> OpenStore() const {
    if (url_.starts_with("s3://")) {
      if (!credentials_) Fail(Fault::kInvalid, "{} needs --credentials FILE", url_);
      return OpenS3Store(url_, ReadS3Access(*credentials_));
    }
    const std::string folder = url_.starts_with("file:///") ? url_.substr(7) : url_;
    if (folder.empty() || std::regex_search(folder, std::regex(R"(^\w+:/)"))) {
      Fail(Fault::kInvalid, "'{}' is neither a folder nor s3://bucket/path", url_);
    }
    if (credentials_) Fail(Fault::kInvalid, "'{}' is a folder, and takes no --credentials", url_);
    return OpenFolderStore(folder);
  }

  // Runs it, and shows its progress.
  template <class T>
  ValueOf<T> Watch(Task<T> work) {
    return MainLoop().Run(WithProgress(std::move(work)));
  }

  bool json() const { return json_; }
  std::optional<LogRange> logs() const { return ParseLogs(logs_); }
  Transfer& progress() { return progress_; }
  ArchiveKey& archive_key() { return key_; }

 private:
  template <class T>
  Task<ValueOf<T>> WithProgress(Task<T> work) {
    Scope showing;
    showing.Spawn(ShowProgress());
    co_return std::move(*co_await Try(std::move(work)));
  }

  Task<> ShowProgress() const {
    Progress line("backup");
    for (const Instant began = Now();;) {
      co_await Sleep(250ms);
      const auto& [counted, done, total, bytes] = progress_;
      line.Show(fmt::format("{}{}, {}/s",
                            total > 0 ? fmt::format("{} of {} {}, ", done, total, counted) : "",
                            BytesText(bytes), BytesText(bytes * 1000 / ((Now() - began) / 1ms))));
    }
  }

  std::string url_;
  std::optional<std::string> credentials_;
  std::optional<std::string> logs_;
  bool json_ = false;
  Transfer progress_;
  ArchiveKey key_;
};

class BackupRun : public BackupVerb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    DeclareStore(app, "--to");
    archive_key().DeclareForWriting(app);
    DeclareLogs(app);
    app.add_flag("--follow", follow_, "Go on storing new entries until stopped");
    app.add_option("--every", every_, "How often to store them; by default 10s for each 128 logs");
    app.add_option("--new-base-after", new_base_after_,
                   "Take a new base of each log whose last is this old, such as 7d");
    app.add_option("--rate", rate_, "The most to store, such as 100MB/s");
    app.add_flag("--no-drill", is_no_drill_,
                 "State that the last promotion was for good, if the backup cannot show it");
  }

  int Run() override {
    const BackupOptions options = Options();
    std::unique_ptr<ObjectStore> store = OpenStore();
    Admin admin(path_);
    const std::optional<CipherKey> key = archive_key().ToWrite(admin);
    store = admin.Run(OpenBackupToWrite(std::move(store), key));
    if (follow_) Watch(Follow(admin.site(), *store, options, key || archive_key().is_plain()));
    const Overview overview(*store, Watch(BackUp(admin.site(), *store, options, progress())));
    if (json()) {
      Json report = overview.AsJson();
      report["stored_bytes"] = progress().bytes;
      fmt::print("{}\n", report.dump());
    } else {
      fmt::print("Stored {}.\n", BytesText(progress().bytes));
      overview.Print();
    }
    return options.logs || overview.restorable() ? kExitSuccess : kExitFailure;
  }

 private:
  Task<> Follow(Site& site, ObjectStore& store, BackupOptions options, bool may_be_encrypted) {
    Task<> following = KeepBackingUp(site, store, options, progress());
    if (may_be_encrypted) co_return co_await std::move(following);
    co_await FirstOf(std::move(following), FailOnceEncrypted(site));
  }

  static Task<> FailOnceEncrypted(Site& site) {
    while (!site.settings().data_key) {
      co_await Sleep(5s);
      std::ignore = co_await Try(site.Refresh());
    }
    Fail(Fault::kRefused,
         "{} is now encrypted, and this backup is not; back up to a new place, or add --plain",
         site.name());
  }

  BackupOptions Options() const {
    BackupOptions options{.logs = logs(),
                          .bytes_per_second = rate_ ? ParseRate(*rate_) : 0,
                          .is_no_drill = is_no_drill_};
    if (every_) options.every = ParseSpan(*every_);
    if (new_base_after_) options.new_base_after = ParseSpan(*new_base_after_);
    if (every_ && (options.every < 100ms || options.every > 24h)) {
      Fail(Fault::kInvalid, "--every must be between 100ms and 1d");
    }
    if (follow_ && options.new_base_after == 0s) {
      Fail(Fault::kInvalid, "with --follow, --new-base-after 0 would take bases without end");
    }
    return options;
  }

  std::string path_;
  bool follow_ = false;
  bool is_no_drill_ = false;
  std::optional<std::string> every_;
  std::optional<std::string> new_base_after_;
  std::optional<std::string> rate_;
};

class BackupList : public BackupVerb {
 public:
  void Declare(CLI::App& app) override {
    DeclareStore(app, "url");
    archive_key().DeclareForReading(app);
  }

  int Run() override {
    const std::unique_ptr<ObjectStore> store = OpenToRead();
    const Overview overview(*store, Watch(ReadExistingContents(*store)));
    json() ? fmt::print("{}\n", overview.AsJson().dump()) : overview.Print();
    return kExitSuccess;
  }
};

class BackupVerify : public BackupVerb {
 public:
  void Declare(CLI::App& app) override {
    DeclareStore(app, "url");
    archive_key().DeclareForReading(app);
    DeclareLogs(app);
    app.add_option("-c,--config", path_,
                   "The file of the cluster that it is from, which knows how far it had come")
        ->type_name("FILE");
  }

  int Run() override {
    const std::optional<LogRange> asked = logs();
    const std::unique_ptr<ObjectStore> store = OpenToRead(path_);
    const BackupContents contents = Watch(ReadExistingContents(*store));
    const LogRange range = RangeAmong(asked, contents.source.value().logs);
    std::set<std::string> problems = Watch(VerifyBackup(*store, contents, range, progress()));
    const Overview overview(*store, contents);
    if (!overview.restorable()) problems.insert(overview.problem());
    if (const auto deleted = Watch(FindDeletedRound(*store, contents))) problems.insert(*deleted);
    if (path_) {
      Admin admin(*path_);
      if (const auto lost = admin.Run(FindLostRounds(admin.site(), *store, range)))
        problems.insert(*lost);
    }
    if (json()) {
      Json report = overview.AsJson();
      report["checked_bytes"] = progress().bytes;
      report["problems"] = problems;
      fmt::print("{}\n", report.dump());
    } else if (problems.empty()) {
      fmt::print("Read {}, and found no damage.\n", BytesText(progress().bytes));
      overview.Print();
    }
    for (const std::string& problem : problems) {
      fmt::print(stderr, "harbor backup verify: {}\n", problem);
    }
    return problems.empty() ? kExitSuccess : kExitFailure;
  }

 private:
  std::optional<std::string> path_;
};

class BackupPrune : public BackupVerb {
 public:
  void Declare(CLI::App& app) override {
    DeclareStore(app, "url");
    archive_key().DeclareForReading(app);
    app.add_option("--keep", keep_, "How far back from its latest time it must stay restorable")
        ->capture_default_str();
    app.add_flag("--yes", yes_, "Confirm: older times can then no longer be restored");
  }

  int Run() override {
    const Duration keep = ParseSpan(keep_);
    const Pruning pruning = Watch(PruneBackup(*OpenToRead(), keep, !yes_, progress()));
    const bool has_work = pruning.chains + pruning.objects > 0;
    if (json()) {
      const Json report{{"pruned", yes_ && has_work},
                        {"chains", pruning.chains},
                        {"objects", pruning.objects},
                        {"bytes", pruning.bytes},
                        {"restorable", ToJson(pruning.restorable)}};
      fmt::print("{}\n", report.dump());
    } else if (has_work) {
      fmt::print("{} {}, and {} with {}.\n", yes_ ? "Dropped" : "This would drop",
                 CountText(pruning.chains, "chain", "chains"),
                 CountText(pruning.objects, "object", "objects"), BytesText(pruning.bytes));
      PrintSpans(pruning.restorable);
    } else {
      fmt::print("There is nothing to prune: a chain goes only once a newer base is {} old.\n",
                 keep_);
    }
    if (has_work && !yes_) Fail(Fault::kInvalid, "nothing was changed; confirm that with --yes");
    return kExitSuccess;
  }

 private:
  std::string keep_ = "30d";
  bool yes_ = false;
};

class BackupRestore : public BackupVerb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    DeclareStore(app, "--from");
    archive_key().DeclareForReading(app);
    DeclareLogs(app);
    CLI::Option* at =
        app.add_option("--at", at_, "A date or an age, as in history; by default the latest time")
            ->type_name("TIME");
    app.add_flag("--ends", ends_, "Keep all that was stored of each log, which is not one moment")
        ->excludes(at);
    app.add_flag("--unfiltered", unfiltered_,
                 "State that no cluster that was read had a filter, if the backup cannot show it");
    app.add_flag("--no-loss", no_loss_,
                 "State that no loss was accepted at that time, if the backup cannot show it");
  }

  int Run() override {
    const BackupRestoreOptions options{at_ ? ParsePastTime(*at_) : PastTime{}, ends_, logs(),
                                       unfiltered_, no_loss_};
    const std::unique_ptr<ObjectStore> store = OpenToRead(path_);
    Admin admin(path_);
    const auto [point, left] = Watch(RestoreBackup(admin.site(), *store, options, progress()));
    const std::string& name = admin.site().name();
    if (json()) {
      const Json report{{"cluster", name},
                        {"restored", left == 0},
                        {"at", Rfc3339Text(point.date_ms)},
                        {"one_moment", point.is_one_moment},
                        {"logs_left", left},
                        {"read_bytes", progress().bytes}};
      fmt::print("{}\n", report.dump());
    } else if (left > 0) {
      fmt::print(
          "These logs are loaded. {} serves nothing until other agents have loaded {} more.\n",
          name, CountText(left));
    } else {
      fmt::print("{} is a primary, with the data that {} had at {}{}.\n", name, point.source.name,
                 Rfc3339Text(point.date_ms),
                 point.is_one_moment ? "" : ", and all later entries that were stored");
      // The restore has succeeded, whatever this finds.
      if (auto held = admin.Run(Try(FilterBeforePromotion(admin.site()))); held.ok())
        SayIfFiltered(*held);
      fmt::print(
          "A key whose deadline has come since then gives an error for the time that it had left, "
          "and then expires.\nTo serve such keys for that time instead, run:\n"
          "  harbor outage -c {} --at-most 0\n",
          path_);
    }
    return kExitSuccess;
  }

 private:
  std::string path_;
  std::optional<std::string> at_;
  bool ends_ = false;
  bool unfiltered_ = false;
  bool no_loss_ = false;
};

const RegisterVerb<BackupRun> kBackupRun(
    {.name = "backup run",
     .summary = "Store a base of each log off the cluster, and from then on its new entries",
     .example = "harbor backup run -c demo/dr.toml --to /mnt/backup\n"
                "harbor backup run -c dr.toml --to s3://vault/dr --credentials s3.toml --follow"});

const RegisterVerb<BackupList> kBackupList(
    {.name = "backup list",
     .summary = "Show which times a backup can restore, and how old the latest is",
     .example = "harbor backup list /mnt/backup"});

const RegisterVerb<BackupVerify> kBackupVerify(
    {.name = "backup verify",
     .summary = "Read all of a backup, and name each object that is missing or damaged",
     .example = "harbor backup verify /mnt/backup"});

const RegisterVerb<BackupPrune> kBackupPrune(
    {.name = "backup prune",
     .summary = "Delete what a backup needs only for old times",
     .example = "harbor backup prune /mnt/backup --keep 30d --yes"});

const RegisterVerb<BackupRestore> kBackupRestore(
    {.name = "backup restore",
     .summary = "Fill a new cluster from a backup, and make it a primary",
     .example = "harbor backup restore -c new.toml --from /mnt/backup --at 2027-01-05T13:46:12Z"});

}  // namespace
}  // namespace harbor
