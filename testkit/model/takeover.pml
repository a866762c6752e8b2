/* Where a log ends after its writer dies: the rule of src/storage/stream/extent_judge.cc, with the
 * counts of commit_rule.h, and the commit and read rules of src/storage/stream/extent_writer.cc. docs/internals/testing.md says how to run it.
 *
 * An extent has K+M+W+S holders. A stripe commits on any K+M+W, and the others catch up in order, or
 * never. A takeover seals the extent with all of them, and repair keeps only K+M once it has seen
 * so many intact copies (src/storage/repair/narrower.cc).
 *
 * The writer has one stripe uncommitted, and may stop anywhere or go on as a zombie. With SPARE it may
 * also leave its extent at any time for a spare one on other nodes, whose first stripe names the
 * final length of the first. Any message may be delayed for ever. Holders restart any number of
 * times, which forgets their fences. In each extent up to LOSSES of them hang, are wiped, are rolled
 * back or rot, and cannot tell. The recoverer may be replaced at any step.
 *
 * With TRAILERS a stripe is acknowledged only once the next one has committed, and the recoverer counts the
 * holders that lack that next one. If K > M, it must then finish though M holders hang and none is evicted.
 * So must it with SHORT_CODE, where any K-M blocks decode. With K = 1 it must finish though W hang.
 *
 * With READS_ONLY a recoverer may serve without writing the last stripe again. It shows that stripe only if K+M holders
 * have it, or one was told that it is committed. Later recoverers demand what it showed, and keep no stripe beyond what it found.
 *
 * With DEPTH above 1 the writer sends a stripe while others are uncommitted, and each block tells how many: its overlap.
 * They commit in order. The recoverer doubts the last stripe that it keeps, and those that it overlaps.
 *
 * Each of these weakenings must fail:
 *   QUORUM_COMMIT      commit with one block missing
 *   QUORUM_READ        prove ownership with one holder missing
 *   NO_FENCE           read the tails without fencing
 *   NO_INCARNATION     a restarted holder goes on taking appends
 *   UNKNOWN_IS_ABSENT  a restarted holder may say "absent"
 *   ROT_IS_ABSENT      a bad block counts as "absent"
 *   ONLY_ABSENT        no m+1 clause
 *   EVICT_SLOW         a live holder may be evicted
 *   NO_REWRITE         the last stripe is not written again
 *   SERVE_EARLY        serve before the end is recorded
 *   IGNORE_SPARE       with SPARE: take over the open extent only
 *   NO_OVERRIDE        with SPARE: keep the open extent's tail although the spare is in use
 *   NO_WITNESS         with WIPES_ONLY and LOSSES above m: m+1 empty disks end the log
 *   ONE_ABSENT         with S: one "absent" drops a stripe
 *   FEW_LACKING        with S: m+1 that lack a stripe drop it
 *   ONE_WITNESS        with S, WIPES_ONLY and LOSSES above m: one that knows the extent is enough
 *   SEAL_BY_GUESS      with S: let holders go without checking the others
 *   NARROW_COMMIT      with W: commit on K+M
 *   NARROW_READ        with W: prove ownership with K+M
 *   ONE_MORE_OFF       with W: demand a finish though W+1 hang, which shows that no more can be borne
 *   ACK_EARLY          with TRAILERS: acknowledge a stripe before its trailer
 *   TRAILER_UNUSED     with TRAILERS: count the holders that lack the stripe itself
 *   TELL_EARLY         with READS_ONLY: tell the holders of a stripe before it is committed
 *   TELL_LATE          with READS_ONLY and K=1: acknowledge a stripe before telling the holders, as only a primary may
 *   DEMAND_WITHHELD    with READS_ONLY: later recoverers wait for a stripe that was withheld
 *   ANY_BLOCK_PROVES   with overlaps: a block proves that the stripe before it is committed
 *   REWRITE_ONE        with overlaps: write only the last stripe again
 *   DOUBT_ONE          with overlaps and READS_ONLY: doubt only the last stripe
 *
 * Rot leaves no trace here. In the code, a holder with a damaged block is no witness against its stripe.
 *
 * Assumed, not checked: the directory is an atomic register that refuses old epochs; the rewritten
 * stripe goes to fresh nodes; a fence waits for the appends queued before it. Stripe 0, which opens
 * an extent, is on all its holders before the directory names the extent, so the model starts after it.
 */

