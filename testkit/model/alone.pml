/* A primary that answers some confirming users alone: the rules of cluster/members/records/alone_rules.h.
 *
 * The primary has two logs, which bind its settings at any time. Only the second takes a write, which is enough since
 * they are alike. Two nodes in charge are one here, since each step commits only under the settings that it read.
 * There is one standby. With THIRD it is not the heir, so it never gets a grant, and may not have heard of the witness.
 * The operator may remove the witness, and add it again. etcd may be recovered from the logs.
 * With UNREAD, `recover` may be unable to read either log, which comes back later.
 * With PUT_BACK, the whole primary may go back to a snapshot. witness.pml has the leases and the grants: here a pact
 * may be granted from when both logs have bound it until it has ended.
 *
 *   keeps_replies  A standby that can be promoted without --unfenced holds the write, if that was answered alone.
 *
 * Each of these weakenings must fail:
 *   BEGIN_IN_PACT   a time alone begins although there is a pact
 *   PACT_WHILE_ALONE a pact is made before the time has been dropped
 *   ANSWER_EARLY    a log decides to answer alone when the command comes, and not when it has finished
 *   ANSWER_BY_VIEW  a log answers alone by etcd's settings, which it has not bound
 *   DROP_UNBOUND    the time is dropped once the standby is current, although a log has not bound the end
 *   DROP_UNSHIPPED  it is dropped once the logs have bound the end
 *   REMOVE_ALONE    the witness is removed during the time
 *   ANY_PEER        with THIRD, the primary does not wait for the standby to store that there is a witness
 *   STAYS_AWARE     it still takes the standby to know of a witness that was removed and added again
 *   ALONE_IN_DOUBT  with PUT_BACK, a primary answers alone before the witness has cleared it
 *   PRESUMES_NONE   with UNREAD, `recover` takes the settings that it can read as they are
 *   KEEPS_AWARE     with UNREAD, it still takes the standby to know of the witness
 *   AWARE_UNBOUND   with UNREAD, the standby is noted as aware before every log has bound the witness
 *
 * This must fail too, which shows that the model does not pass by doing nothing:
 *   SEE_FENCE       a pact can be granted after a write was answered alone
 */

#define Require(name, holds) { bool name = holds; assert(name); name = false }
#define VERSIONS 9

mtype = { None, Alone, Ending };

typedef Settings { byte version; bool witness; bool pact; bool aware; mtype stage;
                   bool is_over /* Not stored: its pact has ended. */ };
Settings etcd, bound[2];
#ifdef PUT_BACK
Settings kept;
bool has_snapshot, is_in_doubt;
#endif

#define Copy(to, from) to.version = from.version; to.witness = from.witness; to.pact = from.pact; \
                       to.aware = from.aware; to.stage = from.stage; to.is_over = from.is_over
#define IsBound(i) (bound[i].version == etcd.version)
#define MayChange (etcd.version < VERSIONS)

bool is_grantable;        /* At the witness. */
bool knows_witness;       /* The standby's word. */
bool is_sent, decided, is_committed, is_answered, is_held; /* The write. */

/* What the node in charge has polled, under the present settings. */
bool saw_end_bound, saw_write;

#if defined(UNREAD) && !defined(AWARE_UNBOUND)
byte ruled; /* The version that added the witness, or that of `recover`. */
#define NoteRuling ruled = etcd.version
#define IsWitnessBound (bound[0].version >= ruled && bound[1].version >= ruled)
#else
#define NoteRuling skip
#define IsWitnessBound true
#endif

#ifdef ANY_PEER
#define IsAware(of) true
#else
#define IsAware(of) of.aware
#endif
#if defined(PUT_BACK) && !defined(ALONE_IN_DOUBT)
#define IsCleared (!is_in_doubt)
#else
#define IsCleared true
#endif
#ifdef ANSWER_BY_VIEW
#define AnswersAlone (etcd.stage == Alone && IsAware(etcd) && IsCleared)
#else
#define AnswersAlone (bound[1].stage == Alone && IsAware(bound[1]) && IsCleared)
#endif

inline Changed() { etcd.version++; saw_end_bound = false; saw_write = false }

inline RecoverOnly(i) {
  etcd.witness = bound[i].witness; etcd.pact = bound[i].pact; etcd.is_over = bound[i].is_over;
  etcd.aware = bound[i].aware; etcd.stage = bound[i].stage;
#ifndef PRESUMES_NONE
  if :: etcd.witness && etcd.stage == None -> etcd.stage = Ending :: else fi;
#ifndef KEEPS_AWARE
  etcd.aware = etcd.aware && etcd.stage == Alone;
#endif
#endif
  Changed(); NoteRuling
}

