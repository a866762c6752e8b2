/* Watermarks that a node other than the log's owner works out, and answers for, as RelayTable does.
 * docs/internals/testing.md says how to run it.
 *
 * One log of POSITIONS entries is shipped to one standby. The owner and its site's landers ship any entry under any
 * grant that the owner has heard of, so ranges overlap and come in any order. The standby revokes its grant at any
 * step, also with a gap, and makes another. With LOSS, its streams lose what
 * they held. Any receipt may be delayed for ever, or repeated. So may one message of each other kind,
 * while later ones pass it.
 *
 * A receipt of the standby's lander names its grant, and reaches the owner and a relay. The owner also tells the
 * relay its watermark, with the period that it then knew: the base. The relay ignores a base of an earlier period than
 * it has. It joins receipts of that period onto the base, and answers with the result and the period. The owner may
 * adopt such an answer. Either node restarts at any step.
 *
 * The code takes fewer steps than these. A base reaches the relay only with a receipt of its grant, and no owner adopts
 * an answer. In place of a base between two grants, the relay is told to say nothing until all earlier bases have lapsed.
 *
 * A period is a grant (odd) or the time between two (even). Every answer of the sink names its period.
 *
 * The invariants:
 *   true_watermark   The standby has all that the owner's watermark covers, so the owner may trim to it and confirm
 *                    a write by it. That holds again as soon as the owner has heard of a loss.
 *   true_answer      The standby has all that the relay answers for, unless it has had only bases from before a
 *                    loss since it started. Only time ends such an answer, so it must lapse.
 *
 * Each of these weakenings must fail:
 *   ANY_RECEIPT      the relay joins receipts of any grant
 *   KEEP_RANGES      it keeps the ranges beyond a gap when its base changes grant
 *   JOIN_ON_BEST     it joins onto the highest base that it has had, of whichever grant (with LOSS)
 *   OLD_BASE         it goes back to a late base of an earlier period (with LOSS)
 *   NO_BASE          after a restart, it takes its first receipt for a watermark
 *   OLD_PERIOD       the owner goes back to the grant of a late answer of the sink
 *   ADOPT_ANY        the owner, or its heir, adopts an answer of a grant other than its present one (with LOSS)
 *   UNNAMED_GRANT    a lander of the standby takes a batch that was sent under an earlier grant, as if of that grant
 *
 * Assumed, since landing.pml and lost_stream.pml check it: a revocation stores all that was confirmed and follows
 * without a gap, nothing is confirmed under a grant after that, and a loss ends the grant.
 * Assumed, and checked nowhere: periods can be ordered, and neither site goes back or changes its role.
 */

#ifndef POSITIONS
#define POSITIONS 2
#endif
#define PERIODS 4 /* They count from 1, and 0 is none known. */
#define Bit(n)      (1 << (n))
#define Has(set, n) (((set) & Bit(n)) != 0)
#define Below(p)    (Bit(p) - 1)
#define Prefix(set) (((set) & 1) == 0 -> 0 : (((set) & 2) == 0 -> 1 : (((set) & 4) == 0 -> 2 : 3)))
#define IsGrant(g)  ((g) % 2 == 1)
#define Joined(through, ranges) Prefix(Below(through) | (ranges))

/* The standby. Sets of entries are bits. */
byte period = 1, stored, landed;
byte lost_in; /* the period that a loss ended */
#define Held Joined(stored, landed)

/* What is on the network. A late message is a period and a watermark. */
byte receipts[PERIODS + 1];
byte sink_period, sink_mark, base_period, base_mark, answer_period, answer_mark;
byte heard_of; /* the grants that any owner has known */

/* The owner's memory, and the relay's. */
byte known, watermark, beyond;
byte base_of, through, ranges;
bool was_told; /* whether the relay has had a base from after a loss */

bool true_watermark, true_answer;
inline Require(property, holds) { property = (holds); assert(property); property = false }
inline Check() {
  Require(true_watermark, watermark <= Held || (known != 0 && known <= lost_in));
  Require(true_answer, through <= Held || (lost_in != 0 && !was_told))
}

