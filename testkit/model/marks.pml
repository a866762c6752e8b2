/* Marks that many logs commit in one transaction of etcd: the rules of joint_commits.cc and Claim::MovePointer.
 * docs/internals/testing.md says how to run it.
 *
 * One log has two owners in turn, and the first goes on as a zombie. An owner moves the log's pointer, for a mark or
 * a new directory, by sending a part to a gatherer. The gatherer commits it at any later time, any number of times,
 * beside another log's part whose conditions may fail. The owner may also commit it alone. Any reply may be lost.
 * A doubt may be recorded, and etcd's contents may be replaced by others whose revisions happen to be the same.
 *
 * The invariants:
 *   only_owner   A part takes effect only while its claim stands, and never wipes out a doubt.
 *   never_back   No part takes effect after a later one, so neither the mark nor the directory goes back.
 *   is_marked    An owner stops trying only once its pointer has been in etcd, or its claim has ended.
 *
 * Each of these weakenings must fail:
 *   NO_OWNER       a part does not expect the owner's record
 *   NO_POINTER     a part does not expect the old pointer
 *   ANY_CONTENTS   only the gatherer's own contents of etcd are expected
 *   FIRST_ONLY     a joint commit has the conditions of its first part only
 *   TRUST_REPLY    an owner takes any reply for success
 *   CLAIM_STAYS    recording a doubt does not end the claim
 */

#ifndef PARTS
#define PARTS 4
#endif

/* etcd. A pointer's value is the number of the move that wrote it. */
byte contents, owner_revision, pointer_revision, value;
bool doubt;

/* What is on the network. */
byte parts, moves, sender[PARTS], expected[PARTS], put[PARTS];

/* Each owner's memory. */
mtype = { Unborn, Idle, Moving, Fenced };
mtype doing[2] = Unborn;
byte joined[2], claim[2], seen[2], part[2];

byte rightful; /* the owner whose claim stands, or 2 */
bool only_owner, never_back, is_marked;

inline Require(property, holds) { property = (holds); assert(property); property = false }

#define Joined(o) (joined[o] == contents)
#ifdef NO_OWNER
#define OwnerIsSame(p) true
#else
#define OwnerIsSame(p) (claim[sender[p]] == owner_revision)
#endif
#ifdef NO_POINTER
#define PointerIsSame(p) (value != put[p])
#else
#define PointerIsSame(p) (expected[p] == pointer_revision)
#endif
#define Holds(p) (Joined(sender[p]) && OwnerIsSame(p) && PointerIsSame(p))
#if defined(FIRST_ONLY)
#define HoldsJointly(p) (value != put[p])
#elif defined(ANY_CONTENTS)
#define HoldsJointly(p) (OwnerIsSame(p) && PointerIsSame(p))
#else
#define HoldsJointly(p) Holds(p)
#endif
#ifdef TRUST_REPLY
#define Succeeded(o) true
#else
#define Succeeded(o) (value == put[part[o]])
#endif

inline Apply(p) {
  Require(only_owner, sender[p] == rightful && !doubt);
  Require(never_back, put[p] > value);
  value = put[p]; pointer_revision++
}

inline Send(o, move) {
  put[parts] = move; sender[parts] = o; expected[parts] = seen[o]; part[o] = parts; parts++
}

/* The owner gets the two records as they were in its transaction. */
inline Hear(o) {
  if
  :: claim[o] != owner_revision -> doing[o] = Fenced
  :: claim[o] == owner_revision && Succeeded(o) -> Require(is_marked, value == put[part[o]]); doing[o] = Idle
  :: else
  fi;
  seen[o] = pointer_revision
}

proctype Gatherer(byte p) {
  do :: d_step { p < parts && HoldsJointly(p) -> Apply(p) } od
}

proctype Owner(byte o) {
  do
  :: d_step { doing[o] == Idle && parts < PARTS -> moves++; Send(o, moves); doing[o] = Moving }
  :: d_step { doing[o] == Moving && Holds(part[o]) -> Apply(part[o]) }
  /* The part may have been left unapplied for another's sake. */
  :: d_step { doing[o] == Moving && Joined(o) -> Hear(o) }
  :: d_step { doing[o] == Moving && seen[o] != expected[part[o]] && parts < PARTS -> Send(o, put[part[o]]) }
  od
}

active proctype Faults() {
  do
  :: d_step { doing[1] == Unborn && !doubt ->
       owner_revision++; rightful = 1;
       doing[1] = Idle; joined[1] = contents; claim[1] = owner_revision; seen[1] = pointer_revision }
  :: d_step { !doubt -> doubt = true; pointer_revision++;
#ifndef CLAIM_STAYS
       owner_revision++
#endif
     }
  :: d_step { contents == 0 -> contents = 1; rightful = 2; owner_revision = 0; pointer_revision = 0 }
  od
}

init {
  byte p;
  atomic {
    doing[0] = Idle;
    run Owner(0); run Owner(1);
    for (p : 0 .. PARTS - 1) { run Gatherer(p) }
  }
}
