#include <gtest/gtest.h>

#include <random>
#include <set>

#include "log/format/directory_format.h"
#include "log/format/history_plan.h"
#include "log/format/past_states.h"

namespace harbor {
namespace {

constexpr TermId kTerm{1};

Extent ExtentNumbered(uint64_t serial, StreamKind kind) {
  const CopyId id{.serial = serial, .kind = kind};
  return Extent{id, {1, 0}, {{NodeId{1}, id}}};
}

// A log with one entry in each segment, beside whole copies of the files of all its checkpoints.
class PastOfALog : public testing::Test {
 protected:
  PastOfALog() { state_.AddTerm({1, kTerm}); }

  void Apply(const Edit& edit) {
    for (const Holder& released : state_.Apply(edit)) {
      ASSERT_EQ(stored_.erase(released.copy), 1);
    }
  }

  void AddEntryAndCheckpoint() {
    const Extent log = ExtentNumbered(++end_, StreamKind::kLog);
    const Extent table = ExtentNumbered(end_, StreamKind::kTable);
    stored_.insert({log.id, table.id});
    state_.PushSegment(log, {log.id, end_, end_});
    Apply({.write_file = Edit::WriteFile{.name = SomeName(), .extents = {table}}});
    Apply({.write_file = Edit::WriteFile{"small", "x", random_() % 4 > 0}});
    if (random_() % 2 == 0) Apply({.move_file = Edit::MoveFile{SomeName()}});
    if (random_() % 4 == 0) Apply({.move_file = Edit::MoveFile{SomeName(), SomeName()}});
    Apply({.checkpoint = Checkpoint{end_, {end_}}});
    files_at_[end_] = Pack(state_.files);
  }

  void Trim(std::optional<Remembering> remember) {
    const uint32_t count = state_.checkpoints.size() - 1;
    Apply({.trim = Edit::Trim{state_.settings.version, count, end_, remember}});
  }

  std::string SomeName() { return std::to_string(random_() % 6); }
  Position SomeRecentPosition() { return end_ - random_() % std::min<Position>(end_, 30); }

  void TakeRandomStep() {
    const auto& stretches = state_.past.stretches;
    const uint32_t choice = random_() % 12;
    if (choice < 3) return Trim(Remembering{.begins_stretch = choice > 0});
    if (choice == 3) return Trim({});
    if (choice == 4) return Apply({.pin = Pinning{SomeName(), {SomeRecentPosition(), kTerm}}});
    if (choice == 5) return Apply({.unpin = Unpinning{SomeName()}});
    if (choice == 6) return Apply({.unpin = Unpinning{SomeName(), SomeRecentPosition()}});
    if (choice == 10) return Apply({.pin = Pinning{"hold", {SomeRecentPosition(), kTerm}, 0}});
    if (choice > 9 || stretches.empty()) return;
    const Position high = stretches[random_() % stretches.size()].high.position;
    Apply({.forget = Forgetting{.stretches = {high}}});
  }

  // Checks each state that the directory offers, and yields the extents that they need.
  std::set<CopyId> Needed() {
    std::set<CopyId> needed;
    const auto need = [&](Position low, const StoredFiles& files, Position from, Position through) {
      EXPECT_EQ(Pack(files), files_at_.at(low));
      for (const auto& [name, file] : files) {
        needed.insert(file.extents.begin(), file.extents.end());
      }
      for (; from <= through; ++from) {
        needed.insert(ExtentNumbered(from, StreamKind::kLog).id);
      }
    };
    const auto& stretches = state_.past.stretches;
    const Applied oldest = stretches.empty() ? state_.checkpoints[0].high : stretches[0].high;
    for (Position position = oldest.position; position <= end_; ++position) {
      const PastFiles found = FilesFor(state_, position).value();
      need(found.low, found.files, found.low + 1, end_);
    }
    for (const auto& [name, pin] : state_.past.pins) {
      need(pin.low, pin.files, pin.kept_from, std::min(pin.kept_through, end_));
    }
    if (const Segment* dates_it = FindPastSegment(state_, oldest.position);
        dates_it != nullptr && !stretches.empty()) {
      needed.insert(dates_it->extent);
    }
    return needed;
  }

  void Reload() {
    const Bytes snapshot = PackSnapshot(state_);
    BytesView rest = snapshot;
    state_ = ReplayDirectory(
                 {}, std::vector<Stripe>{{0, 1, TakeDirectoryStripe({}, rest, kMiB).bytes()}})
                 .state;
  }