#ifndef K
#define K 1
#endif
#ifndef M
#define M 2
#endif
#ifndef S
#define S 0
#endif
#ifndef W
#define W 0
#endif
#ifndef APPENDS
#define APPENDS 2
#endif
#ifndef DEPTH
#define DEPTH 1
#endif
#ifndef LOSSES
#define LOSSES M
#endif
#ifdef SPARE
#define EXTENTS 2
#else
#define EXTENTS 1
#endif
#ifndef RECOVERERS
#define RECOVERERS 2
#endif
#define N (K + M + W + S)
#if APPENDS > 3
#error "a holder has room for three stripes"
#endif

#if defined(READS_ONLY) && defined(SPARE)
#error "READS_ONLY has one extent"
#endif

#if defined(TRAILERS) && DEPTH > 1
#error "stripes with trailers never overlap"
#endif

/* The first of the stripes that were under way when this one was sent. */
#define FirstWith(e, stripe) ((stripe) - overlap[(e) * 4 + (stripe)])

#ifdef ANY_BLOCK_PROVES
#define PROOF_ENDS j
#else
#define PROOF_ENDS FirstWith(e, j)
#endif

#ifdef REWRITE_ONE
#define FIRST_REWRITTEN kept[e]
#else
#define FIRST_REWRITTEN FirstWith(e, kept[e])
#endif

#ifdef DOUBT_ONE
#define FIRST_DOUBTED kept[0]
#else
#define FIRST_DOUBTED FirstWith(0, kept[0])
#endif

#ifdef TELL_EARLY
#define TOLD sent[0]
#elif defined(TELL_LATE)
#define TOLD (committed[0] - 1)
#else
#define TOLD committed[0]
#endif

#if defined(QUORUM_COMMIT)
#define ACKS_NEEDED (K + M - 1)
#elif defined(NARROW_COMMIT)
#define ACKS_NEEDED (K + M)
#else
#define ACKS_NEEDED (K + M + W)
#endif

#if defined(QUORUM_READ)
#define VOUCHERS_NEEDED (K + M - 1)
#elif defined(NARROW_READ)
#define VOUCHERS_NEEDED (K + M)
#else
#define VOUCHERS_NEEDED (K + M + W)
#endif

#ifdef ONE_ABSENT
#define ABSENT_NEEDED 1
#else
#define ABSENT_NEEDED (S + 1)
#endif

#ifdef FEW_LACKING
#define LACKING_NEEDED (M + 1)
#else
#define LACKING_NEEDED (M + S + 1)
#endif

#if defined(NO_WITNESS)
#define WITNESSES_NEEDED 0
#elif defined(ONLY_ABSENT)
#define WITNESSES_NEEDED (N + 1)
#elif defined(ONE_WITNESS)
#define WITNESSES_NEEDED 1
#else
#define WITNESSES_NEEDED (S + 1)
#endif

#if defined(TRAILERS) && !defined(ACK_EARLY)
#define Acked(e) (committed[e] > 0 -> committed[e] - 1 : 0)
#else
#define Acked(e) committed[e]
#endif

/* The stripe whose lack shows that nothing past `decodes` was acknowledged. */
#if defined(TRAILERS) && !defined(TRAILER_UNUSED)
#define DECISIVE (decodes + 2)
#else
#define DECISIVE (decodes + 1)
#endif

/* An earlier recoverer may have dropped a stripe whose trailer reached only unheard holders. */
#ifdef TRAILERS
#define UNDER_WAY (decodes == at_most -> 2 : 1)
#else
#define UNDER_WAY 1
#endif

#ifdef SHORT_CODE
#define BLOCKS_NEEDED (K - M)
#else
#define BLOCKS_NEEDED K
#endif

