/* The two short cuts of src/storage/stream/recovery.cc, for an extent of whole copies. takeover.pml
 * reads every copy whole, after its fence. This shows that the judge hears just the same from the
 * first stripe that has not decoded, which is all that it looks at.
 *
 *   A read is sent beside the fence, and is used if it has all that the holder accepted.
 *   A holder's first stripes are left to others, and it is heard once those have decoded.
 *
 * The former owner appends until each fence. Any block may be damaged, and any holder may stall.
 *
 * Each of these weakenings must fail:
 *   ANY_LENGTH   use an early read, whatever the fence reports
 *   NO_WAIT      hear a holder while others are still to bring its first stripes
 */

#define HOLDERS 3
#define STRIPES 2
#define Below(n) ((1 << (n)) - 1)

byte taken, decoded;
byte blocks;  /* A bit for each stripe of which the judge has an intact block. */
bool as_if_whole;

active [HOLDERS] proctype holder() {
  byte length, intact;  /* A bit for each of its blocks. */
  byte read, read_length, from;
  bool early;

  do
  :: atomic { length < STRIPES -> if :: intact = intact | (1 << length) :: skip fi; length++ }
  :: atomic { !early -> early = true; read = intact; read_length = length }
  :: break  /* The fence. */
  od;

  if
#ifdef ANY_LENGTH
  :: early
#else
  :: early && read_length == length
#endif
  :: read = intact
  :: atomic {
       from = (taken < length -> taken : length);
       taken = (taken < length -> length : taken);
       read = intact & ~Below(from)
     };
#ifndef NO_WAIT
     if
     :: decoded >= from
     :: read = intact  /* The deadline. */
     fi
#endif
  fi;

  atomic {
    as_if_whole = (read >> decoded) == (intact >> decoded);
    assert(as_if_whole);
    blocks = blocks | read;
    do
    :: (blocks >> decoded) & 1 -> decoded++
    :: else -> break
    od;
    length = 0; intact = 0; read = 0; read_length = 0; from = 0; early = false
  }
}
