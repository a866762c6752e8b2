/* A primary's commits through landing streams: the rules of own_grant.cc, lander.cc, found_pieces.cc and landed_tail.cc.
 * docs/internals/testing.md says how to run it.
 *
 * One log of POSITIONS entries changes hands at any step, as does stream 0. Former owners and landers go on as
 * zombies, or stop for good, so an owner may die with its stream, and a power cut is all of them stopping.
 * Any request or receipt may be delayed for ever, or repeated. An owner has up to DEPTH batches under way. It sends
 * each to any of its grant's streams, or to several, in any order, and may store them in the log's own stripes at any moment.
 * The first owner may end its grant and make another. An heir may serve only reads, as below full width.
 * With LOSS, an operator may give up what stream 0 held. With STOPS, an owner may stop and tell etcd that its grant
 * is spent, which etcd may forget.
 * With WAYBILLS, each batch that goes to a stream has its owner's leave to be shipped by the lander, which does so
 * as early as it may. Shipping later, as for a silent owner only, is no worse. It was built and not kept:
 * see journal/shipping-before-replying.md.
 *
 * The invariants:
 *   nothing_lost    An entry that was acknowledged or shown is at its position in every later owner's log,
 *                   unless an heir has reported a loss. So is none of a former owner's that came too late.
 *   no_stale_read   A read or a write that begins after an heir serves never succeeds at a former owner.
 *   no_false_loss   No batch that an heir finds claims more to be committed than the heir has, unless a stream lost data.
 *   no_fork         A shipped entry is at its position in every later owner's log, unless an heir has reported a loss.
 *   peer_not_ahead  An owner's read has every shipped entry. So has the end that it compares with a peer's.
 *
 * Each of these weakenings must fail:
 *   NO_CLOSE          an heir reads the streams without closing them
 *   CLOSE_FIRST       an heir closes the streams before it has fenced the log's own extents
 *   ONE_STREAM        an heir goes on once any stream has answered
 *   NO_LANDER_PROOF   a lander answers an heir without proving that it owns its stream
 *   NO_OWNER_PROOF    an owner opens a grant at a new lander without proving that it owns the log
 *   CONFIRM_LATE      a lander confirms a commit that ends after the grant was closed
 *   FREE_SHOWN        a batch frees what its owner has only in memory
 *   END_UNSTORED      an owner ends its grant before it has stored what landed
 *   LATE_RECEIPT      an owner counts a receipt of a grant that it has begun to end
 *   ANY_GRANT         an heir collects batches of earlier grants too
 *   ABSORB_LATE       an heir that serves only reads shows what lands after its takeover
 *   FOUND_LATE        what a stream's takeover found still answers heirs once its lander is open
 *   FOUND_FOR_READS   it also answers an heir that will serve only reads
 *   LOSS_UNTOLD       a stream does not remember that it lost data (with LOSS)
 *   LOSS_IN_MEMORY    only the lander that gave the data up does, as if it served only reads (with LOSS)
 *   OPEN_AFTER_LOSS   a grant forgets a stream's loss without storing first (with LOSS)
 *   SPENT_UNSTORED    an owner calls its grant spent before it has stored what landed (with STOPS)
 * And with a DEPTH of 2:
 *   SHOW_EARLY        an owner answers a batch on its own receipt, before the batch that it follows is committed
 *   CLAIM_ALL         a batch that was sent ahead claims that all before it are committed, as 0.4.1 takes it to
 *   RECEIPT_KEPT      a receipt that came while its grant was in use still counts when its batch is shown later
 * And with WAYBILLS, which need a DEPTH of 1:
 *   SHIP_EARLY        a lander ships a batch while it commits it
 *   SHIP_CLOSED       it ships one whose grant was closed during the commit
 *   SHIP_REPLAYED     a stream's heir ships what it finds
 *   SHIP_FOR_EARLIER  a lander ships a batch because a later grant of its log is open
 *   END_BILLED        an owner ends its grant while a batch with a waybill is under way
 *   SPENT_BILLED      it calls its grant spent then (with STOPS)
 *   READ_BILLED       it answers a read then
 *   REST_BILLED       it gives that batch up, and goes on serving reads (with STOPS)
 *   REPLACE_BILLED    it gives that batch up, and stores another in its place
 *   COMPARE_SHOWN     it leaves that batch out of the end that it compares with a peer's
 *
 * Assumed, since takeover.pml checks it: a log or a stream is a register that only its newest owner can
 * write, and a proof of ownership succeeds only for that owner.
 */

