/* What an owner of a `3x` log on four holders tells etcd while it runs, so that a takeover can do with fewer answers:
 * the rules of unanimity.h, and of KeepUnanimous and RestBelowFullWidth in log_store.cc.
 *
 * The owner commits STRIPES stripes. At any step it binds or lifts its unanimity, or rests and moves on again.
 * An heir claims the log at any step, and the owner goes on as a zombie. Up to two disks go back to any earlier length.
 * The heir trusts no holder to have run throughout, as after a power cut. Any holders may stay silent.
 *
 *   nothing_lost   The heir keeps every stripe that is ever acknowledged.
 *
 * Each of these weakenings must fail:
 *   TELL_FIRST     etcd is told of unanimity before it binds
 *   NOT_CAUGHT_UP  it is told while a holder lacks an earlier stripe
 *   LIFT_FIRST     unanimity is lifted before etcd is told
 *   TWO_WITNESSES  two answers decide a unanimous log
 *   REST_IN_COMMIT the owner rests while a stripe is on its way
 *   WAKE_FIRST     it commits again before etcd has dropped its ends
 *   KEPT_BY_RECOVER  `recover` keeps the unanimity of a backup of etcd
 */

#define HOLDERS 4
#define QUORUM 3
#define STRIPES 2
#define NONE 255

byte has[HOLDERS], receipt[HOLDERS];
bool fenced[HOLDERS];
byte sent, acknowledged, forgetful;
bool binds, rests, claimed;
bool etcd_unanimous, was_ever_unanimous;
byte etcd_end = NONE, kept = NONE;

#define Receipts(n) ((receipt[0] >= n) + (receipt[1] >= n) + (receipt[2] >= n) + (receipt[3] >= n))

inline Pick(h) { if :: h = 0 :: h = 1 :: h = 2 :: h = 3 fi }

active proctype Writer() {
  byte h;
  do
  :: atomic { !rests && sent == acknowledged && sent < STRIPES -> sent++ }
  :: atomic {
       Pick(h);
       if
       :: !fenced[h] && has[h] == receipt[h] && has[h] < sent -> has[h]++; receipt[h]++
       :: forgetful < 2 && has[h] > 0 -> forgetful++; if :: has[h]-- :: has[h] = 0 fi
       :: else
       fi;
       h = 0
     }
  :: atomic { sent > acknowledged && Receipts(sent) >= (binds -> HOLDERS : QUORUM) -> acknowledged++ }
  od
}

active proctype KeepUnanimous() {
  do
  ::
#ifndef TELL_FIRST
     binds = true;
#endif
     if
#ifdef NOT_CAUGHT_UP
     :: true ->
#else
     :: Receipts(acknowledged) == HOLDERS ->
#endif
        atomic { !claimed -> etcd_unanimous = true; was_ever_unanimous = true };
        binds = true;
#ifdef LIFT_FIRST
        binds = false;
#endif
        atomic { !claimed -> etcd_unanimous = false }
     :: true
     fi;
     binds = false
  od
}

active proctype Rest() {
  byte end;
  do
#ifdef REST_IN_COMMIT
  :: atomic { rests = true; end = acknowledged };
#else
  :: atomic { sent == acknowledged -> rests = true; end = acknowledged };
#endif
     atomic { !claimed -> etcd_end = end; end = 0 };
#ifdef WAKE_FIRST
     rests = false;
#endif
     atomic { !claimed -> etcd_end = NONE };
     rests = false
  od
}

active proctype Heir() {
  byte h, heard, longest, needed;
  atomic {
    claimed = true;
#if defined(KEPT_BY_RECOVER)
    needed = (was_ever_unanimous -> 3 : 4)
#elif defined(TWO_WITNESSES)
    needed = (etcd_unanimous -> 2 : 4)
#else
    needed = (etcd_unanimous -> 3 : 4)
#endif
  };
  do
  :: atomic {
       Pick(h);
       if
       :: !fenced[h] -> fenced[h] = true; heard++; longest = (has[h] > longest -> has[h] : longest)
       :: else
       fi;
       h = 0
     }
  :: atomic { etcd_end != NONE && longest >= etcd_end -> kept = etcd_end }; break
  :: atomic { etcd_end == NONE && heard >= needed -> kept = longest }; break
  od
}

active proctype Judge() {
  bool nothing_lost;
  atomic { kept < acknowledged -> assert(nothing_lost) }
}