active proctype sites() {
  d_step { etcd.witness = true; etcd.stage = None; Copy(bound[0], etcd); Copy(bound[1], etcd) }
end:
  do
  :: d_step { Copy(bound[0], etcd) }
  :: d_step { Copy(bound[1], etcd) }
  :: d_step { /* `recover`. A pact that had ended is ended again. */
       MayChange && (bound[0].version < etcd.version && bound[1].version < etcd.version) ->
       byte next = etcd.version;
       if :: bound[0].version > bound[1].version -> Copy(etcd, bound[0]) :: else -> Copy(etcd, bound[1]) fi;
       etcd.version = next; next = 0; Changed(); NoteRuling
     }
#ifdef UNREAD
  :: d_step { MayChange -> RecoverOnly(0) }
  :: d_step { MayChange -> RecoverOnly(1) }
#endif

  /* The witness, and who knows of it. A word is sent once the logs have bound it. */
  :: d_step { IsBound(0) || IsBound(1) -> knows_witness = etcd.witness }
  :: d_step { MayChange && !etcd.witness -> etcd.witness = true; Changed(); NoteRuling }
  :: d_step {
#ifndef REMOVE_ALONE
       etcd.stage == None &&
#endif
       MayChange && etcd.witness && !etcd.pact && IsCleared -> etcd.witness = false;
#ifndef STAYS_AWARE
       etcd.aware = false;
#endif
       Changed()
     }
  :: d_step { MayChange && etcd.witness && knows_witness && IsWitnessBound && !etcd.aware -> etcd.aware = true; Changed() }

#ifndef THIRD
  :: d_step {
#ifndef PACT_WHILE_ALONE
       etcd.stage == None &&
#endif
       MayChange && etcd.witness && knows_witness && !etcd.pact && IsCleared -> etcd.pact = true; Changed()
     }
  :: d_step { etcd.pact && !etcd.is_over && IsBound(0) && IsBound(1) -> is_grantable = true }
  :: d_step {
       MayChange && etcd.pact && IsCleared -> is_grantable = false; etcd.pact = false; etcd.is_over = false;
       bound[0].is_over = bound[0].pact; bound[1].is_over = bound[1].pact; Changed()
     }
#endif

  /* The time alone. */
  :: d_step {
#ifndef BEGIN_IN_PACT
       !etcd.pact &&
#endif
       MayChange && etcd.witness && IsAware(etcd) && etcd.stage != Alone && IsCleared -> etcd.stage = Alone; Changed()
     }
  :: d_step { MayChange && etcd.stage == Alone -> etcd.stage = Ending; Changed() }
  :: d_step {
#ifndef DROP_UNBOUND
       IsBound(0) && IsBound(1) &&
#endif
       etcd.stage == Ending -> saw_end_bound = true; saw_write = is_committed
     }
  :: d_step {
#ifndef DROP_UNSHIPPED
       (is_held || !saw_write) &&
#endif
       MayChange && saw_end_bound -> etcd.stage = None; Changed()
     }

  /* The write. */
  :: d_step { !is_sent -> is_sent = true; decided = AnswersAlone }
  :: d_step { is_sent -> is_committed = true }
#ifdef ANSWER_EARLY
  :: d_step { is_committed && decided -> is_answered = true }
#else
  :: d_step { is_committed && AnswersAlone -> is_answered = true }
#endif
  :: d_step { is_committed -> is_held = true }

#ifdef PUT_BACK
  /* The snapshot is from after the last change of the witness. It loses the write, if that has come. */
  :: d_step { !has_snapshot && !is_sent && etcd.witness && IsBound(0) && IsBound(1) -> has_snapshot = true; Copy(kept, etcd) }
  :: d_step { has_snapshot && !etcd.witness -> has_snapshot = false }
  :: d_step {
       has_snapshot && etcd.witness && knows_witness && !is_sent && !is_in_doubt ->
       Copy(etcd, kept); Copy(bound[0], kept); Copy(bound[1], kept);
       saw_end_bound = false; saw_write = false; is_in_doubt = true
     }
  :: d_step { is_in_doubt -> is_in_doubt = false; is_grantable = is_grantable && etcd.pact }
#endif

  :: d_step { is_grantable || !knows_witness -> Require(keeps_replies, !is_answered || is_held) }
#ifdef SEE_FENCE
  :: d_step { Require(never_fenced, !(is_answered && is_grantable)) }
#endif
  od
}