#ifndef POSITIONS
#define POSITIONS 2
#endif
#ifndef STREAMS
#define STREAMS 2
#endif
#ifndef OWNERS
#define OWNERS 2 /* The last only inherits. */
#endif
#ifndef EPOCHS
#define EPOCHS 2 /* of stream 0; the others have one */
#endif
#ifndef GRANTS
#define GRANTS 2
#endif
#ifndef DEPTH
#define DEPTH 1 /* or 2 */
#endif
#define LANDERS (STREAMS + EPOCHS - 1)
#define StreamOf(l) ((l) < EPOCHS -> 0 : (l) - EPOCHS + 1)
#define Started(l)  ((l) >= EPOCHS || (l) <= opened)
#define Current(l)  ((l) >= EPOCHS || ((l) == epoch && (l) == opened))
#define Bit(n)      (1 << (n))
#define Has(set, n) (((set) & Bit(n)) != 0)
/* Grants count from 1. A batch is a grant and a position, and sets of them are bits. */
#define Batch(g, p) (((g) - 1) * POSITIONS + (p))
#define GrantOf(b)  ((b) / POSITIONS + 1)

/* What is durable. An entry is the number of its writer, from 1. */
byte log[POSITIONS], stored;
byte granted, named, since; /* the directory's grant, its streams, and stream 0's epoch when it was made */
byte landed[STREAMS];
bool spent;
byte lost_in;               /* stream 0's last epoch that gave up data */
byte claimed, owner, epoch; /* `owner` has fenced the log's directory and extents */
byte opened;                /* stream 0's last epoch whose takeover has finished */

/* What clients know. */
byte acked[POSITIONS];
byte serving;
bool reported;

/* What a peer may have from landers. */
byte shipped[POSITIONS];

/* What is on the network. */
byte grants, maker[GRANTS + 1];
byte sent[STREAMS], receipts;
byte opening[LANDERS]; /* grants */
byte freed;            /* batches */
byte ahead;            /* those that were sent before the one that they follow was shown */

/* Each lander's memory. */
byte held[LANDERS], committing[LANDERS], open[LANDERS], obeyed[LANDERS];

/* Each owner's memory. */
mtype = { Waiting, Writing, Reading, Closed };
mtype doing[OWNERS] = Waiting;
byte shown[OWNERS], live[OWNERS], streams[OWNERS], pulled[OWNERS], heard[OWNERS];
byte busy[OWNERS];  /* how many batches are under way */
byte stale[OWNERS]; /* the positions that began after an heir served */
byte kept[OWNERS];  /* only with RECEIPT_KEPT */
bool told[OWNERS], must_store[OWNERS];
bool billed[OWNERS]; /* the batch under way has left with a waybill */

byte i, entry;
bool nothing_lost, no_stale_read, no_false_loss, no_fork, peer_not_ahead;

inline Require(property, holds) { property = (holds); assert(property); property = false }

/* Owner o shows position p to a client. */
inline Show(o, p, writer) {
  Require(nothing_lost, reported || acked[p] == 0 || acked[p] == writer);
  Require(nothing_lost, reported || o == serving || p < shown[serving]);
  Require(nothing_lost, reported || p >= stored || log[p] == writer);
  acked[p] = writer
}

#define WriterOf(b) (maker[GrantOf(b)] + 1)

inline Ship(b) {
#ifdef WAYBILLS
  i = b % POSITIONS;
  Require(no_fork, reported || shipped[i] == 0 || shipped[i] == WriterOf(b));
  Require(no_fork, reported || WriterOf(b) == serving + 1 || i < shown[serving]);
  Require(no_fork, reported || i >= stored || log[i] == WriterOf(b));
  shipped[i] = WriterOf(b); i = 0
#else
  skip
#endif
}

inline Acknowledge(o) {
  Require(no_stale_read, !Has(stale[o], shown[o]));
  Show(o, shown[o], o + 1);
  shown[o]++; busy[o]--; billed[o] = false
}

inline StoreThrough(o, last) {
  do :: stored < last -> log[stored] = o + 1; stored++ :: else -> break od
}