  std::mt19937 random_{1};
  DirectoryState state_;
  Position end_ = 0;
  std::map<Position, Bytes> files_at_ = {{0, Pack(StoredFiles{})}};
  std::set<CopyId> stored_;
};

TEST_F(PastOfALog, KeepsJustWhatItsHistoryAndPinsNeed) {
  for (int step = 0; step < 3000 && !HasFailure(); ++step) {
    AddEntryAndCheckpoint();
    TakeRandomStep();
    if (random_() % 10 == 0) Reload();
    ASSERT_EQ(Needed(), stored_) << step;
  }
}

TEST_F(PastOfALog, GetsNoPinOfAStateThatATrimTookFirstOrOfAnotherTerm) {
  AddEntryAndCheckpoint();
  AddEntryAndCheckpoint();
  Apply({.pin = Pinning{"in time", {1, kTerm}}});
  Trim({});
  Apply({.pin = Pinning{"late", {1, kTerm}}});
  Apply({.pin = Pinning{"forked", {2, TermId{3}}}});
  EXPECT_EQ(state_.past.pins.size(), 1);
  EXPECT_EQ(Pack(state_.past.pins.at("in time").files), files_at_[1]);
}

TEST_F(PastOfALog, IsNotForgottenByADecisionUnderEarlierSettings) {
  AddEntryAndCheckpoint();
  Trim(Remembering{});
  Apply({.settings = Settings{.version = 1}});
  Apply({.forget = Forgetting{0, {0}}});
  EXPECT_TRUE(FilesFor(state_, 0));
  Apply({.forget = Forgetting{1, {0}}});
  EXPECT_FALSE(FilesFor(state_, 0));
}

TEST_F(PastOfALog, KeepsLaterEntriesForAHold) {
  AddEntryAndCheckpoint();
  Apply({.pin = Pinning{"backup", {1, kTerm}, 0}});
  for (int i = 0; i < 4; ++i) {
    AddEntryAndCheckpoint();
    Trim({});
  }
  EXPECT_TRUE(KeepsEntries(state_, 1, 5));
  Apply({.pin = Pinning{"backup", {3, kTerm}, 30}});
  // A delayed request cannot bring back what is gone.
  Apply({.pin = Pinning{"backup", {2, kTerm}, 20}});
  EXPECT_FALSE(KeepsEntries(state_, 2, 5));
  EXPECT_TRUE(KeepsEntries(state_, 3, 5));
  EXPECT_EQ(UsageOfPast(state_, 0).backup_ms, 30);
}

TEST_F(PastOfALog, GivesUpAHoldThatOutlastsHistoryUnderPressureOrAfterAWeek) {
  AddEntryAndCheckpoint();
  Apply({.pin = Pinning{"backup", {1, kTerm}, 10}});
  AddEntryAndCheckpoint();
  Trim(Remembering{});
  EXPECT_FALSE(PlanLapse(state_, Pressure::kFull));
  Apply({.forget = Forgetting{0, {0}}});
  EXPECT_FALSE(PlanLapse(state_, Pressure::kNone));
  EXPECT_TRUE(PlanLapse(state_, Pressure::kSome));
  state_.trimmed.time_ms = 8 * 24h / 1ms;
  Apply({.unpin = PlanLapse(state_, Pressure::kNone)});
  EXPECT_TRUE(state_.past.segments.empty());
  EXPECT_FALSE(PlanLapse(state_, Pressure::kFull));
  EXPECT_EQ(UsageOfPast(state_, 0).backup_ms, 10);
}

TEST_F(PastOfALog, DropsTheStalestOfTooManyHolds) {
  while (end_ < 9) {
    EXPECT_FALSE(PlanLapse(state_, Pressure::kNone));
    AddEntryAndCheckpoint();
    Apply({.pin = Pinning{std::to_string(20 - end_), {end_, kTerm}, 0}});
  }
  Apply({.unpin = PlanLapse(state_, Pressure::kNone)});
  EXPECT_FALSE(state_.past.pins.contains("19"));
}

TEST_F(PastOfALog, KeepsOnlyThePinnedFilesWhenEmptied) {
  AddEntryAndCheckpoint();
  AddEntryAndCheckpoint();
  Apply({.pin = Pinning{"drill", {2, kTerm}}});
  Apply({.pin = Pinning{"backup", {1, kTerm}, 0}});
  Trim(Remembering{});
  state_.Empty();
  Reload();
  const Pin& pin = state_.past.pins.at("drill");
  EXPECT_EQ(Pack(pin.files), files_at_[2]);
  EXPECT_FALSE(pin.KeepsEntries() || state_.past.pins.at("backup").KeepsEntries());
  EXPECT_TRUE(state_.past.stretches.empty());
  EXPECT_FALSE(state_.extents.empty());
  Apply({.unpin = Unpinning{"drill"}});
  EXPECT_TRUE(state_.extents.empty());
}

}  // namespace
}  // namespace harbor
