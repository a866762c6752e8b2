/* A standby's grant covers a line of terms, and may move to other streams. See src/log/format/history.h,
 * src/log/owner/landed_entries.cc and src/log/owner/moving_grant.cc. docs/internals/testing.md says how to run it.
 *
 * The primary's log has three positions and up to OWNERS terms, each with its own number. A term follows the last one
 * unbroken, or with an entry lost: by a loss, or in a site that was put back and does not know it. Former owners go on
 * shipping all that they have. Any owner may use any grant of its entry's line, however it has heard of it. On DR the
 * log changes hands at any step, and in the end it may be promoted.
 *
 * With MOVES there are two streams, and the grant goes from the first to the second.
 *
 * Each of these weakenings must fail:
 *   ALWAYS_CONTINUE  a term continues the line though its takeover was not vouched for
 *   LINE_OF_ENTRY    it takes the line of the last entry, and not of the last term, which may be empty
 *   ANY_LINE         a source lands entries of another line than the grant's
 *   SINK_KEEPS       the sink keeps its grant for a term of another line
 *   SHOW_FIRST       DR's owner shows a piece before its directory has the piece's term
 *   HEIR_NO_TERMS    DR's heir does not add the terms of the pieces that it finds
 *   DROP_GRANT       DR's heir drops the grant with an empty term of the same line
 *   GUESS_IS_MARK    an heir's watermark counts on from where it guessed that its predecessor had come to
 * And with MOVES:
 *   DROP_OPEN        a stream is dropped without being closed
 *   DROP_BEYOND_GAP  a stream is dropped though it has a piece beyond a gap
 *   DROP_UNSTORED    a stream is dropped though what was shown from it is not stored
 *   SHOW_LATE        a piece that was committed after the close is shown once the log has stored for the drop
 *
 * Assumed, since landing.pml and new_term.pml check it: a closed grant confirms nothing, and a revocation's record is
 * safe. Since own_grant.pml and takeover.pml do: what an owner ships is committed, and a takeover that is vouched for
 * finds all of that.
 */

#ifndef OWNERS
#define OWNERS 3
#endif
#define GRANTS 2
#define LAST 3
#ifdef MOVES
#define STREAMS 2
#else
#define STREAMS 1
#endif

/* The primary. Position 1 is of term 0, and DR has stored it. */
byte terms[OWNERS * (LAST + 1)], last[OWNERS], line[OWNERS];
#define Term(o, p) terms[(o) * (LAST + 1) + (p)]
byte owner;

/* Each owner's memory. */
byte mark[OWNERS];   /* 0 until the sink has answered it */
byte beyond[OWNERS]; /* the grant under which position 3 has landed */

/* DR. */
byte stored = 1, shown = 1;
byte writer[LAST + 1]; /* the true term of each entry that is shown */
byte label[LAST + 1];  /* the term that the directory gives each position */
byte grant = 1;        /* 0 once there is none for good */
byte granted;          /* its line */
byte landed[STREAMS];  /* under it */
bool named[STREAMS], open[STREAMS];
bool revoking;
mtype = { STAYS, CLOSED, DRAINED, STORED };
mtype first_stream = STAYS;

#define Piece(term, p) (1 << (2 * (term) + (p) - 2))
#define Named(s)       (named[s] -> landed[s] : 0)
#define Findable       (Named(0) | Named(STREAMS - 1))
#ifdef SHOW_LATE
#define Collected Findable
#else
#define Collected (first_stream == DRAINED || first_stream == STORED -> Named(STREAMS - 1) : Findable)
#endif
/* DR cannot tell whose piece it is, and takes any at the next position. */
#define Follows(term)  (shown < LAST && (Collected & Piece(term, shown + 1)) != 0)
#define Begins(term, p) (Term(term, (p) - 1) != term)
#define Drained        (revoking && stored == shown && !Follows(0) && !Follows(1) && !Follows(OWNERS - 1))

