/* A primary that may have been put back: the rules of node/fencing/start_check.h. docs/internals/testing.md says how to run it.
 *
 * A primary makes and ends pacts, and an heir is promoted under a grant, as in witness.pml. At any time the whole primary
 * may be put back to a snapshot, which takes the numbers of its pacts back too. The witness may restart, and a promotion may
 * be suspended between its grant and its closing. The heir gives grants back.
 * Leases are not timed here: those from before the closing end with it.
 *
 *   one_writer   the primary serves no more once the heir is crowned
 *
 * Each of these weakenings must fail:
 *   NO_CHECK         a primary with no pact serves as soon as it has started
 *   KEEPS_STRAY      the witness still grants a pact that the primary has forgotten
 *   ANY_WITNESS      a witness that has restarted vouches for the time before
 *   TELL_UNDER_PACT  a primary that may be fenced tells a new witness that all is well
 *   IGNORES_GRANT    the witness vouches though it has granted a pact
 *   HEIR_ALONE       the heir's word clears the primary
 *   NO_CALL_OFF      the heir's word stops no promotion that has its grant
 *   RETURN_UNSIGNED  the heir gives a grant back, and stops no promotion that has it
 *   RETURN_LATE      the witness takes a grant back although it has been claimed again
 *   END_IN_DOUBT     a primary that is not cleared ends its pact
 */

#define VERSIONS 3
#define RUNS 2
#define Max(a, b) ((a) > (b) -> (a) : (b))

byte version, pact, pact_run;                   /* The primary's settings. */
byte kept_version, kept_pact, kept_pact_run;    /* Its snapshot. */
bool is_cleared = true, has_lease;              /* Its processes' memory, with the next four. */
bool has_asked, is_ending;
byte seen_run, run_to_tell;
byte witness_run = 1, armed, ended, granted;            /* The witness. */
bool knows_reign;
byte heir_ended, held_grant;                    /* The heir, and the grant that a command holds. */
bool is_return_sent;                            /* With the count of claims that the witness still has. */
bool is_crowned, one_writer;

#define MayRenew (pact_run == witness_run && granted < pact)

active proctype sites() {
end:
  do
  :: d_step { kept_version = version; kept_pact = pact; kept_pact_run = pact_run }
  :: d_step {
       version = kept_version; pact = kept_pact; pact_run = kept_pact_run;
       has_lease = false; has_asked = false; is_ending = false; seen_run = 0; run_to_tell = 0;
#ifndef NO_CHECK
       is_cleared = false
#endif
     }
  :: d_step { witness_run < RUNS -> witness_run++; armed = 0; ended = 0; granted = 0; knows_reign = false; is_return_sent = false }
  :: d_step { seen_run = witness_run }

  /* Pacts. */
  :: d_step {
       is_cleared && pact == 0 && seen_run != 0 && version < VERSIONS ->
       version++; pact = version; pact_run = seen_run; has_lease = false
     }
  :: d_step { pact != 0 && MayRenew -> armed = Max(armed, pact); knows_reign = true }
  :: d_step { pact != 0 && MayRenew -> has_lease = true }
  :: d_step { !is_crowned -> has_lease = true }  /* From the heir, with a pact or in doubt. */
  :: d_step { pact != 0 && MayRenew -> ended = Max(ended, pact); is_ending = true }
  :: d_step { pact != 0 && !is_crowned -> heir_ended = Max(heir_ended, pact); is_ending = true }
#ifdef END_IN_DOUBT
  :: d_step { is_ending -> pact = 0; is_ending = false; is_cleared = true }
#else
  :: d_step { is_ending && is_cleared -> pact = 0; is_ending = false }
#endif

  /* The primary reads its settings after it has heard a witness, and then tells that one. */
#ifdef TELL_UNDER_PACT
  :: d_step { is_cleared -> run_to_tell = seen_run }
#else
  :: d_step { is_cleared && pact == 0 -> run_to_tell = seen_run }
#endif
  :: d_step { run_to_tell == witness_run -> knows_reign = true }

  /* The check. */
  :: d_step {
       !is_cleared -> has_asked = true;
#ifndef KEEPS_STRAY
       ended = (armed != pact -> Max(ended, armed) : ended);
#endif
#if defined(ANY_WITNESS)
       is_cleared = granted == 0
#elif defined(IGNORES_GRANT)
       is_cleared = knows_reign
#else
       is_cleared = knows_reign && granted == 0
#endif
     }
  :: d_step {
#ifdef HEIR_ALONE
       !is_cleared && !is_crowned ->
#else
       !is_cleared && !is_crowned && has_asked ->
#endif
#ifndef NO_CALL_OFF
       held_grant = 0;
#endif
       is_cleared = true
     }

  /* `promote`. */
  :: d_step {
       armed > ended -> granted = Max(granted, armed); held_grant = armed;
#ifndef RETURN_LATE
       is_return_sent = false
#endif
     }
  :: d_step {
       granted != 0 && !is_crowned -> is_return_sent = true;
#ifndef RETURN_UNSIGNED
       held_grant = 0
#endif
     }
  :: d_step { is_return_sent -> granted = 0 }
  :: d_step { held_grant > heir_ended && !is_crowned -> is_crowned = true; has_lease = false }

  :: atomic { has_lease || (pact == 0 && is_cleared) -> one_writer = !is_crowned; assert(one_writer) }
  od
}