active proctype Handoffs() {
  do
  :: d_step { claimed + 1 < OWNERS -> claimed++ }
  :: d_step { owner < claimed -> owner = claimed }
  :: d_step { epoch + 1 < EPOCHS -> epoch++; held[epoch] = landed[0];
#ifdef LOSS_IN_MEMORY
       lost_in = 0
#endif
     }
  :: d_step { opened < epoch -> opened = epoch }
#ifdef STOPS
  :: spent = false
#endif
#ifdef LOSS
  :: d_step { epoch + 1 < EPOCHS -> epoch++; opened = epoch; landed[0] = 0;
#ifndef LOSS_UNTOLD
       lost_in = epoch
#endif
     }
#endif
  od
}

#ifdef CONFIRM_LATE
#define Confirms(l, b) true
#else
#define Confirms(l, b) (open[l] == GrantOf(b))
#endif

#if defined(SHIP_CLOSED)
#define Ships(l, b) true
#elif defined(SHIP_FOR_EARLIER)
#define Ships(l, b) (open[l] != 0)
#else
#define Ships(l, b) Confirms(l, b)
#endif

proctype Lander(byte l; byte b) {
  do
  :: d_step { Has(sent[StreamOf(l)], b) && open[l] == GrantOf(b) && committing[l] == 0 ->
       committing[l] = b + 1 }
  :: d_step { committing[l] == b + 1 && Current(l) ->
       held[l] = held[l] | Bit(b); landed[StreamOf(l)] = held[l];
       receipts = receipts | (Confirms(l, b) -> Bit(b) : 0); committing[l] = 0;
       if :: Ships(l, b) -> Ship(b) :: else fi }
#ifdef SHIP_EARLY
  :: d_step { committing[l] == b + 1 && Confirms(l, b) -> Ship(b) }
#endif
#ifdef SHIP_REPLAYED
  :: d_step { l > 0 && l < EPOCHS && Current(l) && Has(held[l], b) -> Ship(b) }
#endif
  :: d_step { Current(l) && Has(held[l] & freed, b) ->
       held[l] = held[l] & ~Bit(b); landed[StreamOf(l)] = held[l] }
  :: d_step { b % POSITIONS == 0 && Has(opening[l], GrantOf(b)) && maker[GrantOf(b)] >= obeyed[l] &&
              open[l] < GrantOf(b) ->
       obeyed[l] = maker[GrantOf(b)]; open[l] = GrantOf(b) }
  od
}

#ifdef NO_LANDER_PROOF
#define Proves(l) Started(l)
#else
#define Proves(l) Current(l)
#endif
#ifdef NO_OWNER_PROOF
#define MayOpen(o) true
#else
#define MayOpen(o) ((o) == owner)
#endif
#ifdef CLOSE_FIRST
#define MayCollect(o) ((o) == claimed)
#else
#define MayCollect(o) ((o) == owner)
#endif

#ifdef FOUND_LATE
#define IsOpening(l) ((l) == epoch && (l) > 0 && lost_in == 0)
#else
#define IsOpening(l) ((l) == epoch && opened < epoch)
#endif

/* What passes between owner o and lander l. */
proctype Pair(byte o; byte l) {
  do
  :: d_step { live[o] && Has(streams[o], StreamOf(l)) && Started(l) && MayOpen(o) ->
#ifdef OPEN_AFTER_LOSS
       since = epoch;
#endif
       opening[l] = opening[l] | Bit(live[o]) }
  :: d_step { doing[o] == Writing && busy[o] && live[o] && Has(opening[l], live[o]) ->
#ifdef WAYBILLS
       billed[o] = true;
#endif
       sent[StreamOf(l)] = sent[StreamOf(l)] | Bit(Batch(live[o], shown[o])) }
  :: d_step { doing[o] == Writing && busy[o] == 2 && live[o] && Has(opening[l], live[o]) ->
       ahead = ahead | Bit(Batch(live[o], shown[o] + 1));
       sent[StreamOf(l)] = sent[StreamOf(l)] | Bit(Batch(live[o], shown[o] + 1)) }
  :: d_step { doing[o] == Waiting && MayCollect(o) && Has(named, StreamOf(l)) && Proves(l) && o >= obeyed[l] ->
       obeyed[l] = o;
#ifndef NO_CLOSE
       open[l] = 0;
#endif
       told[o] = told[o] || (l < EPOCHS && lost_in > since && l >= lost_in);
       pulled[o] = pulled[o] | held[l]; heard[o] = heard[o] | Bit(StreamOf(l)) }
  :: d_step { doing[o] == Waiting && MayCollect(o) && Has(named, 0) && IsOpening(l) ->
#ifndef FOUND_FOR_READS
       must_store[o] = true;
#endif
       told[o] = told[o] || lost_in > since;
       /* With a torn stripe that will not stay. */
       pulled[o] = pulled[o] | held[l] | (Bit(committing[l - 1]) >> 1); heard[o] = heard[o] | 1 }
#ifdef ABSORB_LATE
  :: d_step { doing[o] == Reading && shown[o] < POSITIONS && Current(l) && o >= obeyed[l] &&
              Has(held[l], Batch(1, shown[o])) ->
       Show(o, shown[o], maker[1] + 1); shown[o]++ }
#endif
  od
}