active proctype Standby() {
  do
  :: d_step { IsGrant(period) -> stored = Held; landed = 0; period++; Check() }
  :: d_step { !IsGrant(period) && period < PERIODS -> period++ }
  :: d_step { stored < POSITIONS -> stored++ } /* a batch that went to the sink, or was collected */
  :: d_step { sink_period = period; sink_mark = Held }
#ifdef LOSS
  :: d_step { IsGrant(period) && lost_in == 0 -> lost_in = period; landed = 0; period++; Check() }
#endif
  od
}

#ifdef OLD_PERIOD
#define Heeds(g) true
#else
#define Heeds(g) ((g) >= known)
#endif
/* Between grants a base joins nothing, so it matters only as news of a loss. */
#define SendsBase (IsGrant(known) || (lost_in != 0 && known == lost_in + 1))
#ifdef OLD_BASE
#define IsNews(g) true
#else
#define IsNews(g) ((g) >= base_of)
#endif
#ifdef ADOPT_ANY
#define Adopts(g) true
#else
#define Adopts(g) ((g) == known)
#endif

inline HearSink(g, w) {
  if
  :: Heeds(g) ->
       /* The sink says whether it has lost data, and that ends the old watermark. */
       watermark = (known <= lost_in && g > lost_in -> 0 : watermark);
       beyond = (g == known -> beyond : 0); known = g; heard_of = heard_of | (IsGrant(g) -> Bit(g) : 0);
       watermark = Joined(watermark, beyond | Below(w)); Check()
  :: else
  fi
}

inline HearBase(g, w) {
#ifndef KEEP_RANGES
  ranges = (g == base_of -> ranges : 0);
#endif
#ifndef JOIN_ON_BEST
  through = (g == base_of -> through : 0);
#endif
  was_told = was_told || (lost_in != 0 && g > lost_in);
  base_of = g; through = Joined(through, ranges | Below(w)); Check()
}

inline HearAnswer(g, w) {
  if :: Adopts(g) -> watermark = Joined(watermark, beyond | Below(w)); Check() :: else fi
}

active proctype Nodes() {
  do
  :: d_step { HearSink(period, Held) }
  :: d_step { sink_period != 0 -> HearSink(sink_period, sink_mark) }
  :: d_step { SendsBase && IsNews(known) -> HearBase(known, watermark) }
  :: d_step { SendsBase -> base_period = known; base_mark = watermark }
  :: d_step { base_period != 0 && IsNews(base_period) -> HearBase(base_period, base_mark) }
  :: d_step { base_of != 0 -> HearAnswer(base_of, through) }
  :: d_step { base_of != 0 -> answer_period = base_of; answer_mark = through }
  :: d_step { answer_period != 0 -> HearAnswer(answer_period, answer_mark) }
  :: d_step { known = 0; watermark = 0; beyond = 0 }
  :: d_step { base_of = 0; through = 0; ranges = 0; was_told = false }
  od
}

#ifdef UNNAMED_GRANT
#define Takes(g) (IsGrant(period) && (g) <= period)
#else
#define Takes(g) ((g) == period)
#endif
#ifdef ANY_RECEIPT
#define Joins(g) (base_of != 0)
#else
#define Joins(g) ((g) == base_of)
#endif

/* What can happen to the entry after position p, under grant g. */
proctype Entry(byte g; byte p) {
  do
  :: d_step { Has(heard_of, g) && Takes(g) -> landed = landed | Bit(p); receipts[g] = receipts[g] | Bit(p) }
  :: d_step { Has(receipts[g], p) && g == known ->
       beyond = beyond | Bit(p); watermark = Joined(watermark, beyond); Check() }
  :: d_step { Has(receipts[g], p) && Joins(g) ->
       ranges = ranges | Bit(p); through = Joined(through, ranges); Check() }
#ifdef NO_BASE
  :: d_step { Has(receipts[g], p) && base_of == 0 -> base_of = g; through = p + 1; Check() }
#endif
  od
}

init {
  byte a, b;
  atomic {
    for (a : 1 .. PERIODS) {
      for (b : 0 .. POSITIONS - 1) { if :: IsGrant(a) -> run Entry(a, b) :: else fi }
    }
    a = 0; b = 0
  }
}
