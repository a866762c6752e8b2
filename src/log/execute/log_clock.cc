#include "log/execute/log_clock.h"

#include <spdlog/spdlog.h>

#include "log/takeover/takeover.h"

namespace harbor {
namespace {

// Heartbeats and a handoff leave smaller gaps than this.
constexpr int64_t kLongestHandoffMs = 5000;
constexpr int64_t kStoredLeadSlackMs = kClockToleranceMs / 2;

}  // namespace

LogClock::LogClock(LogContext& context, Directory& directory, LogEntries& entries)
    : context_(context),
      directory_(directory),
      entries_(entries),
      opened_at_(harbor::Now()),
      end_when_opened_ms_(entries.end().time_ms) {}

bool LogClock::IsOwn(const Term& term) const {
  const Settings& bound = directory_.state().settings;
  return bound.TakesWrites() && term.era == bound.era;
}

TimeBase LogClock::BaseAsOfNow() const {
  const View& view = context_.cluster.view();
  return {context_.cluster.clock().base().taken_ms, view.settings.generation, view.LastRevision()};
}

void LogClock::HearLead(int64_t lead_ms, Doubt doubt) {
  heard_lead_ms_ = lead_ms;
  heard_doubt_ = doubt;
  heard_base_ = context_.cluster.clock().base();
  const DirectoryState& state = directory_.state();
  const int64_t behind_ms = BehindPeerMs();
  const ComparedDates compared = ComparedNow();
  const bool is_news = !state.lead_ms || std::abs(*state.lead_ms - lead_ms) > kStoredLeadSlackMs ||
                       !heard_base_.IsSameAs(state.lead_base) ||
                       std::abs(state.source_doubted_ms - doubt.ms) > kStoredLeadSlackMs ||
                       state.gap_is_guess != doubt.is_guess ||
                       !ClocksAgree(behind_ms, state.behind_peer_ms) ||
                       compared.own_steps_ms != state.compared.own_steps_ms;
  if (!is_news || !state.settings.TakesEntries()) return;
  Store({.lead_ms = lead_ms,
         .behind_peer_ms = behind_ms,
         .lead_base = BaseAsOfNow(),
         .compared = compared,
         .gap_is_guess = doubt.is_guess,
         .source_doubted_ms = doubt.ms});
}

// A time that is too late would expire keys at a promotion, and one guess confirms no other. So a
// guess only lowers the time that is sure, and the time with what is doubted, each by itself.
void LogClock::HearGuess(int64_t lead_ms, Doubt doubt) {
  if (IsGuess() || lead_ms >= Lead()) return;
  const Doubt own = DoubtOfLead();
  const int64_t doubted_ms = std::min(doubt.ms, Lead() + own.ms - lead_ms);
  HearLead(lead_ms, {doubted_ms, doubted_ms > 0 && (doubt.is_guess || own.is_guess)});
}

LogClock::Doubt LogClock::SourceDoubt() const {
  const DirectoryState& state = directory_.state();
  return HeardLead() ? heard_doubt_ : Doubt{state.source_doubted_ms, state.gap_is_guess};
}

LogClock::Doubt LogClock::DoubtOfLead() const {
  return directory_.state().settings.TakesWrites() ? OwnDoubt() : SourceDoubt();
}

LogClock::Doubt LogClock::OwnDoubt() const {
  const int64_t doubted_ms = DoubtedMs();
  return {doubted_ms, doubted_ms > 0 && GapIsGuess()};
}

std::optional<int64_t> LogClock::HeardLead() const {
  return context_.cluster.clock().base().IsSameAs(heard_base_) ? heard_lead_ms_ : std::nullopt;
}

// The trial may end under an owner that has never heard the peer.
void LogClock::StoreWitness() {
  const ClusterClock& clock = context_.cluster.clock();
  const std::optional<SiteTime> peer = clock.EarliestPeer();
  if (!peer || !clock.OnTrial()) return;
  const int64_t date_ms = peer->EarliestDate() - clock.Steady();
  const std::optional<int64_t> stored = StoredWitness();
  const bool is_news =
      stored ? !ClocksAgree(*stored, date_ms)
             : peer->on_trial && peer->EarliestDate() + kClockToleranceMs < clock.Civil();
  if (is_news) Store({.witness = WitnessedDate{date_ms, clock.base()}});
}

// It holds until the doubt ends: a restart of all nodes on trial counts as another boot, though the
// clocks are as wrong as they were.
std::optional<int64_t> LogClock::StoredWitness() const {
  const std::optional<WitnessedDate>& witness = directory_.state().witness;
  if (!witness) return std::nullopt;
  if (witness->base.IsSameAs(context_.cluster.clock().base())) return witness->date_ms;
  const History& history = directory_.state().history;
  for (const Term* term = &LastTerm(); term->doubted_ms > 0 && IsOwn(*term);
       term = &history.TimesAt(term->first - 1)) {
    if (witness->base.IsSameAs(term->base)) return witness->date_ms;
  }
  return std::nullopt;
}

// The date less steady time, for what is doubted. That rests on the machines' clocks alone, so it
// follows them back at once, or new keys would get the error for more life.
int64_t LogClock::StepsInDoubt() const {
  const SiteTime own = context_.cluster.clock().Read();
  if (ClocksAgree(own.EarliestDate(), own.civil_ms)) return own.civil_ms - own.steady_ms;
  const int64_t steps_ms = own.machines_ms - own.steady_ms;
  const Term& term = NextTerm();
  return IsOwn(term) && ClocksAgree(steps_ms, term.clock_steps_ms) ? term.clock_steps_ms : steps_ms;
}

int64_t LogClock::StepsMs() const {
  if (AwaitsFirstEntry()) return NextTerm().clock_steps_ms;
  return DoubtedMs() > 0 ? StepsInDoubt() : context_.cluster.settings().clock_steps_ms;
}

// How far that date is ahead of a peer's.
int64_t LogClock::AheadOfWitnessesMs() const {
  const ClusterClock& clock = context_.cluster.clock();
  std::optional<int64_t> by_peer = StoredWitness();
  if (const auto peer = clock.EarliestPeer()) by_peer = peer->EarliestDate() - clock.Steady();
  return by_peer ? StepsInDoubt() - *by_peer : 0;
}

void LogClock::NotePeersDate() {
  StoreWitness();
  const DirectoryState& state = directory_.state();
  // Until an entry has followed a boot, the old figure is still needed.
  if (!IsOwn(LastTerm()) || entries_.end().time_ms <= end_when_opened_ms_) return;
  const ClusterClock& clock = context_.cluster.clock();
  if (!clock.base().IsSameAs(LastTerm().base)) return;
  const int64_t behind_ms = BehindPeerMs();
  const ComparedDates compared = ComparedNow();
  // Two peers with one date must not replace each other with every answer.
  const bool another_will_do = state.compared.peer != ClusterId{} &&
                               state.compared.peer != compared.peer &&
                               clock.base().IsSameAs(state.compared.own_base);
  const bool may_be_behind = std::max(behind_ms, LastTerm().AheadOfDate()) > kClockToleranceMs;
  const bool is_stale = may_be_behind && !PeerIsAsCompared() && !another_will_do;
  if (ClocksAgree(behind_ms, state.behind_peer_ms) && !is_stale) return;
  Store({.behind_peer_ms = behind_ms, .compared = compared});
}

ComparedDates LogClock::ComparedNow() const {
  const ClusterClock& clock = context_.cluster.clock();
  const SiteTime peer = clock.Peer().value_or(SiteTime{});
  return {clock.base(), peer.cluster, peer.base, peer.civil_ms - peer.steady_ms,
          context_.cluster.settings().clock_steps_ms};
}

// What is left out now is offered again with the next measurement.
void LogClock::Store(Edit edit) {
  if (!storing_ || storing_->ready()) storing_ = directory_.Commit(std::move(edit));
}

int64_t LogClock::BehindPeerMs() const {
  const ClusterClock& clock = context_.cluster.clock();
  const std::optional<SiteTime> peer = clock.Peer();
  return peer ? std::max<int64_t>(peer->civil_ms - clock.Civil(), 0) : 0;
}

// Whether the peer's date has only run on since the last entry's date was compared with it.
bool LogClock::PeerIsAsCompared() const {
  const ComparedDates& then = directory_.state().compared;
  const std::optional<SiteTime> peer = context_.cluster.clock().Peer();
  return peer && then.own_base.IsSameAs(LastTerm().base) && then.peer == peer->cluster &&
         then.peer_base.IsSameAs(peer->base) &&
         then.peer_steps_ms == peer->civil_ms - peer->steady_ms;
}

// If the date was behind a peer's or the log's own, the boot may have put it right. That much of
// the gap is no outage, unless a peer shows how far the date has moved. One that has booted or
// stepped shows nothing, since it may have gone ahead.
int64_t LogClock::CorrectionAtBootMs() const {
  const DirectoryState& state = directory_.state();
  const int64_t behind_peer_ms = state.settings.peers.empty() ? 0 : state.behind_peer_ms;
  int64_t correction_ms = LastTerm().AheadOfDate();
  if (IsOwn(LastTerm())) {
    correction_ms = std::max(behind_peer_ms, correction_ms);
    const ClusterClock& clock = context_.cluster.clock();
    if (const auto peer = clock.Peer(); peer && PeerIsAsCompared()) {
      const int64_t moved_ms = state.behind_peer_ms + clock.Civil() - peer->civil_ms;
      correction_ms = std::min(moved_ms, std::max(state.behind_peer_ms, correction_ms));
    }
  }
  return correction_ms > kClockToleranceMs ? correction_ms : 0;
}

// How far the date has stepped beyond the later of the two dates when the lead was measured.
int64_t LogClock::AheadOfMeasuredDatesMs() const {
  const DirectoryState& state = directory_.state();
  return StepsInDoubt() - state.compared.own_steps_ms - state.behind_peer_ms;
}

// A standby's boot may have put steady time ahead: by as much as its date was behind its source's,
// or has stepped back since. Then this is the most that its stored lead can stand for.
std::optional<int64_t> LogClock::CorrectedStoredLead() const {
  const DirectoryState& state = directory_.state();
  if (IsOwn(LastTerm()) || context_.cluster.clock().base().IsSameAs(BaseOfLead()))
    return std::nullopt;
  const int64_t correction_ms = -AheadOfMeasuredDatesMs();
  if (!StoredLead() || correction_ms <= kClockToleranceMs) return std::nullopt;
  return state.lead_ms.value() + state.source_doubted_ms - correction_ms;
}

// A boot founds steady time anew, so a lead that a standby stored before holds only if the clocks
// are as wrong as they were. It is void if it puts the last entry in the future. Otherwise nothing
// tells whether it or the date is right, and the earlier loses no key.
std::optional<int64_t> LogClock::StoredLead() const {
  const ClusterClock& clock = context_.cluster.clock();
  const std::optional<int64_t> stored = directory_.state().lead_ms;
  if (!stored || IsOwn(LastTerm()) || clock.booted_ms() == 0) return stored;
  const WallMs opened_ms = clock.Steady() - (harbor::Now() - opened_at_) / 1ms;
  const TimeBase& base = directory_.state().lead_base;
  const bool predates_boot = !base.IsSameAs(clock.base()) || base.IsBefore(clock.base());
  if (predates_boot && end_when_opened_ms_ - *stored > opened_ms + kLongestHandoffMs) {
    return std::nullopt;
  }
  if (entries_.end().time_ms - *stored >= clock.booted_ms()) return stored;
  return std::min(*stored, LastTerm().LeadIn(context_.cluster.settings().clock_steps_ms));
}

// A source tells its lead without what it doubts, which a promotion inherits.
int64_t LogClock::StoredLeadWithDoubt(int64_t by_date) const {
  const std::optional<int64_t> stored = StoredLead();
  const int64_t doubted_ms = directory_.state().source_doubted_ms;
  if (!stored || doubted_ms == 0) return stored.value_or(by_date);
  const int64_t lead_ms = *stored + doubted_ms;
  return ClocksAgree(lead_ms, by_date) ? by_date : lead_ms;
}

// With a void lead, the gap rests on the date of a former source, which may be the one that was
// wrong. It is doubted, but never believed.
bool LogClock::GapIsGuess() const {
  const DirectoryState& state = directory_.state();
  return SourceDoubt().is_guess || LastTerm().gap_is_guess || (state.lead_ms && !StoredLead());
}

int64_t LogClock::TermLead() const {
  const Term& term = NextTerm();
  const bool own = IsOwn(term);
  const int64_t lead = own ? term.lead_ms : term.LeadIn(context_.cluster.settings().clock_steps_ms);
  std::optional<int64_t> measured = HeardLead();
  if (const auto stored = StoredLead(); stored && !measured && !IsOwn(LastTerm())) {
    measured = *stored - (own ? term.doubted_ms : 0);
  }
  // Two sites' dates say how their times compare, unless a measurement shows one to be wrong.
  return measured && !ClocksAgree(*measured, lead) ? *measured : lead;
}

// All else is judged from the last entry, and would find a new term's lead to be out of place.
bool LogClock::AwaitsFirstEntry() const {
  const Term& term = NextTerm();
  return term.first > entries_.last() && term.id == aligned_term_ && IsOwn(term) &&
         context_.cluster.clock().base().IsSameAs(term.base);
}

// A doubt can return before a term has recorded its end, as when the peer that ended it boots. What
// a read has counted of the gap meanwhile must not be counted again.
LogClock::Times LogClock::Wanted() const {
  const Times times = ByEvidence();
  if (times.doubted_ms == 0) return times;
  const int64_t counted_ms = reached_ms_ - context_.cluster.clock().Steady() - times.lead_ms;
  if (counted_ms <= kClockToleranceMs) return times;
  const int64_t rest_ms = times.doubted_ms - counted_ms;
  if (rest_ms <= kClockToleranceMs) return {times.lead_ms + times.doubted_ms};
  return {times.lead_ms + counted_ms, rest_ms, times.date_slack_ms};
}

LogClock::Times LogClock::ByEvidence() const {
  if (AwaitsFirstEntry())
    return {NextTerm().lead_ms, NextTerm().doubted_ms, NextTerm().date_slack_ms};
  const Times of_term{TermLead(), NextTerm().doubted_ms};
  if (!directory_.state().settings.TakesWrites()) return {of_term.lead_ms};
  const bool inherits_doubt = LastTerm().doubted_ms > 0 || SourceDoubt().ms > 0;
  if (HeardLead() && !inherits_doubt) return {of_term.lead_ms};
  const bool doubted = of_term.doubted_ms > 0 || inherits_doubt;
  const WallMs booted_ms = context_.cluster.clock().booted_ms();
  const bool idle_since_boot =
      entries_.last() > 0 && entries_.end().time_ms - of_term.lead_ms < booted_ms;
  const TimeBase& base = context_.cluster.clock().base();
  const bool is_boot = BaseOfLead().IsBefore(base) && (idle_since_boot || !IsOwn(LastTerm()));
  if (!base.IsSameAs(BaseOfLead()) && !is_boot) return {WithoutGap(of_term.lead_ms)};
  if (!doubted && !idle_since_boot) return {of_term.lead_ms};
  const Times after = AfterBoot(idle_since_boot);
  const bool same = ClocksAgree(after.lead_ms, of_term.lead_ms) &&
                    ClocksAgree(after.doubted_ms, of_term.doubted_ms);
  return same ? Times{of_term.lead_ms, of_term.doubted_ms, after.date_slack_ms} : after;
}

const TimeBase& LogClock::BaseOfLead() const {
  const DirectoryState& state = directory_.state();
  if (entries_.last() > 0 && IsOwn(LastTerm())) return LastTerm().base;
  return entries_.last() > 0 && state.lead_ms ? state.lead_base : context_.cluster.clock().base();
}

// Nodes that were out of reach at a boot may bring back the steady time from before. Nothing tells
// how far that is from the time of the last entry, so only what this owner has seen pass counts.
int64_t LogClock::WithoutGap(int64_t lead_ms) const {
  const WallMs end_ms = entries_.end().time_ms;
  const int64_t idle_ms = end_ms == end_when_opened_ms_ ? (harbor::Now() - opened_at_) / 1ms : 0;
  const int64_t sure_ms = end_ms + idle_ms - context_.cluster.clock().Steady();
  return lead_ms > sure_ms + kClockToleranceMs ? sure_ms : lead_ms;
}

// It rests on the last entry's term, so it gives the same again after a later one with no entry.
LogClock::Times LogClock::AfterBoot(bool idle_since_boot) const {
  const ClusterClock& clock = context_.cluster.clock();
  const Term& last = LastTerm();
  // Only a time that was reached under this base is free of the error of its clocks.
  const bool same_base = clock.base().IsSameAs(BaseOfLead());
  const int64_t slack_ms = same_base && IsOwn(last) ? last.date_slack_ms : 0;
  const int64_t by_date = last.LeadIn(StepsInDoubt()) + slack_ms;
  // A step back corrects the boot. A step ahead would cut short the keys written since.
  const int64_t by_term = IsOwn(last) ? std::min(by_date, last.lead_ms + last.doubted_ms) : by_date;
  const int64_t correction_ms = idle_since_boot ? CorrectionAtBootMs() : 0;
  // A correction explains none of the time since the boot.
  const int64_t since_boot = entries_.end().time_ms - clock.booted_ms();
  const auto corrected = [&](int64_t lead_ms) {
    return std::clamp(since_boot, lead_ms - correction_ms, lead_ms);
  };
  int64_t claimed = std::min(corrected(by_term), StoredLeadWithDoubt(by_date));
  if (const auto most = CorrectedStoredLead())
    claimed = std::min(claimed, std::max(since_boot, *most));
  const int64_t least = entries_.end().time_ms - clock.Steady();
  if (const auto peer = clock.EarliestPeer(); !clock.OnTrial() || (peer && !peer->on_trial)) {
    int64_t believed = claimed;
    if (const int64_t ahead = AheadOfWitnessesMs(); ahead > kClockToleranceMs) {
      believed = std::min(believed, corrected((same_base ? by_date : by_term) - ahead));
      // A lead from before the boot has the same error.
      if (!same_base && !IsOwn(last)) {
        believed = std::min(believed, std::max(since_boot, claimed - ahead));
      }
    }
    if (GapIsGuess()) {
      believed = std::min(believed, idle_since_boot ? since_boot : TermLead());
    }
    if (last.gap_is_guess && !IsOwn(last)) believed = std::min(believed, by_date - last.doubted_ms);
    return {std::max(least, believed)};
  }
  // A pause since the boot is beyond doubt.
  const bool jumps = idle_since_boot &&
                     clock.booted_ms() + TermLead() > entries_.end().time_ms + kClockToleranceMs;
  const int64_t lead = jumps ? least : std::max(least, TermLead());
  if (claimed <= lead + kClockToleranceMs) return {lead};
  const int64_t unclaimed_ms = corrected(by_date) - claimed;
  const int64_t stepped_ms =
      IsOwn(last) ? 0 : std::clamp<int64_t>(AheadOfMeasuredDatesMs(), 0, unclaimed_ms);
  return {lead, claimed - lead, same_base ? unclaimed_ms : stepped_ms};
}

bool LogClock::IsGuess() const {
  if (directory_.state().settings.TakesWrites() || HeardLead()) return false;
  const ClusterClock& clock = context_.cluster.clock();
  return entries_.end().time_ms - Lead() < clock.booted_ms() ||
         !clock.base().IsSameAs(BaseOfLead());
}

WallMs LogClock::BootedMs() const {
  return context_.cluster.clock().booted_ms() + Lead() + OwnDoubt().CredibleMs();
}

int64_t LogClock::AheadOfDate() const {
  if (directory_.state().settings.TakesWrites()) {
    return Lead() + OwnDoubt().CredibleMs() - StepsMs();
  }
  const Term& term = NextTerm();
  return term.AheadOfDate() - (term.gap_is_guess ? term.doubted_ms : 0);
}

int64_t LogClock::AgeMs(WallMs time_ms) const {
  // The log's time may have stood still since it opened here, if its source was off.
  const bool is_known =
      entries_.end().time_ms > end_when_opened_ms_ && (HeardLead() || IsOwn(LastTerm()));
  const WallMs at_least = is_known ? 0 : end_when_opened_ms_ + (harbor::Now() - opened_at_) / 1ms;
  return std::max({Now(), at_least, time_ms}) - time_ms;
}

std::optional<int64_t> LogClock::StalenessMs() const {
  const WallMs end_ms = entries_.end().time_ms;
  const bool from_the_future = end_ms > Now() + kClockToleranceMs;
  if (from_the_future || !context_.cluster.clock().agreed()) return std::nullopt;
  return AgeMs(end_ms);
}

int64_t LogClock::LeadToReach(int64_t lead_ms) const {
  const WallMs now_ms = context_.cluster.clock().Steady() + lead_ms;
  const int64_t behind_ms = std::max(reached_ms_, entries_.end().time_ms) - now_ms;
  return lead_ms + (behind_ms > kClockToleranceMs ? behind_ms : 0);
}

// Whether a promoted log has what its source told, which would later pull it from its term's lead.
bool LogClock::KeepsSourcesLead() const {
  if (entries_.last() == 0 || IsOwn(LastTerm()) || AwaitsFirstEntry()) return false;
  const std::optional<int64_t> told = HeardLead() ? HeardLead() : directory_.state().lead_ms;
  return told && (!ClocksAgree(*told, NextTerm().lead_ms) || SourceDoubt().ms > 0);
}

bool LogClock::Aligned() const {
  if (KeepsSourcesLead()) return false;
  return LeadToReach(Lead()) == NextTerm().lead_ms && DoubtedMs() == NextTerm().doubted_ms &&
         StepsMs() == NextTerm().clock_steps_ms &&
         context_.cluster.clock().base().IsSameAs(NextTerm().base);
}

Task<> LogClock::Align() {
  const DirectoryState& state = directory_.state();
  Term term = NewTerm(state.settings, state.history, entries_.last());
  const Times times = Wanted();
  term.lead_ms = LeadToReach(times.lead_ms);
  term.doubted_ms = times.doubted_ms;
  term.date_slack_ms = times.date_slack_ms;
  term.clock_steps_ms = StepsMs();
  const TimeBase base = term.base = BaseAsOfNow();
  spdlog::info("log {} goes on with its time {} ms ahead of the date", Raw(context_.claim.log()),
               term.AheadOfDate());
  aligned_term_ = term.id;
  const int64_t lead_ms = term.lead_ms + term.doubted_ms;
  const bool is_guess = term.gap_is_guess = term.doubted_ms > 0 && GapIsGuess();
  co_await directory_
      .Commit({.term = std::move(term),
               .lead_ms = lead_ms,
               .lead_base = base,
               .gap_is_guess = is_guess,
               .source_doubted_ms = 0})
      .Get();
  heard_lead_ms_.reset();
}

}  // namespace harbor
