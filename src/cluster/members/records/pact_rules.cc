#include "cluster/members/records/pact_rules.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr size_t kMostKnownReigns = 16;

const Peer* FindHeir(const Settings& primary) {
  return primary.FindPeer(primary.witness->HeirOf(primary.name));
}

void Raise(std::optional<Ruling>& mark, const Ruling& pact) {
  if (!Reaches(mark, pact)) mark = pact;
}

}  // namespace

bool Reaches(const std::optional<Ruling>& mark, const Ruling& pact) {
  return mark && (*mark == pact || mark->IsAfter(pact));
}

Reign OwnReign(const Settings& primary) {
  return {primary.founder(), primary.era, primary.followed.stamp};
}

std::string WhyNoPact(const Settings& primary) {
  if (!primary.witness) return "no witness is recorded";
  if (!primary.role.Is<roles::Primary>()) return fmt::format("{} takes no writes", primary.name);
  // Only `recover` leaves both. That pact has either ended, or stood throughout.
  if (primary.alone && !primary.pact) return "its peers may lack writes that it has answered alone";
  const std::string& name = primary.witness->HeirOf(primary.name);
  const Peer* heir = FindHeir(primary);
  if (heir == nullptr) return fmt::format("its heir, {}, is not a peer", name);
  if (!Awaits(primary, name)) return fmt::format("its heir, {}, is paused", name);
  if (heir->id == ClusterId{}) return fmt::format("its heir, {}, has never answered", name);
  return "";
}

Pact NextPact(const Settings& primary, uint64_t witness_run, uint64_t heir_run) {
  HARBOR_CHECK(WhyNoPact(primary).empty());
  return {.number = {OwnReign(primary), primary.generation, primary.version + 1},
          .heir = FindHeir(primary)->id,
          .witness_run = witness_run,
          .lease_ms = kLeaseLength / 1ms,
          .heir_run = heir_run};
}

Pact PresumedPact(const Settings& primary) {
  const Peer* heir = FindHeir(primary);
  return {.number = {OwnReign(primary)},
          .heir = heir != nullptr ? heir->id : ClusterId{},
          .lease_ms = kLeaseLength / 1ms};
}

const Pact* PactToObey(const Settings& bound, const Settings& latest) {
  if (!bound.pact) return nullptr;
  // A log may be slow to bind the end, or unable to. A deposed primary's pact has not ended.
  const bool has_ended = latest.pact != *bound.pact && latest.id == bound.id &&
                         latest.version > bound.version && Reigns(latest) &&
                         OwnReign(latest) == bound.pact->number.reign;
  return has_ended ? nullptr : &*bound.pact;
}

bool BreaksPact(const Settings& before, const Settings& after) {
  if (!after.pact || !Reigns(after)) return false;
  return !WhyNoPact(after).empty() || before.witness != *after.witness ||
         FindHeir(after)->id != after.pact->heir;
}

void ReviewPact(const Settings& before, Settings& after) {
  if (!Reigns(after)) {
    after.pact.reset();
    after.broken_pact.reset();
  }
  HARBOR_CHECK(!after.witness || after.level >= FormatLevel::kContinuity);
  if (!BreaksPact(before, after)) return;
  Fail(Fault::kRefused, "{} has just made a pact with its witness; run this again", after.name);
}

void BreakPact(Settings& primary) {
  if (primary.pact) primary.broken_pact = BrokenPact{*primary.pact, *primary.witness};
  primary.pact.reset();
  primary.witness.reset();
}

void RequireHeir(const Settings& own, const Pact& pact) {
  if (own.id != pact.heir) Fail(Fault::kRefused, "another cluster has its name");
  if (!own.role.Is<roles::Standby>() || own.followed != pact.number.reign) {
    Fail(Fault::kRefused, "it is no standby of this primary");
  }
  if (own.level < FormatLevel::kContinuity) Fail(Fault::kRefused, "its upgrade is not finalized");
}

void EndAsHeir(Settings& own, const Pact& pact) {
  RequireHeir(own, pact);
  Raise(own.ended_pact, pact.number);
}

void NoteBrokenPact(Settings& own, const Ruling& pact) { Raise(own.ended_pact, pact); }

void PactLedger::Renew(const Pact& pact) const {
  if (pact.witness_run != run) Fail(Fault::kRefused, "the witness has restarted");
  if (Reaches(granted, pact.number)) Fail(Fault::kRefused, "the witness has granted a promotion");
}

void PactLedger::Arm(const Pact& pact) {
  Renew(pact);
  if (!armed || pact.number.IsAfter(armed->number)) armed = pact;
  NoteKnown(pact.number.reign);
}

bool PactLedger::Knows(const Reign& reign) const { return std::ranges::count(known, reign) > 0; }

void PactLedger::NoteKnown(const Reign& reign) {
  if (Knows(reign)) return;
  if (known.size() == kMostKnownReigns) known.erase(known.begin());
  known.push_back(reign);
}

bool PactLedger::CheckStart(const Reign& reign, const std::optional<Ruling>& own) {
  if (armed && armed->number.reign == reign && armed->number != own) Raise(ended, armed->number);
  return Knows(reign) && !Reaches(granted, Ruling{reign});
}

void PactLedger::End(const Pact& pact) {
  Renew(pact);
  Raise(ended, pact.number);
}

bool PactLedger::Grant(const Pact& pact) {
  if (armed != pact || Reaches(ended, pact.number)) return false;
  const bool is_same_heir = open_grant && open_grant->pact.heir == pact.heir &&
                            open_grant->pact.number.reign == pact.number.reign;
  open_grant = OpenGrant{pact, is_same_heir ? open_grant->before : granted, ++claims};
  Raise(granted, pact.number);
  return true;
}

void PactLedger::NoteClaim() {
  if (open_grant) open_grant->claims = ++claims;
}

void PactLedger::TakeBack(const OpenGrant& grant) {
  if (open_grant != grant) return;
  granted = grant.before;
  open_grant.reset();
}

void PactLedger::Hear(const Reign& reign, const std::string& its_leader) {
  // This outlasts the news. A primary that still reigns arms its pact again.
  if (armed && reign.Supersedes(armed->number.reign)) armed.reset();
  if (latest.empty() || reign.Supersedes(latest) || (reign == latest && leader.empty())) {
    latest = reign;
    leader = its_leader;
  }
}

std::string WhyNoGrant(const Settings& own, const PactLedger& ledger) {
  if (ledger.latest.Supersedes(own.followed)) return "the witness knows of a later promotion";
  const std::optional<Pact>& pact = ledger.armed;
  if (!pact || pact->number.reign != own.followed) {
    return "the primary has made no pact with the witness since either of them started";
  }
  if (pact->heir != own.id) return fmt::format("{} is not the primary's heir", own.name);
  if (Reaches(ledger.ended, pact->number) || Reaches(own.ended_pact, pact->number)) {
    return "the primary has ended its pact, and serves without a lease";
  }
  return "";
}

Duration WaitAfterClosing(const Pact& pact) { return pact.lease() * 11 / 10; }

}  // namespace harbor
