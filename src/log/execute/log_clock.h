#pragma once

#include "log/commit/log_entries.h"
#include "log/state/log_time.h"

namespace harbor {

// A log's time, in which its entries and its keys' deadlines are written: the cluster's steady time
// plus the lead of the log's spell. An owner with no valid lead goes on from the last entry, and
// its term records a gap. Takeovers, boots and promotions all take this one path.
//
// Invariant: the log's time, with its measured gaps, never gains on true time between any two
// moments, whichever node or site has the log and whichever ruler that follows. So no key expires
// early.
class LogClock {
 public:
  // No entry is committed longer than this before it may be shown. So an owner that cannot tell an
  // entry's time, which is by another ruler, knows how long to wait.
  static constexpr Duration kMostEarly = 4ms;

  LogClock(LogContext& context, Directory& directory, LogEntries& entries);

  // On a standby, the time that its source has reached, as far as that is sure.
  WallMs Now() const;
  // The time for a primary's next batch or read. It never goes back.
  WallMs Tick();
  WallMs reached_ms() const { return reached_ms_; }
  // When an entry of this time may be shown. See ClusterClock::Latest. For a new entry, it must be
  // asked while HasSiteRuler.
  Instant WhenPassed(WallMs time_ms) const;
  // When a time that Tick gave has surely passed, even if it was by an earlier ruler.
  Instant WhenTickPassed(WallMs time_ms) const;

  // For a batch, once Aligned.
  LogTime TimeForBatch();
  // For a read of the state at `position`. A key may be hidden only by a length that is committed.
  LogTime TimeForRead(Position position, WallMs now_ms, bool is_primary) const;

  // How long ago the log's time was this.
  int64_t AgeMs(WallMs time_ms) const;
  // The age of the last entry, unless nothing tells it.
  std::optional<int64_t> StalenessMs() const;

  // False on a standby that has not heard the log's time since its site booted.
  bool KnowsTime() const;

  // The leads that are valid here, to be told to peers. That of the present spell comes last.
  std::vector<Lead> KnownLeads() const;
  void NoteSourcesSpell(SpellId spell) { sources_spell_ = spell; }
  // As Leads::Hear, over this cluster's steady time.
  void Hear(Lead least, std::optional<int64_t> slack_ms);
  // As Gaps::Bound, for the next batch to record. Throws kRefused until the level allows that.
  uint32_t Bound(uint32_t last, int64_t at_most_ms);
  // Whether the last entry's term lacks what Bound was last given.
  bool AwaitsEntryWithBound() const;
  // For a primary. As of the last entry, or of the next if that is the first of a spell.
  std::optional<OpenGaps> Unmeasured() const;
  // Whether the next batch would record the length of a gap.
  bool HasMeasured() const;

  // Whether a primary may write in its present term. If not, it must first call Align, in the log's
  // turn, which starts another.
  bool Aligned() const;
  Task<> Align();
  // The part of Aligned that must still hold at the moment when a batch takes its time.
  bool HasSiteRuler() const { return NextTerm().ruler == site().ruler(); }

 private:
  // What a primary's term records.
  struct Timing {
    int64_t lead_ms = 0;
    int64_t date_lead_ms = 0;
    Gaps gaps;

    int64_t AheadOfDate() const { return lead_ms - date_lead_ms; }
  };
  // An operator's word. It is void in another spell, where the last gaps may be others.
  struct GivenBound {
    SpellId spell{};
    uint32_t last = 0;
    int64_t at_most_ms = 0;
  };

  const ClusterClock& site() const { return context_.cluster.clock(); }
  FormatLevel level() const { return directory_.state().settings.level; }
  const Term& LastTerm() const { return directory_.state().history.TimesAt(entries_.last()); }
  const Term& NextTerm() const { return directory_.state().history.TimesAt(entries_.last() + 1); }
  const Term& TimedTerm() const;
  bool RunsOn(const Term& term) const;
  std::optional<Lead> OwnLead() const;
  std::optional<int64_t> LeadsRulerAheadMs() const;
  Leads LeadsByOwnRuler() const;
  std::optional<int64_t> LeadOf(SpellId spell) const;
  int64_t SureLead() const;
  WallMs LeastTime() const;
  WallMs TimeByDate() const;
  WallMs LikelyNow() const;
  std::optional<int64_t> LaterDateMs() const;
  Gap GapAfter(const Term& term, WallMs at_ms) const;
  Instant EndSeenAt() const;
  Timing Wanted() const;
  void KeepDate(const Term& term, Timing& timing) const;
  void NoteOtherDates(Gaps& gaps) const;
  void ApplyBound(Gaps& gaps) const;
  bool AwaitsEntryOfNewSpell() const;
  void Measure(Timing& timing) const;

  LogContext& context_;
  Directory& directory_;
  LogEntries& entries_;
  Leads leads_;
  std::optional<SpellId> sources_spell_;
  DriftMeter drift_;
  std::optional<Future<>> storing_;
  std::optional<GivenBound> bound_;
  SpellId next_spell_;
  TermId aligned_term_{};
  // Held while a term is being committed. No read may then run ahead of it by a lead that is news.
  Mutex aligning_;
  std::map<SpellId, std::pair<Lead, std::optional<int64_t>>> heard_meanwhile_;
  WallMs reached_ms_ = 0;
  // The log's end, and since when this owner has known of it.
  mutable std::pair<Position, Instant> seen_end_;
};

}  // namespace harbor
