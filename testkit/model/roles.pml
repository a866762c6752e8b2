/* Changes of role: the rules of role_transition.cc, role_change.cc and the three verbs. docs/internals/testing.md says how to run it.
 *
 * Two clusters have one log each. COMMANDS operators each run `promote`, `switchover` or `rejoin` on
 * either cluster, all at once, and each may be suspended for ever between any two steps. Meanwhile
 * primaries take up to WRITES writes, entries are shipped, and news travels, or the link is cut.
 * With FOUNDING, cluster 0 is new, and cluster 1 may hold the data of an earlier one of its name.
 * With ABANDON, the nodes of cluster 0 may take a switchover for abandoned, as in abandoned_pause.cc.
 * With RECEIVER, cluster 0 trusts cluster 1 only to receive, and `rejoin` has that renounce its reign.
 *
 * Each of these weakenings must fail:
 *   NO_SIGNATURE     a step commits although another command has signed since
 *   NO_RESERVE       a switchover does not sign the heir's record before it pauses
 *   NO_DRAIN         the heir is crowned before it has every entry
 *   FORGET_RESERVED  a promotion need not outrank the reign that was reserved for an heir
 *   EXPORT_EARLY     `rejoin` exports before it has frozen the cluster
 *   NO_VERSION       a log obeys an order to go back under any settings
 *   NO_CALL_OFF      (with ABANDON) the heir agrees to end a pause, but signs nothing
 *   ANY_PAUSE        (with ABANDON) the heir's word ends a pause that has been signed anew since
 *   SILENCE          (with FOUNDING) a founding cluster takes silence, or a peer with no open log, for consent
 *
 * Assumed: a log has bound a step before its command goes on, since each command waits for that. The
 * states Cutting and Rebuilt are left out. They differ from Deposed only in what an operator is told.
 */

#ifndef COMMANDS
#define COMMANDS 2
#endif
#ifndef WRITES
#define WRITES 2
#endif

mtype = { Standby, Primary, Founding, Pausing, Deposed, Promoting, GoingBack };

/* A reign is its era, doubled, plus the cluster that leads it. So no two are equal. */
#define NextReign(known, c) (((known) / 2 + 1) * 2 + (c))
#define Max(a, b)           ((a) > (b) -> (a) : (b))
#define Shown(c)            (role[c] == Standby -> 0 : (role[c] == Primary -> 1 : 2))
#ifdef RECEIVER
#define Heeded(c)           ((c) == 0)
#else
#define Heeded(c)           true
#endif
#define Within(a, b)        (((a) & ~(b)) == 0)

/* Each cluster's record in etcd, and its log. Sets of writes are bits. */
mtype role[2];
byte followed[2];
byte reserved[2];
byte signature[2];
byte log[2];

/* What only the judge knows. */
byte written;
byte exported;
byte given_away[2]; /* The latest reign that a switchover from this cluster has begun. */
bool promoted;
bool holds_earlier_data;

#define one_writer       (promoted || role[0] != Primary || role[1] != Primary)
#define nothing_lost     ((log[0] | log[1] | exported) == (1 << written) - 1)
#define leads_own_reign  ((role[0] != Primary || followed[0] % 2 == 0) && (role[1] != Primary || followed[1] % 2 == 1))
#define no_needless_fork (promoted || ((role[0] != Primary || Within(log[1], log[0])) && (role[1] != Primary || Within(log[0], log[1]))))
#define no_false_nil     (role[0] != Primary || !holds_earlier_data)

#define Require(name, holds) { bool name = holds; assert(name); name = false }

inline Judge() {
  Require(writes_in_one_place, one_writer);
  Require(writes_are_kept, nothing_lost);
  Require(primary_leads_its_reign, leads_own_reign);
  Require(only_promotion_forks, no_needless_fork);
  Require(earlier_data_is_heeded, no_false_nil)
}

inline Enter(c, state) {
  role[c] = state;
  if :: state == Standby || state == Primary -> reserved[c] = 0 :: else fi
}

active proctype World() {
  bit c;
end:
  do
  :: atomic { role[c] == Primary && written < WRITES -> log[c] = log[c] | (1 << written); written++; Judge() }
  :: atomic { /* Join, and ship. */
       Heeded(c) && role[1 - c] == Standby && role[c] != Founding && followed[c] >= followed[1 - c] && Within(log[1 - c], log[c]) ->
       followed[1 - c] = followed[c]; log[1 - c] = log[c] }
  :: atomic { /* Hear. */
       Heeded(1 - c) && role[c] != Founding && followed[1 - c] > followed[c] ->
       followed[c] = followed[1 - c];
       if :: role[c] == Primary || role[c] == Pausing -> role[c] = Deposed :: else fi
     }
#ifdef SILENCE
  :: atomic { role[0] == Founding -> role[0] = Primary; Judge() }
#endif
  :: atomic { role[0] == Founding -> role[0] = (holds_earlier_data -> Standby : Primary); Judge() }
  :: c = 1 - c
  od
}

