/* A log that waits for its turn to be seeded, and trims meanwhile: the rules of src/mirror/source/seed_line.cc.
 *
 * Two owners follow each other, and the former may not know. Each probes the peer, waits or begins a seed, and trims.
 * Whatever start the peer takes, the log must still have every entry after it.
 *
 * Each of these weakenings must fail:
 *   NO_PROOF      an owner sends its first piece without proving that it still owns the log
 *   NO_PATIENCE   an heir trims while a piece of the former owner may be on its way
 *   PRESENT_END   a log trims through its present end, and not the one that it had when it probed
 *   ANY_PEER      it trims as well for a peer whose seed has begun
 *
 * Assumed: a piece arrives, or never does, within the heir's patience. One that comes later can make the peer need a
 * new seed. It cannot make a copy wrong, since the sink refuses a gap.
 */

#define LAST 4
#define NONE 255

byte last = 1, trimmed = 1;  /* The log. It was trimmed before the peer was added. */
byte owner;
byte known[2] = 1;           /* The end, as each owner knows it. */
byte excused[2];             /* Each may trim through this. */
byte start[2] = NONE;        /* Of a first piece that it has read, */
byte sent[2] = NONE;         /* and of one that is on its way. */
byte peer = NONE;            /* The start that the peer has taken. */
bool can_follow;

#ifdef NO_PROOF
#define PROVED true
#else
#define PROVED (owner == me)
#endif
#ifdef NO_PATIENCE
#define PATIENT true
#else
#define PATIENT (sent[1 - me] == NONE)
#endif
#ifdef PRESENT_END
#define EXCUSE LAST
#else
#define EXCUSE known[me]
#endif
#ifdef ANY_PEER
#define EMPTY true
#else
#define EMPTY (peer == NONE)
#endif

active [2] proctype node() {
  byte me = _pid;
  if :: me == 1 -> atomic { owner = 1; known[1] = last } :: else fi;
  do
  :: atomic { owner == me && last < LAST -> last++; known[me] = last }
  :: atomic { EMPTY && PATIENT && start[me] == NONE && sent[me] == NONE -> excused[me] = EXCUSE }
  :: atomic { start[me] == NONE && sent[me] == NONE -> start[me] = known[me] }
  :: atomic { start[me] != NONE && PROVED -> sent[me] = start[me]; start[me] = NONE }
  :: atomic { sent[me] != NONE -> if :: peer == NONE -> peer = sent[me] :: true fi; sent[me] = NONE }
  :: atomic { owner == me && trimmed < excused[me] && trimmed < last -> trimmed++ }
  :: atomic { can_follow = peer == NONE || trimmed <= peer; assert(can_follow) }
  od
}
