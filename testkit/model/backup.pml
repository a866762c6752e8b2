/* Backups: the rules of src/cli/backup, and of holds. docs/internals/testing.md says how to run it.
 *
 * By default: a log grows, trims, and may fork once. Two agents, with any clocks, each go on from
 * any stored chain or take a base, and may be killed between any two steps. A prune may drop the
 * chains before any stored one. A base and its entries are one step here.
 *
 * intact:    every object of a chain that is not dropped is in the store
 * exact:     a stored chain has the entries of one history, with no gap
 * held:      until the hold lapses, the log has what some stored chain needs next
 * roomy:     the log keeps no more than its disks bear
 *
 * With RESTORE: two agents with different points load two logs, beside a client and the
 * production primary.
 *
 * whole:     a client sees only logs that all stand at one point
 * harmless:  production is not deposed
 *
 * With DEFAULT: two logs are mirrored until the link is cut, and the standby may then be promoted.
 * Agents at either site store one log at a time, in any order, so they may be killed anywhere.
 *
 * covered:   the default restore has what each successful run found, less what was given up
 *
 * With PRUNE: time passes, the clocks may be behind, and either of two logs may get a second base.
 * Any chain may be damaged.
 *
 * kept:      once a prune has dropped a chain, each time that it was to keep is sound in both logs
 *
 * Each of these weakenings must fail:
 *   MANIFEST_FIRST  the manifest is stored before its pack
 *   CLOCK_STAMP     a round's stamp is the agent's clock alone
 *   DELETE_FIRST    a prune deletes before it stores its horizon
 *   SKIP_GAP        an agent goes on with the entries that are left
 *   ANY_TERM        an agent goes on in a log that has forked
 *   EARLY_HOLD      the hold moves before the round is stored
 *   FIRM_HOLD       the hold never lapses
 *   OWN_POINT       with RESTORE: each agent loads to its own point
 *   OWN_LOGS        with RESTORE: an agent looks only at its own log before it finishes
 *   PLAIN_STANDBY   with RESTORE: a loaded log serves reads
 *   SAME_FOUNDER    with RESTORE: the cluster stays in the backup's history
 *   BY_DATE         with DEFAULT: the later end wins, whatever its reign
 *   FORGET_STOP     with DEFAULT: a log that grows undoes the stop of all
 *   DATE_ONLY       with PRUNE: a base is as old as its date says
 *   HEIRS_ONLY      with PRUNE: only chains that take another's place are read back
 */

bool intact = true, exact = true, held = true, roomy = true, whole = true, harmless = true;
bool covered = true, kept = true;

#if defined(DEFAULT)

#define TIME 3
#define Min(a, b) (a < b -> (a) : (b))
#define Moment(reign) Min(stored[2 * reign], stored[2 * reign + 1])
#define Survives(log) (reign == run_reign -> (found[log]) : Min(found[log], standby[log]))

/* Each log has an entry at each time. `stored` is by reign, and then by log. */
byte now, standby[2], stored[4], stop[2], found[2];
bool is_promoted, has_stop, has_run, run_reign;

inline Store(index, end) {
  end > stored[index] ->
#ifdef FORGET_STOP
  has_stop = false;
#endif
  stored[index] = end
}

inline Succeed(its_reign, at_stop) {
  has_run = true;
  run_reign = its_reign;
  found[0] = (at_stop -> (stop[0]) : Moment(its_reign));
  found[1] = (at_stop -> (stop[1]) : Moment(its_reign))
}

active [2] proctype Log() {
  do
  :: atomic { now < TIME -> now++ }
  :: atomic { !is_promoted -> standby[_pid] = now }
  :: is_promoted = true
  :: atomic { Store(_pid, standby[_pid]) }
  :: atomic { Store(_pid, now) }
  :: atomic { is_promoted && now > stored[2 + _pid] -> Store(2 + _pid, now) }
  od
}

/* Any one of the successful runs is remembered. */
active proctype Runs() {
  do
  :: atomic { Moment(0) > 0 && Moment(1) == 0 -> Succeed(0, false) }
  :: atomic { Moment(1) > standby[0] && Moment(1) > standby[1] -> Succeed(1, false) }
  :: atomic {
       !is_promoted && stored[0] == standby[0] && stored[1] == standby[1] ->
       has_stop = true;
       stop[0] = stored[0];
       stop[1] = stored[1];
       if :: Succeed(0, true) :: skip fi
     }
  od
}

active proctype Restore() {
  byte point[2];
  bool reign;
  atomic {
    has_run ->
    reign = Moment(1) > standby[0] && Moment(1) > standby[1];
#ifdef BY_DATE
    reign = reign && Moment(1) >= Moment(0);
#endif
    point[0] = Moment(reign);
    point[1] = point[0];
    if
    :: !reign && has_stop && (stop[0] > point[0] || stop[1] > point[1]) ->
       point[0] = stop[0];
       point[1] = stop[1]
    :: else
    fi;
    covered = reign >= run_reign && point[0] >= Survives(0) && point[1] >= Survives(1);
    assert(covered)
  }
}

#elif defined(PRUNE)

#define START  3
#define TIME   7
#define KEEP   2
#define BEHIND 3
#ifdef DATE_ONLY
#define Drops(log) (base[log] > 0 && date[log] + KEEP <= now - behind)
#else
#define Drops(log) (base[log] > 0 && date[log] + KEEP <= now - behind && base[log] + KEEP <= now)
#endif
#ifdef HEIRS_ONLY
#define ReadsBack(log) (!Drops(log) || !new_damaged[log])
#else
#define ReadsBack(log) (!new_damaged[log] && (Drops(log) || !old_damaged[log]))
#endif
#define NeedsOld(log) (base[log] == 0 || base[log] + KEEP > now)
#define Keeps(log) (!new_damaged[log] && (!NeedsOld(log) || (!Drops(log) && !old_damaged[log])))

