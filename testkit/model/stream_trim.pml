/* How a landing stream is trimmed: the rules of src/log/landing/lander.cc and src/log/takeover/opening_for_reads.cc.
 *
 * Pieces land, and their logs store them at any time or never. The lander moves any of the old ones, a record at a
 * time and between new records, and trims. Power fails at any step. A record that was not committed may then be found
 * by one takeover below full width, which shows it, and be gone for the next, unless etcd keeps it.
 * etcd has no room for a record of moved pieces, as if 0.4.0 had written it.
 *
 * Each of these weakenings must fail:
 *   TRIM_EARLY    the lander trims while a record of moved pieces is being committed
 *   MOVE_ALL      it counts all old pieces as moved, though the record had room only for some
 *   KEEP_NOTHING  etcd does not keep a torn record of new pieces either
 *
 * Assumed, since takeover.pml checks it: every takeover finds a committed record.
 */

#define PIECES 3
#define RECORDS 6
#define BIT(p) (1 << (p))

byte record[RECORDS + 2];  /* The set of pieces in each, from 1 on. */
byte trimmed, committed;   /* A record after `committed` is under way, or torn. */
bool last_is_moved;
byte held_in[PIECES];      /* The record that the lander counts on for each piece, or 0. */
byte landed, shown, stored;
bool nothing_lost;

#define NEXT (committed + 1)
#define IDLE (record[NEXT] == 0 && committed < RECORDS)
#define HOLDS(r) (held_in[0] == r || held_in[1] == r || held_in[2] == r)
#ifdef TRIM_EARLY
#define MAY_TRIM true
#else
#define MAY_TRIM (record[NEXT] == 0 || !last_is_moved)
#endif
#ifdef KEEP_NOTHING
#define IN_ETCD false
#else
#define IN_ETCD (!last_is_moved)
#endif

inline hold(r) {
  for (p : 0 .. PIECES - 1) {
    if :: record[r] & BIT(p) -> held_in[p] = r :: else fi
  }
  shown = shown | record[r]
}

active proctype stream() {
  byte p, r, found;
  do
  :: atomic { IDLE && landed < PIECES -> record[NEXT] = BIT(landed); landed++; last_is_moved = false }
  :: atomic {  /* Some pieces are moved. */
       IDLE ->
       for (p : 0 .. PIECES - 1) {
         if
         :: held_in[p] != 0 -> held_in[p] = NEXT; record[NEXT] = record[NEXT] | BIT(p)
#ifdef MOVE_ALL
         :: held_in[p] != 0 && record[NEXT] != 0 -> held_in[p] = NEXT
#endif
         :: true
         fi
       }
       last_is_moved = true
     }
  :: atomic { record[NEXT] != 0 -> committed++; hold(committed) }
  :: atomic { select (p : 0 .. 2); if :: shown & BIT(p) -> stored = stored | BIT(p); held_in[p] = 0 :: else fi }
  :: atomic { MAY_TRIM && trimmed < committed && !HOLDS(trimmed + 1) -> trimmed++; record[trimmed] = 0 }
  :: atomic {  /* Power fails. A takeover for reads follows, and then one for writes. */
       if
       :: shown = shown | record[NEXT];
          if :: !IN_ETCD -> record[NEXT] = 0 :: true fi
       :: record[NEXT] = 0
       fi;
       if :: record[NEXT] != 0 -> committed++ :: else fi;
       for (p : 0 .. PIECES - 1) { held_in[p] = 0 }
       found = stored;
       for (r : trimmed + 1 .. committed) { hold(r); found = found | record[r] }
       nothing_lost = (shown & ~found) == 0;
       assert(nothing_lost);
       r = 0; found = 0
     }
  od
}
