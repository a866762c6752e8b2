/* Counting machines: the rules of domains.h, as census.cc and recover.cc use them. docs/internals/testing.md says how to run it.
 *
 * Five nodes join, each naming one of two machines or none. A stripe of K+M blocks is placed on any
 * of them, and its blocks are moved by proposals that may be carried out much later. Nodes restart
 * with edited files. At any time, any set of nodes is silent, and is counted by its present records.
 *
 * seen:     an heir that counts fewer than K+M silent machines hears a holder of the stripe
 * enough:   if `recover` counts at most M, the nodes that answer have K blocks
 *
 * Each of these weakenings must fail:
 *   SHARE_IF_SHORT    a stripe takes a machine twice when no other is up
 *   TRUST_PROPOSAL    a move is checked only when it is proposed
 *   RENAME            a node may join again with another machine
 *   UNNAMED_ARE_ONE   the nodes that name no machine count as one
 *
 * Left out: failure domains, and extra holders, which takeover.pml has.
 */

#define K     2
#define M     1
#define NODES 5
#define Bit(n) (1 << (n))

byte machine[NODES]; /* 0 names none */
byte stripe;         /* its holders */

/* Sets `fits` to whether `node` may hold a block beside `others`. */
inline Fits(node, others) {
  fits = !((others) & Bit(node));
  for (i : 0 .. NODES - 1) {
    fits = fits && !(((others) & Bit(i)) && machine[i] != 0 && machine[i] == machine[node])
  }
}

inline Judge(silent) {
  for (i : 0 .. NODES - 1) {
    if
    :: silent & Bit(i) ->
#ifdef UNNAMED_ARE_ONE
      counted = counted + (named & Bit(machine[i]) -> 0 : 1);
#else
      counted = counted + (machine[i] != 0 && (named & Bit(machine[i])) -> 0 : 1);
#endif
      named = named | Bit(machine[i]);
      blocks = blocks + (stripe & Bit(i) -> 1 : 0)
    :: else
    fi
  }
  seen = counted >= K + M || blocks < K + M;
  enough = counted > M || blocks <= M;
  assert(enough);
  assert(seen)
}

active proctype Site() {
  byte i, node, placed, from, to, silent, counted, named, blocks;
  bool fits, proposed, seen, enough;
  for (node : 0 .. NODES - 1) {
    if :: machine[node] = 0 :: machine[node] = 1 :: machine[node] = 2 fi
  }
  do
  :: placed == K + M -> break
  :: atomic {
      placed < K + M ->
      select (node : 0 .. NODES - 1);
      Fits(node, stripe);
#ifdef SHARE_IF_SHORT
      fits = !(stripe & Bit(node));
#endif
      if :: fits -> stripe = stripe | Bit(node); placed++ :: else fi;
      node = 0
    }
  od;
  do
  :: atomic { /* A rebuild, or a proposal to balance. */
      select (node : 0 .. NODES - 1);
      select (placed : 0 .. NODES - 1);
      Fits(node, stripe & ~Bit(placed));
      if
      :: fits && (stripe & Bit(placed)) -> stripe = stripe & ~Bit(placed) | Bit(node)
      :: fits && (stripe & Bit(placed)) -> from = placed; to = node; proposed = true
      :: else
      fi;
      node = 0; placed = 0
    }
  :: atomic {
      proposed && (stripe & Bit(from)) ->
      Fits(to, stripe & ~Bit(from));
#ifdef TRUST_PROPOSAL
      fits = !(stripe & Bit(to));
#endif
      if :: fits -> stripe = stripe & ~Bit(from) | Bit(to) :: else fi;
      proposed = false; from = 0; to = 0
    }
#ifdef RENAME
  :: machine[0] = 1
#endif
  :: atomic { proposed = false; from = 0; to = 0; break }
  od;
  atomic { select (silent : 0 .. Bit(NODES) - 1); Judge(silent) }
}
