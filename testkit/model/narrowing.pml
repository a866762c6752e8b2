/* How many holders a `3x` log's last extent has after a power cut that takes the nodes one by one:
 * the rule of src/log/directory/narrowing.cc. takeover.pml shows that all of them let m stay off.
 *
 * The nodes are alike, so only their numbers are kept. They die at any step. The writer learns of a death
 * from the view, or when an attempt on that node fails, or never. It opens extents for as long as it lives.
 *
 * Each of these weakenings must fail:
 *   NO_WAIT        open on whoever is left
 *   DEAD_IS_LATE   after three failed attempts, do without extra holders
 *   TRUST_VIEW     count a node as alive until it is marked down
 *   WAIT_ONCE      the wait of an earlier shortage counts, though the nodes came back
 *   N=9            a site whose majority is too few
 *
 * Assumed: the cut is over within the wait; live nodes are quick, and each has its own failure domain.
 */

#ifndef N
#define N 10
#endif
#define FEWEST 3
#define MOST 6

byte live = N;
byte unnoticed, silent, marked;  /* The dead: still chosen; late and not answering pings; down in the view. */
bool all_holders;
bool waited;                     /* A shortage has been waited out. */

active proctype power() {
  if  /* There may have been a dip, from which the site came back whole. */
  :: atomic { waited = true; all_holders = false }; all_holders
  :: skip
  fi;
  do
  :: atomic { live > 0 -> live--; unnoticed++ }
  :: atomic { unnoticed > 0 -> unnoticed--; marked++ }
  :: atomic { silent > 0 -> silent--; marked++ }
  od
}

active proctype writer() {
  byte failures, size, alive;
  do
  :: atomic {
       live > 0 && live + unnoticed >= FEWEST ->
       size = (live + unnoticed < MOST -> live + unnoticed : MOST);
#ifdef DEAD_IS_LATE
       if :: failures == 3 -> size = FEWEST :: else fi;
#endif
#if defined(NO_WAIT)
       alive = N;
#elif defined(TRUST_VIEW)
       alive = N - marked;
#else
       alive = N - marked - silent;
#endif
       if
       :: size == MOST || 2 * alive > N || waited ->
          if
          :: live >= size -> all_holders = size == MOST; failures = 0; assert(all_holders);
#ifndef WAIT_ONCE
             waited = false
#endif
          :: unnoticed > 0 -> unnoticed--; silent++; failures = (failures < 3 -> failures + 1 : 3)
          fi
       :: else
       fi
     }
  od
}
