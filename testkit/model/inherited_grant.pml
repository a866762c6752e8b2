/* A grant that covers a term and its successors, so that an heir on the primary needs nothing from the log's owner on DR.
 * This is not built. journal/heirs-and-the-sink.md has the rules, and docs/internals/testing.md says how to run it.
 *
 * The primary's log has three positions and up to OWNERS owners, each with a term of its own number. An owner follows the
 * last by a sure takeover, by one that loses entries or may have, or as a site that was put back and does not know it.
 * Former owners go on shipping all that they have. A relay hands an heir its predecessor's grant and watermark, at any
 * later time. On DR a piece carries its term, the log changes hands at any step, and in the end it may be promoted.
 *
 * Each of these weakenings must fail:
 *   AFTER_LOSS    an heir inherits though its takeover was not sure
 *   ANY_HOLDER    an heir inherits from any earlier owner, and not only from the one whose term it found last
 *   ANY_RECEIPT   any receipt's grant covers the source's own term
 *   OWN_BATCH     that of a receipt for a batch of its own term does, whatever term the sink's log has come to
 *   BASE_IS_END   an heir takes all of its predecessor's entries to have landed
 *   SINK_KEEPS    the sink keeps its grant for a new term whose batch does not show that grant
 *   STORE_FIRST   DR's owner stores a piece before its directory has the piece's term
 *   KNOWN_TERMS   a revocation, as for a promotion, takes only pieces of terms that the directory has
 *   DROP_GRANT    DR's heir drops the grant with an empty term, as it does today
 *
 * Assumed, since landing.pml and new_term.pml check it: the streams act as one, a closed grant confirms nothing, and a
 * revocation's record is safe. Since own_grant.pml does: what an owner ships is committed.
 */

#ifndef OWNERS
#define OWNERS 3
#endif
#ifndef GRANTS
#define GRANTS 3
#endif
#define LAST 3
#define NONE 255

/* The primary. Position 1 is of term 0, and DR has stored it. */
byte terms[OWNERS * (LAST + 1)], last[OWNERS];
#define Term(o, p) terms[(o) * (LAST + 1) + (p)]
byte owner;
byte site;            /* the first owner since it was put back; no memory outlasts that */
bool sure;            /* of the newest owner's takeover */

/* Each owner's memory. */
byte holds[OWNERS];   /* a grant, or 0 */
byte only[OWNERS];    /* the one term that it may land under that, or NONE for its own and all before */
byte mark[OWNERS];
bool beyond[OWNERS];  /* position 3 has landed under it */

/* A relay's. */
byte kept, kept_from, kept_mark;

/* DR. */
byte stored = 1;
byte writer[LAST + 1]; /* the true term of each stored entry */
byte label[LAST + 1];  /* the term that the directory gives each position */
byte grant = 1;        /* 0 once there is none for good */
byte landed;           /* under it */
bool open = true;
#define Piece(term, p) (1 << (2 * (term) + (p) - 2))
#define Follows(term)  (stored < LAST && (landed & Piece(term, stored + 1)) != 0 && Term(term, stored) == writer[stored])
#ifdef KNOWN_TERMS
#define Awaits(term)   (Follows(term) && label[stored + 1] == term)
#else
#define Awaits(term)   Follows(term)
#endif
#define Drained        (!open && !Awaits(0) && !Awaits(1) && (OWNERS < 3 || !Awaits(OWNERS - 1)))

byte i, j;
bool nothing_lost, no_fork;

inline Check() {
  for (i : 0 .. owner) {
    for (j : 2 .. mark[i]) {
      nothing_lost = j <= last[i] && (j <= stored -> writer[j] == Term(i, j) : (landed & Piece(Term(i, j), j)) != 0);
      assert(nothing_lost)
    }
  }
  for (j : 2 .. stored) { no_fork = writer[j] == label[j]; assert(no_fork) }
  i = 0; j = 0; nothing_lost = false; no_fork = false
}

inline AddTerm(term) { for (j : stored + 1 .. LAST) { label[j] = term }; j = 0 }

inline Succeed(end, is_sure) {
  owner++; last[owner] = end; sure = is_sure;
  for (j : 1 .. end) { Term(owner, j) = Term(owner - 1, j) }
  j = 0
}

#ifdef AFTER_LOSS
#define Sure true
#else
#define Sure sure
#endif
#ifdef ANY_HOLDER
#define FromPredecessor (kept_from < owner)
#else
#define FromPredecessor (kept_from + 1 == owner)
#endif

