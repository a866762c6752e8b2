/* When an heir may adopt a tail that it applied ahead: the rules of src/log/commit/warm_tails.cc.
 *
 * Owners write, flush, and send committed entries to one node. Messages come late, twice or never. A takeover may find
 * that the log's end is lost, and then writes other entries there in a new term. An owner may also go back, which ends
 * its epoch, and be sent the same positions and terms again through a filter. The node may claim the log at any time.
 * What it adopts must be just what a replay from its tables would apply.
 *
 * Each of these weakenings must fail:
 *   ANY_TABLES   it adopts a tail that begins elsewhere than where its tables end
 *   ANY_TERM     it does not look at the term of the tail's last entry
 *   ANY_OWNER    it adopts a tail from before the last owner
 *   MIX_OWNERS   it adds one owner's entries to another's tail
 *   ALLOW_GAPS   it adds entries that do not follow those that it has
 */

#define LAST 3
#define EPOCHS 3

byte term[LAST + 1], value[LAST + 1];  /* The log, from 1 on. */
byte last, flushed, epoch = 1;

byte m_epoch, m_flushed, m_at, m_term, m_value;  /* One entry that was sent, or none if m_at is 0. */
byte t_epoch, t_flushed, t_last, t_term;         /* The tail, or none if t_epoch is 0. */
byte t_value[LAST + 1];
bool as_replayed;

#ifdef ANY_TABLES
#define SAME_TABLES true
#else
#define SAME_TABLES (t_flushed == flushed)
#endif
#ifdef ANY_TERM
#define SAME_TERM true
#else
#define SAME_TERM (term[t_last] == t_term)
#endif
#ifdef ANY_OWNER
#define NEXT_OWNER true
#else
#define NEXT_OWNER (epoch == t_epoch + 1)
#endif
#ifdef MIX_OWNERS
#define SAME_OWNER (t_epoch != 0)
#else
#define SAME_OWNER (m_epoch == t_epoch)
#endif
#ifdef ALLOW_GAPS
#define FOLLOWS (m_at > t_last)
#else
#define FOLLOWS (m_at == t_last + 1)
#endif

inline write() { last++; term[last] = epoch; value[last] = epoch }

inline take_over() {
  epoch++;
  do
  :: last > flushed -> term[last] = 0; value[last] = 0; last--  /* A loss that an operator accepted. */
  :: break
  od
}

active proctype log() {
  byte p;
  do
  :: atomic { last < LAST -> write() }
  :: atomic { flushed < last -> flushed++ }
  :: atomic {
       flushed < last -> select (p : flushed + 1 .. last);
       m_epoch = epoch; m_flushed = flushed; m_at = p; m_term = term[p]; m_value = value[p]; p = 0
     }
  :: atomic {  /* The message arrives. */
       m_at != 0 && (m_epoch > t_epoch || (m_epoch == t_epoch && m_flushed >= t_flushed)) ->
       if
       :: SAME_OWNER && m_flushed == t_flushed
       :: else -> t_flushed = m_flushed; t_last = m_flushed; t_term = 0; for (p : 1 .. LAST) { t_value[p] = 0 }
       fi;
       t_epoch = m_epoch; p = 0;
       if :: FOLLOWS -> t_last = m_at; t_term = m_term; t_value[m_at] = m_value :: else fi
     }
  :: atomic { epoch < EPOCHS -> take_over() }
  :: atomic {  /* It is emptied, and its next owner is filled through a filter. */
       epoch < EPOCHS && last > 0 -> epoch++; for (p : 1 .. last) { value[p] = EPOCHS + epoch } p = 0
     }
  :: atomic {  /* The node claims it, and may write before its tables have opened. */
       take_over();
       do :: last < LAST -> write() :: break od;
       as_replayed = true;
       if
       :: t_epoch != 0 && NEXT_OWNER && SAME_TABLES && t_flushed < t_last && t_last <= last && SAME_TERM ->
          for (p : 1 .. t_last) {
            if :: t_value[p] != (p > flushed -> value[p] : 0) -> as_replayed = false :: else fi
          }
       :: else
       fi;
       assert(as_replayed);
       break
     }
  od
}
