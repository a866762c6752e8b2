#include "cli/migrate/import.h"

#include <fmt/ranges.h>

#include "cli/load/clock.h"
#include "cli/migrate/cutover.h"
#include "cli/migrate/write_gate.h"
#include "front/status/words.h"

namespace harbor::migrate {
namespace {

constexpr Duration kRetryGap = 500ms;
constexpr Duration kLongestOutage = 60s;

bool IsOutage(Fault fault) {
  using enum Fault;
  return fault == kUnavailable || fault == kUnreachable || fault == kTimeout ||
         fault == kNotOwner || fault == kUnknownOutcome;
}

// Begins one session after another, and has what they share.
class Importer {
 public:
  Importer(ImportOptions options, Target& target, Tally& tally, const ImportConsole& console)
      : options_(std::move(options)),
        target_(target),
        tally_(tally),
        console_(console),
        succession_(options_.source.credentials, options_.is_primary),
        tries_{options_.watchdog} {}

  void Run() try { RunSessions(); } catch (const Error&) {
    SendOwedReopenings();
    for (const auto& [server, command] : tries_.owed_reopenings) {
      console_.say(
          fmt::format("A server of the source may still refuse writes. To end that, send {}: {}",
                      server, fmt::join(command, " ")));
    }
    throw;
  }

 private:
  void RunSessions() {
    std::string last_trouble;
    std::optional<Instant> give_up;
    for (; !console_.wants_stop(); std::this_thread::sleep_for(kRetryGap)) {
      std::optional<Instant> opened_at;
      try {
        SendOwedReopenings();
        target_.RequireUnchanged();
        Source source(LocateSource(), room_, [this] { return target_.Date(); });
        opened_at = load::Now();
        RunSession(source);
        return target_.NoteFinished();
      } catch (const Error& error) {
        if (!IsOutage(error.fault()) || tries_.pauses_left == 0 || console_.wants_stop()) throw;
        const bool had_worked = opened_at && load::Now() - *opened_at > kLongestOutage;
        const bool waits_for_ever = options_.source.is_followed && !console_.wants_cutover();
        if (!waits_for_ever && (had_worked || !give_up)) give_up = load::Now() + kLongestOutage;
        if (give_up && load::Now() > *give_up) throw;
        if (std::exchange(last_trouble, error.what()) != error.what() || opened_at) {
          console_.say(
              fmt::format("Scanning again, as soon as that is possible: {}.", error.what()));
        }
      }
    }
    FailStopped();
  }

  void SendOwedReopenings() {
    auto& owed = tries_.owed_reopenings;
    for (const auto& [server, reply] : Bystanders(options_.source.credentials).Ask(owed)) {
      if (!reply.ok()) continue;
      owed.erase(server);
      console_.say(server + " has been reopened.");
    }
  }

  const SourceOptions& LocateSource() {
    std::vector<std::string>& servers = options_.source.servers;
    if (is_standalone_) servers = {succession_.FindPrimary(servers[0])};
    // The first to answer may be cut off from the others, so they take turns.
    std::ranges::rotate(servers, servers.begin() + 1);
    return options_.source;
  }

  void RunSession(Source& source) {
    SendOwedReopenings();
    is_standalone_ = source.is_standalone();
    options_.source.was_opened = true;
    options_.source.servers = source.shards();
    if (!is_standalone_) options_.source.servers.push_back(options_.notes.address);
    std::ranges::copy(source.first_view().replicas, std::back_inserter(options_.source.servers));
    // Whether a cutover is allowed should not be found out after the copy.
    if (console_.wants_cutover()) WriteGate{source, {}};
    if (!notes_) {
      notes_ = OpenNotes(options_.notes, source, target_);
      TellOfOtherKeys();
      notes_->SetEra(target_.era());
    }
    Evictions evictions(source, succession_, *notes_, source.allows_evictions());
    Session session({source, target_, *notes_, evictions, tally_, options_.may_replace},
                    succession_, console_);
    // What would block the end should not cost two scans each time.
    if (!options_.source.is_followed || console_.wants_cutover()) session.RequireNoSuccessor();
    if (!options_.source.is_followed) return session.CopyOnce();
    if (console_.wants_cutover()) RequireOperatorsWord(source);
    session.Follow();
    if (!console_.wants_cutover()) return session.EndIfQuiet();
    if (!source.is_harbor()) RequireOperatorsWord(source);
    CutOver(session, options_.pause, tries_, console_);
  }

  // For what a cutover needs, and only the operator can know.
  void RequireOperatorsWord(Source& source) {
    std::vector<std::string> doubts;
    if (source.is_standalone() && !succession_.has_sentinels() && !options_.has_no_sentinel &&
        !options_.is_primary) {
      doubts.push_back(fmt::format(
          "no Sentinel speaks for {}, and a primary that Sentinel has replaced can look just the "
          "same. If no Sentinel watches it, add --no-sentinel",
          source.shards()[0]));
    }
    std::vector<std::string> servers = succession_.ReachedReplicas();
    servers.insert(servers.begin(), source.shards().begin(), source.shards().end());
    for (const std::string& server : servers) {
      // One that is still closed would save that, and has been asked before.
      if (options_.will_stop_source || tries_.owed_reopenings.contains(server) ||
          CanSaveClosing(options_.source.credentials, server))
        continue;
      doubts.push_back(fmt::format(
          "{} cannot save a setting, so it would take writes again after a restart. If you will "
          "stop the source for good once the applications have moved, add --will-stop-source",
          server));
      break;
    }
    if (!doubts.empty()) Fail(Fault::kRefused, "{}", fmt::join(doubts, ". And "));
  }

  // Names a few of the target's keys that no import from this source has met.
  void TellOfOtherKeys() {
    constexpr size_t kExamples = 3;
    std::vector<std::string> others;
    target_.ListKeys([&](const std::vector<Bytes>& keys) {
      const auto found = notes_->Get(keys);
      for (size_t i = 0; i < found.size() && others.size() < kExamples; ++i) {
        if (!found[i]) others.push_back(Quoted(keys[i]));
      }
      return others.size() < kExamples;
    });
    if (others.empty()) return;
    const bool has_missed_a_reign = notes_->era() != 0 && target_.era() > notes_->era() + 1;
    if (has_missed_a_reign && !options_.notes.was_named) {
      Fail(Fault::kRefused,
           "another site has led since the last run here. This cluster has keys such as {}, and no "
           "notes of them were found. Name the folder of the latest run with --notes",
           others[0]);
    }
    console_.say(fmt::format("This cluster has keys of its own, such as {}. {}", ListText(others),
                             options_.may_replace
                                 ? "Those that the source has too will be overwritten."
                                 : "None of them will be changed."));
  }

  ImportOptions options_;
  Target& target_;
  Tally& tally_;
  const ImportConsole& console_;
  Room room_;
  Succession succession_;
  std::unique_ptr<Notes> notes_;  // Only the source can tell which are its own.
  bool is_standalone_ = false;
  CutoverTries tries_;
};

}  // namespace

void Import(ImportOptions options, Target& target, Tally& tally, const ImportConsole& console) {
  // A wrong address or password fails at once.
  const std::string server =
      load::Router(options.source.servers, options.source.credentials).Owner(0);
  if (std::ranges::count(options.own_addresses, server) > 0) {
    Fail(Fault::kInvalid, "--from names this cluster itself");
  }
  Importer(std::move(options), target, tally, console).Run();
}

}  // namespace harbor::migrate
