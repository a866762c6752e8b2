/* An owner that rests: the rules of Directory::Rest and MoveToNewExtent in directory.cc, and of ownership_proof.cc.
 * docs/internals/testing.md says how to run it.
 *
 * The owner commits STRIPES stripes on four holders, and answers reads. Between commits it may rest: it records its end
 * in etcd, and goes on only once a move has dropped that end. A move may fail after it has, and the owner then rests anew.
 * An heir claims the log at any step, and the owner goes on as a zombie. An heir that finds an end in etcd may fence a single
 * holder. Any other leaves less than a quorum unfenced. It then acknowledges a write elsewhere.
 *
 *   no_stale_read  The owner answers no read that began after the heir's write.
 *   nothing_lost   The heir keeps every stripe that is ever acknowledged.
 *
 * Each of these weakenings must fail:
 *   HOLDERS_VOUCH   the holders vouch for an owner that rests, as in the first version
 *   RECORD_FIRST    the end is in etcd before the owner rests
 *   REST_IN_COMMIT  the owner rests while a stripe is on its way
 *   WAKE_FIRST      the rest ends before etcd has dropped the end
 *
 * Assumed: etcd is not restored, which vouching.pml covers, and no disk forgets, which takeover.pml covers.
 */

#define HOLDERS 4
#define QUORUM 3
#define STRIPES 2
#define NONE 255

byte has[HOLDERS];
bool fenced[HOLDERS];
byte sent, acknowledged;
bool rests, claimed, heir_wrote;
byte etcd_end = NONE, kept = NONE;

#define Having(n) ((has[0] >= n) + (has[1] >= n) + (has[2] >= n) + (has[3] >= n))

inline Pick(h) { if :: h = 0 :: h = 1 :: h = 2 :: h = 3 fi }

active proctype Writer() {
  byte h;
  do
  :: atomic { !rests && sent == acknowledged && sent < STRIPES -> sent++ }
  :: atomic { Pick(h); if :: !fenced[h] && has[h] < sent -> has[h]++ :: else fi; h = 0 }
  :: atomic { sent > acknowledged && Having(sent) >= QUORUM -> acknowledged++ }
  od
}

active proctype Rest() {
  byte end;
  do
  ::
#if defined(REST_IN_COMMIT)
     atomic { rests = true; end = acknowledged };
#elif defined(RECORD_FIRST)
     atomic { sent == STRIPES && sent == acknowledged -> end = acknowledged };
#else
     atomic { sent == acknowledged -> rests = true; end = acknowledged };
#endif
     atomic { !claimed -> etcd_end = end; end = 0 };
     rests = true;
#ifdef WAKE_FIRST
     rests = false;
#endif
     atomic { !claimed -> etcd_end = NONE };
     if
     :: rests = false
     :: true /* The move fails. */
     fi
  od
}

active proctype Reader() {
  byte h, vouching;
  bool is_stale, proved, no_stale_read;
  do
  :: is_stale = heir_wrote;
     if
#ifndef HOLDERS_VOUCH
     :: !rests ->
#else
     :: true ->
#endif
        do
        :: atomic { h < HOLDERS -> vouching = vouching + !fenced[h]; h++ }
        :: atomic { h == HOLDERS -> proved = vouching >= QUORUM; h = 0; vouching = 0 }; break
        od
     :: proved = !claimed
     fi;
     atomic {
       no_stale_read = !(proved && is_stale);
       assert(no_stale_read);
       proved = false; is_stale = false
     }
  od
}

active proctype Heir() {
  byte h, heard, longest;
  claimed = true;
  do
  :: atomic {
       Pick(h);
       if
       :: !fenced[h] -> fenced[h] = true; heard++; longest = (has[h] > longest -> has[h] : longest)
       :: else
       fi;
       h = 0
     }
  :: atomic { etcd_end != NONE && heard > 0 && longest >= etcd_end -> kept = etcd_end }; break
  :: atomic { etcd_end == NONE && HOLDERS - heard < QUORUM -> kept = longest }; break
  od;
  heir_wrote = true
}

active proctype Judge() {
  bool nothing_lost;
  atomic { kept < acknowledged -> assert(nothing_lost) }
}
