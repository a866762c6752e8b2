#pragma once

// How a witness fences a primary. No I/O. testkit/model/witness.pml checks the rules.
//
// The invariant: once an heir is crowned under the grant of a pact, no log of the reign that made
// the pact accepts a command that is sent later. Nothing else rests on a lease.
//
// 1. Make.  The primary puts a pact in its settings, once its heir has stored its latest word.
// 2. Arm.   It tells the witness only when every log has bound the pact.
// 3. Serve. A log that has bound a pact accepts a command only on a lease, until the pact has
// ended.
// 4. Renew. The witness gives a lease unless it has granted the pact, and the heir while it is a
//           standby of that reign. A lease counts from when it was asked for.
// 5. End.   The primary drops a pact once either has agreed never to let it be used. Until then it
//           keeps its role and its witness, and awaits its heir.
// 6. Grant. The witness grants the heir a pact that is armed, and that it has not agreed to end.
// 7. Crown. The heir closes, unless it has agreed to end that pact, and then outwaits every lease.
//           It must be sure that it has forgotten no end. See node/fencing/heir_runs.h.
// 8. Return. An heir that is still a standby stops every promotion that has begun. The witness then
//           drops its grants to that heir, unless one has been claimed since the heir last asked.
//
// The failover policy is a part of the witness's entry, so by rules 1 and 5 an heir that promotes
// itself obeys the primary's latest. An operator may break rule 5. The primary then goes on asking
// for the end, and its word carries that request, so the pact ends once either site is in reach.

#include "cluster/members/records/settings.h"

namespace harbor {

constexpr Duration kLeaseLength = 4s;

// Whether `mark`, which is the highest of some pacts, reaches this one.
bool Reaches(const std::optional<Ruling>& mark, const Ruling& pact);

// The primary's side.

Reign OwnReign(const Settings& primary);
// Why these settings allow no pact, whoever answers, or nothing.
std::string WhyNoPact(const Settings& primary);
// The pact that the next version of these settings would hold. They must allow one.
Pact NextPact(const Settings& primary, uint64_t witness_run, uint64_t heir_run);
// Stands for any that a primary with a witness may have forgotten. Only its heir renews it, and it
// has none if that is no peer.
Pact PresumedPact(const Settings& primary);
// Null if a log that has bound `bound` needs no lease, given the latest that its node knows.
const Pact* PactToObey(const Settings& bound, const Settings& latest);
// Whether a change may be made only after the pact has ended.
bool BreaksPact(const Settings& before, const Settings& after);
// For ChangeSettings. A deposed primary drops its pact. Throws kRefused for a change that breaks
// it.
void ReviewPact(const Settings& before, Settings& after);

// Drops the witness, and any pact, though nobody has agreed to its end.
void BreakPact(Settings& primary);

// The heir's side. The first two need settings that were read from etcd after the question came.

// Throws kRefused unless it may renew the pact.
void RequireHeir(const Settings& own, const Pact& pact);
// Throws likewise, or else records that the pact may never be used.
void EndAsHeir(Settings& own, const Pact& pact);

// The same for a pact that the primary's word gives as broken, in any role.
void NoteBrokenPact(Settings& own, const Ruling& pact);

// The witness's grants to one heir in one reign.
struct OpenGrant {
  Pact pact;                     // The latest.
  std::optional<Ruling> before;  // The highest that it had granted to any other.
  uint64_t claims = 0;           // Of that process, in all.

  bool operator==(const OpenGrant&) const = default;
  HARBOR_FIELDS(pact, before, claims);
};

// The witness's side: all that one process knows of one history. The first three throw kRefused.
struct PactLedger {
  uint64_t run = 0;
  std::optional<Pact> armed;
  std::optional<Ruling> ended;
  std::optional<Ruling> granted;
  Reign latest;        // That any site has told of.
  std::string leader;  // Of that reign, if known.
  // The last few that had no pact left with an earlier process, so that this one knows their
  // grants.
  std::vector<Reign> known;
  std::optional<OpenGrant> open_grant;
  uint64_t claims = 0;

  void Renew(const Pact& pact) const;
  void Arm(const Pact& pact);
  void End(const Pact& pact);
  bool Grant(const Pact& pact);  // Yields whether it may.
  // Of any claim, since one that is turned down may still find an earlier grant.
  void NoteClaim();
  void TakeBack(const OpenGrant& grant);
  void Hear(const Reign& reign, const std::string& its_leader);
  bool Knows(const Reign& reign) const;
  void NoteKnown(const Reign& reign);
  // Ends any pact of that reign but `own`. Yields whether no other can have crowned the heir.
  bool CheckStart(const Reign& reign, const std::optional<Ruling>& own);
  HARBOR_FIELDS(run, armed, ended, granted, latest, leader, known, open_grant, claims);
};

// Why a promotion of this cluster could not fence the primary with the ledger's armed pact, or
// nothing.
std::string WhyNoGrant(const Settings& own, const PactLedger& ledger);
// From the heir's closing until no lease is left, if no clock runs 10% faster than another.
Duration WaitAfterClosing(const Pact& pact);

}  // namespace harbor
