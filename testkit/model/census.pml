/* The census: the rules of census_tree.cc, and of PooledMemories in etcd_memory.cc. docs/internals/testing.md says how to run it.
 *
 * Two heirs, each of its own log, ask at any time. Their questions go up through a parent to the
 * root, and down through a relay to a witness. The witness comes by a later directory of the second log
 * at any time, and remembers a record that etcd forgets if it is restored, which may also happen at
 * any time. Each node has several calls under way. The parent and the relay may die, restart or
 * pause for ever at any step, which a caller sees as a call that it gives up; their replies may
 * still come later.
 *
 * fresh:     an heir that hears the witness learns of each directory that it had when the heir asked
 * caught:    and finds a restore that came before its own look at etcd
 * reached:   the witness is heard, whatever befalls the nodes between
 *
 * Each of these weakenings must fail:
 *   JOIN_UNDER_WAY    an heir takes the outcome of a round that began before it asked
 *   KEEP_ANSWERS      the relay answers from its last round
 *   ANY_REPLY         the root takes a late reply to an earlier round for this one's
 *   FIRST_QUESTION    a batch carries only one of its askers' questions
 *   SILENCE_IS_EMPTY  the nodes behind a failed relay count as heard, with nothing to show
 *   NO_BYPASS         they count as silent, and are not asked again
 *   NO_PROXY          the root leaves out the records that etcd holds, and adds none in their place
 *
 * Assumed: an etcd that has held a record has held all that it held before.
 */

/* A tally is bits: a directory of each log, and these. */
#define HEARD  4
#define RECORD 8 /* the witness's, or its proxy */
#define LOGS   3

byte directories; /* on the witness */
bool restored;
byte kept; /* by the relay */

/* Sets of heirs, which are also their questions. A node's batch is numbered by its askers. */
byte waiting_at_parent;
byte gave_up; /* on the parent */
byte tally_for[4]; /* the root's reply to the batch of these heirs */
byte replied;      /* bit b: that of batch b is there */
byte batches_at_root;
byte result[2];
byte done;
byte relay_reply[4];
byte relay_replied;

#define Bit(n)    (1 << (n))
#define Answer(q) (HEARD | RECORD | (directories & (q)))
#define HeirsOf(batches) \
  (((batches) & Bit(1) -> 1 : 0) | ((batches) & Bit(2) -> 2 : 0) | ((batches) & Bit(3) -> 3 : 0))

active proctype Faults() {
  do
  :: directories = directories | 2
  :: restored = true
  od
}

proctype Relay(byte round; byte questions) {
  byte answer;
#ifdef KEEP_ANSWERS
  atomic { answer = (kept -> kept : Answer(LOGS)); kept = answer };
#else
  answer = Answer(questions);
#endif
  atomic { relay_reply[round] = answer; relay_replied = relay_replied | Bit(round) }
}

/* Serves a set of the parent's batches. */
proctype Round(byte batches) {
  byte round = HeirsOf(batches);
  byte questions = round;
  byte tally, b;
#ifdef FIRST_QUESTION
  questions = (round == 3 -> 1 : round);
#endif
  run Relay(round, questions);
  if
  :: atomic { relay_replied & Bit(round) -> tally = relay_reply[round] }
#ifdef ANY_REPLY
  :: atomic { round != 3 && (relay_replied & Bit(3 - round)) -> tally = relay_reply[3 - round] }
#endif
#if defined(SILENCE_IS_EMPTY)
  :: tally = HEARD | RECORD
#elif defined(NO_BYPASS)
  :: tally = 0
#else
  :: tally = Answer(questions)
#endif
  fi;
#ifdef NO_PROXY
  tally = (restored -> tally : tally & ~RECORD);
#endif
  atomic {
#ifdef JOIN_UNDER_WAY
    batches = batches | batches_at_root;
    batches_at_root = 0;
#endif
    for (b : 1 .. 3) {
      if
      :: batches & Bit(b) -> tally_for[b] = tally; replied = replied | Bit(b)
      :: else
      fi
    }
  }
}

active proctype Root() {
  do
  :: atomic { batches_at_root -> run Round(batches_at_root); batches_at_root = 0 }
  od
}

proctype ParentsBatch(byte heirs) {
  byte h;
  batches_at_root = batches_at_root | Bit(heirs);
  atomic {
    replied & Bit(heirs) ->
    for (h : 0 .. 1) {
      if
      :: heirs & Bit(h) & ~gave_up -> result[h] = tally_for[heirs]; done = done | Bit(h)
      :: else
      fi
    }
  }
}

active proctype Parent() {
  do
  :: atomic { waiting_at_parent -> run ParentsBatch(waiting_at_parent); waiting_at_parent = 0 }
  od
}

active [2] proctype Heir() {
  byte me = _pid - 3;
  byte had, tally;
  bool fresh, caught, reached;
  atomic { had = directories & Bit(me); waiting_at_parent = waiting_at_parent | Bit(me) };
  if
  :: atomic { done & Bit(me) -> tally = result[me] }
  /* It gives its parent up, and is the root of a round of its own. */
  :: gave_up = gave_up | Bit(me); tally = Answer(Bit(me))
  fi;
  atomic {
    fresh = !(tally & HEARD) || (tally & had) == had;
    assert(fresh);
    caught = !(tally & HEARD) || !restored || (tally & RECORD) != 0;
    assert(caught);
    reached = (tally & HEARD) != 0;
    assert(reached)
  }
}
