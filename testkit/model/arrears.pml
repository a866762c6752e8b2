/* What a standby shows after its disks forgot: the rules of recollection.cc. docs/internals/testing.md says how to run it.
 *
 * A source writes and ships. Its owner stores the watermark at any time, or crashes. The standby restarts with any part
 * of its log, and asks the source, whose log may be opening too. While the source lives, no read lacks a confirmed entry.
 *
 * Each of these weakenings must fail:
 *   NO_ARREARS   a source that knows no watermark vouches for the standby
 *   MUTE_HEIR    a source does not answer until its log is open, and the standby gives up
 *   UNSTORED     the standby's next owner does not know what is owed
 *   NO_DOUBT     an open log goes on when a landing stream could not be sure of its end
 *
 * Not modelled: the program also ends the wait after a minute with no entry, which allows a short read.
 */

#define MOST 3

byte written, held, confirmed, stored, watermark, inherited, owed;
bool has_watermark, source_opens, standby_opens, is_lost, has_restarted;
bool shows_all_confirmed;

active proctype sites() {
end:
  do
  :: atomic { !source_opens && written < MOST -> written++ }
  :: atomic { !source_opens && !standby_opens && held < written -> held++ }
  :: atomic {
       !source_opens && !standby_opens ->
       watermark = held; has_watermark = true; confirmed = (held > confirmed -> held : confirmed)
     }
  :: atomic { has_watermark -> stored = watermark }
  :: atomic { source_opens = true; has_watermark = false; inherited = written }
  :: atomic { source_opens -> source_opens = false }
  :: atomic { !has_restarted -> has_restarted = true; standby_opens = true }
  /* A landing stream forgets a batch that the open log has not collected. */
  :: atomic {
       !standby_opens && held > 0 -> held--;
#ifndef NO_DOUBT
       standby_opens = true
#endif
     }
#ifdef UNSTORED
  :: atomic { owed = 0 }
#endif
  :: atomic { standby_opens && held > 0 -> held-- }
  :: atomic {
       standby_opens && !is_lost ->
       if
#ifdef MUTE_HEIR
       :: source_opens
#endif
       :: true ->
          is_lost = held < (has_watermark -> watermark : stored);
#ifndef NO_ARREARS
          owed = (has_watermark || inherited < owed -> owed : inherited)
#endif
       fi;
       standby_opens = is_lost
     }
  :: atomic {
       !standby_opens && held >= owed ->
       shows_all_confirmed = held >= confirmed;
       assert(shows_all_confirmed)
     }
  od
}
