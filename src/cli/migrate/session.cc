#include "cli/migrate/session.h"

#include "cli/load/clock.h"
#include "core/base/slots.h"
#include "front/status/words.h"

namespace harbor::migrate {
namespace {

constexpr Duration kFollowGap = 250ms;
// Every copy of a large key goes whole into the log, and over the link. So until the end, one that
// keeps changing rests for this many times as long as its copy took.
constexpr int kRestFactor = 20;
constexpr Duration kSurveyGap = 1s;
constexpr Duration kMemoryCheckGap = 200ms;
// A source counts as stopped once nothing has changed for this long.
constexpr Duration kQuiet = 1s;

std::string KeysText(uint64_t count) { return CountText(count, "key", "keys"); }

// When to repeat what began at `start` and has just ended, so that it takes a tenth of the time.
Instant NextTime(Instant start, Duration least_gap) {
  return start + std::max(least_gap, 10 * (load::Now() - start));
}

}  // namespace

void FailStopped() {
  Fail(Fault::kRefused, "stopped before the end; run the same command to go on");
}

std::string TimeSince(Instant start) { return SpanText((load::Now() - start) / 1ms); }

Session::Session(CopyContext context, Succession& succession, const ImportConsole& console)
    : context_(context),
      succession_(succession),
      console_(console),
      flushes_before_(context.source.CallsOf("flushdb")),
      crew_(context, [this] { OnWait(); }) {
  context_.notes.AddLineage(source().lineage());
  succession_.Begin(source());
}

void Session::CopyOnce() {
  Pass(Occasion::kCopy);
  const bool has_differed = Pass(Occasion::kComparison) > 0;
  if (has_differed && Pass(Occasion::kComparison) > 0) {
    Fail(Fault::kRefused,
         "keys still differ, so the source is being written; stop its writers, or use --follow "
         "or --cutover");
  }
  RequireNoSuccessor();
  Succeed();
}

void Session::Follow() {
  changes_ = std::make_unique<Changes>(source());
  Pass(Occasion::kCopy);
  Pass(Occasion::kComparison);
  if (!console_.wants_cutover()) console_.say("Following the source's changes.");
  tally().differing = 0;
  for (Instant survey_at;; std::this_thread::sleep_for(kFollowGap)) {
    RequireNotFlushed();
    if (console_.wants_cutover() || console_.wants_stop()) return;
    const Instant start = load::Now();
    if (start < survey_at) {
      CopyChanges(Resting::kWait);
    } else {
      CatchUp(Resting::kWait);
      survey_at = NextTime(start, kSurveyGap);
    }
    console_.show_progress(fmt::format("following, {} copied, {} behind",
                                       CountText(tally().differing, "change", "changes"),
                                       TimeSince(start)));
  }
}

void Session::EndIfQuiet() {
  is_ending_ = true;
  CatchUp();
  CompareIfUnreported();
  const KeyCount before = source().CountKeys();
  tally().differing = 0;
  std::this_thread::sleep_for(kQuiet);
  CatchUp();
  if (tally().differing > 0) {
    Fail(Fault::kRefused,
         "stopped while the source was still being written; run the import again to go on");
  }
  RequireNotFlushed();
  // Nothing is paused, so keys go on expiring.
  const KeyCount after = source().CountKeys();
  const KeyCount known = context_.notes.count();
  const bool fits = known.lasting == after.lasting && known.expiring >= after.expiring &&
                    known.expiring <= before.expiring;
  if (!fits && !source().is_harbor()) FailForCounts();
  RequireNoSuccessor();
  Succeed();
}

std::vector<Bytes> Session::CatchUp(Resting resting) {
  if (!source().is_harbor()) {
    std::ranges::move(crew_.FindChangedStreams(), std::inserter(changed_, changed_.end()));
  }
  std::vector<Bytes> copied = CopyChanges(resting);
  RequireSound();
  return copied;
}

std::vector<Bytes> Session::CopyChanges(Resting resting) {
  crew_.Finish();
  changed_.merge(changes_->Take());
  std::erase_if(rests_until_, [](const auto& rest) { return rest.second <= load::Now(); });
  std::vector<Bytes> due;
  std::erase_if(changed_, [&](const Bytes& key) {
    if (resting == Resting::kWait && rests_until_.contains(key)) return false;
    due.push_back(key);
    return true;
  });
  CopyAgain(due);
  return due;
}

std::vector<Bytes> Session::ThoseFoundMissing(std::vector<Bytes> keys) const {
  std::erase_if(keys, [this](const Bytes& key) {
    const std::optional<Note> note = context_.notes.Get({&key, 1})[0];
    return note && note->after.type != KeyType::kNone;
  });
  return keys;
}

void Session::CopyAgain(const std::vector<Bytes>& keys) {
  for (const Bytes& key : keys) {
    crew_.Add(key, Occasion::kChange);
  }
  crew_.Finish();
  for (const LargeCopy& copy : tally().TakeLargeCopies()) {
    rests_until_[copy.key] = load::Now() + kRestFactor * copy.took;
    if (copy.took > slowest_.took) slowest_ = copy;
  }
}

void Session::CompareIfUnreported(Duration most) {
  const auto [bitfields_before, took] = last_comparison_;
  if (source().CallsOf("bitfield") == bitfields_before) return;
  if (took > most) {
    Fail(Fault::kRefused,
         "the source's clients keep using BITFIELD, which can change a key unreported, and "
         "comparing all "
         "keys takes {}. Stop those clients, or allow three times that with --pause",
         SpanText(took / 1ms));
  }
  Pass(Occasion::kComparison);
}

void Session::FailForCounts() const {
  const KeyCount there = source().CountKeys();
  const KeyCount known = context_.notes.count();
  Fail(Fault::kUnavailable,
       "the source has not reported all changes: it has {}, {} with a deadline, and the import "
       "knows of {} and {}",
       KeysText(there.total()), CountText(there.expiring), CountText(known.total()),
       CountText(known.expiring));
}

void Session::Succeed() {
  if (context_.notes.has_met_evictions())
    console_.say("This cluster lacks any keys that the source evicted during the import.");
  context_.notes.Finish();
  console_.say("Every key, value and deadline of the source was compared, and is the same here.");
}

void Session::OnWait() {
  if (const Instant start = load::Now(); start >= memory_check_at_ && !source().is_harbor()) {
    source().Refresh();
    context_.evictions.RequireNoMore(source());
    memory_check_at_ = NextTime(start, kMemoryCheckGap);
  }
  if (activity_.empty()) return;
  if (console_.wants_stop() && !is_ending_) FailStopped();
  console_.show_progress(fmt::format("{}, {}", activity_, KeysText(tally().read)));
}

uint64_t Session::Pass(Occasion occasion) {
  const bool copies = occasion == Occasion::kCopy;
  const Instant start = load::Now();
  const int64_t bitfields = source().CallsOf("bitfield");
  activity_ = copies ? "copying" : "comparing";
  tally().read = tally().differing = 0;
  context_.notes.BeginPass();
  SourceClient(source()).Scan([&](std::vector<Bytes> keys) {
    for (Bytes& key : keys) {
      crew_.Add(std::move(key), occasion);
    }
    if (changes_ && changes_->are_many()) CopyChanges(Resting::kWait);
    return true;
  });
  crew_.Finish();
  context_.notes.VisitUnseen([&](Bytes key) { crew_.Add(std::move(key), occasion); });
  crew_.Finish();
  RequireSound();
  activity_.clear();
  if (!copies) last_comparison_ = {bitfields, load::Now() - start};
  console_.say(fmt::format("{} {} in {}: {} {}.", copies ? "Read" : "Compared",
                           KeysText(tally().read), TimeSince(start), CountText(tally().differing),
                           copies ? "copied or deleted" : "differed"));
  return tally().differing;
}

void Session::RequireSound() {
  const int64_t flushes = changes_ ? changes_->flushes() : 0;
  context_.target.RequireUnchanged();
  source().RequireUnchanged();
  if (flushes > source().CallsOf("flushdb") - flushes_before_)
    Fail(Fault::kUnavailable, "the source has been flushed");
  context_.evictions.RequireNoMore(source());
  context_.notes.AddLineage(source().lineage());
  succession_.Observe(source());
  const size_t failures = tally().failures().size();
  if (failures > 0) Fail(Fault::kRefused, "{} cannot be imported", KeysText(failures));
}

// The report of a FLUSHDB does not name its database. It was ours if a key has gone unreported.
// A sample shows that early, and the count at the end shows it for sure.
void Session::RequireNotFlushed() {
  constexpr size_t kSampleKeys = 256;
  const int64_t flushes = changes_->flushes();
  if (std::exchange(flushes_checked_, flushes) == flushes) return;
  const std::vector<Bytes> sample = context_.notes.SomeKeysOfSource(kSampleKeys);
  std::vector<Question> questions;
  for (const Bytes& key : sample) {
    questions.push_back({SlotOf(key), {"TYPE", key}});
  }
  const std::vector<load::Reply> types = SourceClient(source()).Ask(questions);
  changed_.merge(changes_->Take());
  for (size_t i = 0; i < sample.size(); ++i) {
    if (types[i].text == "none" && !changed_.contains(sample[i]))
      Fail(Fault::kUnavailable, "the source has been flushed");
  }
}

}  // namespace harbor::migrate
