/* Pins and history: the rules of past_edits.cc, history_plan.cc and history_keeper.cc.
 * docs/internals/testing.md says how to run it.
 *
 * A log has a few checkpoints, each with extents of its own, which a trim moves to history. Each of
 * two owners in turn decides one edit at a time, by the directory as it last saw it, and the edit
 * commits later, unless the owner is fenced by then. Pins and changes of the floor are queued in the
 * same way, beside those. Released extents are deleted later still, and an heir sweeps up the rest.
 * Disks may be short of space at any time, and a boot may move the date far ahead.
 *
 * pinned:   what a committed pin names is on the disks
 * listed:   so is all that the directory offers to past reads
 * floored:  a state leaves history only once it has truly been past for the floor in force
 *
 * Each of these weakenings must fail:
 *   EARLY_PIN       a pin's files are chosen when it is asked for, and not when it commits
 *   UNCOUNTED_PIN   forgetting releases a stretch's extents whether or not they are pinned
 *   BLIND_SWEEP     an heir's sweep does not look at pins
 *   DELETE_FIRST    an owner releases extents when it decides to forget them
 *   STALE_FORGET    a decision counts even if the settings have changed since
 *   SHED_ALL        full disks shed the floor too
 *   WALL_CLOCK      ages are counted by the date
 */

#define STATES 2
#define KEEP   2
#define TICKS  3
#define Bit(i) (1 << (i))

#ifdef WALL_CLOCK
#define Clock (now + ahead)
#else
#define Clock now
#endif

bool pinned = true, listed = true, floored = true;
byte now, ahead;
bit epoch;

/* The committed directory. */
byte live = Bit(STATES) - 1, history, pins;
byte until_ran[STATES];
byte floor, version;

byte stored = Bit(STATES) - 1, released;
byte passed_at[STATES];

inline Check() {
  pinned = (pins & ~stored) == 0;
  listed = ((live | history) & ~stored) == 0;
  assert(pinned);
  assert(listed)
}

proctype Owner(bit self) {
  byte state, decided_under;
  epoch == self;
  do
  :: atomic { /* a trim */
       epoch == self && live ->
       state = (live & 1 -> 0 : 1);
       live = live & ~Bit(state);
       history = history | Bit(state);
       until_ran[state] = Clock;
       passed_at[state] = now
     }
  :: atomic { /* it decides to forget the oldest stretch */
       epoch == self && history ->
       state = (history & 1 -> 0 : 1);
       decided_under = version
     }
     atomic {
       if
       :: Clock - until_ran[state] >= KEEP
#ifdef SHED_ALL
       :: true
#endif
       :: decided_under == version && Clock - until_ran[state] >= floor /* disks are short */
       fi;
#ifdef DELETE_FIRST
       released = released | (Bit(state) & ~pins)
#endif
     }
     atomic {
       epoch == self ->
#ifdef STALE_FORGET
       decided_under = version;
#endif
       if
       :: decided_under == version ->
          history = history & ~Bit(state);
          floored = now - passed_at[state] >= floor;
          assert(floored);
#ifdef UNCOUNTED_PIN
          released = released | Bit(state)
#else
          released = released | (Bit(state) & ~pins)
#endif
       :: else
       fi
     }
  :: atomic { /* the sweep */
       epoch == self && self == 1 ->
#ifdef BLIND_SWEEP
       released = released | (stored & ~(live | history))
#else
       released = released | (stored & ~(live | history | pins))
#endif
     }
  od
}

proctype Pinner() {
  byte wanted;
  bit asked_of;
  do
  :: atomic {
       if :: wanted = Bit(0) :: wanted = Bit(1) fi;
       wanted = wanted & (live | history);
       asked_of = epoch
     }
     atomic {
#ifndef EARLY_PIN
       wanted = wanted & (live | history);
#endif
       pins = (asked_of == epoch -> wanted : 0);
       Check()
     }
     atomic { released = released | (pins & ~(live | history)); pins = 0 }
  od
}

init {
  atomic { run Owner(0); run Owner(1); run Pinner() }
  do
  :: atomic { now < TICKS -> now++ }
  :: ahead = KEEP
  :: epoch = 1
  :: atomic { version < 2 -> floor = KEEP - floor; version++ }
  :: atomic { released -> stored = stored & ~released; released = 0; Check() }
  od
}
