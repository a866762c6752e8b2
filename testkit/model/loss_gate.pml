/* When a takeover may report a loss: the rules of loss_gate.h and census.cc. docs/internals/testing.md says how to run it.
 *
 * A log's directory is on WIDTH of five nodes, of which any K decode it. It moves to any others, and the old copies
 * are deleted or not. Then etcd may be put back to the first directory, any disks are emptied, and any nodes stay off.
 * Those start or are evicted at any step. No loss may be reported while a later directory than etcd's is whole.
 *
 * Each of these weakenings must fail:
 *   NO_GATE      the search reports a loss before the nodes are asked
 *   ALL_HIDDEN   silent nodes count only if they could hide every block of a directory
 */

#define K 2
#define WIDTH 3
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

/* Sets of nodes. */
byte with_first, with_later, silent, chosen;
bool no_false_loss;

#define SEEN COUNT(with_later & ~silent)
#if defined(NO_GATE)
#define IS_OPEN true
#elif defined(ALL_HIDDEN)
#define IS_OPEN (SEEN < K && COUNT(silent) < WIDTH)
#else
#define IS_OPEN (SEEN < K && COUNT(silent) < WIDTH - SEEN)
#endif

active proctype site() {
  atomic {
    select (with_first : 0 .. 7);
    select (with_later : 0 .. 31);
    select (silent : 0 .. 31)
  }
  do
  :: atomic {
       select (chosen : 1 .. 31);
       if
       :: with_later = with_later & ~(chosen & silent); with_first = with_first & ~(chosen & silent)  /* Evicted. */
       :: true
       fi;
       silent = silent & ~chosen; chosen = 0
     }
  :: atomic {  /* Every holder of the first directory has answered, and it does not decode. */
       (silent & 7) == 0 && COUNT(with_first) < K && IS_OPEN ->
       no_false_loss = COUNT(with_later) < WIDTH;
       assert(no_false_loss)
     }
  od
}