#ifdef ONE_STREAM
#define HeardEnough(o) (named == 0 || heard[o] != 0)
#else
#define HeardEnough(o) (spent || (heard[o] & named) == named)
#endif

/* Sets `entry` to what has landed at the heir's next position, or 0 at a gap. */
inline FindNext(o) {
  entry = (granted && !spent && shown[o] < POSITIONS && Has(pulled[o], Batch(granted, shown[o])) -> maker[granted] + 1 : 0);
#ifdef ANY_GRANT
  entry = (shown[o] < POSITIONS && Has(pulled[o], Batch(1, shown[o])) -> maker[1] + 1 : entry)
#endif
}

#ifdef CLAIM_ALL
#define Claims(b) ((b) % POSITIONS)
#else
#define Claims(b) ((b) % POSITIONS - Has(ahead, b))
#endif

/* Moving the pointer stores what has landed and ends the grant, unless the heir serves only reads. */
inline Inherit(o, role) {
  reported = reported || told[o]; doing[o] = role; serving = o; shown[o] = stored;
  FindNext(o);
  do
  :: entry != 0 ->
       Show(o, shown[o], entry);
       if :: role == Writing -> log[stored] = entry; stored++ :: else fi;
       shown[o]++; FindNext(o)
  :: else -> break
  od;
  for (i : 0 .. POSITIONS - 1) {
    Require(nothing_lost, reported || acked[i] == 0 || (i < shown[o] && (i >= stored || log[i] == acked[i])));
    Require(no_false_loss,
            reported || spent || !granted || !Has(pulled[o], Batch(granted, i)) || Claims(Batch(granted, i)) <= shown[o]);
    Require(no_fork, reported || shipped[i] == 0 || (i < shown[o] && (i >= stored || log[i] == shipped[i])))
  }
  if :: role == Writing -> spent = false; granted = 0; named = 0; since = 0; freed = Bit(grants * POSITIONS) - 1 :: else fi;
  i = 0; pulled[o] = 0; heard[o] = 0; told[o] = false; must_store[o] = false
}

inline MakeGrant(o, set) {
  grants++; maker[grants] = o; granted = grants; named = set; since = epoch; live[o] = grants; streams[o] = set
}

#define Writes(o)   (doing[o] == Writing && (o) + 1 < OWNERS)
#define MayGrant(o) (Writes(o) && (o) == owner && !granted && grants < GRANTS)
#ifdef FREE_SHOWN
#define Frees(o) shown[o]
#else
#define Frees(o) stored
#endif
#if defined(END_UNSTORED)
#define MayEnd(o) true
#elif defined(END_BILLED)
#define MayEnd(o) (stored == shown[o])
#else
#define MayEnd(o) (stored == shown[o] && !billed[o])
#endif
#if defined(SPENT_UNSTORED)
#define IsSpent(o) true
#elif defined(SPENT_BILLED)
#define IsSpent(o) (stored == shown[o])
#else
#define IsSpent(o) (stored == shown[o] && !billed[o])
#endif
#ifdef READ_BILLED
#define MayRead(o) true
#else
#define MayRead(o) (!billed[o])
#endif
#ifdef REST_BILLED
#define AfterStop(o) Reading
#else
#define AfterStop(o) (billed[o] -> Closed : Reading)
#endif
#ifdef COMPARE_SHOWN
#define ComparedEnd(o) shown[o]
#else
#define ComparedEnd(o) (shown[o] + billed[o])
#endif
#ifdef LATE_RECEIPT
#define Counted(o) (grants > 0 && maker[grants] == (o) -> grants : 0)
#else
#define Counted(o) live[o]
#endif

