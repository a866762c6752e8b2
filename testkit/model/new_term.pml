/* A standby's change of term: the rules of Sink::Admit, LandedEntries::BeginTerm and BeginEpoch. docs/internals/testing.md says how to run it.
 *
 * A log has three positions, and a grant for term 1. Term 2 begins at position 2. The source of term 1 may have all
 * three, as after a loss on the primary, and goes on sending them. For term 2's first batch the owner closes the grant,
 * stores what has landed, and then commits one record that ends the grant, adds the term and makes the next grant. The
 * log changes hands at any step. A grant has the number of its term.
 *
 * Each of these weakenings must fail:
 *   NO_CLOSE      the old grant stays open while it is drained
 *   RECORD_FIRST  the record does not wait until what has landed is stored
 *   ENTRY_FIRST   the term's first entry does not wait for the record
 *   OFFER_EARLY   a receipt names the new grant before its term has a stored entry
 *   KEEP_GRANT    an heir forgets an empty term and keeps its grant, as 0.4.1 would
 *
 * Assumed, since landing.pml checks it: the streams act as one, and only the newest owner's requests count.
 */

#define LAST 3
#define FIRST 2 /* of term 2 */
#define Prefix(set) (((set) & 1) == 0 -> 0 : (((set) & 2) == 0 -> 1 : (((set) & 4) == 0 -> 2 : 3)))
#define Below(p)    ((1 << (p)) - 1)
#define Bit(p)      (1 << ((p) - 1))

/* What is durable. Sets of entries are bits. */
byte stored;
byte writer[LAST + 1]; /* the true term of each entry that is stored or shown */
bool has_second;       /* the directory has term 2 */
byte grant = 1;
byte landed[3];        /* by grant */
#define TermAt(p)      (has_second && (p) >= FIRST -> 2 : 1)
#define Truth(term, p) ((p) >= FIRST -> term : 1)
#define Reach(from)    Prefix(Below(from) | landed[grant])

/* The sources, by their terms. */
byte confirmed[3];
bool named[3];

byte open = 1, committing, under; /* the lander's memory */

mtype = { Serving, Drained };     /* the owner's */
mtype doing = Serving;
byte shown;

byte t, p;
bool nothing_lost, no_fork;

inline Check() {
  for (t : 1 .. 2) {
    for (p : 1 .. Prefix(confirmed[t])) {
      nothing_lost = p <= Reach(stored) && (p <= stored -> writer[p] : grant) == Truth(t, p);
      assert(nothing_lost)
    }
  }
  for (p : 1 .. shown) { no_fork = writer[p] == TermAt(p); assert(no_fork) }
  t = 0; p = 0; nothing_lost = false; no_fork = false
}

inline Absorb() {
  do
  :: shown < Reach(shown) -> shown++; writer[shown] = grant
  :: else -> break
  od
}

proctype Lander(byte term; byte position) {
  do
  :: d_step { named[term] && open == term && committing == 0 -> committing = position; under = term }
  :: d_step { committing == position && under == term ->
       landed[term] = landed[term] | Bit(position);
       confirmed[term] = confirmed[term] | (open == term -> Bit(position) : 0);
       committing = 0; under = 0; Check() }
  od
}

#ifdef RECORD_FIRST
#define MayRecord (doing == Drained)
#else
#define MayRecord (doing == Drained && stored == shown)
#endif
#ifdef ENTRY_FIRST
#define MayAppend (has_second || MayRecord)
#else
#define MayAppend (has_second && doing == Serving)
#endif
#ifdef OFFER_EARLY
#define MayOffer true
#else
#define MayOffer (!has_second || stored >= FIRST)
#endif

proctype Owner() {
  do
  :: d_step { doing == Serving && grant != 0 -> open = grant }
  :: d_step { doing == Serving && grant != 0 && MayOffer -> named[grant] = true }
  :: d_step { doing == Serving -> Absorb(); Check() }
  :: d_step { stored < shown -> stored = shown; Check() }
  /* The answer to term 2's probe. */
  :: d_step { shown == FIRST - 1 -> confirmed[2] = confirmed[2] | Below(shown); Check() }
  :: d_step { doing == Serving && !has_second ->
#ifndef NO_CLOSE
       open = 0;
#endif
       Absorb(); doing = Drained; Check() }
  /* The batch is refused. */
  :: d_step { doing == Drained && stored == shown -> grant = 0; doing = Serving; Check() }
  :: d_step { MayRecord && shown == FIRST - 1 -> has_second = true; grant = 2; doing = Serving; Check() }
  :: d_step { MayRecord && shown == FIRST - 1 -> has_second = true; grant = 0; doing = Serving; Check() }
  :: d_step { MayAppend && FIRST - 1 <= shown && shown < LAST && writer[shown] == Truth(2, shown) ->
       shown++; writer[shown] = 2; stored = shown; confirmed[2] = confirmed[2] | Below(stored); Check() }
  /* A takeover. */
  :: d_step {
       for (p : stored + 1 .. LAST) { writer[p] = 0 }
       shown = stored; doing = Serving; Absorb();
       has_second = has_second && shown >= FIRST;
#ifndef KEEP_GRANT
       grant = (grant == TermAt(shown) -> grant : 0);
#endif
       Check() }
  od
}

init {
  atomic {
    named[1] = true;
    run Lander(1, 1); run Lander(1, 2); run Lander(1, 3); run Lander(2, 2); run Lander(2, 3);
    run Owner()
  }
}