/* How many holders may hang without being evicted, and still not stop a takeover. */
#if (defined(TRAILERS) || defined(SHORT_CODE)) && K > M
#define MAY_BE_OFF M
#elif defined(ONE_MORE_OFF)
#define MAY_BE_OFF (W + 1)
#else
#define MAY_BE_OFF W
#endif

#ifdef IGNORE_SPARE
#define RECOVERED_EXTENTS 1
#else
#define RECOVERED_EXTENTS EXTENTS
#endif

/* A holder, and what the current recoverer has heard from it, packed so that holders can be sorted. */
int holder[EXTENTS * N];
#define TAKEN       0  /* 2 bits: stripes that it has synced and acknowledged */
#define ABSENT_FROM 2  /* 2 bits: it said that it never took any stripe after this one */
#define INTACT      3  /* + stripe: has a good block */
#define HEARD_HAS   6  /* + stripe */
#define FENCED      10
#define RESTARTED   11
#define LOST        12 /* counts against LOSSES */
#define HUNG        13 /* never answers a recoverer, but may still hear the writer */
#define BLANK       14 /* has no record of the extent */
#define HEARD       15
#define HEARD_TRUST 16 /* may say "absent" */
#define HEARD_KNOWS 17 /* knew the extent */
#define EVICTED     18
#define ANSWER_BITS ((3 << ABSENT_FROM) | (7 << (HEARD_HAS + 1)) | (15 << HEARD))

#define Is(h, flag)      ((holder[h] >> (flag)) & 1)
#define Get(h, field)    ((holder[h] >> field) & 3)
#define Set(h, flag)     holder[h] = holder[h] | (1 << (flag))
#define Clear(h, flag)   holder[h] = holder[h] & ~(1 << (flag))
#define Put(h, field, v) holder[h] = (holder[h] & ~(3 << field)) | ((v) << field)
#define Blocks(h)        ((holder[h] >> (INTACT + 1)) & 7)
#define Lacks(h, stripe) (Is(h, HEARD) && ((stripe) > APPENDS || !Is(h, HEARD_HAS + (stripe))))
#define HoldersOf(e)     (e) * N .. (e) * N + N - 1

byte losses[EXTENTS];

/* The writer. */
byte current;
byte sent[EXTENTS], committed[EXTENTS];
byte overlap[EXTENTS * 4];

/* The newest recoverer. */
mtype = { Idle, Reading, Decided, Rewritten, Recorded };
mtype phase = Idle;
byte epoch;
byte kept[EXTENTS];
byte copied[EXTENTS];  /* the first stripe that it wrote again, or 0 */
bool serving;
byte served[EXTENTS];  /* the most that any recoverer has shown */
byte sure;             /* so far, the stripes that it keeps bear M more losses */
byte at_most = APPENDS + 1;  /* where a recoverer for reads ended the extent */

/* Scratch, zero between steps. */
byte e, i, j, count, decodes, absent, witness;
bool followed, may_end;
bool nothing_dropped, nothing_twice, no_stale_read, still_decodes, not_stuck; /* named for failures */
int swap;

/* Judge in recovery.cc: may the recoverer end extent e on what it has heard, and where? */
inline Judge() {
  decodes = 0; absent = 0; witness = 0; followed = false;
  for (j : 1 .. APPENDS) {
    count = 0;
    for (i : HoldersOf(e)) { count = count + Is(i, HEARD_HAS + j) }
    decodes = (count >= BLOCKS_NEEDED && decodes == j - 1 && j <= at_most -> j : decodes);
    followed = followed || (count > 0 && PROOF_ENDS > decodes + UNDER_WAY)
  }
  count = 0;
  for (i : HoldersOf(e)) {
#ifdef ROT_IS_ABSENT
    absent = absent + (Is(i, HEARD_TRUST) && Lacks(i, decodes + 1));
#else
    absent = absent + (Is(i, HEARD_TRUST) && Get(i, ABSENT_FROM) <= decodes);
#endif
    witness = witness + (Lacks(i, DECISIVE) && Is(i, HEARD_KNOWS));
    count = count + (Lacks(i, DECISIVE) || Is(i, EVICTED))
  }
  may_end = !followed &&
    (decodes == at_most || absent >= ABSENT_NEEDED ||
     (count >= LACKING_NEEDED && witness >= WITNESSES_NEEDED));
#ifdef READS_ONLY
  may_end = may_end && (phase == Recorded || decodes >= served[0]);
#endif
#ifdef DEMAND_WITHHELD
  may_end = may_end && (at_most > APPENDS || decodes == at_most);
#endif
  skip
}

