/* What a standby shows after its disks forgot: the rules of log/owner/arrears.h. docs/internals/testing.md says how to run it.
 *
 * A source writes, probes and ships. Its owner may crash, and the link may be cut. The standby restarts with any part of
 * its log, a landing stream forgets a batch, or the log moves. The standby may be below full width, and then stores nothing.
 *
 *   shows_all_confirmed   no read lacks a confirmed entry, unless the source was silent when it was last asked
 *   is_read_without_it    a standby that has found its source silent is read
 *   told_needs_force      a standby that was told that it lacks confirmed entries, and has not got them, is promoted only by force
 *   others_need_none      no other needs force on that account
 *
 * Each of these weakenings must fail:
 *   NO_ARREARS      a source that knows no watermark vouches for the standby
 *   FORGETS         a source names no more than the standby's last answer to a probe
 *   UNSTORED        the standby's next owner does not know that anything is owed
 *   NO_DOUBT        an open log goes on when a landing stream could not be sure of its end
 *   TIMER           the wait ends after a time with no entry, as in 0.4.1
 *   NARROW          below full width nothing is put off, as in 0.4.1
 *   SILENCE_ENDS    silence ends the wait for good, as in 0.4.1
 *   NO_EXCUSE       silence does not suspend it
 *   TOLD_IN_MEMORY  only the owner that was told knows of it
 *   TOLD_IN_LOG     the word is kept in the log, which stores nothing below full width
 *   ALL_POSSIBLE    what it only may have confirmed needs force too
 *
 * Hearing the word and storing it in etcd (mirror/loss/known_lack.h) are one step here.
 */

#define MOST 3
#define UNKNOWN 255
#define Max(a, b) ((a) > (b) -> (a) : (b))

byte written, held, confirmed;
byte inherited, highest;  /* Of the source's owner. */
byte owed;                /* Of the standby's owner. */
bool is_named, is_excused, must_ask;  /* The last is in the directory, or follows from the holders' restart. */
bool is_cut, is_narrow, was_silent;
byte watermark;           /* What the source is sure of. */
byte told, stored;        /* The most of that which the standby heard while it lacked it, and its record. */
bool shows_all_confirmed, is_read_without_it, told_needs_force, others_need_none;

#ifdef NO_EXCUSE
#define Excused false
#else
#define Excused is_excused
#endif
#ifdef NARROW
#define PutsOff (held < owed && !Excused && !is_narrow)
#else
#define PutsOff (held < owed && !Excused)
#endif

inline Doubt() { owed = UNKNOWN; is_named = false; is_excused = false; must_ask = true; was_silent = false }

active proctype sites() {
end:
  do
  :: atomic { written < MOST -> written++ }
  :: atomic { is_cut = !is_cut }
  :: atomic { is_narrow = !is_narrow }
  :: atomic { inherited = written; highest = 0 }  /* The source's log moves. */
  :: atomic {
       !is_cut && !is_narrow && held < written -> held++;
       if
       :: owed != UNKNOWN -> is_excused = false
       :: else
       fi
     }
  /* A probe, or a receipt. */
  :: atomic {
       !is_cut && !is_narrow ->
       owed = (!is_named && written < owed -> written : owed);
       confirmed = Max(confirmed, held);
       watermark = held;
#ifdef FORGETS
       highest = held; inherited = 0
#else
       highest = Max(highest, held)
#endif
     }
  /* The standby's holders restart. */
  :: atomic { held = (held > 0 -> held - 1 : 0); Doubt() }
  :: atomic { Doubt() }
  /* A landing stream forgets a batch that the open log has not collected. */
  :: atomic {
       held > 0 -> held--;
#ifndef NO_DOUBT
       Doubt()
#endif
     }
  /* The standby's log moves. */
  :: atomic {
#ifdef TOLD_IN_MEMORY
       stored = 0;
#endif
#ifdef UNSTORED
       must_ask = false;
#endif
       if
       :: must_ask -> Doubt()
       :: else -> owed = 0
       fi
     }
  /* The standby asks its source. */
  :: atomic {
       held < owed && !is_cut ->
#ifdef NO_ARREARS
       owed = (!is_named && highest < owed -> highest : owed);
#else
       owed = (!is_named && Max(highest, inherited) < owed -> Max(highest, inherited) : owed);
#endif
       told = (held < watermark -> Max(told, watermark) : told);
#if defined(TOLD_IN_LOG)
       stored = (is_narrow -> stored : told);
#elif defined(ALL_POSSIBLE)
       stored = Max(told, owed);
#else
       stored = told;
#endif
       is_named = true; is_excused = false; was_silent = false
     }
  :: atomic {
       held < owed && is_cut -> is_excused = true; was_silent = true;
#ifdef SILENCE_ENDS
       owed = 0;
#endif
       is_read_without_it = !PutsOff;
       assert(is_read_without_it)
     }
  /* `promote` looks. */
  :: atomic { told_needs_force = held >= told || held < stored; assert(told_needs_force) }
  :: atomic { others_need_none = held < told || held >= stored; assert(others_need_none) }
  /* The source would answer now. */
  :: atomic { held >= owed && !is_cut -> was_silent = false }
#ifdef TIMER
  :: atomic { owed = 0 }
#endif
  :: atomic { held >= owed && !is_narrow -> must_ask = false }
  :: atomic {
       !PutsOff ->
       shows_all_confirmed = held >= confirmed || was_silent;
       assert(shows_all_confirmed)
     }
  od
}