byte i, j;
bool nothing_lost, no_fork;

inline Check() {
  for (i : 0 .. owner) {
    for (j : 2 .. mark[i]) {
      nothing_lost = j <= stored || (Findable & Piece(Term(i, j), j)) != 0;
      no_fork = j > shown || writer[j] == Term(i, j);
      assert(nothing_lost);
      assert(no_fork)
    }
  }
  for (j : 2 .. shown) {
    no_fork = writer[j] == label[j] && Term(writer[j], j - 1) == writer[j - 1];
    assert(no_fork)
  }
  i = 0; j = 0; nothing_lost = false; no_fork = false
}

inline AddTerm(term) { for (j : shown + 1 .. LAST) { label[j] = term }; j = 0 }

inline Succeed(end, is_unbroken) {
  owner++; last[owner] = end;
  for (j : 1 .. end) { Term(owner, j) = Term(owner - 1, j) }
  j = 0;
#if defined(ALWAYS_CONTINUE)
  line[owner] = line[owner - 1]
#elif defined(LINE_OF_ENTRY)
  line[owner] = (is_unbroken -> line[Term(owner, end)] : owner)
#else
  line[owner] = (is_unbroken -> line[owner - 1] : owner)
#endif
#ifdef GUESS_IS_MARK
  ; mark[owner] = end; Check()
#endif
}

proctype Primary() {
  do
  :: d_step { last[owner] < LAST -> last[owner]++; Term(owner, last[owner]) = owner }
  :: d_step { owner + 1 < OWNERS -> Succeed(last[owner - 1], true) }
  :: d_step { owner + 1 < OWNERS && last[owner] > 1 -> Succeed(last[owner - 1] - 1, false) }
  od
}

inline Raise(o, p) {
  mark[o] = (p > mark[o] -> p : mark[o]);
  mark[o] = (mark[o] == 2 && grant != 0 && beyond[o] == grant -> 3 : mark[o]);
  Check()
}

inline Append(o, p) { AddTerm(Term(o, p)); shown = p; stored = p; writer[p] = Term(o, p); Raise(o, p) }

inline NextGrant(of_line) {
  grant++; granted = of_line; revoking = false; first_stream = STAYS;
  landed[0] = 0; landed[STREAMS - 1] = 0; open[0] = named[0]; open[STREAMS - 1] = named[STREAMS - 1]
}

#ifdef ANY_LINE
#define MayLand(o, p) true
#else
#define MayLand(o, p) (line[Term(o, p)] == granted)
#endif
#ifdef SINK_KEEPS
#define Covers(o, p) true
#else
#define Covers(o, p) (line[Term(o, p)] == granted)
#endif
#define Has(o, p)    (o <= owner && p <= last[o] && grant != 0)
#define IsNext(o, p) (Has(o, p) && p == shown + 1 && Term(o, shown) == label[shown])

/* What owner o does with its entry at position p. */
proctype Ship(byte o; byte p; byte s) {
  do
  :: d_step { p > 1 && Has(o, p) && open[s] && MayLand(o, p) ->
       landed[s] = landed[s] | Piece(Term(o, p), p);
       beyond[o] = (p == 3 -> grant : beyond[o]);
       if
       :: mark[o] > 0 && p == mark[o] + 1 -> Raise(o, p)
       :: else -> Raise(o, 0)
       fi }
#ifdef MOVES
  /* Committed after the close, and so not confirmed. */
  :: d_step { p > 1 && Has(o, p) && s == 0 && first_stream != STAYS && MayLand(o, p) ->
       landed[s] = landed[s] | Piece(Term(o, p), p) }
#endif
  /* To the sink: a probe or a repeat; the term, and an entry, that the grant covers; one that needs a revocation. */
  :: d_step { s == 0 && Has(o, p) && p <= shown && Term(o, p) == label[p] -> Raise(o, p) }
  :: d_step { s == 0 && IsNext(o, p) && !revoking && Covers(o, p) -> AddTerm(Term(o, p)) }
  :: d_step { s == 0 && IsNext(o, p) && !revoking && Covers(o, p) -> Append(o, p) }
  :: d_step { s == 0 && IsNext(o, p) && Drained && grant < GRANTS -> NextGrant(line[Term(o, p)]); Append(o, p) }
  od
}