/* Some weakenings switch off a check that would fire first and hide the loss that they cause. */
inline CheckExtent() {
  /* The recorded end covers all that was ever acknowledged or shown, even by a zombie afterwards. */
  nothing_dropped = phase != Recorded || (kept[e] >= Acked(e) && kept[e] >= served[e]);
  assert(nothing_dropped);

#if LOSSES <= M
#ifndef SERVE_EARLY
  /* All that was acknowledged or shown still decodes, here or where it was written again. */
  for (j : 1 .. APPENDS) {
    count = 0;
    for (i : HoldersOf(e)) { count = count + (Is(i, INTACT + j) && !Is(i, HUNG)) }
    still_decodes = (j > Acked(e) && j > served[e]) || count >= K ||
      (copied[e] > 0 && j >= copied[e] && j <= kept[e]);
    assert(still_decodes)
  }
#endif

  /* A recoverer that has heard all that it ever will can finish. */
  count = 0;
  j = 0;
  for (i : HoldersOf(e)) {
    count = count + (Is(i, HEARD) || Is(i, HUNG));
    j = j + !(Is(i, HEARD) || Is(i, EVICTED))
  }
  if
  :: count == N && j <= MAY_BE_OFF -> Judge(); not_stuck = may_end; assert(not_stuck)
  :: else
  fi;
#endif
  skip
}

inline Check() {
  for (e : 0 .. EXTENTS - 1) { CheckExtent() }

#ifdef SPARE
  /* The spare starts with the entries of the stripe that the writer gave up on. */
  nothing_twice = phase != Recorded || kept[1] == 0 || kept[0] == Acked(0);
  assert(nothing_twice);
#endif

#if !defined(NO_FENCE) && !defined(NO_INCARNATION) && !defined(UNKNOWN_IS_ABSENT)
  /* Once a successor serves, the old owner cannot prove that it owns the log. */
  count = 0;
  for (i : HoldersOf(current)) { count = count + (!Is(i, FENCED) && !Is(i, RESTARTED)) }
  no_stale_read = !serving || count < VOUCHERS_NEEDED;
  assert(no_stale_read);
#endif
  skip
}

/* Clears what no later step reads, so that equivalent states merge. */
inline Simplify(h) {
#ifndef NO_INCARNATION
  holder[h] = holder[h] & ~(Is(h, RESTARTED) << FENCED);
#endif
  if
  :: Is(h, HUNG) -> Clear(h, BLANK); holder[h] = holder[h] & ~(7 << (INTACT + 1))
  :: else
  fi
}

/* Ends every step. An extent's holders are interchangeable, so sorting merges symmetric states.
 * UNSORTED gives readable counterexamples. */
inline Settle() {
  Check();
  for (i : 0 .. EXTENTS * N - 1) { Simplify(i) }
#ifndef UNSORTED
  for (j : 1 .. N - 1) {
    for (i : 1 .. EXTENTS * N - 1) {
      if
      :: i % N != 0 && holder[i - 1] > holder[i] ->
         swap = holder[i]; holder[i] = holder[i - 1]; holder[i - 1] = swap
      :: else
      fi
    }
  }
#endif
  e = 0; i = 0; j = 0; count = 0; decodes = 0; swap = 0;
  absent = 0; witness = 0; followed = false; may_end = false;
  nothing_dropped = false; nothing_twice = false; no_stale_read = false;
  still_decodes = false; not_stuck = false
}

