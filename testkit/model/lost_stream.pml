/* A standby's landing stream loses data: the rules of voiding.cc, landed_entries.cc and sink.cc.
 * docs/internals/testing.md says how to run it.
 *
 * One log of two entries has a grant for two streams. Up to FAULTS of these happen, in any order: a stream is found
 * to have lost what it held, an operator accepts that, a lander restarts, the second stream falls silent for good,
 * and the log's owner dies, with or without an heir. An heir may serve only reads. The site is at rest when nobody
 * has anything left to do, which stands for every message that is repeated having arrived.
 *
 * The invariants:
 *   never_reopens    A stream confirms nothing under a grant that is older than its last loss.
 *   all_closed       At rest, no lander has a grant open while a stream of it stands as lost.
 *   watermark_ends   At rest, the source's watermark covers nothing that is lost: if a stream stands as lost and
 *                    the log has an owner, or once the standby takes batches again. In between, a source that heard
 *                    nothing before the loss was accepted keeps its old watermark.
 *
 * Each of these weakenings must fail:
 *   VOID_IN_MEMORY   only the lander that got the operator's consent knows of the loss
 *   NO_VOID          a lost stream does not tell the other landers
 *   ALL_STREAMS      an owner heeds a stream's error only if every stream gives one
 *   WRITERS_ONLY     an owner that serves only reads asks its streams only when it is reminded
 *   MUTE_HEIR        a takeover that waits for a lost stream does not tell the source
 *   MUTE_OWNER       nor does an owner whose grant is void
 *
 * Assumed: landing.pml's rules, so former owners and landers do nothing. And the source goes on asking the log's
 * owner, as its heartbeats make it.
 */

#ifndef FAULTS
#define FAULTS 5
#endif
#define Prefix(set) (((set) & 1) == 0 -> 0 : (((set) & 2) == 0 -> 1 : 2))
#define End         Prefix(stored | landed[0] | landed[1])

/* What is durable. Sets of entries are bits. */
byte stored, landed[2], epoch[2], lost_in[2], since[2];

/* Each lander's memory. */
mtype = { Served, Lost, Silent, Gone, Opening, Reading, Writing };
mtype stream[2] = Served;
bool open[2], voided[2];

/* The owner's memory, and the source's. */
mtype owner = Writing;
bool unsound;
byte watermark;
bool shipping = true;

byte faults = FAULTS;
bool never_reopens, all_closed, watermark_ends;

inline Require(property, holds) { property = (holds); assert(property); property = false }

#define IsOpen    (owner == Reading || owner == Writing)
#define AllServed (stream[0] == Served && stream[1] == Served)
#define AnyLost   (stream[0] == Lost || stream[1] == Lost)
#define Tells     ((AnyLost && owner != Gone) || (AllServed && owner == Writing))
#ifdef VOID_IN_MEMORY
#define SaysVoid(s) voided[s]
#else
#define SaysVoid(s) (voided[s] || lost_in[s] > since[s])
#endif
#ifdef ALL_STREAMS
#define Fails(s) (stream[0] == Lost && stream[1] == Lost)
#else
#define Fails(s) (stream[s] == Lost)
#endif
#ifdef WRITERS_ONLY
#define Asks(s) (owner == Writing || (owner == Reading && voided[s]))
#else
#define Asks(s) IsOpen
#endif

inline NewLander(s, state) { faults--; stream[s] = state; epoch[s]++; open[s] = false; voided[s] = false }

proctype Stream(byte s) {
  do
  :: d_step { faults && stream[s] == Served -> NewLander(s, Lost); landed[s] = 0 }
  :: d_step { faults && stream[s] == Lost -> NewLander(s, Served); lost_in[s] = epoch[s];
#ifdef VOID_IN_MEMORY
       voided[s] = true
#endif
     }
  :: d_step { faults && stream[s] == Served -> NewLander(s, Served) }
  :: d_step { faults && stream[s] == Served && s == 1 -> NewLander(s, Silent) }
#ifndef NO_VOID
  :: d_step { stream[s] == Served && AnyLost && !voided[s] -> voided[s] = true; open[s] = false }
#endif
  :: d_step { open[s] && shipping && watermark < 2 ->
       Require(never_reopens, lost_in[s] <= since[s]);
       landed[s] = landed[s] | (1 << watermark); watermark++ }

  /* The owner's requests. It opens the grant only at a lander that has answered it before. */
  :: d_step { Asks(s) && !unsound && (Fails(s) || (stream[s] == Served && SaysVoid(s))) -> unsound = true }
  :: d_step { Asks(s) && !unsound && stream[s] == Served && !SaysVoid(s) && !open[s] -> open[s] = true }
  :: d_step { owner == Writing && unsound && open[s] -> open[s] = false }
  od
}

active proctype Log() {
  do
  :: d_step { faults && owner != Gone -> faults--; owner = Gone; unsound = false }
  :: d_step { faults -> faults--; owner = Opening; unsound = false }
  :: d_step { owner == Opening && AllServed -> owner = Reading }
  :: d_step { owner == Opening && AllServed -> owner = Writing }
  :: d_step { faults && owner == Writing && AllServed -> stored = (1 << End) - 1 }
  /* It revokes the grant, and makes the next. */
  :: d_step { owner == Writing && unsound && AllServed && !open[0] && !open[1] ->
       stored = (1 << End) - 1; unsound = false;
       landed[0] = 0; voided[0] = false; since[0] = epoch[0];
       landed[1] = 0; voided[1] = false; since[1] = epoch[1] }
  od
}

active proctype Source() {
  do
#ifndef MUTE_OWNER
  :: d_step { shipping && unsound -> shipping = false; watermark = 0 }
#endif
#ifndef MUTE_HEIR
  :: d_step { shipping && owner == Opening && AnyLost -> shipping = false; watermark = 0 }
#endif
  /* A probe, which needs every stream. */
  :: d_step { (!shipping || watermark > End) && owner == Writing && !unsound && AllServed &&
              !SaysVoid(0) && !SaysVoid(1) ->
       shipping = true; watermark = End; stored = (1 << End) - 1 }
  od
}

init {
  atomic { run Stream(0); run Stream(1) }
  faults = 0;
  timeout;
  d_step {
    Require(all_closed, !AnyLost || (!open[0] && !open[1]));
    Require(watermark_ends, !Tells || watermark <= End)
  }
}
