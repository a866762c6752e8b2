/* Who may lead and who may fill, among three sites: the rules of primary_guard.cc, sources.cc and Trust::kReceiver.
 * roles.pml has the steps of the verbs in detail, for two sites. docs/internals/testing.md says how to run it.
 *
 * Site 0 is the primary. It ships to 1, which ships to 2, and it may add 2 and remove 1. At any
 * time, 0 switches over to 1, any site is promoted without --force, and 2 is reseeded. The
 * switchover's command may die, and so may site 0. With RECEIVER, the others trust 2 only to
 * receive, and it is promoted by force.
 *
 * Each of these weakenings is what 0.4.0 did, and must fail:
 *   PAUSE_IS_DEATH  `promote` takes a primary that pauses for none
 *   ANY_SEEDER      an emptied log takes its first copy from any source
 *   FIRST_ORIGIN    a log's origin stays its first source
 *   HEED_ALL        (with RECEIVER) every trusted cluster may ship and tell of promotions
 *
 * Assumed: a switchover whose command lives ends its pause while `promote` waits for that.
 */

#ifndef WRITES
#define WRITES 2
#endif

mtype = { Standby, Primary, Pausing, Deposed, Promoting, Dead };

/* A reign is three times its era, plus the site that leads it. */
#define NextReign(known, c) (((known) / 3 + 1) * 3 + (c))
#define Leader(c)           (followed[c] % 3)
#define Within(a, b)        (((a) & ~(b)) == 0)
#define Ships(a, b)         ships[(a) * 3 + (b)]
#define Holds(a, b)         (!Ships(a, b) || (role[b] == Standby && !emptied[b] && Within(log[a], log[b])))
#define Count(state)        ((role[0] == state) + (role[1] == state) + (role[2] == state))
#if defined(RECEIVER) && !defined(HEED_ALL)
#define Heeded(c) ((c) != 2)
#else
#define Heeded(c) true
#endif
#ifdef ANY_SEEDER
#define MayFill(a, b) true
#else
#define MayFill(a, b) ((a) == Leader(b) || (role[Leader(b)] == Primary && !Ships(Leader(b), b)))
#endif

/* Sets of writes are bits. */
mtype role[3];
byte followed[3];
byte log[3];
byte origin[3];
bool emptied[3];
bool ships[9];
bool switching; /* The switchover's command lives. */

/* What only the judge knows. */
byte written;
byte owed[3];    /* The confirmed writes for which a site was awaited. */
bool fed_by_0;   /* Site 2. */
bool had_cause;  /* For a promotion: a disaster, or --force. */

#define Require(name, holds) { bool name = holds; assert(name); name = false }

inline Judge() {
  Require(healthy_primary_stays, had_cause || Count(Primary) + Count(Pausing) < 2 || (role[0] == Pausing && role[2] != Primary));
#ifdef RECEIVER
  Require(receiver_changes_nobody, Leader(0) != 2 && Leader(1) != 2)
#endif
}

inline Ship(a, b) {
  atomic {
    Ships(a, b) && Heeded(a) && role[a] != Dead && !emptied[a] && role[b] == Standby &&
    followed[a] >= followed[b] && Within(log[b], log[a]) && (!emptied[b] || MayFill(a, b)) ->
    followed[b] = followed[a];
#ifdef FIRST_ORIGIN
    origin[b] = (emptied[b] -> a : origin[b]);
#else
    origin[b] = (emptied[b] || a == Leader(b) -> a : origin[b]);
#endif
    fed_by_0 = fed_by_0 || (a == 0 && b == 2);
    log[b] = log[a]; emptied[b] = false;
    Require(whole_copy_has_confirmed, Leader(b) != 0 || Within(owed[b], log[b]));
    Judge() }
}

inline Hear(b, a) {
  atomic {
    (Ships(a, b) || Ships(b, a)) && Heeded(a) && role[a] != Dead && role[b] != Dead && followed[a] > followed[b] ->
    followed[b] = followed[a];
    role[b] = (role[b] == Primary || role[b] == Pausing -> Deposed : role[b]);
    Judge() }
}

inline Serve(a, b, c) {
  if
  :: atomic { role[a] == Primary && written < WRITES -> log[a] = log[a] | (1 << written); written++ }
  :: atomic { /* Confirm. */
       role[a] == Primary && Holds(a, b) && Holds(a, c) ->
       owed[b] = (Ships(a, b) -> log[a] : owed[b]); owed[c] = (Ships(a, c) -> log[a] : owed[c]) }
  :: Ship(a, b)
  :: Ship(a, c)
  :: Hear(a, b)
  :: Hear(a, c)
  fi
}

proctype World() {
end:
  do
  :: Serve(0, 1, 2)
  :: Serve(1, 2, 0)
  :: Serve(2, 0, 1)
  :: Ships(0, 2) = true
  :: atomic { !switching -> Ships(0, 1) = false }
  :: atomic { role[0] = Dead; had_cause = true }
  od
}

proctype Switchover() {
  atomic { role[0] == Primary && role[1] == Standby && Ships(0, 1) -> role[0] = Pausing; Ships(1, 0) = true; switching = true }
  if
  :: atomic {
       role[0] == Pausing && role[1] == Standby && followed[1] == followed[0] && Within(log[0], log[1]) ->
       role[1] = Primary; followed[1] = NextReign(followed[0], 1); Judge() }
     atomic { role[0] == Pausing || role[0] == Deposed -> role[0] = Standby }
  :: atomic { role[0] == Pausing -> role[0] = Primary; Judge() }
  :: skip
  fi;
  switching = false
}

#if defined(RECEIVER)
#define Unopposed(c) true
#elif defined(PAUSE_IS_DEATH)
#define Unopposed(c) (Count(Primary) == 0)
#else
#define Unopposed(c) (Count(Primary) == 0 && (role[0] != Pausing || ((c) != 2 && !switching)))
#endif

proctype Promote(byte c) {
  Unopposed(c);
  atomic { role[c] != Primary && role[c] != Dead && !emptied[c] -> role[c] = (role[c] == Standby -> Promoting : role[c]) }
  Unopposed(c);
  atomic {
    role[c] != Dead && role[c] != Standby ->
    Require(log_is_kept_for_old_primary, c != 2 || Leader(2) != 0 || !fed_by_0 || origin[2] == 0);
    Ships(c, origin[c]) = origin[c] != c;
    role[c] = Primary; followed[c] = NextReign(followed[c] + 3, c); Judge() }
}

proctype Reseed() {
  atomic { role[0] == Primary && role[2] == Standby -> Ships(0, 2) = true; log[2] = 0; emptied[2] = true; fed_by_0 = false }
}

init {
  byte c;
  atomic {
    for (c : 0 .. 2) { role[c] = Standby; followed[c] = 3 }
    role[0] = Primary; Ships(0, 1) = true; Ships(1, 2) = true; origin[2] = 1;
#ifdef RECEIVER
    c = 2; had_cause = true;
#else
    select (c : 0 .. 2);
#endif
    run World(); run Switchover(); run Promote(c); run Reseed()
  }
}
