#include "log/execute/log_clock.h"

#include <spdlog/spdlog.h>

#include "log/execute/carried_lead.h"
#include "log/takeover/new_term.h"

namespace harbor {
namespace {

// A log keeps its distance from the date through smaller changes, so that a deadline keeps its
// date. But its date never stays ahead of the site's, since a dated deadline would come early.
constexpr int64_t kDateNoiseMs = 100;

SpellId NewSpell() { return SpellId{Random() | 1}; }

int64_t SetbackOf(SpellId spell, const Term& term) {
  if (spell == term.spell()) return term.gaps.setback_ms;
  const auto gap = std::ranges::find(term.gaps.remembered, spell, &Gap::spell_before);
  return gap != term.gaps.remembered.end() ? gap->setback_ms : 0;
}

}  // namespace

LogClock::LogClock(LogContext& context, Directory& directory, LogEntries& entries)
    : context_(context),
      directory_(directory),
      entries_(entries),
      leads_(directory.state().leads),
      next_spell_(NewSpell()),
      seen_end_(entries.last(), harbor::Now()) {}

// The latest term whose times count. One with no entry may only have copied another owner's.
const Term& LogClock::TimedTerm() const {
  const Term& next = NextTerm();
  return next.id == aligned_term_ ? next : LastTerm();
}

// Whether the steady clock that the term was written by still runs here.
bool LogClock::RunsOn(const Term& term) const {
  if (term.id == TermId{} || term.doubted_ms != 0 || !term.base.IsSameAs(site().base())) {
    return false;
  }
  // A base of an earlier release does not tell one site from another.
  const Settings& bound = directory_.state().settings;
  return term.base.id != 0 || (bound.TakesWrites() && term.era == bound.era);
}

// Of the present spell, if this site has kept its time.
std::optional<Lead> LogClock::OwnLead() const {
  const Term& term = TimedTerm();
  if (!RunsOn(term)) return std::nullopt;
  return CarryLead(directory_.state().history, term, entries_.end().time_ms, site());
}

// What must be added to the leads that peers told, for this node's ruler.
std::optional<int64_t> LogClock::LeadsRulerAheadMs() const {
  if (leads_.known.empty() || !leads_.base.IsSameAs(site().base())) return std::nullopt;
  const WallMs end_ms = entries_.end().time_ms - std::ranges::min(leads_.known, {}, &Lead::ms).ms;
  const std::optional<MsRange> ahead = site().RulerAhead(leads_.ruler, end_ms);
  return ahead ? std::optional(ahead->least_ms) : std::nullopt;
}

std::optional<int64_t> LogClock::LeadOf(SpellId spell) const {
  if (const auto own = OwnLead(); own && own->spell == spell) return own->ms;
  const auto told_ms = leads_.Of(spell, site().base(), SetbackOf(spell, TimedTerm()));
  const auto ahead_ms = LeadsRulerAheadMs();
  return told_ms && ahead_ms ? std::optional(*told_ms + *ahead_ms) : std::nullopt;
}

// The last entry's time, and what this owner has itself seen pass since. It is later than that
// entry, so that a time tells on which side of a gap it lies.
WallMs LogClock::LeastTime() const {
  const Instant seen_at = EndSeenAt();
  return entries_.end().time_ms + 1 + (harbor::Now() - seen_at) / 1ms;
}

Instant LogClock::EndSeenAt() const {
  if (seen_end_.first != entries_.last()) seen_end_ = {entries_.last(), harbor::Now()};
  return seen_end_.second;
}

int64_t LogClock::SureLead() const {
  const Term& term = TimedTerm();
  if (term.id == TermId{}) return 0;
  if (const std::optional<int64_t> lead_ms = LeadOf(term.spell())) return *lead_ms;
  // Read first, so that a pause of this process cannot raise the lead.
  const WallMs least_ms = LeastTime();
  return least_ms - site().Latest();
}

WallMs LogClock::Now() const { return site().Steady() + SureLead(); }

WallMs LogClock::Tick() {
  reached_ms_ = std::max({reached_ms_, site().Latest() + SureLead(), entries_.end().time_ms});
  // As LeastTime was, even if this node's error has shrunk since.
  const std::vector<Gap>& gaps = TimedTerm().gaps.remembered;
  if (!gaps.empty()) reached_ms_ = std::max(reached_ms_, gaps.back().at_ms + 1);
  return reached_ms_;
}

Instant LogClock::WhenPassed(WallMs time_ms) const {
  const Term& term = TimedTerm();
  if (!site().agreed() || !RunsOn(term)) return {};
  if (term.ruler != site().ruler()) return EndSeenAt() + kMostEarly;
  return site().WhenPassed(time_ms - term.lead_ms);
}

Instant LogClock::WhenTickPassed(WallMs time_ms) const {
  if (!site().agreed()) return {};
  return std::min(site().WhenPassed(time_ms - SureLead()), harbor::Now() + 1ms * kClockToleranceMs);
}

Gap LogClock::GapAfter(const Term& term, WallMs at_ms) const {
  Gap gap{.spell_before = term.spell(),
          .at_ms = at_ms,
          .ahead_of_date_ms = term.AheadOfDate() - term.gaps.date_lag_ms.value_or(0),
          .counted_ms = term.doubted_ms,
          .date_was_denied = term.gaps.date_is_denied,
          .setback_ms = term.gaps.setback_ms,
          .earlier_date_ms = term.gaps.earlier_date_ms};
  // The term's writer hears only its own peers. But a lead that was stored here shows how this
  // site's date compared with the term's, since a date keeps its distance from steady time at a
  // boot.
  const std::vector<Lead>& stored = directory_.state().leads.known;
  const auto lead = std::ranges::find(stored, term.spell(), &Lead::spell);
  if (lead == stored.end()) return gap;
  const int64_t earlier_ms = lead->ms - term.AheadOfDate() - site().DateLeadMs();
  if (level() < FormatLevel::kContinuity) {
    gap.date_was_denied |= !ClocksAgree(earlier_ms, 0);
  } else if (earlier_ms > gap.earlier_date_ms.value_or(0)) {
    gap.earlier_date_ms = earlier_ms;
  }
  return gap;
}

LogClock::Timing LogClock::Wanted() const {
  const Term& term = TimedTerm();
  Timing timing{SureLead(), site().DateLeadMs(), term.gaps};
  if (term.id == TermId{}) {
    timing.gaps.spell = next_spell_;
    return timing;
  }
  // A branch's time runs on from its fork, as if it had been made at that moment.
  const std::optional<LogPoint>& fork = directory_.state().fork;
  if (const std::optional<Lead> own = OwnLead()) {
    timing.gaps.setback_ms = own->setback_ms;
  } else {
    if (fork && fork->position == entries_.last()) {
      // The date has gone on since the fork, which was no outage.
      for (Gap& gap : timing.gaps.remembered) {
        gap.ahead_of_date_ms += timing.AheadOfDate() - term.AheadOfDate();
      }
    } else if (!LeadOf(term.spell())) {
      Gap gap = GapAfter(term, entries_.end().time_ms);
      if (level() < FormatLevel::kContinuity) {
        gap.seen_ms = site().Latest() + timing.lead_ms - gap.at_ms;
      }
      timing.gaps.Add(gap, next_spell_);
    }
    // Nothing bounds how far the time goes back here, so what other sites know of it must not
    // count.
    timing.gaps.spell = next_spell_;
    timing.gaps.setback_ms = 0;
  }
  // A log that is a little ahead waits for the steady time.
  const int64_t behind_ms =
      std::max(reached_ms_, entries_.end().time_ms) - site().Latest() - timing.lead_ms;
  if (behind_ms > kClockToleranceMs) timing.lead_ms += behind_ms;
  KeepDate(term, timing);
  NoteOtherDates(timing.gaps);
  ApplyBound(timing.gaps);
  Measure(timing);
  return timing;
}

// Each change begins a term, so small ones are left out.
void LogClock::NoteOtherDates(Gaps& gaps) const {
  const MsRange ahead = site().ClocksAheadOfDate();
  if (level() < FormatLevel::kContinuity) {
    const int64_t margin_ms = gaps.date_is_denied ? kDateNoiseMs : 0;
    gaps.date_is_denied = !ClocksAgree(std::max(ahead.most_ms, -ahead.least_ms) + margin_ms, 0);
    return;
  }
  gaps.date_is_denied = false;
  gaps.date_lag_ms.reset();
  const int64_t earlier_ms = -ahead.least_ms;
  if (ClocksAgree(earlier_ms, gaps.earlier_date_ms.value_or(0))) return;
  gaps.earlier_date_ms = earlier_ms;
  if (ClocksAgree(earlier_ms, 0)) gaps.earlier_date_ms.reset();
}

void LogClock::KeepDate(const Term& term, Timing& timing) const {
  int64_t kept_ms = timing.lead_ms - term.AheadOfDate();
  // A site with slower clocks may have pulled the date back, which this one need not keep to.
  if (timing.gaps.spell != term.gaps.spell) {
    for (const Term& earlier : directory_.state().history.terms) {
      const int64_t earlier_ms = timing.lead_ms - earlier.AheadOfDate();
      if (earlier.gaps.count() == timing.gaps.count() && earlier_ms > kept_ms &&
          earlier_ms <= timing.date_lead_ms) {
        kept_ms = earlier_ms;
        timing.gaps.date_lag_ms.reset();
      }
    }
  }
  const int64_t lag_ms = timing.date_lead_ms - kept_ms;
  if (std::abs(lag_ms) > kDateNoiseMs || site().IsSurelyAheadOfDate(kept_ms)) {
    return timing.gaps.date_lag_ms.reset();
  }
  timing.date_lead_ms = kept_ms;
  if (lag_ms > timing.gaps.date_lag_ms.value_or(0) && level() < FormatLevel::kContinuity) {
    timing.gaps.date_lag_ms = lag_ms;
  }
}

void LogClock::ApplyBound(Gaps& gaps) const {
  if (bound_ && bound_->spell == gaps.spell) gaps.Bound(bound_->last, bound_->at_most_ms);
}

void LogClock::Measure(Timing& timing) const {
  timing.gaps.Measure([&](SpellId spell) {
    const std::optional<int64_t> lead_ms = LeadOf(spell);
    return lead_ms ? std::optional(*lead_ms - timing.lead_ms) : std::nullopt;
  });
}

bool LogClock::Aligned() const {
  const Term& next = NextTerm();
  if (!RunsOn(TimedTerm()) || !RunsOn(next)) return false;
  if (TimedTerm().ruler != site().ruler() || !HasSiteRuler()) return false;
  const Timing timing = Wanted();
  return timing.lead_ms == next.lead_ms && timing.date_lead_ms == next.date_lead_ms &&
         timing.gaps == next.gaps;
}

Task<> LogClock::Align() {
  Mutex::Guard aligning = co_await aligning_.Lock();
  // A lead holds only for the steady clock and the ruler that it was heard by.
  const auto base = site().base();
  const RulerId ruler = site().ruler();
  heard_meanwhile_.clear();
  const DirectoryState& state = directory_.state();
  const View& view = context_.cluster.view();
  Timing timing = Wanted();
  if (timing.gaps.count() > TimedTerm().gaps.count()) {
    spdlog::info("log {} goes on after an outage of unknown length", Raw(context_.claim.log()));
  }
  Term term = NewTerm(state.settings, state.history, entries_.last());
  term.lead_ms = timing.lead_ms;
  term.date_lead_ms = timing.date_lead_ms;
  term.gaps = std::move(timing.gaps);
  // An earlier clock may come back, and is then ordered by when it did.
  term.base = {site().base().taken_ms, view.settings.generation, view.LastRevision(),
               site().base().id};
  term.ruler = ruler;
  if (ruler != LastTerm().ruler) term.ruler_after_ms = entries_.end().time_ms;
  // A standby learns the time of a new spell with the first batch that its sink takes.
  if (term.spell() == LastTerm().spell()) term.continues = OwnLine(state);
  const TermId id = term.id;
  const Instant last_passed_at = EndSeenAt() + kMostEarly;
  co_await directory_.Commit({.term = std::move(term)}).Get();
  // From here on, nothing waits by the last term's ruler.
  if (harbor::Now() < last_passed_at) co_await SleepUntil(last_passed_at);
  aligned_term_ = id;
  next_spell_ = NewSpell();
  aligning.reset();
  if (!base.IsSameAs(site().base()) || ruler != site().ruler()) co_return;
  for (const auto& [spell, heard] : std::exchange(heard_meanwhile_, {})) {
    Hear(heard.first, heard.second);
  }
}

std::optional<int64_t> LogClock::LaterDateMs() const {
  if (site().awaits_ntp()) return std::nullopt;
  return site().ClocksAheadOfDate().most_ms;
}

LogTime LogClock::TimeForBatch() {
  LogTime time(Tick());
  time.ahead_of_date_ms = NextTerm().AheadOfDate();
  time.gaps = NextTerm().gaps;
  const SiteTime own = site().Read();
  time.clocks_have_stepped = !ClocksAgree(own.machines_ms, own.civil_ms);
  time.later_date_ms = LaterDateMs();
  time.level = level();
  return time;
}

LogTime LogClock::TimeForRead(Position position, WallMs now_ms, bool is_primary) const {
  const Term& term = directory_.state().history.TimesAt(position);
  LogTime time(now_ms);
  time.ahead_of_date_ms = term.AheadOfDate();
  time.gaps = term.gaps;
  time.doubts = is_primary;
  time.level = level();
  if (!is_primary) return time;
  const Timing timing = Wanted();
  time.ahead_of_date_ms = timing.AheadOfDate();
  time.later_date_ms = LaterDateMs();
  if (timing.gaps.count() > term.gaps.count()) {
    time.gaps.Add(GapAfter(term, now_ms), timing.gaps.spell);
  }
  return time;
}

// Only for where a guess is better than a figure that leaves the outage out.
WallMs LogClock::TimeByDate() const { return site().Civil() + LastTerm().AheadOfDate(); }

bool LogClock::KnowsTime() const {
  return directory_.state().settings.TakesWrites() || LeadOf(LastTerm().spell());
}

WallMs LogClock::LikelyNow() const { return std::max(Now(), KnowsTime() ? 0 : TimeByDate()); }

int64_t LogClock::AgeMs(WallMs time_ms) const {
  return std::max(LikelyNow(), time_ms) - time_ms + LastTerm().gaps.MeasuredAfter(time_ms);
}

std::optional<int64_t> LogClock::StalenessMs() const {
  const WallMs end_ms = entries_.end().time_ms;
  const bool date_is_wrong =
      !LeadOf(LastTerm().spell()) && end_ms > TimeByDate() + kClockToleranceMs;
  if (date_is_wrong || !site().agreed()) return std::nullopt;
  return AgeMs(end_ms);
}

std::vector<Lead> LogClock::KnownLeads() const {
  std::vector<Lead> known = LeadsByOwnRuler().known;
  if (const std::optional<Lead> own = OwnLead()) {
    std::erase_if(known, [&own](const Lead& lead) { return lead.spell == own->spell; });
    // An heir adds its setback to that of the last entry.
    known.push_back({own->spell, own->ms, SetbackOf(own->spell, LastTerm())});
  }
  const SpellId present = TimedTerm().spell();
  std::ranges::partition(known, [present](const Lead& lead) { return lead.spell != present; });
  return known;
}

Leads LogClock::LeadsByOwnRuler() const {
  Leads leads{.base = site().base(), .ruler = site().ruler()};
  if (const std::optional<int64_t> ahead_ms = LeadsRulerAheadMs()) {
    leads.known = leads_.known;
    leads.Lower(-*ahead_ms);
  }
  return leads;
}

void LogClock::Hear(Lead least, std::optional<int64_t> slack_ms) {
  if (aligning_.locked()) {
    heard_meanwhile_[least.spell] = {least, slack_ms};
    return;
  }
  const DirectoryState& state = directory_.state();
  // A primary's own term says it better.
  if (state.settings.TakesWrites() && least.spell == TimedTerm().spell() && OwnLead()) return;
  if (leads_.ruler != site().ruler() || !leads_.base.IsSameAs(site().base())) {
    leads_ = LeadsByOwnRuler();
  }
  // Only while entries come: two standbys that follow each other would lose time for good.
  if (slack_ms) leads_.Lower(drift_.TakeMs(EndSeenAt()));
  std::vector<SpellId> wanted;
  if (!leads_.Of(least.spell, site().base())) {
    wanted = WantedSpells(state.history, TimedTerm(), sources_spell_);
  }
  leads_.Hear(site().base(), least, slack_ms, wanted);
  // What is left out now is stored when a peer next tells it.
  if (context_.writable() && (!storing_ || storing_->ready()) && leads_.DifferFrom(state.leads)) {
    storing_ = directory_.Commit({.leads = leads_});
  }
}

uint32_t LogClock::Bound(uint32_t last, int64_t at_most_ms) {
  if (level() < FormatLevel::kContinuity) {
    Fail(
        Fault::kRefused,
        "the cluster's level cannot store a bound on an outage yet; run `harbor upgrade finalize`");
  }
  Gaps gaps = Wanted().gaps;
  const uint32_t bounded = gaps.Bound(last, at_most_ms);
  if (bounded > 0) bound_ = {gaps.spell, last, at_most_ms};
  return bounded;
}

bool LogClock::AwaitsEntryWithBound() const {
  Gaps gaps = LastTerm().gaps;
  ApplyBound(gaps);
  return AwaitsEntryOfNewSpell() || gaps != LastTerm().gaps;
}

std::optional<OpenGaps> LogClock::Unmeasured() const {
  if (!AwaitsEntryOfNewSpell()) {
    return LastTerm().gaps.Unmeasured({LastTerm().AheadOfDate(), LaterDateMs()});
  }
  const Timing timing = Wanted();
  return timing.gaps.Unmeasured({timing.AheadOfDate(), LaterDateMs()});
}

bool LogClock::AwaitsEntryOfNewSpell() const {
  return site().agreed() && Wanted().gaps.spell != LastTerm().gaps.spell;
}

bool LogClock::HasMeasured() const {
  return TimedTerm().gaps.HasOpen() && Wanted().gaps != TimedTerm().gaps;
}

}  // namespace harbor
