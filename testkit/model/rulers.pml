/* One moment across logs: the rules of log_clock.cc, and of LatestCutByOneRuler in common_stretch.cc.
 * docs/internals/testing.md says how to run it.
 *
 * Two rulers are some ticks apart, which nobody knows. Two logs each write two entries. An entry
 * takes the latest time that its owner's ruler can show, and is shown once that has passed. Before
 * any entry a log may change its ruler. Its owner may die once an entry is committed, and the heir,
 * whose ruler may be the other, then shows it. A cut keeps the entries before some time.
 *
 * closed:  no entry that is kept took its time after one that is dropped was shown
 *
 * Each of these weakenings must fail:
 *   ANY_RULER       the cut does not look at rulers
 *   ONLY_DROPPED    it looks only at the first entry that each log drops
 *   NO_WAIT         an entry is shown as soon as it is committed
 *   COMMIT_EARLY    an entry is committed however far its time is ahead
 *   HASTY_HEIR      an heir shows what it finds at once
 */

#define ENTRIES 2
#define TICKS   6
#define APART   3
#define ERROR   2 /* the most by which an entry's time is ahead of its ruler */
#define EARLY   1 /* LogClock::kMostEarly */
#define Read(r) (now + APART * (r))

#ifdef ANY_RULER
#define OneRuler true
#else
#define OneRuler ((sides[0] | sides[1]) != 3)
#endif

bool closed = true;
byte now;
byte cut;
byte shown_dropped; /* bit l: log l has shown an entry that the cut drops */
bool torn;          /* and then the other log wrote one that it keeps */
byte sides[2];      /* bit r: the log's last kept or first dropped entry has ruler r */
byte decided;       /* bit l: log l has written its first dropped entry */

proctype Log(bit self) {
  byte written, time, due;
  bit ruler;
  do
  :: atomic {
       written < ENTRIES && !(shown_dropped & (1 << self)) ->
       written++;
       if :: ruler = 0 :: ruler = 1 fi;
       if :: due = Read(ruler) :: due = Read(ruler) + ERROR fi;
       time = (due > time -> due : time);
       if
       :: time < cut ->
          torn = torn || shown_dropped;
#ifndef ONLY_DROPPED
          sides[self] = 1 << ruler
#endif
       :: else -> sides[self] = sides[self] | (1 << ruler); decided = decided | (1 << self)
       fi;
       closed = !torn || decided != 3 || !OneRuler;
       assert(closed)
     }
#ifndef COMMIT_EARLY
     Read(ruler) + EARLY >= time;
#endif
     if
#ifdef NO_WAIT
     :: true
#endif
     :: Read(ruler) >= time
     :: due = now + EARLY; /* the owner dies */
#ifndef HASTY_HEIR
        now >= due
#endif
     fi;
     shown_dropped = shown_dropped | (decided & (1 << self))
  od
}

init {
  atomic { select(cut : 1 .. TICKS); run Log(0); run Log(1) }
  do :: now < TICKS -> now++ od
}
