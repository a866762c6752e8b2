/* A site's level rises from 2 to 4 while its nodes start with any of three releases: the rules of src/core/base/level.h,
 * as src/node/joining/membership.cc, src/cli/operate/upgrade.cc and src/mirror/source/batch_sender.cc keep them.
 *
 * Node 0 is a member at first, and node 1 has a new name. Each stops, starts, pauses or is evicted at any step.
 * One log changes hands, binds the settings, and ships to a peer that is finalized at any time. The command is
 * paused or killed at any step. Once, etcd goes back to its first contents, and later `recover` rebuilds it.
 *
 * A node that joins below its floor raises the level, and is taken to miss every earlier release that runs.
 *
 * Each of these weakenings must fail:
 *   JOIN_BELOW      a node joins a site that is below its floor, and leaves it there
 *   OPEN_BELOW      a log keeps the level that it had until it binds later settings
 *   STAY_BELOW      a running node goes on when it learns of a level below its floor
 *   JOIN_UNGUARDED  a node registers without expecting the settings that it checked
 *   MEMBERS_ONLY    the command expects the records of the members that it read, and not the key of all joins
 *   JOIN_KEY_LAST   it reads that key after the members
 *   SKIP_DOWN       it leaves out the members that are not running
 *   STAY_UP         a running node goes on when it learns of a level above its ceiling
 *   OPEN_ANY        an heir opens a log whose level is above etcd's
 *   BIND_LOWER      a log binds settings with a lower level
 *   RECOVER_ETCD    `recover` takes the level from etcd alone
 *   WRITE_BY_VIEW   a log writes what its owner's view allows, before it has bound that
 *   SHIP_ON         a source compares the levels only when it begins to ship
 *
 * Assumed: only a log's last owner commits (takeover.pml). No command runs, and no transaction that was
 * begun before commits, on an etcd that went back. Nothing else is taken to notice that it did.
 */

#ifndef JOIN_UNGUARDED
#define JOIN_UNGUARDED 0
#endif
#ifndef OPEN_ANY
#define OPEN_ANY 0
#endif
#ifndef BIND_LOWER
#define BIND_LOWER 0
#endif
#ifndef SHIP_ON
#define SHIP_ON 0
#endif

#define FLOOR(n) (ceiling[n] - 1)
#define FIRST 2
#define NEWEST 4
#define NOBODY 2
#define DOWN 0
#define CHECKED 1
#define JOINED 2

/* etcd. A revision is modelled by whether it has changed since each reader saw it. */
byte level = FIRST;
byte recorded[2];  /* Each member's ceiling, or 0 if it is evicted or unknown. */
bool is_restored, was_restored;

byte stage[2], ceiling[2], seen[2];  /* Of each node. The last is the level in its view. */
bool settings_changed[2];

byte owner = NOBODY, bound = FIRST, written = FIRST;  /* The log, and the highest level of its entries. */
byte peer = FIRST, probed;                            /* The peer's level, and what a source that is shipping heard of it. */

bool read_key, read_members, members_allow, key_changed, member_changed, was_member[2];  /* The command. */

#define CHECK(name, holds) name = (holds); assert(name); name = false
bool members_know_level, opened_by_who_can_read, peer_can_read, recover_keeps_level, open_at_floor;

inline stop(n) {
  stage[n] = DOWN; ceiling[n] = 0; seen[n] = 0; settings_changed[n] = false;
  if :: owner == n -> owner = NOBODY; probed = 0 :: else fi
}

inline learn(n) {
  seen[n] = level;
#ifndef STAY_UP
  if :: seen[n] > ceiling[n] -> stop(n); :: else fi
#endif
#if !defined(STAY_BELOW) && !defined(JOIN_BELOW)
  if :: seen[n] < FLOOR(n) -> stop(n); :: else fi
#endif
}

inline end_command() {
  read_key = false; read_members = false; members_allow = false;
  key_changed = false; member_changed = false; was_member[0] = false; was_member[1] = false
}

