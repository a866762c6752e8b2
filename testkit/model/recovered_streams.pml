/* A log that `recover` brought back, whose landing stream turns out to have had more: the rules of
 * recovered_streams.cc and takeover.cc. docs/internals/testing.md says how to run it.
 *
 * One entry of the log is only in the stream, and only on a node that is off during `recover`. That node starts and
 * stops at any step. The log and the stream change hands at any step, `recover` may run again, and an operator may
 * accept the stream's loss. A log or stream has gone on once it has written a directory since `recover`.
 * The site is at rest when those faults have ended, and nobody has anything left to do.
 *
 * The invariant:
 *   loss_is_heeded   At rest, if the stream has ever met the entry, a log that has gone on without it is not served,
 *                    unless an operator has accepted the loss.
 *
 * Each of these weakenings must fail:
 *   NO_WATCH       an open log does not close when the stream gets a doubt
 *   NO_CHECK       a takeover does not look at the stream's pointer
 *   OWN_ONLY       a standby's log does not record the streams of its grant
 *   FIRST_ONLY     only the log's first directory after `recover` records them
 *   WITNESS_ONLY   a doubt counts only while it names a copy
 *   LOG_FIRST      the log goes on from the word of a stream that has not
 *
 * Assumed: the node's blocks are enough to show a stream that has gone on that it missed something.
 */

bool calm, late_is_up, met, accepted;

mtype = { None, Witnessed, Unnamed, Closed, Found, Open };

/* The stream. One that has found its end may answer heirs, as when it serves only reads. */
mtype stream = Closed, doubt = None;
bool stream_has, stream_went_on;

/* The log. */
bool is_standby, served, log_has, log_went_on, recorded;

bool loss_is_heeded;

#ifdef WITNESS_ONLY
#define IsStopped (recorded && doubt == Witnessed)
#else
#define IsStopped (recorded && doubt != None)
#endif
#ifdef NO_CHECK
#define MayOpen true
#else
#define MayOpen (!IsStopped)
#endif
#ifdef LOG_FIRST
#define Answers (stream != Closed)
#else
#define Answers (stream == Open)
#endif
#ifdef OWN_ONLY
#define Records (!is_standby)
#else
#define Records true
#endif

/* Recording a doubt raises the stream's epoch, which makes an open log look. */
bool must_look;

active proctype Faults() {
  do
  :: d_step { !calm -> late_is_up = !late_is_up }
  :: d_step { !calm -> stream = Closed }
  :: d_step { !calm -> served = false }
  :: d_step { !calm -> /* `recover --force` */
       stream = Closed; served = false; doubt = (doubt != None && !late_is_up -> Unnamed : doubt) }
  :: d_step { !calm && doubt != None -> doubt = None; accepted = true }
  od
}

active proctype Stream() {
  do
  :: d_step { stream == Closed && doubt == None ->
       stream = Found; stream_has = (stream_went_on -> stream_has : late_is_up); met = met || stream_has }
  :: d_step { stream == Found -> stream = Open; stream_went_on = true; met = stream_has || accepted }
  :: d_step { stream == Open && late_is_up && !stream_has && !accepted ->
       stream = Closed; doubt = Witnessed; met = true; must_look = true }
  od
}

active proctype Log() {
  do
  :: d_step { !log_went_on && Answers -> served = true; log_went_on = true; log_has = stream_has; recorded = Records }
  :: d_step { log_went_on && !served && MayOpen -> served = true; must_look = false;
#ifdef FIRST_ONLY
       recorded = false
#endif
     }
#ifndef NO_WATCH
  :: d_step { served && must_look -> must_look = false; served = !IsStopped }
#endif
  od
}

init {
  if :: is_standby = true :: skip fi;
  calm = true;
  timeout;
  loss_is_heeded = !(met && served && !log_has && !accepted);
  assert(loss_is_heeded)
}
