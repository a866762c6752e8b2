/* What a standby shows after its disks forgot: the rules of log/owner/arrears.h. docs/internals/testing.md says how to run it.
 *
 * A source writes, probes and ships. Its owner may crash, and the link may be cut. The standby restarts with any part of
 * its log, a landing stream forgets a batch, or the log moves. The standby may be below full width, and then stores nothing.
 *
 *   shows_all_confirmed   no read lacks a confirmed entry, unless the source was silent when it was last asked
 *   is_read_without_it    a standby that has found its source silent is read, unless it was told what it lacks
 *   told_needs_force      a standby that was told that it lacks confirmed entries, and has not got them, is promoted only by force
 *   shows_all_told        nor is it read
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
 *   PROBE_UNTOLD    a source lowers its watermark on an answer that the standby gave without storing the word
 *   TOLD_EXCUSED    silence excuses a standby that was told
 *   ALL_POSSIBLE    what it only may have confirmed needs force too
 *
 * Hearing the word and storing it in etcd (mirror/loss/lack_keeper.h) are one step here.
 */

#if defined(TOLD_IN_MEMORY) || defined(TOLD_IN_LOG) || defined(PROBE_UNTOLD)
#define OF_PROMOTION  /* These break both promises, and must be seen to break that one. */
#endif

#define MOST 3
#define UNKNOWN 255
#define Max(a, b) ((a) > (b) -> (a) : (b))

byte written, held, confirmed;
byte inherited, highest;  /* Of the source's owner. */
byte owed;                /* Of the standby's owner. */
bool is_named, is_excused, must_ask;  /* The last is in the directory, or follows from the holders' restart. */
bool is_cut, is_narrow, was_silent;
byte watermark;           /* What the source is sure of. */
byte told, stored;        /* The most of that which met a standby that lacked it, in a question or a probe, and its record. */
bool shows_all_confirmed, is_read_without_it, told_needs_force, shows_all_told, others_need_none;

#ifdef NO_EXCUSE
#define Excused false
#else
#define Excused is_excused
#endif
#ifdef TOLD_EXCUSED
#define Lacks false
#else
#define Lacks (held < stored)
#endif
#ifdef NARROW
#define PutsOff (held < owed && !Excused && !is_narrow || Lacks)
#else
#define PutsOff (held < owed && !Excused || Lacks)
#endif

inline Tell() {
  told = (held < watermark -> Max(told, watermark) : told)
}
inline Store() {
  stored = (held < watermark -> Max(stored, watermark) : stored)
}

inline Doubt() { owed = UNKNOWN; is_named = false; is_excused = false; must_ask = true; was_silent = false }

active proctype sites() {
end:
  do
  :: atomic { written < MOST -> written++ }
  :: atomic { is_cut = !is_cut }
  :: atomic { is_narrow = !is_narrow }
  :: atomic { inherited = written; highest = 0 }  /* The source's log moves, */
  :: atomic { inherited = written; highest = 0; watermark = 0 }  /* perhaps without its watermark. */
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
       Tell();
#ifndef PROBE_UNTOLD
       Store();
#endif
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
       Tell();
#if defined(TOLD_IN_LOG)
       if
       :: !is_narrow -> Store()
       :: else
       fi;
#elif defined(ALL_POSSIBLE)
       stored = Max(told, owed);
#else
       Store();
#endif
       is_named = true; is_excused = false; was_silent = false
     }
  :: atomic {
       held < owed && is_cut -> is_excused = true; was_silent = true;
#ifdef SILENCE_ENDS
       owed = 0;
#endif
       is_read_without_it = !PutsOff || held < told;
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
#ifndef OF_PROMOTION
  :: atomic { !PutsOff -> shows_all_told = held >= told; assert(shows_all_told) }
#endif
  od
}