#define MayLose(h) (Is(h, LOST) || losses[h / N] < LOSSES)
inline Lose(h) { losses[h / N] = losses[h / N] + !Is(h, LOST); Set(h, LOST) }
inline Restart(h) { Set(h, RESTARTED); Clear(h, FENCED) }

inline ForgetAnswers() {
  for (i : 0 .. EXTENTS * N - 1) { holder[i] = holder[i] & ~ANSWER_BITS }
  skip
}

#ifdef NO_INCARNATION
#define Accepts(h) (!Is(h, FENCED))
#else
#define Accepts(h) (!Is(h, FENCED) && !Is(h, RESTARTED))
#endif

#ifdef EVICT_SLOW
#define Evictable(h) true
#else
#define Evictable(h) Is(h, HUNG)
#endif

inline Answer(h) {
#ifndef NO_FENCE
  Set(h, FENCED);
#endif
  Set(h, HEARD);
  holder[h] = holder[h] | (Blocks(h) << (HEARD_HAS + 1)) | (!Is(h, BLANK) << HEARD_KNOWS);
  if
  :: !Is(h, RESTARTED) -> Set(h, HEARD_TRUST); Put(h, ABSENT_FROM, Get(h, TAKEN))
#ifdef UNKNOWN_IS_ABSENT
  :: Is(h, BLANK) -> Set(h, HEARD_TRUST)
#endif
  :: else
  fi;
  printf("holder %d answers: blocks %d, trusted %d\n", h, Blocks(h), Is(h, HEARD_TRUST))
}

/* A rollback is a restart and the loss of the latest blocks, so it needs no step of its own. */
#define me _pid
#define MayRot(stripe) (MayLose(me) && Is(me, INTACT + stripe))
inline Rot(stripe) {
  Lose(me); Clear(me, INTACT + stripe); printf("holder %d loses stripe %d\n", me, stripe)
}

active [EXTENTS * N] proctype Holder() {
  do
  :: d_step { Accepts(me) && Get(me, TAKEN) < sent[me / N] ->
       Put(me, TAKEN, Get(me, TAKEN) + 1); Set(me, INTACT + Get(me, TAKEN));
       printf("holder %d syncs stripe %d\n", me, Get(me, TAKEN)); Settle() }
  :: d_step { phase == Reading && me / N < RECOVERED_EXTENTS && !Is(me, HUNG) && !Is(me, HEARD) &&
       !Is(me, EVICTED) -> Answer(me); Settle() }
  :: d_step { Restart(me); printf("holder %d restarts\n", me); Settle() }
  :: d_step { MayLose(me) ->
       Lose(me); Restart(me); Set(me, BLANK); holder[me] = holder[me] & ~(7 << (INTACT + 1));
       printf("holder %d is wiped\n", me); Settle() }
#ifndef WIPES_ONLY
  :: d_step { MayLose(me) -> Lose(me); Set(me, HUNG); printf("holder %d hangs\n", me); Settle() }
  :: d_step { MayRot(1) -> Rot(1); Settle() }
  :: d_step { MayRot(2) -> Rot(2); Settle() }
  :: d_step { MayRot(3) -> Rot(3); Settle() }
  :: d_step { phase == Reading && Evictable(me) && !Is(me, HEARD) -> Set(me, EVICTED);
       printf("holder %d is evicted\n", me); Settle() }
#endif
  od
}

/* Never told of the takeover. A crash is any run in which it takes no further step. */
active proctype Writer() {
  do
  :: d_step { sent[current] < committed[current] + DEPTH && sent[current] < APPENDS ->
       overlap[current * 4 + sent[current] + 1] = sent[current] - committed[current]; sent[current]++;
       printf("writer sends stripe %d of extent %d\n", sent[current], current); Settle() }
  :: d_step { committed[current] < sent[current] ->
       for (i : HoldersOf(current)) { count = count + (Get(i, TAKEN) > committed[current]) }
       if
       :: count >= ACKS_NEEDED -> committed[current]++
       :: else
       fi;
       printf("writer has committed %d\n", committed[current]); Settle() }
  :: d_step { current + 1 < EXTENTS -> current++; printf("writer moves to the spare\n"); Settle() }
  od
}