/* `base` is the true time of a log's second base, or 0. */
byte now = START, behind, base[2], date[2];
bool old_damaged[2], new_damaged[2];

active [2] proctype Log() {
  do
  :: atomic { now < TIME -> now++ }
  :: behind = BEHIND - behind
  :: atomic { base[_pid] == 0 -> base[_pid] = now; date[_pid] = now - behind }
  :: old_damaged[_pid] = true
  :: atomic { base[_pid] > 0 -> new_damaged[_pid] = true }
  od
}

active proctype Pruner() {
  atomic {
    (Drops(0) || Drops(1)) && ReadsBack(0) && ReadsBack(1) ->
    kept = Keeps(0) && Keeps(1);
    assert(kept)
  }
}

#elif !defined(RESTORE)

#define ENTRIES 3
#define ROOM    2
#define ROUNDS  3
#define NONE    255
#define Bit(i)  (1 << (i))
#define TermAt(position) (position > fork)

byte last, trimmed, fork = NONE, hold = NONE;
bool lapsed;

/* Each round holds one account of one chain. */
byte rounds, packs, manifests, horizon;
byte stamp[ROUNDS], began[ROUNDS], ends[ROUNDS], uses[ROUNDS];
bool term[ROUNDS], sound[ROUNDS];

#define Live(r) ((manifests & Bit(r)) && began[r] >= horizon)
#define Intact(r) (!Live(r) || (uses[r] & ~(packs & manifests)) == 0)
#define GoesOn(r) (Live(r) && ends[r] >= trimmed)

inline Check() {
  intact = Intact(0) && Intact(1) && Intact(2);
  held = lapsed || fork != NONE || horizon || !manifests || GoesOn(0) || GoesOn(1) || GoesOn(2);
  assert(intact);
  assert(held)
}

inline GoOnFrom(r) {
#ifndef SKIP_GAP
  ends[r] >= trimmed &&
#endif
#ifndef ANY_TERM
  term[r] == TermAt(ends[r]) &&
#endif
  Live(r) && ends[r] < last ->
#ifndef CLOCK_STAMP
  stamp[own] = (stamp[own] > stamp[r] -> stamp[own] : stamp[r] + 1);
#endif
  began[own] = began[r];
  uses[own] = uses[r];
  sound[own] = sound[r] && ends[r] >= trimmed && term[r] == TermAt(ends[r])
}

active [2] proctype Agent() {
  byte own;
start:
  atomic {
    rounds < ROUNDS ->
    own = rounds;
    rounds++;
    if :: stamp[own] = 0 :: stamp[own] = 2 fi;
    if
    :: GoOnFrom(0)
    :: GoOnFrom(1)
    :: began[own] = stamp[own];
       sound[own] = true;
       hold = (hold > last -> last : hold)
    fi;
    uses[own] = uses[own] | Bit(own);
    ends[own] = last;
    term[own] = TermAt(last);
#ifdef EARLY_HOLD
    hold = last
#endif
  }
#ifndef MANIFEST_FIRST
  if :: goto start :: packs = packs | Bit(own) fi;
#endif
  if
  :: goto start
  :: atomic { manifests = manifests | Bit(own); exact = sound[own]; assert(exact); Check() }
  fi;
  if :: skip :: atomic { ends[own] >= trimmed -> hold = ends[own] } fi;
  goto start
}

#define Unused(r) (r < rounds && stamp[r] < wanted)

active proctype Pruner() {
  byte wanted;
  atomic { if :: Live(0) -> wanted = began[0] :: Live(1) -> wanted = began[1] fi }
#ifndef DELETE_FIRST
  horizon = wanted;
#endif
  do
  :: atomic { Unused(0) -> packs = packs & ~Bit(0); Check() }
  :: atomic { Unused(1) -> packs = packs & ~Bit(1); Check() }
  :: atomic { Unused(2) -> packs = packs & ~Bit(2); Check() }
  od
}

active proctype Log() {
  do
  :: atomic {
       last < ENTRIES ->
       last++;
#ifndef FIRM_HOLD
       if :: hold < last - ROOM -> hold = NONE; lapsed = true :: else fi;
#endif
       roomy = hold >= last - ROOM;
       assert(roomy)
     }
  :: atomic { trimmed < last && trimmed < hold -> trimmed++; Check() }
  :: atomic { fork == NONE && trimmed < last -> last--; fork = last }
  od
}

#else

mtype = { standby, restoring, primary };
mtype role = standby;
byte plan, stands_at[2];
bool is_foreign;

active [2] proctype Agent() {
  byte point = _pid + 1;
  atomic {
    if
    :: role == standby ->
       role = restoring;
       plan = point;
#ifndef SAME_FOUNDER
       is_foreign = true
#endif
    :: else
    fi;
#ifndef OWN_POINT
    point = plan
#endif
  }
  atomic { role == restoring -> stands_at[_pid] = point }
#ifndef OWN_LOGS
  stands_at[1 - _pid] >= point;
#endif
  role = primary
}

active proctype Others() {
  do
  :: atomic {
#ifdef PLAIN_STANDBY
       stands_at[0] > 0 ||
#endif
       role == primary ->
       whole = stands_at[0] == plan && stands_at[1] == plan;
       assert(whole)
     }
  :: atomic { role == primary -> harmless = is_foreign; assert(harmless) }
  od
}

#endif