/* DR's owner, with a piece of term o. Only the term's first piece carries it. */
proctype Absorb(byte o) {
  do
  :: d_step { Follows(o) && Begins(o, shown + 1) -> AddTerm(o) }
#ifdef SHOW_FIRST
  :: d_step { Follows(o) -> shown++; writer[shown] = o; Check() }
#else
  :: d_step { Follows(o) && (!Begins(o, shown + 1) || label[shown + 1] == o) -> shown++; writer[shown] = o; Check() }
#endif
  od
}

inline Find(term) {
  if
  :: Follows(term) ->
#ifndef HEIR_NO_TERMS
     if
     :: Begins(term, shown + 1) -> AddTerm(term)
     :: else
     fi;
#endif
     shown++; writer[shown] = term
  :: else
  fi
}

#ifdef DROP_BEYOND_GAP
#define AllShown (shown == LAST || (landed[0] & (Piece(0, shown + 1) | Piece(1, shown + 1) | Piece(2, shown + 1))) == 0)
#else
#define AllShown (shown == LAST || (landed[0] & (shown == 1 -> 63 : Piece(0, 3) | Piece(1, 3) | Piece(2, 3))) == 0)
#endif

proctype Standby() {
  do
  :: d_step { stored = shown }
  :: d_step { revoking = true; open[0] = false; open[STREAMS - 1] = false }
  /* A change of settings, and a promotion. */
  :: d_step { Drained && grant != 0 && grant < GRANTS -> AddTerm(label[shown]); NextGrant(line[label[shown]]); Check() }
  :: d_step { Drained -> grant = 0; landed[0] = 0; landed[STREAMS - 1] = 0; Check() }
  /* A takeover finds what follows the log's own extents, and forgets the terms beyond that. */
  :: d_step { grant != 0 ->
       shown = stored; revoking = false; first_stream = STAYS;
       Find(0); Find(1); Find(OWNERS - 1); Find(0); Find(1); Find(OWNERS - 1);
#ifdef DROP_GRANT
       if
       :: label[LAST] != label[shown] -> grant = 0; landed[0] = 0
       :: else
       fi;
#endif
       AddTerm(label[shown]);
       open[0] = named[0] && grant != 0; open[STREAMS - 1] = named[STREAMS - 1] && grant != 0;
       Check() }
#ifdef MOVES
  :: d_step { !revoking && !named[1] -> named[1] = true; open[1] = true }
  :: d_step { named[0] && named[1] && first_stream == STAYS ->
#ifndef DROP_OPEN
       open[0] = false;
#endif
       first_stream = CLOSED }
  :: d_step { first_stream == CLOSED && AllShown -> first_stream = DRAINED }
#ifdef DROP_UNSTORED
  :: d_step { first_stream == DRAINED -> first_stream = STORED }
#else
  :: d_step { first_stream == DRAINED -> stored = shown; first_stream = STORED }
#endif
  :: d_step { first_stream == STORED && !revoking -> named[0] = false; first_stream = STAYS; Check() }
#endif
  od
}

init {
  byte o, p, s;
  atomic {
    named[0] = true; open[0] = true; last[0] = 1; mark[0] = 1;
    run Primary(); run Standby();
    for (o : 0 .. OWNERS - 1) {
      run Absorb(o);
      for (p : 1 .. LAST) { for (s : 0 .. STREAMS - 1) { run Ship(o, p, s) } }
    }
    o = 0; p = 0; s = 0
  }
}
