#include <unistd.h>

#include <csignal>

#include "cli/migrate/import.h"
#include "cli/migrate/source_url.h"
#include "cli/migrate/watchdog.h"
#include "cli/verbs/admin.h"
#include "cli/verbs/archive_key.h"
#include "cli/verbs/interrupts.h"
#include "cli/verbs/load_support.h"
#include "cli/verbs/verb.h"
#include "front/config/units.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

std::atomic<bool> wants_cutover = false;

// On a terminal, progress is one line that changes. Elsewhere it is a line now and then.
class Printer {
 public:
  void Say(const std::string& text) {
    progress_.emplace("import");
    fmt::print("{}\n", text);
    std::fflush(stdout);
  }

  void ShowProgress(const std::string& text) {
    const bool is_terminal = isatty(STDERR_FILENO) == 1;
    if (load::Now() - shown_at_ < (is_terminal ? 100ms : 5s)) return;
    shown_at_ = load::Now();
    is_terminal ? progress_.emplace("import").Show(text) : fmt::print(stderr, "import: {}\n", text);
  }

 private:
  std::optional<Progress> progress_;
  Instant shown_at_ = load::Now();
};

class ImportVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("--from", from_, "redis://[USER@]HOST[:PORT][/DATABASE], or rediss:// for TLS")
        ->required();
    app.add_flag("--follow", follow_,
                 "Then keep up with the source's changes, until Ctrl-C; SIGUSR1 cuts over");
    app.add_flag(
        "--cutover", cutover_,
        "Once caught up, pause the source's writes, copy the last, and leave it refusing writes");
    app.add_option("--pause", pause_, "The longest pause of a cutover")->capture_default_str();
    app.add_flag("--replace", replace_,
                 "Overwrite this cluster's keys of the same names, and delete those of an earlier "
                 "import that the source no longer has");
    app.add_flag("--allow-evictions", allow_evictions_,
                 "The source is a cache: go on if it evicts keys, and delete their copies");
    app.add_flag("--is-primary", is_primary_,
                 "State that the source is the present primary, if its Sentinels cannot be asked");
    app.add_flag("--no-sentinel", has_no_sentinel_,
                 "For a cutover, state that no Sentinel watches the source");
    app.add_flag("--will-stop-source", will_stop_source_,
                 "For a cutover, agree to stop a source that cannot save its closing");
    archive_key_.DeclareForWriting(app);
    app.add_flag("--new-notes", new_notes_,
                 "State that no unfinished import of this source has left keys in this cluster");
    app.add_flag("--watchdog", is_watchdog_)->group("");
    app.add_option("--password-file", password_file_,
                   "Its first line is the source's password; else $HARBOR_PASSWORD");
    app.add_option("--tls-ca", authority_,
                   "Trust the authority in this PEM file, and not the system's");
    CLI::Option* certificate =
        app.add_option("--tls-cert", certificate_, "Show the source this certificate");
    certificate->needs(
        app.add_option("--tls-key", key_, "That certificate's key")->needs(certificate));
    app.add_option("--notes", notes_,
                   "The folder for notes of what was written; by default NAME-imports, beside the "
                   "cluster's file");
  }

  int Run() override {
    const migrate::SourceUrl url = migrate::ParseSourceUrl(from_);
    if (is_watchdog_) {
      migrate::RunWatchdog(std::bind_front(&ImportVerb::CredentialsFor, this, url));
      return kExitSuccess;
    }
    migrate::ImportOptions options{
        .source = {.servers = {url.address},
                   .credentials = CredentialsFor(url, ClientPassword(password_file_)),
                   .only_this_database = url.database.has_value(),
                   .is_followed = follow_ || cutover_,
                   .allows_evictions = allow_evictions_},
        .may_replace = replace_,
        .pause = ParseDuration(pause_),
        .is_primary = is_primary_,
        .has_no_sentinel = has_no_sentinel_,
        .will_stop_source = will_stop_source_,
        .watchdog = WatchdogArguments()};
    if (options.pause < 1ms || options.pause > 1h)
      Fail(Fault::kInvalid, "--pause must be from 1ms to 1h");
    Admin admin(path_);
    options.own_addresses = ClientAddresses(admin.config());
    admin.Run(admin.site().RefreshToChange());
    if (admin.view().settings.role.shown() != Role::kPrimary) {
      Fail(Fault::kRefused, "{} is not the primary, so it takes no writes", admin.config().name());
    }
    options.notes = PlaceOfNotes(admin.config(), url);
    options.notes.key = archive_key_.ToWrite(admin);
    migrate::Target target(admin.site());
    migrate::Tally tally;

    wants_cutover = cutover_;
    CatchInterrupts();
    std::signal(SIGUSR1, [](int) { wants_cutover = true; });
    Result<> outcome = admin.Run(Try(Blocking([&] {
      Printer printer;
      migrate::Import(options, target, tally,
                      {.wants_cutover = [&] { return options.source.is_followed && wants_cutover; },
                       .wants_stop = WasInterrupted,
                       .say = std::bind_front(&Printer::Say, &printer),
                       .show_progress = std::bind_front(&Printer::ShowProgress, &printer)});
    })));
    for (const auto& [key, reason] : tally.failures()) {
      fmt::print(stderr, "key {}: {}\n", migrate::Quoted(key), reason);
    }
    *outcome;
    return kExitSuccess;
  }

 private:
  std::vector<std::string> WatchdogArguments() const {
    std::vector<std::string> words = {"import", "--watchdog", "-c", path_, "--from", from_};
    if (!authority_.empty()) words.insert(words.end(), {"--tls-ca", authority_});
    if (!key_.empty()) words.insert(words.end(), {"--tls-cert", certificate_, "--tls-key", key_});
    return words;
  }

  load::Credentials CredentialsFor(const migrate::SourceUrl& url, std::string password) const {
    load::Credentials credentials{
        .user = url.user, .password = std::move(password), .database = url.database.value_or(0)};
    if (!url.user.empty() && credentials.password.empty()) {
      Fail(Fault::kInvalid, "a user needs a password, from --password-file or HARBOR_PASSWORD");
    }
    if (!url.tls && !(authority_.empty() && certificate_.empty())) {
      Fail(Fault::kInvalid, "for TLS, --from must start with rediss://");
    }
    if (url.tls) credentials.tls = load::TrustAuthority(authority_);
    if (!certificate_.empty()) load::ShowCertificate(*credentials.tls, certificate_, key_);
    return credentials;
  }

  migrate::NotesPlace PlaceOfNotes(const Config& config, const migrate::SourceUrl& url) const {
    return {.parent = notes_.empty() ? config.path.parent_path() / (config.name() + "-imports")
                                     : fs::path(notes_),
            .was_named = !notes_.empty(),
            .may_be_new = new_notes_,
            .address = url.address,
            .database = url.database.value_or(0)};
  }

  std::string path_, from_, password_file_, authority_, certificate_, key_, notes_;
  std::string pause_ = "800ms";
  bool follow_ = false;
  bool cutover_ = false;
  bool is_primary_ = false;
  bool has_no_sentinel_ = false;
  bool will_stop_source_ = false;
  bool new_notes_ = false;
  ArchiveKey archive_key_;
  bool is_watchdog_ = false;
  bool replace_ = false;
  bool allow_evictions_ = false;
};

const RegisterVerb<ImportVerb> kImport(
    {.name = "import",
     .summary = "Copy a live Redis, Valkey or Harbor into this cluster, and compare every key",
     .example = "harbor import -c demo/primary.toml --from redis://127.0.0.1:6379 --cutover "
                "--no-sentinel"});

}  // namespace
}  // namespace harbor
