/* Two branches of one log, one after the other, at the same ports and with the same records in etcd:
 * the rules of src/cluster/members/records/branch.h, src/log/owner/lending.cc, src/cli/operate/branches.cc
 * and src/node/branches/branch_drop.cc.
 *
 * The parent moves on, and deletes each table that it has replaced unless a pin has it. Commands are killed at
 * any step. The owner of a branch's log may hear nothing for any time, and answers clients while it can. Nodes
 * erase what etcd shows to have ended. etcd is lost or put back once, and `recover` rebuilds it from the logs.
 * A node may drop a branch for its room at any time, beside the commands.
 *
 * Each of these weakenings must fail:
 *   IGNORE_PINS     the parent deletes whatever it has replaced
 *   MISSING_ENDS    a branch that the settings lack has ended, even if they never gave its number
 *   PIN_UNBOUND     the parent pins before it has bound the number
 *   REUSE_IDS       the second branch takes the first one's log ids
 *   SERVE_UNBOUND   a log takes writes as soon as etcd says that its branch is open
 *   PARENTS_ONLY    `recover` reads no branch's directory
 *   SKIP_LOGS       `drop` does not wait for the branch's log to bind kClosing
 *   SKIP_PARENT     `drop` does not wait for a parent to bind it
 *   SHED_AT_ONCE    a node that needs the room ends an open branch in one step
 *
 * Assumed: only a log's last owner can commit or prove a read (takeover.pml), so one owner stands for all.
 * A pin is made whole or not at all (past.pml). No log binds, and no command runs, on an etcd that went back.
 */

#define NONE 0
#define PINNING 1
#define FILLING 2
#define OPEN 3
#define CLOSING 4

typedef Settings { byte version; byte next; byte stage[2] };
#define COPY(to, from) to.version = from.version; to.next = from.next; \
                       to.stage[0] = from.stage[0]; to.stage[1] = from.stage[1]
#ifdef MISSING_ENDS
#define ENDED(settings, n) (settings.stage[n] == NONE)
#else
#define ENDED(settings, n) (n < settings.next && settings.stage[n] == NONE)
#endif
#define SET(n, to) etcd.stage[n] = to; etcd.version++

Settings etcd, parent, bound[2];  /* The last two are in the directories of the parent and of each branch's log. */
bool etcd_is_old;

byte newest = 1;  /* The parent's state. Each has one table. */
bool deleted[4];
byte pin[2];      /* By number: the state that is pinned, or 0. */
byte fork[2];     /* The state that the branch's log began with, or 0 if it has no copies. */

/* What the operator and the clients were told. */
byte asked[2];
bool written[2], dropping[2], dropped[2];

/* These are named in the results. */
bool lent_tables_stay, right_moment, no_answer_after_drop, writes_stay;

active proctype parent_owner() {
  do
  :: atomic { !etcd_is_old && parent.version < etcd.version -> COPY(parent, etcd) }
  :: atomic { newest < 3 -> newest++ }
#ifdef IGNORE_PINS
#define NEEDED(table) (table >= newest)
#else
#define NEEDED(table) (table >= newest || pin[0] == table || pin[1] == table)
#endif
  :: atomic { !NEEDED(1) -> deleted[1] = true }
  :: atomic { !NEEDED(2) -> deleted[2] = true }
  :: atomic { ENDED(parent, 0) -> pin[0] = 0 }
  :: atomic { ENDED(parent, 1) -> pin[1] = 0 }
  od
}

proctype branch_log(byte n) {
  do
  :: atomic { !etcd_is_old && etcd.stage[n] >= FILLING && bound[n].version < etcd.version -> COPY(bound[n], etcd) }
  :: atomic { bound[n].stage[n] == FILLING && fork[n] == 0 && parent.stage[n] >= FILLING -> fork[n] = pin[n] }
  :: atomic {  /* A client writes, and reads a borrowed table. One that is deleted gives an error. */
#ifdef SERVE_UNBOUND
       fork[n] != 0 && (bound[n].stage[n] == OPEN || etcd.stage[n] == OPEN) ->
#else
       fork[n] != 0 && bound[n].stage[n] == OPEN ->
#endif
       no_answer_after_drop = !dropped[n];
       assert(no_answer_after_drop);
       right_moment = fork[n] == asked[n];
       assert(right_moment);
       lent_tables_stay = !deleted[fork[n]];
       assert(lent_tables_stay);
       written[n] = true
     }
  :: atomic {  /* The nodes erase its copies. */
       ENDED(etcd, n) ->
       writes_stay = !written[n] || dropping[n];
       assert(writes_stay);
       fork[n] = 0;
       bound[n].version = 0; bound[n].next = 0; bound[n].stage[0] = NONE; bound[n].stage[1] = NONE
     }
  od
}

