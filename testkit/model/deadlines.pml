/* No key expires early: the rules of carried_lead.cc, leads.cc and log_clock.cc.
 * docs/testing.md says how to run it.
 *
 * Three rulers of a site are apart by any amounts, and a log changes among them in any order, so a
 * former one may return. Each owner has only bounds on how its ruler stands to one that the log has
 * had, which need not be the last. Two standbys hear lower bounds on the log's time at any moments,
 * and may be promoted one after the other. All times here are less the true time.
 *
 * on_time:  the log's time never steps ahead, so no deadline comes early, whenever it was set
 *
 * Each of these weakenings must fail:
 *   SAME_LEAD       a log keeps its lead under another ruler
 *   UPPER_BOUND     it takes the upper bound
 *   FORGETFUL_HEIR  an owner that goes by an earlier ruler ignores the setback since
 *   STALE_STANDBY   a standby ignores the setback since it heard its lead
 *   SAME_SPELL      a promotion begins no new spell
 */

#define TERMS 3
#define APART 2
#define Time  (offset[ruler[last]] + lead[last])

bool on_time = true;
short offset[3];
byte last;
byte ruler[TERMS];
short lead[TERMS], setback[TERMS];
bool has_heard[2];
short heard[2], heard_setback[2];
short before, after;
byte pick, known, below, above;

inline Check() {
  on_time = after <= before;
  assert(on_time);
  before = after; pick = 0; known = 0; below = 0; above = 0
}

inline Promote(standby) {
  after = heard[standby];
#ifndef STALE_STANDBY
  after = after - (setback[last] - heard_setback[standby]);
#endif
  Check()
}

init {
  atomic {
    select(pick : 0 .. APART); offset[0] = pick;
    select(pick : 0 .. APART); offset[1] = pick;
    select(pick : 0 .. APART); offset[2] = pick;
    before = Time
  }
  do
  :: atomic {
       last + 1 < TERMS ->
       select(pick : 0 .. 2);
       select(known : 0 .. last);
       select(below : 0 .. 1);
       select(above : 0 .. 1);
#ifndef FORGETFUL_HEIR
       below = below + setback[last] - setback[known];
#endif
       last++;
       ruler[last] = pick;
       lead[last] = lead[known] + offset[ruler[known]] - offset[pick] - below;
       setback[last] = setback[last - 1] + below + above;
#ifdef SAME_LEAD
       lead[last] = lead[last - 1];
#endif
#ifdef UPPER_BOUND
       lead[last] = lead[last] + below + above;
#endif
       after = Time;
       Check()
     }
  :: atomic {
       select(pick : 0 .. 1);
       select(below : 0 .. 1);
       has_heard[pick] = true;
       heard[pick] = Time - below;
       heard_setback[pick] = setback[last];
       pick = 0; below = 0
     }
  :: has_heard[0] -> break
  od;
  atomic {
    Promote(0);
#ifndef SAME_SPELL
    has_heard[1] = false; /* with no lead it records a gap */
#endif
    if
    :: has_heard[1] = true; heard[1] = after; heard_setback[1] = setback[last]
    :: skip
    fi;
    if :: has_heard[1] -> Promote(1) :: else fi
  }
}
