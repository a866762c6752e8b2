/* Grants, and their revocation: the rules of landed_entries.cc, lander.cc and batches_in_flight.cc. docs/internals/testing.md says how to run it.
 *
 * One log of POSITIONS entries has a grant for STREAMS landing streams. The source sends any entry
 * to any lander, or to the owner, at any time, and its watermark is the gap-free prefix that was confirmed. The log and
 * each stream change hands at any step, and former owners go on as zombies. Any request may be delayed
 * for ever, or repeated. In the end an owner revokes the grant, as for a promotion.
 *
 * Each of these weakenings must fail:
 *   NO_CLOSE          a revocation reads the streams without closing them
 *   CONFIRM_LATE      a lander confirms a commit that ends after the grant was closed
 *   NO_LANDER_PROOF   a lander answers a read or a revocation without proving that it owns its stream
 *   NO_OWNER_PROOF    an owner opens a grant at a new lander without proving that it owns the log
 *   ANY_EPOCH         a request to open a grant does not name the lander's epoch
 *   NO_ORDER          a lander obeys a request that is older than the last one
 *   RELEASE_SHOWN     a lander lets go of entries that the owner has only in memory
 *   STALE_GRANT       the source counts what landed under a grant that the owner's receipt lacks
 *   CLAIM_LATE        a probe's answer claims what the owner has collected since it last proved its ownership
 *   ONE_STREAM        reads and revocations ask the first stream only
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
#define OWNERS 2
#endif
#ifndef EPOCHS
#define EPOCHS 2 /* of stream 0; the others have one */
#endif
#define LANDERS (STREAMS + EPOCHS - 1)
#define StreamOf(l) ((l) < EPOCHS -> 0 : (l) - EPOCHS + 1)
#define Current(l)  ((l) >= EPOCHS || (l) == epoch)
#define Started(l)  ((l) >= EPOCHS || (l) <= epoch)
#define Prefix(set) (((set) & 1) == 0 -> 0 : (((set) & 2) == 0 -> 1 : (((set) & 4) == 0 -> 2 : 3)))
#define Below(p)    ((1 << (p)) - 1)

#ifdef ONE_STREAM
#define NEEDED 1
#else
#define NEEDED Below(STREAMS)
#endif

/* What is durable. Sets of entries are bits. */
byte stored;
bool granted = true;
byte landed[STREAMS];
byte owner, epoch;

byte confirmed;       /* to the source */
bool landing = true;  /* whether it still counts what landers confirm */

/* Each lander's memory. */
byte held[LANDERS], committing[LANDERS], obeyed[LANDERS];
bool open[LANDERS];

/* Each owner's memory. */
mtype = { Serving, Reading, Revoking, Done };
mtype doing[OWNERS] = Serving;
byte shown[OWNERS], pulled[OWNERS], heard[OWNERS], due[OWNERS];
byte opening[OWNERS]; /* the landers to which it has sent a request to open the grant */

/* Requests are ordered by their owner's epoch, and an owner opens before it closes. */
#define OpenOrder(o)  (2 * (o) + 1)
#define CloseOrder(o) (2 * (o) + 2)
#ifdef NO_ORDER
#define Obeys(l, order) true
#else
#define Obeys(l, order) ((order) >= obeyed[l])
#endif

byte i, all;
bool nothing_lost, no_stale_read;

inline Check() {
  all = Below(stored);
  for (i : 0 .. STREAMS - 1) { all = all | (granted -> landed[i] : 0) }
  nothing_lost = Prefix(confirmed) <= Prefix(all);
  assert(nothing_lost);
  all = 0; i = 0; nothing_lost = false
}

active proctype Handoffs() {
  do
  :: d_step { owner + 1 < OWNERS && granted -> owner++; shown[owner] = stored }
  :: d_step { epoch + 1 < EPOCHS -> epoch++; held[epoch] = landed[0] }
  od
}

proctype Lander(byte l; byte entry) {
  do
  :: d_step { open[l] && committing[l] == 0 -> committing[l] = entry }
  :: d_step { committing[l] == entry && Current(l) ->
       landed[StreamOf(l)] = landed[StreamOf(l)] | entry; held[l] = held[l] | entry;
#ifdef CONFIRM_LATE
       confirmed = confirmed | (landing -> entry : 0);
#else
       confirmed = confirmed | (landing && open[l] -> entry : 0);
#endif
       committing[l] = 0; Check() }
  od
}

