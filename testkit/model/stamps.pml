/* The order of two promotions that know nothing of each other: the rules of reign_clock.cc. docs/internals/testing.md says how to run it.
 *
 * Two standbys are promoted at different times, and later meet. Their dates may be wrong, and may
 * step at any time. Each may have learnt the age of the old primary's reign or not, and the sites
 * boot up to BOOTS times, after which a steady clock goes on by its site's date. Either may hand
 * over to a standby of its own, which takes its place here.
 *
 * Each of these weakenings must fail:
 *   BY_DATE        a stamp is always its site's date
 *   PRIMARYS_DATE  the first age comes from the old primary's date, and not from the asker's
 *   NO_CONTEST     the higher stamp always stands
 *   UNCOUNTED      a boot does not make a stamp a guess
 *   FORGETFUL      the stamp of a switchover counts as measured from where the rival's is
 */

#ifndef BOOTS
#define BOOTS 2
#endif
#define LAST 4
#define SKEW 2

/* Each clock is kept as its distance from the true time. */
short today;
short date[2], steps[2], ahead[2];
bool has_age[2], has_guessed[2];
short shared;
bool is_shared;

bool promoted[2], stamp_is_guess[2];
short stamp[2];

/* What only the judge knows. */
short promoted_at[2];
bool date_changed;
byte boots;

#define Require(name, holds) { bool name = holds; assert(name); name = false }

inline AnyDate(skew) { if :: skew = 0 :: skew = SKEW :: skew = -SKEW fi }

inline Meet(winner) {
  bool contested = stamp_is_guess[0] || stamp_is_guess[1];
#ifdef NO_CONTEST
  contested = false;
#endif
  bool is_right = promoted_at[winner] > promoted_at[1 - winner];
  Require(measured_stamps_are_right, stamp_is_guess[0] || stamp_is_guess[1] || (is_right && !contested));
  Require(dates_that_agree_are_right, date_changed || date[0] != date[1] || is_right);
  Require(earlier_never_stands, is_right || contested)
}

active proctype World() {
  bit s;
  atomic { AnyDate(date[0]); AnyDate(date[1]); steps[0] = date[0]; steps[1] = date[1] }
  do
  :: atomic { today < LAST -> today++ }
  :: atomic { AnyDate(date[s]); steps[s] = date[s]; date_changed = true }
  :: atomic { boots < BOOTS ->
       boots++;
       if :: AnyDate(date[s]); date_changed = true :: skip fi;
       ahead[s] = ahead[s] + date[s] - steps[s]; steps[s] = date[s];
       has_guessed[s] = true }
  :: atomic { !promoted[s] -> /* It asks the old primary. */
       if
#ifdef PRIMARYS_DATE
       :: !is_shared -> AnyDate(shared)
#else
       :: !is_shared -> shared = date[s]
#endif
       :: else
       fi;
       is_shared = true; ahead[s] = shared; has_age[s] = true; has_guessed[s] = false }
  :: atomic { !promoted[s] && (!promoted[1 - s] || promoted_at[1 - s] < today) ->
#ifdef BY_DATE
       ahead[s] = date[s];
#endif
       if :: !has_age[s] -> ahead[s] = date[s] :: else fi;
#ifdef UNCOUNTED
       has_guessed[s] = false;
#endif
       stamp[s] = today + ahead[s]; stamp_is_guess[s] = !has_age[s] || has_guessed[s];
       promoted[s] = true; promoted_at[s] = today; has_guessed[s] = false }
  :: atomic { promoted[s] && (!promoted[1 - s] || promoted_at[1 - s] < today) -> /* A switchover. */
#ifdef FORGETFUL
       stamp_is_guess[s] = false;
#endif
       stamp[s] = today + ahead[s]; stamp_is_guess[s] = stamp_is_guess[s] || has_guessed[s];
       promoted_at[s] = today; has_guessed[s] = false }
  :: atomic { promoted[0] && promoted[1] && stamp[s] >= stamp[1 - s] -> Meet(s); break }
  :: s = 1 - s
  od
}
