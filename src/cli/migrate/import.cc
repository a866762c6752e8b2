#include "cli/migrate/import.h"

#include "cli/load/clock.h"
#include "cli/migrate/changes.h"
#include "cli/migrate/crew.h"
#include "cli/migrate/write_gate.h"
#include "front/status/words.h"

namespace harbor::migrate {
namespace {

constexpr Duration kFollowGap = 250ms;
// Every copy of a large key goes whole into the log, and over the link. So until the end, one that
// keeps changing rests for this many times as long as its copy took.
constexpr int kRestFactor = 20;
constexpr Duration kSurveyGap = 1s;
// A source counts as stopped once nothing has changed for this long.
constexpr Duration kQuiet = 1s;
constexpr Duration kRetryGap = 500ms;
constexpr Duration kLongestOutage = 60s;

std::string KeysText(uint64_t count) { return CountText(count, "key", "keys"); }
std::string TimeSince(Instant start) { return SpanText((load::Now() - start) / 1ms); }

[[noreturn]] void FailStopped() {
  Fail(Fault::kRefused, "stopped before the end; run the same command to go on");
}

// One try at the whole import, for as long as the source stays as it is.
class Session {
 public:
  Session(const ImportOptions& options, CopyContext context, const ImportConsole& console)
      : options_(options),
        context_(context),
        console_(console),
        crew_(context, [this] { OnWait(); }) {}

  void Run() {
    if (console_.wants_cutover()) WriteGate{context_.source};
    if (options_.follows) changes_ = std::make_unique<Changes>(context_.source);
    Pass(Occasion::kCopy);
    const uint64_t differing = Pass(Occasion::kComparison);
    if (changes_) return Follow();
    if (differing > 0 && Pass(Occasion::kComparison) > 0) {
      Fail(Fault::kRefused,
           "keys still differ, so the source is being written; stop its writers, or use --follow "
           "or --cutover");
    }
    Succeed();
  }

 private:
  // What becomes of changed keys that are resting.
  enum class Resting : uint8_t { kWait, kCopy };

  void OnWait() {
    if (activity_.empty()) return;
    if (console_.wants_stop()) FailStopped();
    console_.show_progress(fmt::format("{}, {}", activity_, KeysText(tally().read)));
  }

  // Looks at every key of the source, and every other that has a note. Yields how many differed.
  uint64_t Pass(Occasion occasion) {
    const bool copies = occasion == Occasion::kCopy;
    const Instant start = load::Now();
    activity_ = copies ? "copying" : "comparing";
    tally().read = tally().differing = 0;
    context_.notes.BeginPass();
    SourceClient(context_.source).Scan([&](std::vector<Bytes> keys) {
      for (Bytes& key : keys) {
        crew_.Add(std::move(key), occasion);
      }
      if (changes_ && changes_->are_many()) CopyChanges(Resting::kWait);
    });
    crew_.Finish();
    context_.notes.VisitUnseen([&](Bytes key) { crew_.Add(std::move(key), occasion); });
    crew_.Finish();
    RequireSound();
    activity_.clear();
    console_.say(fmt::format("{} {} in {}: {} {}.", copies ? "Read" : "Compared",
                             KeysText(tally().read), TimeSince(start), CountText(tally().differing),
                             copies ? "copied or deleted" : "differed"));
    return tally().differing;
  }

  void CopyChanges(Resting resting) {
    crew_.Finish();
    changed_.merge(changes_->Take());
    std::erase_if(rests_until_, [](const auto& rest) { return rest.second <= load::Now(); });
    std::erase_if(changed_, [&](const Bytes& key) {
      if (resting == Resting::kWait && rests_until_.contains(key)) return false;
      crew_.Add(key, Occasion::kChange);
      return true;
    });
    crew_.Finish();
    for (const LargeCopy& copy : tally().TakeLargeCopies()) {
      rests_until_[copy.key] = load::Now() + kRestFactor * copy.took;
      if (copy.took > slowest_.took) slowest_ = copy;
    }
  }

  // Carries and compares all that changed before the call.
  void CatchUp(Resting resting = Resting::kCopy) {
    if (!context_.source.is_harbor()) {
      std::ranges::move(crew_.FindChangedStreams(), std::inserter(changed_, changed_.end()));
    }
    CopyChanges(resting);
    RequireSound();
  }

  void RequireSound() {
    context_.source.RequireUnchanged();
    const size_t failures = tally().failures().size();
    if (failures > 0) Fail(Fault::kRefused, "{} cannot be imported", KeysText(failures));
  }

  void Follow() {
    if (!console_.wants_cutover()) console_.say("Following the source's changes.");
    tally().differing = 0;
    // Looking at every stream takes at most a tenth of the time.
    for (Instant survey_at; !console_.wants_cutover(); std::this_thread::sleep_for(kFollowGap)) {
      if (console_.wants_stop()) return EndIfQuiet();
      const Instant start = load::Now();
      if (start < survey_at) {
        CopyChanges(Resting::kWait);
      } else {
        CatchUp(Resting::kWait);
        survey_at = start + std::max(kSurveyGap, 10 * (load::Now() - start));
      }
      console_.show_progress(fmt::format("following, {} copied, {} behind",
                                         CountText(tally().differing, "change", "changes"),
                                         TimeSince(start)));
    }
    CutOver();
  }

  void EndIfQuiet() {
    CatchUp();
    tally().differing = 0;
    std::this_thread::sleep_for(kQuiet);
    CatchUp();
    if (tally().differing > 0) {
      Fail(Fault::kRefused,
           "stopped while the source was still being written; run the import again to go on");
    }
    Succeed();
  }