proctype Owner(byte o) {
  do
  :: d_step { Writes(o) && busy[o] < DEPTH && shown[o] + busy[o] < POSITIONS ->
       stale[o] = stale[o] | (serving > o -> Bit(shown[o] + busy[o]) : 0); busy[o]++ }
#ifdef SHOW_EARLY
  :: d_step { busy[o] == 2 && live[o] && Has(receipts, Batch(live[o], shown[o] + 1)) -> acked[shown[o] + 1] = o + 1 }
#endif
#ifdef RECEIPT_KEPT
  :: d_step { busy[o] == 2 && live[o] && Has(receipts, Batch(live[o], shown[o] + 1)) -> kept[o] = Bit(shown[o] + 1) }
  :: d_step { busy[o] && Has(kept[o], shown[o]) -> Acknowledge(o) }
#endif
  :: d_step { busy[o] && Counted(o) && Has(receipts, Batch(Counted(o), shown[o])) -> Acknowledge(o) }
  :: d_step { busy[o] && o == owner -> StoreThrough(o, shown[o] + 1); Acknowledge(o) }
  :: d_step { Writes(o) && o == owner && stored < shown[o] -> StoreThrough(o, shown[o]); skip }
  :: d_step { live[o] && o == owner -> freed = freed | (Bit(Batch(live[o], Frees(o))) - 1) }
  :: d_step { (doing[o] == Writing || doing[o] == Reading) && o == owner && MayRead(o) -> /* a read */
       for (i : 0 .. POSITIONS - 1) {
         Require(no_stale_read, reported || acked[i] == 0 || i < shown[o]);
         Require(peer_not_ahead, reported || shipped[i] == 0 || i < shown[o])
       }
       i = 0 }
#ifdef WAYBILLS
  :: d_step { (doing[o] == Writing || doing[o] == Reading) && o == owner -> /* a peer tells its end */
       for (i : 0 .. POSITIONS - 1) { Require(peer_not_ahead, reported || shipped[i] == 0 || i < ComparedEnd(o)) }
       i = 0 }
#endif
#ifdef REPLACE_BILLED
  :: d_step { billed[o] && o == owner && stored == shown[o] -> /* No owner has this number. */
       log[stored] = OWNERS + 1; stored++; shown[o]++; busy[o] = false; billed[o] = false }
#endif

  :: d_step { MayGrant(o) -> MakeGrant(o, Bit(STREAMS) - 1) }
  :: d_step { MayGrant(o) && grants > 0 -> MakeGrant(o, Bit(STREAMS - 1)) }
  :: d_step { live[o] && o == 0 -> live[o] = 0; streams[o] = 0 }
  :: d_step { Writes(o) && o == owner && granted && !live[o] && MayEnd(o) ->
       granted = 0; named = 0; since = 0; freed = Bit(grants * POSITIONS) - 1 }
#ifdef STOPS
  :: d_step { Writes(o) && o == claimed && granted ->
       spent = IsSpent(o); doing[o] = AfterStop(o); busy[o] = false; billed[o] = false;
       live[o] = 0; streams[o] = 0 }
#endif

  :: d_step { doing[o] == Waiting && o == owner && o == claimed && HeardEnough(o) -> Inherit(o, Writing) }
  :: d_step { doing[o] == Waiting && o == owner && o == claimed && HeardEnough(o) && o + 1 < OWNERS &&
              !must_store[o] ->
       Inherit(o, Reading) }
  od
}

init {
  byte a, b;
  atomic {
    doing[0] = Writing;
    for (a : 0 .. LANDERS - 1) {
      for (b : 0 .. GRANTS * POSITIONS - 1) { run Lander(a, b) }
      for (b : 0 .. OWNERS - 1) { run Pair(b, a) }
    }
    for (b : 0 .. OWNERS - 1) { run Owner(b) }
    a = 0; b = 0
  }
}