#ifdef ABANDON
active proctype EndPause() {
  byte paused, reign;
  atomic { role[0] == Pausing -> paused = signature[0]; reign = reserved[0] }
  atomic {
    role[1] == Standby && followed[1] < reign;
#ifndef NO_CALL_OFF
    signature[1]++
#endif
  }
  atomic {
#ifdef ANY_PAUSE
    role[0] == Pausing ->
#else
    role[0] == Pausing && signature[0] == paused ->
#endif
    Enter(0, Primary); Judge() }
}
#endif

/* RoleChange. A cluster may have followed the reign `expected` by itself. */
#ifdef NO_SIGNATURE
#define Signed(c) true
#else
#define Signed(c) (signature[c] == seen_signature[c])
#endif
#define Same(c)   (Shown(c) == seen_shown[c] && followed[c] == seen_followed[c])
#define Unchanged(c) (Signed(c) && (Same(c) || (followed[c] != seen_followed[c] && followed[c] == expected[c])))

inline Look(c) { seen_signature[c] = signature[c]; seen_shown[c] = Shown(c); seen_followed[c] = followed[c] }
inline Sign(c) { signature[c]++; Look(c); Judge() }

/* A step that is refused never runs, which is as if its command had been suspended for ever. */
proctype Command() {
  byte seen_signature[2], seen_shown[2], seen_followed[2], expected[2];
  byte reign, kept;
  bit own, other;
  atomic { if :: own = 0 :: own = 1 fi; other = 1 - own }
  if
  :: /* promote */
     atomic { role[own] != Primary && role[own] != Founding && !holds_earlier_data -> Look(own) }
     atomic { Unchanged(own) -> if :: role[own] == Standby -> Enter(own, Promoting) :: else fi; Sign(own) }
     if
     :: atomic { Unchanged(own) && role[own] == Promoting -> Enter(own, Standby); Sign(own) }
     :: atomic {
          Unchanged(own) ->
#ifdef FORGET_RESERVED
          followed[own] = NextReign(followed[own], own);
#else
          followed[own] = NextReign(Max(followed[own], reserved[own]), own);
#endif
          Require(later_promotion_stands, followed[own] > given_away[own]);
          promoted = true; Enter(own, Primary); Sign(own) }
     fi

  :: /* switchover */
     atomic { Heeded(other) && (role[own] == Primary || role[own] == Pausing) -> Look(own) }
     atomic { Unchanged(own) -> Look(other); expected[other] = followed[own] }
     atomic {
       Unchanged(other) && role[other] == Standby && followed[other] <= seen_followed[own] ->
       reign = NextReign(seen_followed[own], other);
#ifndef NO_RESERVE
       Sign(other)
#endif
     }
     atomic { Unchanged(own) -> Enter(own, Pausing); reserved[own] = reign; Sign(own) }
     if
     :: skip;
#ifndef NO_DRAIN
        Within(log[own], log[other]);
#endif
        Unchanged(own);
        if
        :: atomic {
             Unchanged(other) -> followed[other] = reign; given_away[own] = reign; Enter(other, Primary);
             Sign(other); expected[own] = reign }
           atomic { Unchanged(own) -> followed[own] = Max(followed[own], reign); Enter(own, Standby); Sign(own) }
        :: !Unchanged(other) -> goto resume
        fi
     :: skip;
resume: atomic { Unchanged(own) && role[own] == Pausing -> Enter(own, Primary); Sign(own) }
     fi

  :: /* rejoin */
     atomic { role[other] == Primary && role[own] != Founding && (followed[own] <= followed[other] || !Heeded(own)) -> Look(own); reign = followed[other]; expected[own] = reign }
#ifdef EXPORT_EARLY
     atomic { kept = log[own] & log[other]; exported = exported | (log[own] & ~kept) }
#endif
     atomic { Unchanged(own) -> if :: role[own] != GoingBack -> Enter(own, Deposed) :: else fi; followed[own] = reign; Sign(own) }
#ifndef EXPORT_EARLY
     atomic { Unchanged(own) -> kept = log[own] & log[other]; exported = exported | (log[own] & ~kept) }
#endif
     atomic { Unchanged(own) -> Enter(own, GoingBack); Sign(own) }
     atomic {
#ifndef NO_VERSION
       signature[own] == seen_signature[own] ->
#endif
       log[own] = log[own] & kept; Judge() }
     atomic { Unchanged(own) -> Enter(own, Standby); Sign(own) }
  fi
}

init {
  byte started;
  atomic {
    role[0] = Primary; role[1] = Standby; followed[0] = 2; followed[1] = 2;
#ifdef FOUNDING
    role[0] = Founding;
    if :: holds_earlier_data = true :: skip fi;
#endif
    do :: started < COMMANDS -> run Command(); started++ :: else -> break od
  }
}