active proctype Primary() {
  d_step { last[0] = 1; mark[0] = 1; holds[0] = 1; only[0] = NONE }
  do
  :: d_step { last[owner] < LAST -> last[owner]++; Term(owner, last[owner]) = owner }
  :: d_step { owner + 1 < OWNERS -> Succeed(last[owner - 1], true) }
  :: d_step { owner + 1 < OWNERS && last[owner] > 1 -> Succeed(last[owner - 1] - 1, false) }
  :: d_step { owner + 1 < OWNERS && last[owner] > 1 -> Succeed(last[owner - 1] - 1, true); site = owner; kept = 0 }
  :: d_step { kept != 0 && holds[owner] == 0 && Sure && FromPredecessor ->
       holds[owner] = kept; only[owner] = NONE;
#ifdef BASE_IS_END
       mark[owner] = last[kept_from];
#else
       mark[owner] = (kept_mark < last[owner] -> kept_mark : last[owner]);
#endif
       Check() }
  od
}

#if defined(ANY_RECEIPT)
#define CoversOwn(o, p) true
#elif defined(OWN_BATCH)
#define CoversOwn(o, p) (Term(o, p) == o)
#else
#define CoversOwn(o, p) (writer[stored] == o)
#endif
#ifdef SINK_KEEPS
#define Shows(o) true
#else
#define Shows(o) (holds[o] == grant && only[o] == NONE)
#endif

inline Receipt(o, p) {
  if
  :: holds[o] != grant -> holds[o] = grant; only[o] = writer[stored]; beyond[o] = false
  :: else
  fi;
  only[o] = (CoversOwn(o, p) -> NONE : only[o]);
  mark[o] = (p == 2 && beyond[o] -> 3 : (p > mark[o] -> p : mark[o]));
  Check()
}

#define Has(o, p)    (o <= owner && p <= last[o])
#define IsNext(o, p) (Has(o, p) && grant != 0 && p == stored + 1 && Term(o, stored) == writer[stored])

/* What owner o does with its entry at position p. */
proctype Ship(byte o; byte p) {
  do
  :: d_step { p > 1 && Has(o, p) && open && holds[o] == grant && (only[o] == NONE || only[o] == Term(o, p)) ->
       landed = landed | Piece(Term(o, p), p);
       beyond[o] = beyond[o] || p == 3;
       mark[o] = (p == mark[o] + 1 -> p : mark[o]);
       mark[o] = (mark[o] == 2 && beyond[o] -> 3 : mark[o]);
       Check() }
  /* To the sink: a repeat; an entry that the grant covers; one that needs a revocation. */
  :: d_step { Has(o, p) && open && p <= stored && Term(o, p) == writer[p] -> Receipt(o, p) }
  :: d_step { IsNext(o, p) && open && (Term(o, p) == label[p] || Shows(o)) ->
       AddTerm(Term(o, p)); stored = p; writer[p] = Term(o, p); Receipt(o, p) }
  :: d_step { IsNext(o, p) && Drained && grant < GRANTS ->
       grant++; landed = 0; open = true;
       AddTerm(Term(o, p)); stored = p; writer[p] = Term(o, p); Receipt(o, p) }
  od
}

/* What others do with owner o's grant and term. */
proctype OfOwner(byte o) {
  do
  :: d_step { site <= o && o <= owner && holds[o] != 0 && only[o] == NONE ->
       kept = holds[o]; kept_from = o; kept_mark = mark[o] }
  :: d_step { Follows(o) -> AddTerm(o) }
#ifdef STORE_FIRST
  :: d_step { Follows(o) -> stored++; writer[stored] = o; Check() }
#else
  :: d_step { Follows(o) && label[stored + 1] == o -> stored++; writer[stored] = o; Check() }
#endif
  od
}

active proctype Standby() {
  do
  :: d_step { open = false }
  /* A change of settings, and a promotion. */
  :: d_step { Drained && grant != 0 && grant < GRANTS -> grant++; landed = 0; open = true; AddTerm(writer[stored]); Check() }
  :: d_step { Drained -> grant = 0; landed = 0; Check() }
  /* A takeover forgets a term that has no stored entry. */
  :: d_step { grant != 0 ->
#ifdef DROP_GRANT
       if
       :: label[LAST] != writer[stored] -> grant = 0; landed = 0
       :: else
       fi;
#endif
       AddTerm(writer[stored]); open = grant != 0; Check() }
  od
}

init {
  byte o, p;
  atomic {
    last[0] == 1;
    for (o : 0 .. OWNERS - 1) {
      run OfOwner(o);
      for (p : 1 .. LAST) { run Ship(o, p) }
    }
    o = 0; p = 0
  }
}
