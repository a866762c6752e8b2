/* Which commits and rounds may prove a read: the rules of ownership_proof.cc. docs/internals/testing.md says how to run it.
 *
 * An owner makes COMMITS commits, each in its own stripes or at a lander: one at a time, or with AHEAD two side by side.
 * Beside them it asks its holders in ROUNDS rounds. Two reads arrive at any step, and each is answered once something that began after it has succeeded.
 * At any step an heir fences the holders and closes the grant, in either order, and then acknowledges a write.
 * Any step may be delayed for any time, which covers pauses. No step reads a clock.
 * No read that arrived after the heir's write may be answered.
 *
 * Each of these weakenings must fail:
 *   COMMIT_ENDED   a commit proves the reads that arrived before it ended
 *   ROUND_ENDED    a round does
 *   ANY_COMMIT     a commit counts that asked neither this log's holders nor its grant: one of another log,
 *                  or a standby's, of entries that had landed meanwhile
 *   GRANT_STAYS    a lander's receipt counts though heirs keep the grant open, as a standby's do
 *
 * Assumed: a quorum of the holders is one flag (takeover.pml, vouching.pml), and so is the grant (own_grant.pml).
 */

#ifdef AHEAD
#define COMMITS 1 /* each */
#define DEPTH 2
#else
#define COMMITS 3
#define DEPTH 1
#endif
#define ROUNDS 2

bool fenced, closed, heir_wrote;
byte moments, proved_at;

#define Prove(moment) proved_at = ((moment) > proved_at -> (moment) : proved_at)

active proctype Heir() {
#ifdef GRANT_STAYS
  fenced = true;
#else
  if :: fenced = true; closed = true :: closed = true; fenced = true fi;
#endif
  heir_wrote = true
}

active [DEPTH] proctype Committer() {
  byte commits, began;
  bool counts;
  do
  :: commits == COMMITS -> break
  :: else ->
     atomic { commits++; moments++; began = moments };
     if
     :: counts = !fenced
     :: counts = !closed
#ifdef ANY_COMMIT
     :: counts = true
#endif
     fi;
     atomic {
#ifdef COMMIT_ENDED
       moments++; began = moments;
#endif
       if :: counts -> Prove(began) :: else fi;
       began = 0; counts = false
     }
  od
}

active proctype Rounds() {
  byte rounds, began;
  bool vouched;
  do
  :: rounds == ROUNDS -> break
  :: else ->
     atomic { rounds++; moments++; began = moments };
     vouched = !fenced;
     atomic {
#ifdef ROUND_ENDED
       moments++; began = moments;
#endif
       if :: vouched -> Prove(began) :: else fi;
       began = 0; vouched = false
     }
  od
}

active [2] proctype Reader() {
  byte arrived;
  bool no_stale_read;
  atomic { moments++; arrived = moments; no_stale_read = !heir_wrote };
  proved_at > arrived;
  assert(no_stale_read)
}
