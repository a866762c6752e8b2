/* Who must hold a write: the rules of cluster/members/records/awaited.h, keepers.cc and awaited_guard.cc. docs/internals/testing.md says how to run it.
 *
 * A primary ships one log to the standbys b and c, and confirms its last entry by a reply or by a wait with an era. At any step
 * an operator pauses or resumes a peer, asks for a filter on c that drops the key, or seeds c again; the log moves; the primary
 * hands over and leads again; and any message is delivered or not. Removing a peer, or feeding it only through the other, is
 * as a pause. At any step one standby is promoted without force, if its guard allows that, and the primary runs on unaware.
 *
 *   holds_confirmed      It has every confirmed write of a key that it keeps, unless the primary set it aside by a word
 *                        that neither it nor a site in its reach had heard.
 *   quick_promotion      The guard lets through a standby that nobody has set aside, however far it lags.
 *   ended_era            Nothing new is confirmed once a standby that may lead, and was never set aside, is promoted.
 *   ended_pauses         A reign awaits every peer that was not paused in that reign.
 *
 * Each of these weakenings must fail. The first four were the rules of 0.4.0.
 *   ASKED_FILTER    a new owner takes the filter in the settings for the copy's
 *   ANY_PEER        a wait with an era is content with one peer
 *   PAUSE_STAYS     a pause outlives its reign
 *   NO_GUARD        `promote` does not ask whether the site was awaited
 *   ASK_NOBODY      the guard goes by the site's own word
 *   NO_GOAL         a site that is awaited again counts as caught up
 *   ANY_GOAL        a goal from an earlier time of being awaited will do
 *   LATEST_GOAL     each new owner's goal replaces the one before
 *   STALE_EVIDENCE  the filter that a log has stored is never widened
 *   ONLY_KEEPERS    a peer that may lead is not awaited for keys that it drops
 *   NO_EXCEPTION    this one strengthens `holds_confirmed` instead, and shows the case that no site can tell
 *
 * Assumed: a seed is exact and takes one step; the reign between a handover and the return confirms nothing.
 */

#ifndef WRITES
#define WRITES 2
#endif
#ifndef RULINGS
#define RULINGS 4
#endif
#define B 0
#define C 1

mtype = { unknown, wide, narrow };

/* The primary's words, by number. A peer is awaited in a word since an earlier one, since ALWAYS, or not at all. */
#define ALWAYS 0
#define ASIDE 255
typedef Word { byte since[2] };
Word words[RULINGS + 1];
byte ruling;
#define Since(peer) words[ruling].since[peer]

/* The log. `told` and `end_at_start` are its owner's memory, and `stored` is its directory. */
byte last, confirmed, end_at_start[2];
mtype asked = wide, told = wide, stored = unknown;

/* The standbys. */
byte held[2], heard[2], goal_since[2], goal_end[2];
mtype copy = wide;
bool c_may_lead;

/* For the properties only. */
#define NOBODY 2
byte promoted = NOBODY, known_at_promotion, set_aside_in[2];
bool paused_in_reign[2], is_current[2] = true;

#ifdef ASKED_FILTER
#define MayKeep ((told != unknown -> told : asked) == wide)
#else
#define MayKeep (asked == wide || (told != unknown -> told : stored) != narrow)
#endif
#ifdef ONLY_KEEPERS
#define MustHold(peer) (Since(peer) != ASIDE && (peer == B || MayKeep))
#else
#define MustHold(peer) (Since(peer) != ASIDE && (peer == B || MayKeep || c_may_lead))
#endif
#define Holds(peer) (held[peer] == last && (peer == B || told != unknown))
#define Vouches(peer) (MustHold(peer) && Holds(peer) && (peer == B || told == wide))
#define IsLate(peer) (MustHold(peer) && !Holds(peer))

inline Rule() {
  ruling++;
  Since(B) = words[ruling - 1].since[B];
  Since(C) = words[ruling - 1].since[C]
}

inline Resume(peer) {
  if
  :: Since(peer) == ASIDE -> Since(peer) = ruling; end_at_start[peer] = last
  :: else
  fi
}

/* A probe and its answer, which come before any entry. */
inline Probe(peer) {
  if
#ifdef LATEST_GOAL
  :: Since(peer) != ASIDE ->
#else
  :: Since(peer) != ASIDE && Since(peer) > goal_since[peer] ->
#endif
     goal_since[peer] = Since(peer); goal_end[peer] = end_at_start[peer]
  :: else
  fi;
  if
  :: peer == C ->
     told = copy;
#ifdef STALE_EVIDENCE
     stored = (stored == narrow -> narrow : copy)
#else
     stored = copy
#endif
  :: else
  fi
}