#define IS_OPEN(n) (etcd.stage[n] == OPEN)
#define TAKE_IF_LATER(n) if :: parent.stage[n] >= FILLING && bound[n].version > etcd.version -> COPY(etcd, bound[n]) \
                            :: else fi

active proctype disaster() {
  atomic { etcd_is_old = true; etcd.next = 0; etcd.stage[0] = NONE; etcd.stage[1] = NONE };
  atomic {
    COPY(etcd, parent);
#ifndef PARENTS_ONLY
    TAKE_IF_LATER(0);
    TAKE_IF_LATER(1);
#endif
    etcd.stage[0] = (IS_OPEN(0) -> OPEN : NONE);
    etcd.stage[1] = (IS_OPEN(1) -> OPEN : NONE);
    /* All earlier owners are fenced, and a branch that has ended gets no other. */
    bound[0].stage[0] = (IS_OPEN(0) -> bound[0].stage[0] : NONE);
    bound[1].stage[1] = (IS_OPEN(1) -> bound[1].stage[1] : NONE);
    etcd.version++;
    etcd_is_old = false;
    no_answer_after_drop = !(dropped[0] && IS_OPEN(0)) && !(dropped[1] && IS_OPEN(1));
    assert(no_answer_after_drop)
  }
}

/* A command goes on once `condition` holds, or is killed, or gives up. */
#define STEP(condition, action) if :: atomic { !etcd_is_old && (condition) -> action } :: goto again fi

inline shed(n) {
  if
  :: etcd.stage[n] == PINNING || etcd.stage[n] == FILLING -> SET(n, NONE)
#ifdef SHED_AT_ONCE
  :: etcd.stage[n] == OPEN -> SET(n, NONE); dropping[n] = true; dropped[n] = true
#else
  :: etcd.stage[n] == OPEN -> SET(n, CLOSING); dropping[n] = true
#endif
  :: etcd.stage[n] == CLOSING && bound[n].stage[n] == CLOSING && parent.stage[n] == CLOSING ->
     SET(n, NONE); dropped[n] = true
  :: else
  fi
}

active proctype shedder() {
  do
  :: atomic { !etcd_is_old -> shed(0) }
  :: atomic { !etcd_is_old -> shed(1) }
  od
}

active proctype operator() {
  byte n;
  atomic { run branch_log(0); run branch_log(1) };
again:
  if
  :: atomic {  /* branch create */
       !etcd_is_old && etcd.stage[0] == NONE && etcd.stage[1] == NONE && etcd.next < 2 ->
#ifdef REUSE_IDS
       n = 0; written[0] = false; dropping[0] = false; dropped[0] = false;
#else
       n = etcd.next;
#endif
       etcd.next++; SET(n, PINNING); asked[n] = newest
     };
#ifdef PIN_UNBOUND
#define KNOWN(n) true
#else
#define KNOWN(n) (parent.stage[n] != NONE)
#endif
     STEP(KNOWN(n) && !deleted[asked[n]], pin[n] = (pin[n] == 0 -> asked[n] : pin[n]));
     STEP(etcd.stage[n] == PINNING, SET(n, FILLING));
     STEP(fork[n] != 0, skip);
     STEP(etcd.stage[n] == FILLING, SET(n, OPEN))
  :: atomic {  /* branch drop, or a `create` that replaces an unfinished one */
       !etcd_is_old && etcd.stage[0] + etcd.stage[1] != NONE ->
       n = (etcd.stage[0] != NONE -> 0 : 1);
       if
       :: etcd.stage[n] < OPEN -> SET(n, NONE); goto again
       :: etcd.stage[n] == OPEN -> SET(n, CLOSING); dropping[n] = true
       :: else
       fi
     };
#ifndef SKIP_LOGS
     STEP(bound[n].stage[n] == CLOSING, skip);
#endif
#ifndef SKIP_PARENT
     STEP(parent.stage[n] == CLOSING, skip);
#endif
     STEP(etcd.stage[n] == CLOSING, SET(n, NONE); dropped[n] = true)
  fi;
  goto again
}