#ifdef NO_LANDER_PROOF
#define Proves(l) Started(l)
#else
#define Proves(l) Current(l)
#endif
#ifdef NO_OWNER_PROOF
#define MayOpen(o) ((o) <= owner)
#else
#define MayOpen(o) ((o) == owner)
#endif
#ifdef ANY_EPOCH
#define Names(o, l) (((l) < EPOCHS -> opening[o] & Below(EPOCHS) : opening[o] & (1 << (l))) != 0)
#else
#define Names(o, l) ((opening[o] & (1 << (l))) != 0)
#endif
#ifdef RELEASE_SHOWN
#define Released(o) Below(shown[o])
#else
#define Released(o) Below(stored)
#endif

/* What passes between owner o and lander l. */
proctype Pair(byte o; byte l) {
  do
  :: d_step { Started(l) && MayOpen(o) && doing[o] != Revoking && doing[o] != Done ->
       opening[o] = opening[o] | (1 << l) }
  :: d_step { Started(l) && Names(o, l) && Obeys(l, OpenOrder(o)) ->
       obeyed[l] = OpenOrder(o); open[l] = true }
  :: d_step { o <= owner && Proves(l) && doing[o] == Reading ->
       pulled[o] = pulled[o] | held[l]; heard[o] = heard[o] | (1 << StreamOf(l)) }
  :: d_step { o <= owner && Proves(l) && doing[o] == Revoking && Obeys(l, CloseOrder(o)) ->
#ifndef NO_CLOSE
       obeyed[l] = CloseOrder(o); open[l] = false;
#endif
       pulled[o] = pulled[o] | held[l]; heard[o] = heard[o] | (1 << StreamOf(l)) }
  :: d_step { o <= owner && Current(l) ->
       held[l] = held[l] & ~Released(o); landed[StreamOf(l)] = held[l]; Check() }
  od
}

inline Absorb(o) {
  all = Below(shown[o]) | pulled[o]; shown[o] = Prefix(all);
  all = 0; pulled[o] = 0; heard[o] = 0
}

proctype Owner(byte o) {
  do
  :: d_step { o <= owner && doing[o] == Serving -> doing[o] = Reading; due[o] = Prefix(confirmed) }
  :: d_step { doing[o] == Reading && (heard[o] & NEEDED) == NEEDED && o == owner ->
       Absorb(o); no_stale_read = shown[o] >= due[o]; assert(no_stale_read);
       no_stale_read = false; due[o] = 0; doing[o] = Serving }
#ifdef CLAIM_LATE
  :: d_step { o <= owner && doing[o] == Reading -> Absorb(o); confirmed = confirmed | Below(shown[o]); Check() }
#else
  /* The answer to a probe, which waits for no store. */
  :: d_step { o == owner && doing[o] == Serving -> confirmed = confirmed | Below(shown[o]); Check() }
#endif
  :: d_step { o == owner && stored < shown[o] -> stored = shown[o] }
  :: d_step { o == owner && doing[o] != Revoking && shown[o] < POSITIONS ->
       shown[o]++; stored = shown[o];
#ifndef STALE_GRANT
       landing = granted;
       confirmed = (landing -> confirmed : Below(Prefix(confirmed)));
#endif
       confirmed = confirmed | Below(stored); Check() }
  :: d_step { o <= owner && doing[o] == Serving -> doing[o] = Revoking }
  :: d_step { doing[o] == Revoking && (heard[o] & NEEDED) == NEEDED && o == owner ->
       Absorb(o); stored = shown[o]; granted = false; doing[o] = Done; Check() }
  od
}

init {
  byte a, b;
  atomic {
    for (a : 0 .. LANDERS - 1) {
      for (b : 0 .. POSITIONS - 1) { run Lander(a, 1 << b) }
      for (b : 0 .. OWNERS - 1) { run Pair(b, a) }
    }
    for (b : 0 .. OWNERS - 1) { run Owner(b) }
    a = 0; b = 0
  }
}