#if defined(NO_GUARD)
#define Allows(peer, word) true
#elif defined(NO_GOAL)
#define Allows(peer, word) (words[word].since[peer] != ASIDE)
#elif defined(ANY_GOAL)
#define Allows(peer, word) (held[peer] >= goal_end[peer] && words[word].since[peer] != ASIDE)
#else
#define Allows(peer, word) (held[peer] >= goal_end[peer] && \
                            (goal_since[peer] > word || words[word].since[peer] == goal_since[peer]))
#endif

inline Promote(peer) {
  known_at_promotion = heard[peer];
#ifndef ASK_NOBODY
  if
  :: heard[1 - peer] > heard[peer] -> known_at_promotion = heard[1 - peer]
  :: skip /* The other is out of reach. */
  fi;
#endif
  if
  :: Allows(peer, known_at_promotion) ->
     promoted = peer;
#ifdef ASK_NOBODY
     known_at_promotion = (heard[1 - peer] > heard[peer] -> heard[1 - peer] : heard[peer]);
#endif
     known_at_promotion = (goal_since[peer] > known_at_promotion -> goal_since[peer] : known_at_promotion)
  :: else ->
#if !defined(NO_GOAL) && !defined(ANY_GOAL)
     quick_promotion = !is_current[peer];
     assert(quick_promotion);
#endif
     known_at_promotion = 0
  fi
}

inline Steps(peer) {
  if
  :: ruling < RULINGS && Since(peer) != ASIDE ->
     Rule(); Since(peer) = ASIDE;
     set_aside_in[peer] = ruling; paused_in_reign[peer] = true; is_current[peer] = false
  :: ruling < RULINGS && Since(peer) == ASIDE -> Rule(); Resume(peer); paused_in_reign[peer] = false
  :: promoted != peer -> Probe(peer)
  :: promoted != peer && Since(peer) != ASIDE && held[peer] < last ->
     Probe(peer); held[peer]++;
     is_current[peer] = is_current[peer] || held[peer] == last
  :: promoted == NOBODY && held[peer] < held[B] -> held[peer]++ /* b relays. */
  :: promoted == NOBODY -> heard[peer] = ruling
  :: promoted == NOBODY && heard[1 - peer] > heard[peer] -> heard[peer] = heard[1 - peer]
  :: promoted == NOBODY -> Promote(peer)
  fi
}

active proctype Sites() {
  bool quick_promotion = true;
  if :: c_may_lead = true :: skip fi;
  do
  :: atomic { last < WRITES -> last++ }
  :: atomic { (Vouches(B) || Vouches(C)) && !IsLate(B) && !IsLate(C) -> confirmed = last }
#ifdef ANY_PEER
  :: atomic { Vouches(B) || Vouches(C) -> confirmed = last }
#endif
  :: atomic { Steps(B) }
  :: atomic { Steps(C) }
  :: atomic { asked = (asked == wide -> narrow : wide) }
  :: atomic { promoted != C && Since(C) != ASIDE && copy != asked -> copy = asked; held[C] = last; Probe(C) }
  :: atomic { told = unknown; end_at_start[B] = last; end_at_start[C] = last } /* The log moves. */
  :: atomic {
       ruling < RULINGS && promoted == NOBODY -> Rule();
       paused_in_reign[B] = false; paused_in_reign[C] = false;
#ifndef PAUSE_STAYS
       Resume(B); Resume(C)
#endif
     }
  od
}

#ifdef NO_EXCEPTION
#define CouldKnow true
#else
#define CouldKnow (known_at_promotion >= set_aside_in[promoted])
#endif

active proctype Judge() {
  bool holds_confirmed, ended_era, ended_pauses;
  atomic {
    holds_confirmed = promoted == NOBODY || !CouldKnow || (promoted == C && copy == narrow) || held[promoted] >= confirmed;
    assert(holds_confirmed);
#ifndef ANY_PEER
    ended_era = promoted == NOBODY || set_aside_in[promoted] > 0 || (promoted == C && !c_may_lead) || held[promoted] >= confirmed;
    assert(ended_era);
#endif
    ended_pauses = (Since(B) != ASIDE || paused_in_reign[B]) && (Since(C) != ASIDE || paused_in_reign[C]);
    assert(ended_pauses)
  }
}
