#pragma once

#include "log/commit/log_entries.h"

namespace harbor {

// A log's time, in which its entries and its keys' deadlines are written: the cluster's steady time
// plus the lead of the log's term. So it neither jumps nor stands still, whatever the date does.
//
// After a site has booted, only its machines' clocks say how long it was off, and a key that they
// expired wrongly would be gone for good. So the log's time runs on from its last entry, and the
// rest is *doubted*, until a peer has told its date or the clocks' trial is over.
class LogClock {
 public:
  struct Doubt {
    int64_t ms = 0;
    bool is_guess = false;  // Then it is never to be believed.

    int64_t GuessedMs() const { return is_guess ? ms : 0; }
    int64_t CredibleMs() const { return is_guess ? 0 : ms; }
  };

  LogClock(LogContext& context, Directory& directory, LogEntries& entries);

  // On a standby, the time that its source has reached.
  WallMs Now() const { return context_.cluster.clock().Steady() + Lead(); }
  // The time for a primary's next batch or read. It never goes back.
  WallMs Tick() { return reached_ms_ = std::max({reached_ms_, Now(), entries_.end().time_ms}); }
  WallMs reached_ms() const { return reached_ms_; }
  int64_t Lead() const { return Wanted().lead_ms; }
  int64_t DoubtedMs() const { return Wanted().doubted_ms; }
  Doubt OwnDoubt() const;
  // What Lead() lacks. On a standby, that is what its source doubts.
  Doubt DoubtOfLead() const;
  // When the site booted, in the log's time with what is doubted but credible.
  WallMs BootedMs() const;
  // That time of the log less the date.
  int64_t AheadOfDate() const;
  // How long ago the log's time was this.
  int64_t AgeMs(WallMs time_ms) const;
  // The age of the last entry, unless nothing tells it.
  std::optional<int64_t> StalenessMs() const;

  // Whether this is a standby that has booted and heard no source since, so that only its machines'
  // clocks speak for the time.
  bool IsGuess() const;

  // The lead over this cluster's steady time, as a source has measured it. It is stored, since an
  // heir may be promoted without hearing from any. The cluster's clock must have heard it first.
  void HearLead(int64_t lead_ms, Doubt doubt);
  // The same from a source that can only guess.
  void HearGuess(int64_t lead_ms, Doubt doubt);
  // Call it when a peer has told its date.
  void NotePeersDate();
  // Whether a primary may write in its present term. If the date has stepped, or the time is well
  // before the last Tick, it must first call Align, in the log's turn, which starts another. That
  // one's times hold until it has an entry.
  bool Aligned() const;
  Task<> Align();

 private:
  struct Times {
    int64_t lead_ms = 0;
    int64_t doubted_ms = 0;
    int64_t date_slack_ms = 0;
  };

  bool IsOwn(const Term& term) const;
  void Store(Edit edit);
  void StoreWitness();
  std::optional<int64_t> StoredWitness() const;
  int64_t StepsInDoubt() const;
  int64_t StepsMs() const;
  int64_t AheadOfWitnessesMs() const;
  int64_t BehindPeerMs() const;
  ComparedDates ComparedNow() const;
  bool PeerIsAsCompared() const;
  int64_t CorrectionAtBootMs() const;
  int64_t AheadOfMeasuredDatesMs() const;
  std::optional<int64_t> CorrectedStoredLead() const;
  std::optional<int64_t> HeardLead() const;
  std::optional<int64_t> StoredLead() const;
  int64_t StoredLeadWithDoubt(int64_t by_date) const;
  Doubt SourceDoubt() const;
  bool GapIsGuess() const;
  int64_t TermLead() const;
  bool AwaitsFirstEntry() const;
  Times Wanted() const;
  Times ByEvidence() const;
  TimeBase BaseAsOfNow() const;
  const TimeBase& BaseOfLead() const;
  int64_t WithoutGap(int64_t lead_ms) const;
  Times AfterBoot(bool idle_since_boot) const;
  bool KeepsSourcesLead() const;
  int64_t LeadToReach(int64_t lead_ms) const;
  const Term& LastTerm() const { return directory_.state().history.TimesAt(entries_.last()); }
  const Term& NextTerm() const { return directory_.state().history.TimesAt(entries_.last() + 1); }

  LogContext& context_;
  Directory& directory_;
  LogEntries& entries_;
  const Instant opened_at_;
  const WallMs end_when_opened_ms_;
  WallMs reached_ms_ = 0;
  std::optional<int64_t> heard_lead_ms_;
  Doubt heard_doubt_;
  TimeBase heard_base_;
  TermId aligned_term_{};
  std::optional<Future<>> storing_;
};

}  // namespace harbor
