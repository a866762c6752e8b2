/* Two sites change one user, and merge their records: the rules of cluster/members/records/user_rules.h.
 *
 * The user has two fields: whether it exists, and its access. A password is like an access whose values are all
 * equally cautious. The sites make CHANGES changes. One message may be under way for any time, and arrive again.
 * The judge knows which changes each change knew of, and which each site has heard of. The sites know only their counts.
 *
 *   is_cautious   No site gives more than a change allows which it has heard of, unless a later change knew of that one.
 *   is_chosen     What a site gives was asked for by such a change. So a change that was replaced stays so.
 *   keeps_losers  Each such change is still in the record, for `status` to name.
 *   agree         Sites that have heard of the same changes have the same user.
 *
 * Each of these weakenings must fail:
 *   WHOLE_ACCOUNT  one site's record wins whole, by its number of changes
 *   LATEST_WINS    among rivals, the one with the higher count wins
 *   NO_REPLACING   a change leaves those of the other site standing
 *   REVIVES        a merge brings back a change that has been replaced
 *   REUSES_COUNT   a site that has forgotten its last change, as `recover` may, uses that count again
 *   DROPS_LOSERS   a command that leaves a field as it is drops the rival that has lost, where it should only mark it
 */

#ifndef CHANGES
#define CHANGES 3
#endif
#define Require(name, holds) { bool name = holds; assert(name); name = false }
#define EXISTS 0
#define ACCESS 1
#define MESSAGE 2 /* The third record. */
#define At(record, field, site) ((record) * 4 + (field) * 2 + (site))
#define Bit(n) (1 << (n))

/* A value is 0 once replaced. Otherwise lower is more cautious: 1 is removed or read-only. */
byte count[12], value[12];
byte generation; /* Of site 0. */

/* The judge. Changes are numbered in the order in which they are made. */
byte made, heard[3];
byte field_of[CHANGES], value_of[CHANGES], knew[CHANGES];
byte own_changes[2];
hidden byte i, j, standing, winner, lowest, sum_here, sum_there;
hidden byte is_found;

inline FindWinner(record, field) {
  i = At(record, field, 0);
#ifdef LATEST_WINS
  winner = (value[i] == 0 || (value[i + 1] != 0 && count[i + 1] > count[i]) -> value[i + 1] : value[i])
#else
  winner = (value[i] == 0 || (value[i + 1] != 0 && value[i + 1] < value[i]) -> value[i + 1] : value[i])
#endif
}

inline Change(site, field, to) {
#ifndef NO_REPLACING
  value[At(site, field, 1 - site)] = 0;
#endif
  i = At(site, field, site);
  count[i]++;
#ifndef REUSES_COUNT
  count[i] = (site == 0 && count[i] < generation * 8 -> generation * 8 : count[i]);
#endif
  value[i] = to;
  /* It also replaces what its own site has changed there and forgotten. */
  knew[made] = heard[site] | own_changes[site];
  field_of[made] = field; value_of[made] = to;
  heard[site] = heard[site] | Bit(made);
  own_changes[site] = own_changes[site] | Bit(made);
  made++
}

inline Copy(to, from) {
  for (j : 0 .. 3) { count[to * 4 + j] = count[from * 4 + j]; value[to * 4 + j] = value[from * 4 + j] }
  heard[to] = heard[from]
}

inline Merge(to) {
#ifdef WHOLE_ACCOUNT
  sum_here = 0; sum_there = 0;
  for (j : 0 .. 3) { sum_here = sum_here + count[to * 4 + j]; sum_there = sum_there + count[MESSAGE * 4 + j] }
#endif
  for (j : 0 .. 3) {
    i = to * 4 + j;
    if
#if defined(WHOLE_ACCOUNT)
    :: sum_there > sum_here ->
#elif defined(REVIVES)
    :: count[MESSAGE * 4 + j] >= count[i] ->
#else
    :: count[MESSAGE * 4 + j] > count[i] || (count[MESSAGE * 4 + j] == count[i] && value[MESSAGE * 4 + j] == 0) ->
#endif
       count[i] = count[MESSAGE * 4 + j]; value[i] = value[MESSAGE * 4 + j]
    :: else
    fi
  }
  heard[to] = heard[to] | heard[MESSAGE]
}

inline Judge(site, field) {
  standing = 0;
  for (j : 0 .. CHANGES - 1) {
    standing = ((heard[site] & Bit(j)) && field_of[j] == field -> standing | Bit(j) : standing)
  }
  for (j : 0 .. CHANGES - 1) {
    standing = ((heard[site] & Bit(j)) && field_of[j] == field -> standing & ~knew[j] : standing)
  }
  FindWinner(site, field);
  is_found = standing == 0;
  for (j : 0 .. CHANGES - 1) {
    if
    :: standing & Bit(j) ->
       Require(is_cautious, winner != 0 && winner <= value_of[j]);
       Require(keeps_losers, value[i] == value_of[j] || value[i + 1] == value_of[j]);
       is_found = is_found || winner == value_of[j]
    :: else
    fi
  }
  Require(is_chosen, is_found)
}

inline Act(site) {
  if
  :: made < CHANGES -> Change(site, EXISTS, 1)
  :: made < CHANGES -> Change(site, EXISTS, 2)
  :: made < CHANGES -> Change(site, ACCESS, 1)
  :: made < CHANGES -> Change(site, ACCESS, 2)
#ifdef DROPS_LOSERS
  :: FindWinner(site, ACCESS); value[(value[i] == winner -> i + 1 : i)] = 0
#endif
  :: Copy(MESSAGE, site)
  :: Merge(site)
  fi;
  Judge(site, EXISTS);
  Judge(site, ACCESS)
}

active proctype sites() {
end:
  do
  :: atomic { Act(0) }
  :: atomic { Act(1) }
  /* Site 0 has heard nothing yet, and loses all that it has changed. */
  :: atomic {
       generation == 0 && heard[0] == own_changes[0] -> generation++; heard[0] = 0;
       for (j : 0 .. 3) { count[j] = 0; value[j] = 0 }
     }
  :: atomic {
       heard[0] == heard[1] ->
       FindWinner(0, ACCESS); lowest = winner; FindWinner(1, ACCESS); Require(agree, winner == lowest)
     }
  od
}
