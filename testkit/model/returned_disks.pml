/* Disks that were put back, and whose true contents return: the rules of returned_disks.cc, and of MayBeOfReturnedDisk.
 * docs/internals/testing.md says how to run it.
 *
 * Later blocks keep one log in doubt. Its last entry is only in its landing stream, and only on the true disks. The
 * stream may run on before or after those return, and another log may then write to it. The return may break what the
 * stream wrote meanwhile. Repair and `recover --force` run at any step. No operator accepts a loss.
 *
 * The invariants:
 *   has_its_entry   The log opens only from a stream that has that entry.
 *   keeps_writes    The stream never goes back from a history that the other log has written to.
 *
 * Each of these weakenings must fail:
 *   REPAIR_DELETES   repair deletes the returned directory while the log is in doubt
 *   NO_DOUBT         the log's doubt ends though the stream stays with its later history
 *   ALWAYS_BACK      the stream goes back though another log has run on
 */

mtype = { Blocks, Stream, None };
mtype doubt = Blocks;

bool returned, relied_on;
bool ran_on, later_has_entry, later_is_broken;
bool earlier_is_left = true;
bool has_its_entry, keeps_writes;

#ifdef REPAIR_DELETES
#define MayDelete true
#else
#define MayDelete (doubt != Blocks)
#endif
#ifdef ALWAYS_BACK
#define GoesBack later_is_broken
#else
#define GoesBack (later_is_broken && !relied_on)
#endif
#ifdef NO_DOUBT
#define Otherwise None
#else
#define Otherwise Stream
#endif

active proctype Site() {
end:
  do
  :: d_step { !returned -> returned = true; earlier_is_left = true }
  :: d_step { !returned -> returned = true; earlier_is_left = true; later_is_broken = ran_on }
  :: d_step { !ran_on -> ran_on = true; later_has_entry = returned; earlier_is_left = false }
  :: d_step { ran_on && !later_is_broken -> relied_on = true }
  :: d_step { ran_on && !later_is_broken && MayDelete -> earlier_is_left = false }
  :: d_step { returned && doubt == Blocks -> /* `recover --force` */
       if
       :: !ran_on || !earlier_is_left -> doubt = None
       :: ran_on && earlier_is_left && GoesBack ->
          keeps_writes = !relied_on; assert(keeps_writes);
          ran_on = false; later_is_broken = false; doubt = None
       :: else -> doubt = Otherwise
       fi }
  :: d_step { doubt == None && ran_on && !later_is_broken -> has_its_entry = later_has_entry; assert(has_its_entry) }
  od
}