inline Decide() {
  phase = Decided;
  for (e : 0 .. RECOVERED_EXTENTS - 1) {
    Judge();
    kept[e] = decodes;
    phase = (may_end -> phase : Reading)
  }
#if defined(SPARE) && !defined(NO_OVERRIDE)
  kept[0] = (kept[1] > 0 && Acked(0) < kept[0] -> Acked(0) : kept[0]);
#endif
#ifdef READS_ONLY
  sure = (phase == Decided && kept[0] > 0 -> FIRST_DOUBTED - 1 : 0);
  for (j : sure + 1 .. kept[0]) {
    count = 0;
    for (i : HoldersOf(0)) { count = count + Is(i, HEARD_HAS + j) }
    sure = (phase == Decided && sure == j - 1 && (count >= K + M || j <= TOLD) -> j : sure)
  }
#endif
  if
  :: phase == Decided -> ForgetAnswers(); printf("recoverer keeps %d\n", kept[0])
  :: else -> for (e : 0 .. EXTENTS - 1) { kept[e] = 0 }
  fi;
  skip
}

/* Only the very last stripe, and those that it overlaps, can be short of full width. */
inline Rewrite() {
  e = (kept[EXTENTS - 1] > 0 -> EXTENTS - 1 : 0);
#ifndef NO_REWRITE
  copied[e] = FIRST_REWRITTEN;
#endif
  phase = Rewritten
}

#define IsWhole(h, stripes) (!Is(h, HUNG) && (~Blocks(h) & ((1 << (stripes)) - 1)) == 0)

/* Each extent is sealed before the stripe that was written again, and its other copies are deleted. */
inline Seal() {
#if W + S > 0 && LOSSES <= M
  for (e : 0 .. EXTENTS - 1) {
    j = (copied[e] > 0 -> copied[e] - 1 : kept[e]);
    count = 0;
    for (i : HoldersOf(e)) { count = count + IsWhole(i, j) }
    for (i : HoldersOf(e)) {
      if
#ifdef SEAL_BY_GUESS
      :: j > 0 && i % N < S ->
#else
      :: j > 0 && count >= K + M && (count > K + M || !IsWhole(i, j)) -> count = count - IsWhole(i, j);
#endif
         holder[i] = holder[i] & ~(7 << (INTACT + 1))
      :: else
      fi
    }
  }
#endif
  phase = Recorded
}

bool shows_confirmed = true;

active proctype Recoverer() {
  do
  :: d_step { epoch < RECOVERERS && phase != Recorded ->
       epoch++; phase = Reading; sure = 0; ForgetAnswers();
       for (e : 0 .. EXTENTS - 1) { kept[e] = 0; copied[e] = 0 }
       printf("recoverer %d starts\n", epoch); Settle() }
  :: d_step { phase == Reading -> Decide(); Settle() }
  :: d_step { phase == Decided -> Rewrite(); Settle() }
  :: d_step { phase == Rewritten -> Seal(); printf("recoverer records the end\n"); Settle() }
#ifdef READS_ONLY
  :: d_step { phase == Decided ->
       phase = Idle; serving = true; at_most = kept[0];
       j = (TOLD >= kept[0] -> kept[0] : (TOLD > sure -> TOLD : sure));
#if K == 1
       shows_confirmed = j >= committed[0];
       assert(shows_confirmed);
#endif
       served[0] = (j > served[0] -> j : served[0]);
       printf("recoverer shows %d\n", j); Settle() }
#endif
#ifdef SERVE_EARLY
  :: d_step { phase == Rewritten || phase == Recorded ->
#else
  :: d_step { phase == Recorded ->
#endif
       serving = true;
       for (e : 0 .. EXTENTS - 1) { served[e] = (kept[e] > served[e] -> kept[e] : served[e]) }
       printf("recoverer serves\n"); Settle() }
  od
}
