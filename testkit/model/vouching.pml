/* When etcd's word proves ownership: the rules of ownership_proof.cc and etcd_runs.cc. docs/internals/testing.md says how to run it.
 *
 * Node 0 owns a log on NODES nodes, and answers READS reads. At any step an heir claims the log in etcd, fences
 * all but QUORUM - 1 holders, moves the pointer, and acknowledges a write on WIDTH nodes. etcd's three members restart at any step,
 * and etcd is put back to before the claim, which restarts at least two. Any node or member may be silent at any question.
 * No read that began after the heir's write may be answered.
 *
 * Each of these weakenings must fail:
 *   TRUST_ETCD     etcd's word always counts
 *   ONE_FELLOW     it counts if one other holder answers, which was the rule of 0.3.0
 *   ONE_MEMBER     it counts if one member has run on
 *   RUNS_FIRST     the members are asked for their runs before etcd is asked for the owner
 *   LATE_BASELINE  a proof vouches for the runs that are known at its end
 *   ANY_BASELINE   a failed proof does too
 *   ANY_SIBLING    with SIBLINGS, an answer from either of the two clears their machine
 *
 * With SIBLINGS, nodes 1 and 2 share a machine, and count as one wherever blocks are counted.
 *
 * Assumed: a node that has a block of the heir's says so, or is silent; etcd knows all nodes; and putting back a single
 * member undoes no commit.
 */

#ifndef NODES
#define NODES 4
#endif
#ifndef READS
#define READS 2
#endif
#define WIDTH 2
#define QUORUM (NODES - 1)
#define MEMBERS 3
#ifndef RESTARTS
#define RESTARTS 1 /* of two members each, besides the restore */
#endif

byte now_in[MEMBERS], known[MEMBERS], baseline[MEMBERS], before[MEMBERS];
bool fenced[NODES];
bool etcd_names_heir, restored, heir_wrote;

#ifdef SIBLINGS
#define Blocks(count, first, second) ((count) - ((first) && (second)))
#else
#define Blocks(count, first, second) (count)
#endif
#ifdef ANY_SIBLING
#define UnheardBlocks (NODES - heard - (siblings_heard < 2))
#else
#define UnheardBlocks Blocks(NODES - heard, siblings_heard == 0, true)
#endif

active proctype Heir() {
  byte node = 1, reached;
  etcd_names_heir = true;
  do
  :: node < NODES -> fenced[node] = true; reached++; node++
  :: node < NODES -> node++
  :: node == NODES -> break
  od;
  /* The pointer moves only while etcd has the claim. A restore after that stops nothing. */
  Blocks(reached, fenced[1], fenced[2]) >= WIDTH && NODES - reached < QUORUM && etcd_names_heir;
  heir_wrote = true
}

active proctype Etcd() {
  byte member;
  do
  :: atomic { now_in[0] < RESTARTS -> now_in[0]++ }
  :: atomic { now_in[1] < RESTARTS -> now_in[1]++ }
  :: atomic {
       !restored -> restored = true; etcd_names_heir = false;
       if :: now_in[0]++; now_in[1]++ :: now_in[1]++; now_in[2]++ :: now_in[0]++; now_in[1]++; now_in[2]++ fi
     }
  :: atomic { /* The node's own occasional look. */
       if :: member = 0 :: member = 1 :: member = 2 fi;
       known[member] = now_in[member]; member = 0
     }
  od
}

#define Copy(to, from) d_step { to[0] = from[0]; to[1] = from[1]; to[2] = from[2] }

/* Counts the owner too. A fenced holder that answers ends the owner. */
inline AskHolders() {
  heard = 1; siblings_heard = 0; i = 1;
  do
  :: atomic { i < NODES && !fenced[i] -> heard++; siblings_heard = siblings_heard + (i < 3); i++ }
  :: atomic { i < NODES -> i++ }
  :: i == NODES -> break
  od
}

inline AskForRuns() {
  same = 0; i = 0;
  do
  :: atomic { i < MEMBERS -> known[i] = now_in[i]; same = same + (now_in[i] == baseline[i]); i++ }
  :: atomic { i < MEMBERS -> i++ }
  :: i == MEMBERS -> break
  od
}

active proctype Owner() {
  byte reads, heard, siblings_heard, same, i;
  bool is_stale, proved, no_stale_read;
  do
  :: reads == READS -> break
  :: else ->
     atomic { reads++; is_stale = heir_wrote; Copy(before, known) };
     AskHolders();
     if
     :: heard >= QUORUM -> proved = true
     :: else ->
        AskHolders();
#ifdef RUNS_FIRST
        AskForRuns();
#endif
        !etcd_names_heir;
#ifndef RUNS_FIRST
        AskForRuns();
#endif
#if defined(TRUST_ETCD)
        proved = true
#elif defined(ONE_FELLOW)
        proved = heard > 1
#elif defined(ONE_MEMBER)
        proved = UnheardBlocks < WIDTH || same > 0
#else
        proved = UnheardBlocks < WIDTH || same > MEMBERS / 2
#endif
     fi;
     atomic {
       no_stale_read = !(proved && is_stale);
       assert(no_stale_read);
       if
#if defined(LATE_BASELINE)
       :: proved -> Copy(baseline, known)
#elif defined(ANY_BASELINE)
       :: true -> Copy(baseline, before)
#else
       :: proved -> Copy(baseline, before)
#endif
       :: else
       fi;
       heard = 0; siblings_heard = 0; same = 0; proved = false; is_stale = false
     }
  od
}