inline set_level(to) {
  level = to;
  settings_changed[0] = stage[0] == CHECKED;
  settings_changed[1] = stage[1] == CHECKED;
  end_command()
}

proctype node(byte n) {
  do
  :: atomic { stage[n] == DOWN ->
       if :: level <= 2 -> ceiling[n] = 2 :: level <= 3 -> ceiling[n] = 3 :: ceiling[n] = NEWEST fi;
       seen[n] = level; stage[n] = CHECKED }
  :: atomic { stage[n] == CHECKED && (JOIN_UNGUARDED || !settings_changed[n]) ->
       stage[n] = JOINED; recorded[n] = ceiling[n];
       key_changed = read_key; member_changed = member_changed || was_member[n];
#ifndef JOIN_BELOW
       if :: level < FLOOR(n) -> set_level(FLOOR(n)); seen[n] = level :: else fi;
#endif
       CHECK(members_know_level, ceiling[n] >= level) }
  :: atomic { stage[n] != DOWN -> stop(n) }
  :: atomic { recorded[n] != 0 -> recorded[n] = 0 }
  :: atomic { stage[n] == JOINED -> learn(n) }
  :: atomic { stage[n] == JOINED && owner != n && (OPEN_ANY || bound <= seen[n]) ->
       owner = n; probed = 0;
#ifndef OPEN_BELOW
       if :: bound < NEWEST - 1 && seen[n] >= NEWEST - 1 -> bound = NEWEST - 1 :: else fi;
#endif
       CHECK(open_at_floor, bound >= FLOOR(n));
       CHECK(opened_by_who_can_read, written <= ceiling[n]) }
  :: atomic { owner == n && (BIND_LOWER || seen[n] > bound) ->
       bound = seen[n] }
#ifdef WRITE_BY_VIEW
  :: atomic { owner == n && seen[n] > written -> written = seen[n] }
#else
  :: atomic { owner == n && bound > written -> written = bound }
#endif
  :: atomic { owner == n && peer >= bound -> probed = peer }
  :: atomic { owner == n && probed != 0 && (SHIP_ON || bound <= probed) ->
       CHECK(peer_can_read, written <= peer) }
  od
}

/* The command is of the release whose floor is the level. */
#define KNOWS_NEXT(n) (recorded[n] == 0 || recorded[n] > level)
#ifdef SKIP_DOWN
#define ALLOWS(n) (KNOWS_NEXT(n) || stage[n] != JOINED)
#else
#define ALLOWS(n) KNOWS_NEXT(n)
#endif

proctype operator() {
  do
#ifdef JOIN_KEY_LAST
  :: atomic { read_members && !read_key -> read_key = true }
  :: atomic { !is_restored && !read_members ->
#else
  :: atomic { !is_restored && !read_key -> read_key = true }
  :: atomic { read_key && !read_members ->
#endif
       read_members = true; members_allow = level < NEWEST && ALLOWS(0) && ALLOWS(1);
       was_member[0] = recorded[0] != 0; was_member[1] = recorded[1] != 0 }
#ifdef MEMBERS_ONLY
  :: atomic { read_key && members_allow && !member_changed ->
#else
  :: atomic { read_key && members_allow && !key_changed ->
#endif
       CHECK(members_know_level, KNOWS_NEXT(0) && KNOWS_NEXT(1));
       set_level(level + 1) }
  :: atomic { end_command() }
  :: atomic { peer < NEWEST -> peer++ }
  :: atomic { !was_restored ->
       was_restored = true; is_restored = true; recorded[0] = FIRST; recorded[1] = 0; set_level(FIRST) }
  :: atomic { is_restored ->
       is_restored = false; owner = NOBODY; probed = 0;
#ifndef RECOVER_ETCD
       if :: bound > level -> level = bound; :: else fi;
#endif
       set_level(level);
       CHECK(recover_keeps_level, level >= written) }
  od
}

init { atomic { recorded[0] = FIRST; run node(0); run node(1); run operator() } }