  // Each round has only the changes made during the last, so rounds get shorter if they can.
  void CutOver() {
    constexpr int kMostRoundsWithoutGain = 10;
    constexpr int kMostPauses = 3;
    WriteGate gate(context_.source);
    slowest_ = {};
    Duration shortest = Duration::max();
    for (int without_gain = 0, pauses = 0;
         without_gain < kMostRoundsWithoutGain && pauses < kMostPauses;) {
      if (console_.wants_stop()) FailStopped();
      const Instant start = load::Now();
      CatchUp();
      const Duration took = load::Now() - start;
      console_.show_progress(fmt::format("catching up, {} behind", TimeSince(start)));
      without_gain = took < shortest - shortest / 10 ? 0 : without_gain + 1;
      shortest = std::min(shortest, took);
      if (took > options_.pause * 2 / 3) continue;
      if (TryCutOver(gate)) return;
      ++pauses;
    }
    const auto& [key, elements, took] = slowest_;
    Fail(Fault::kRefused,
         "did not cut over, since catching up takes {} or more, and the pause may last {}.{} Allow "
         "more with --pause, or try when the source is quieter",
         SpanText(shortest / 1ms), SpanText(options_.pause / 1ms),
         elements == 0 ? ""
                       : fmt::format(" The key {} keeps changing, and has {} elements.",
                                     Quoted(key), CountText(elements)));
  }

  bool TryCutOver(WriteGate& gate) {
    const Instant start = load::Now();
    bool is_closing = false;
    try {
      gate.Pause(options_.pause);
      CatchUp();
      if (load::Now() - start >= options_.pause) return false;
      is_closing = true;
      gate.Close();
      CatchUp();
      Succeed();
    } catch (const Error&) {
      if (is_closing && !gate.Reopen()) {
        console_.say("A server of the source may still refuse writes. To end that, send it: " +
                     gate.ReopeningCommand());
      }
      gate.EndPause();
      throw;
    }
    gate.EndPause();
    console_.say(
        fmt::format("Cut over in {}. The source now refuses writes, so move the applications.\nTo "
                    "undo that, send each of its primaries: {}",
                    TimeSince(start), gate.ReopeningCommand()));
    return true;
  }

  void Succeed() {
    context_.notes.Finish();
    console_.say("Every key, value and deadline of the source was compared, and is the same here.");
  }

  Tally& tally() const { return context_.tally; }

  const ImportOptions& options_;
  const CopyContext context_;
  const ImportConsole& console_;
  std::string activity_;  // Empty outside a pass.
  std::unique_ptr<Changes> changes_;
  std::unordered_set<Bytes> changed_;  // And not copied since.
  std::map<Bytes, Instant> rests_until_;
  LargeCopy slowest_;
  Crew crew_;
};

// Yields a few of the target's keys that no import from this source has met.
std::vector<std::string> FindOtherKeys(Target& target, Notes& notes) {
  constexpr size_t kExamples = 3;
  std::vector<std::string> others;
  for (uint32_t log = 0; log < target.logs(); ++log) {
    for (const KeyType type : {KeyType::kString, KeyType::kHash}) {
      for (std::optional<Bytes> from = ""; from;) {
        const KeyNames page = target.List({.log = LogId{log}, .type = type, .from = *from});
        const auto found = notes.Get(page.keys);
        for (size_t i = 0; i < found.size(); ++i) {
          if (!found[i]) others.push_back(Quoted(page.keys[i]));
          if (others.size() == kExamples) return others;
        }
        from = page.next;
      }
    }
  }
  return others;
}

bool IsOutage(Fault fault) {
  using enum Fault;
  return fault == kUnavailable || fault == kUnreachable || fault == kTimeout ||
         fault == kNotOwner || fault == kUnknownOutcome;
}

}  // namespace

void Import(ImportOptions options, Target& target, Notes& notes, Tally& tally,
            const ImportConsole& console) {
  // A wrong address or password fails at once.
  const std::string server =
      load::Router(options.source.servers, options.source.credentials).Owner(0);
  if (std::ranges::count(options.own_addresses, server) > 0) {
    Fail(Fault::kInvalid, "--from names this cluster itself");
  }
  if (const std::vector<std::string> others = FindOtherKeys(target, notes); !others.empty()) {
    console.say(fmt::format("This cluster has keys of its own, such as {}. {}", ListText(others),
                            options.may_replace
                                ? "Those that the source has too will be overwritten."
                                : "None of them will be changed."));
  }
  std::string last_trouble;
  for (Instant give_up = load::Now() + kLongestOutage; !console.wants_stop();) {
    std::optional<Instant> opened_at;
    try {
      Source source(options.source, [&] { return target.Date(); });
      opened_at = load::Now();
      options.source.servers.resize(1);
      std::ranges::copy(source.shards(), std::back_inserter(options.source.servers));
      return Session(options, {source, target, notes, tally, options.may_replace}, console).Run();
    } catch (const Error& error) {
      const bool had_worked = opened_at && load::Now() - *opened_at > kLongestOutage;
      if (had_worked || last_trouble.empty()) give_up = load::Now() + kLongestOutage;
      const bool waits_for_ever = options.follows && !console.wants_cutover();
      if (!IsOutage(error.fault()) || (load::Now() > give_up && !waits_for_ever)) throw;
      if (std::exchange(last_trouble, error.what()) != error.what() || opened_at) {
        console.say(fmt::format("Scanning again, as soon as that is possible: {}.", error.what()));
      }
    }
    std::this_thread::sleep_for(kRetryGap);
  }
  FailStopped();
}

}  // namespace harbor::migrate
