#include "log/owner/log_clock.h"

#include <spdlog/spdlog.h>

#include "log/owner/takeover.h"

namespace harbor {
namespace {

// Heartbeats and a handoff leave smaller gaps than this.
constexpr int64_t kLeastDoubtedMs = 5000;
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
  return bound.role == Role::kPrimary && term.era == bound.era;
}

void LogClock::HearLead(int64_t lead_ms) {
  heard_lead_ms_ = lead_ms;
  const DirectoryState& state = directory_.state();
  const bool is_news = !state.lead_ms || std::abs(*state.lead_ms - lead_ms) > kStoredLeadSlackMs;
  if (!is_news || state.settings.role != Role::kStandby) return;
  Store({.lead_ms = lead_ms});
}

void LogClock::NotePeersDate() {
  const DirectoryState& state = directory_.state();
  // Until an entry has followed a boot, the old figure is still needed.
  if (!IsOwn(LastTerm()) || entries_.end().time_ms <= end_when_opened_ms_) return;
  const int64_t behind_ms = BehindPeerMs();
  if (!ClocksAgree(behind_ms, state.behind_peer_ms)) Store({.behind_peer_ms = behind_ms});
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

// If the date was behind a peer's or the log's own, the boot may have put it right. That much of
// the gap is no outage, unless a peer shows that the date is still behind. But the peer may have
// gone ahead, so it is not believed if the boot's gap has room for the whole error.
int64_t LogClock::CorrectionAtBootMs(int64_t gap_ms) const {
  const DirectoryState& state = directory_.state();
  const int64_t behind_peer_ms = state.settings.peers.empty() ? 0 : state.behind_peer_ms;
  const int64_t error_ms = std::max(behind_peer_ms, LastTerm().AheadOfDate());
  const bool has_room = gap_ms + kClockToleranceMs >= error_ms;
  const int64_t correction_ms = has_room ? error_ms : error_ms - BehindPeerMs();
  return correction_ms > kClockToleranceMs ? correction_ms : 0;
}

// A boot founds steady time anew, so a lead that a standby stored before holds only if the clocks
// are as wrong as they were. It is void if it puts the last entry in the future. Otherwise nothing
// tells whether it or the date is right, and the earlier loses no key.
std::optional<int64_t> LogClock::StoredLead() const {
  const ClusterClock& clock = context_.cluster.clock();
  const std::optional<int64_t> stored = directory_.state().lead_ms;
  if (!stored || IsOwn(LastTerm()) || clock.booted_ms() == 0) return stored;
  const WallMs opened_ms = clock.Steady() - (harbor::Now() - opened_at_) / 1ms;
  if (end_when_opened_ms_ - *stored > opened_ms + kLeastDoubtedMs) return std::nullopt;
  if (entries_.end().time_ms - *stored >= clock.booted_ms()) return stored;
  return std::min(*stored, LastTerm().LeadIn(context_.cluster.settings().clock_steps_ms));
}

int64_t LogClock::TermLead() const {
  const Term& term = NextTerm();
  const bool own = IsOwn(term);
  const int64_t lead = own ? term.lead_ms : term.LeadIn(context_.cluster.settings().clock_steps_ms);
  std::optional<int64_t> measured = heard_lead_ms_;
  if (const auto stored = StoredLead(); stored && !measured && !IsOwn(LastTerm())) {
    measured = *stored - (own ? term.doubted_ms : 0);
  }
  // Two sites' dates say how their times compare, unless a measurement shows one to be wrong.
  return measured && !ClocksAgree(*measured, lead) ? *measured : lead;
}

LogClock::Times LogClock::Wanted() const {
  const Times of_term{TermLead(), NextTerm().doubted_ms};
  if (directory_.state().settings.role != Role::kPrimary || heard_lead_ms_)
    return {of_term.lead_ms};
  const bool doubted = of_term.doubted_ms > 0 || LastTerm().doubted_ms > 0;
  const WallMs booted_ms = context_.cluster.clock().booted_ms();
  const bool idle_since_boot =
      entries_.last() > 0 && entries_.end().time_ms - of_term.lead_ms < booted_ms;
  if (!doubted && !idle_since_boot) return {WithoutSpentLead(of_term.lead_ms)};
  const Times after = AfterBoot(idle_since_boot);
  const bool same = ClocksAgree(after.lead_ms, of_term.lead_ms) &&
                    ClocksAgree(after.doubted_ms, of_term.doubted_ms);
  return same ? of_term : after;
}

// A lead makes up for a boot with clocks behind. But nodes that were out of reach then may bring
// back the steady time from before, and the lead would count twice. That shows as a gap as long as
// the lead, which neither the machines' clocks nor a peer's date bear out.
int64_t LogClock::WithoutSpentLead(int64_t lead_ms) const {
  const ClusterClock& clock = context_.cluster.clock();
  const int64_t least = entries_.end().time_ms - clock.Steady();
  if (lead_ms <= least + kLeastDoubtedMs) return lead_ms;
  const SiteTime own = clock.Read();
  const WallMs date_ms = std::max(own.machines_ms, clock.Peer().value_or(SiteTime{}).civil_ms);
  int64_t borne_out = std::max<int64_t>(date_ms - own.steady_ms, 0);
  if (const int64_t correction_ms = CorrectionAtBootMs(/*gap_ms=*/0);
      correction_ms > 0 && IsOwn(LastTerm())) {
    borne_out = std::min(borne_out, LastTerm().lead_ms - correction_ms);
  }
  const bool spent =
      borne_out + kClockToleranceMs < lead_ms && borne_out + kClockToleranceMs >= least;
  return spent ? borne_out : lead_ms;
}

// It rests on the last entry's term, so it gives the same again after a later one with no entry.
LogClock::Times LogClock::AfterBoot(bool idle_since_boot) const {
  const ClusterClock& clock = context_.cluster.clock();
  const Term& last = LastTerm();
  const int64_t by_date = last.LeadIn(context_.cluster.settings().clock_steps_ms);
  const int64_t by_steady = StoredLead().value_or(by_date);
  // A step back corrects the boot. A step ahead would cut short the keys written since.
  const int64_t by_term = IsOwn(last) ? std::min(by_date, last.lead_ms + last.doubted_ms) : by_date;
  const int64_t gap_ms = clock.booted_ms() + by_term - entries_.end().time_ms;
  const int64_t correction_ms = IsOwn(last) && idle_since_boot ? CorrectionAtBootMs(gap_ms) : 0;
  const int64_t claimed = std::min(by_term - correction_ms, by_steady);
  const int64_t least = entries_.end().time_ms - clock.Steady();
  if (const std::optional<SiteTime> peer = clock.Peer()) {
    const int64_t ahead = clock.Civil() - peer->civil_ms;
    const int64_t by_peer = by_term - correction_ms - ahead;
    return {std::max(least, ahead > kClockToleranceMs ? std::min(claimed, by_peer) : claimed)};
  }
  if (!clock.OnTrial()) return {std::max(least, claimed)};
  // A pause since the boot is beyond doubt.
  const bool jumps = idle_since_boot && TermLead() > least + kLeastDoubtedMs;
  const int64_t lead = jumps ? least : std::max(least, TermLead());
  return {lead, claimed > lead + kClockToleranceMs ? claimed - lead : 0};
}

bool LogClock::IsGuess() const {
  return directory_.state().settings.role != Role::kPrimary && !heard_lead_ms_ &&
         entries_.end().time_ms - Lead() < context_.cluster.clock().booted_ms();
}

WallMs LogClock::BootedMs() const {
  const Times times = Wanted();
  return context_.cluster.clock().booted_ms() + times.lead_ms + times.doubted_ms;
}

int64_t LogClock::AheadOfDate() const {
  if (directory_.state().settings.role != Role::kPrimary) return NextTerm().AheadOfDate();
  return Lead() + DoubtedMs() - context_.cluster.settings().clock_steps_ms;
}

int64_t LogClock::AgeMs(WallMs time_ms) const {
  const WallMs at_least = end_when_opened_ms_ + (harbor::Now() - opened_at_) / 1ms;
  return std::max({Now(), at_least, time_ms}) - time_ms;
}

std::optional<int64_t> LogClock::StalenessMs() const {
  const WallMs end_ms = entries_.end().time_ms;
  const bool from_the_future = end_ms > Now() + kClockToleranceMs;
  if (from_the_future || !context_.cluster.clock().agreed()) return std::nullopt;
  return AgeMs(end_ms);
}

int64_t LogClock::LeadToReach(WallMs reached_ms) const {
  const int64_t behind_ms = std::max(reached_ms, entries_.end().time_ms) - Now();
  return Lead() + (behind_ms > kClockToleranceMs ? behind_ms : 0);
}

bool LogClock::Aligned(WallMs reached_ms) const {
  return LeadToReach(reached_ms) == NextTerm().lead_ms && DoubtedMs() == NextTerm().doubted_ms &&
         context_.cluster.settings().clock_steps_ms == NextTerm().clock_steps_ms;
}

Task<> LogClock::Align(WallMs reached_ms) {
  const DirectoryState& state = directory_.state();
  Term term = NewTerm(state.settings, state.history, entries_.last());
  term.lead_ms = LeadToReach(reached_ms);
  term.doubted_ms = DoubtedMs();
  term.clock_steps_ms = context_.cluster.settings().clock_steps_ms;
  spdlog::info("log {} goes on with its time {} ms ahead of the date", Raw(context_.claim.log()),
               term.AheadOfDate());
  const int64_t lead_ms = term.lead_ms + term.doubted_ms;
  co_await directory_.Commit({.term = std::move(term), .lead_ms = lead_ms}).Get();
  heard_lead_ms_.reset();
}

}  // namespace harbor
