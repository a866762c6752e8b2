/* Splitting a mirrored log. No code does this yet. docs/internals/testing.md says how to run it.
 *
 * A parent log gives one slot to a child log, on SITES sites. The entries, in order:
 *   split  in the parent. Each site then makes the child from its own blocks. The primary's child follows its parent.
 *   give   in the parent, which serves the slot no more.
 *   take   in the child, which serves it from then on.
 *   drop   in the parent, which may then forget the slot's rows.
 *   end    in the parent, instead of take, by a new reign. The parent has the slot again.
 * The two logs ship apart, so either may be ahead on a standby. Any standby or former primary is promoted at any step,
 * up to REIGNS reigns, and each of its logs binds that later. Former primaries go on writing and shipping until they
 * rejoin. With CUT, the first promotion may be a consistent one, to any complete time. With PROGRESS, only a site that
 * has forked rejoins, so every run ends.
 *
 * One rule orders the two logs on every site: a log stores take, drop or end only once the other log there has said
 * that it has give, has take, or is ended. Both first bind the asker's reign. Such entries pass no lander, which
 * could not check that. A child's watermark counts only from take on.
 *
 * The invariants:
 *   one_owner       No site serves the slot from both logs. A primary whose logs have settled serves it from one.
 *   nothing_lost    The log that serves the slot has every write that its site acknowledged or confirmed, unless an
 *                   operator had the site go back.
 *   all_exported    A site that goes back exports each of its writes that the primary lacks.
 *   exported_once   It exports none that the primary has, which a replay would apply twice.
 *   consistent_cut  A consistent promotion keeps no write that came after one that it drops.
 *   no_stall        When nothing more can happen, every site has the primary's logs and serves the slot (with PROGRESS).
 *
 * Each of these weakenings must fail:
 *   TAKE_UNASKED      a standby's child stores take though its parent lacks give
 *   DROP_UNASKED      a standby's parent stores drop though its child lacks take
 *   END_UNASKED       a standby's parent stores end though its child goes on
 *   END_UNFENCED      a new primary's parent logs end on seeing no take, while its child still takes entries
 *   ASK_UNBOUND       a parent says that it has give without binding the asker's reign (with REIGNS=3)
 *   CHILD_COUNTS      a child's watermark counts before take
 *   SERVE_GIVEN       a parent serves the slot after give
 *   FORGET_AT_GIVE    a parent forgets the rows at give
 *   NO_END            a new reign leaves a handover as it finds it
 *   EXPORT_PARENT     a rejoin exports only what the parent drops
 *   EXPORT_CHILD      it exports all of a child that the primary has ended, and not only what follows take
 *   NO_REMAKE         a site never makes again a child that it has ended (with PROGRESS and REIGNS=3)
 *   DROP_STAMPED_EARLY  the parent's clock gives drop an earlier time than take has (with CUT)
 *   CUT_PAST_GIVE     a child that lacks take does not hold back the site's complete time (with CUT)
 *
 * Assumed, since other models check it: a log is a durable register, whoever owns it and wherever its entries land.
 * A sink refuses gaps, forks and earlier reigns. A site that goes back serves nothing until all its logs have.
 */

#ifndef SITES
#define SITES 2
#endif
#ifndef REIGNS
#define REIGNS 2
#endif
#ifndef WRITES
#define WRITES 2
#endif

/* Entries are bits, in the order of their times. So a log is a set, and so is each kind. */
#define Lowest(set)       ((set) & -(set))
#define Has(log, kind)    (((log) & (kind)) != 0)
#define Within(a, b)      (((a) & ~(b)) == 0)
#define Next(log, source) Lowest((source) & ~(log))
#define CanGoOn(log, source) (Within(log, source) && Next(log, source) > (log))
#define Common(a, b)      ((a) & (Lowest((a) ^ (b)) - 1))
short now = 1, writes, others, split, gives, takes, drops, ends;
byte written, reigns = 1, split_in;

mtype = { Unmade, Live, Ended };
short parent[SITES], child[SITES];
mtype state[SITES] = Unmade;                        /* of the child */
byte leads[SITES];                                  /* the reign in which it was promoted */
byte parent_in[SITES] = 1, child_in[SITES] = 1;     /* the reigns that its logs have bound */
byte may_take[SITES], may_drop[SITES], may_end[SITES]; /* the reigns for which the other log has answered */
short claimed[SITES];

#define ParentLeads(s) (leads[s] == parent_in[s])
#define ChildLeads(s)  (leads[s] == child_in[s])
#define IsGiven(s)     (Has(parent[s], gives) && !Has(parent[s], ends))
#define ChildServes(s) Has(child[s], takes)
#ifdef SERVE_GIVEN
#define ParentServes(s) (!IsGiven(s) || !Has(parent[s], drops))
#else
#define ParentServes(s) (!IsGiven(s))
#endif
#ifdef FORGET_AT_GIVE
#define ParentRows(s) (Has(parent[s], gives) -> 0 : parent[s])
#else
#define ParentRows(s) (Has(parent[s], drops) -> 0 : parent[s])
#endif
#define Rows(s) (writes & (ChildServes(s) -> child[s] : ParentRows(s)))
#define IsStranded(s) (Has(parent[s], split) && split_in < leads[s] && !Has(parent[s], ends) && !ChildServes(s))
#ifdef NO_END
#define MustEnd(s) false
#else
#define MustEnd(s) IsStranded(s)
#endif
#define HasSettled(s) (ParentLeads(s) && ChildLeads(s) && !MustEnd(s))

short set, cut, had, exported;
byte i;
bool one_owner, nothing_lost, all_exported, exported_once, consistent_cut, no_stall;
#define Require(property, holds) property = (holds); assert(property); property = false

inline Check(s) {
  Require(one_owner, !(ParentServes(s) && ChildServes(s)));
  Require(one_owner, !HasSettled(s) || leads[s] == split_in || ParentServes(s) || ChildServes(s));
  Require(nothing_lost, !(ParentServes(s) || ChildServes(s)) || Within(claimed[s], Rows(s)))
}

inline Log(log, kind) { log = log | now; kind = kind | now; now = now << 1 }
inline Write(into) { claimed[s] = claimed[s] | now; written++; Log(into, writes); Check(s) }
inline EndChild(s, reign) { state[s] = Ended; child[s] = 0; child_in[s] = reign }

#if defined(EXPORT_PARENT)
#define ChildExports(s) 0
#elif defined(EXPORT_CHILD)
#define ChildExports(s) child[s]
#else
#define ChildExports(s) (child[s] & ~(takes - 1))
#endif

/* Keeps `set` of the parent, and `cut` of the child. */
inline GoBack(site, primary) {
  had = Rows(site);
  exported = writes & (parent[site] & ~set | (ChildServes(site) -> ChildExports(site) & ~cut : 0));
  parent[site] = set; child[site] = cut;
  state[site] = (Has(cut, split) -> state[site] : Unmade); child[site] = (Has(cut, split) -> cut : 0);
  claimed[site] = claimed[site] & Rows(site); may_take[site] = 0; may_drop[site] = 0; may_end[site] = 0;
  Require(all_exported, Within(had, Rows(primary) | exported));
  Require(exported_once, !Has(exported, Rows(primary)));
  set = 0; cut = 0; had = 0; exported = 0
}

/* All of the primary's entries before the first that this log lacks. */
#define CompleteIn(log, source) (Next(log, source) - 1)
#ifdef CUT_PAST_GIVE
#define ChildComplete(s) (ChildServes(s) -> CompleteIn(child[s], child[0]) : -1)
#else
#define ChildComplete(s) (ChildServes(s) -> CompleteIn(child[s], child[0]) : (Has(parent[s], gives) -> 2 * gives - 1 : -1))
#endif

/* What a consistent promotion keeps of the parent. */
#ifdef DROP_STAMPED_EARLY
#define ParentUntil(time) ((time) | (Has(time, gives) -> drops : 0))
#else
#define ParentUntil(time) (time)
#endif

proctype Site(byte s) {
  do
  :: d_step { state[s] == Unmade && Has(parent[s], split) && !Has(parent[s], ends) ->
       state[s] = Live; child[s] = parent[s] & (2 * split - 1) }

  /* As a primary. */
  :: d_step { ParentLeads(s) && ParentServes(s) && written < WRITES -> Write(parent[s]) }
  :: d_step { ChildLeads(s) && ChildServes(s) && written < WRITES -> Write(child[s]) }
#ifdef CUT
  :: d_step { s == 0 && reigns == 1 && !others -> Log(parent[s], others) }
#endif
  :: d_step { ParentLeads(s) && !split -> split_in = leads[s]; Log(parent[s], split) }
  :: d_step { ChildLeads(s) && leads[s] == split_in && state[s] == Live && !Has(child[s], gives) &&
              CanGoOn(child[s], parent[s]) ->
       child[s] = child[s] | Next(child[s], parent[s]) }
  :: d_step { ParentLeads(s) && leads[s] == split_in && !gives -> Log(parent[s], gives); Check(s) }
  :: d_step { ChildLeads(s) && leads[s] == split_in && Has(child[s], gives) && !takes -> Log(child[s], takes); Check(s) }
  :: d_step { ParentLeads(s) && may_drop[s] == leads[s] && !Has(parent[s], drops) -> Log(parent[s], drops); Check(s) }
  :: d_step { ParentLeads(s) && ChildServes(s) && child_in[s] == leads[s] && may_drop[s] != leads[s] ->
       may_drop[s] = leads[s] }

  /* As a new primary. */
  :: d_step { leads[s] < reigns && reigns < REIGNS -> reigns++; leads[s] = reigns }
#ifdef CUT
  :: atomic { !leads[s] && reigns == 1 ->
     cut = now - 1;
     do :: cut != 0 -> cut = cut >> 1 :: break od;
     d_step { reigns++; leads[s] = reigns; parent_in[s] = reigns; child_in[s] = reigns;
       cut = cut & CompleteIn(parent[s], parent[0]) & ChildComplete(s);
       set = parent[s] & ParentUntil(cut); cut = child[s] & cut; GoBack(s, s);
       set = Rows(s) | parent[s] & others;
       Require(consistent_cut, Within(writes | others, set) || Next(set, writes | others) > set);
       set = 0; Check(s) } }
#endif
  :: d_step { leads[s] > parent_in[s] -> parent_in[s] = leads[s]; Check(s) }
  :: d_step { leads[s] > child_in[s] -> child_in[s] = leads[s]; Check(s) }
#ifdef END_UNFENCED
  :: d_step { ParentLeads(s) && MustEnd(s) -> may_end[s] = leads[s] }
#else
  :: d_step { ParentLeads(s) && MustEnd(s) && child_in[s] <= leads[s] && may_end[s] != leads[s] ->
       EndChild(s, leads[s]); may_end[s] = leads[s] }
#endif
  :: d_step { ParentLeads(s) && may_end[s] == leads[s] && !Has(parent[s], ends) -> Log(parent[s], ends); Check(s) }
  od
}

#ifdef TAKE_UNASKED
#define MayTake(t, reign) true
#else
#define MayTake(t, reign) (may_take[t] == (reign))
#endif
#ifdef DROP_UNASKED
#define MayDrop(t, reign) true
#else
#define MayDrop(t, reign) (may_drop[t] == (reign))
#endif
#ifdef END_UNASKED
#define MayEnd(t, reign) true
#else
#define MayEnd(t, reign) (may_end[t] == (reign))
#endif
#ifdef CHILD_COUNTS
#define Counts(t) true
#else
#define Counts(t) ChildServes(t)
#endif
#define ParentNext Next(parent[t], parent[s])
#define ChildNext  Next(child[t], child[s])
#define ShipsParent (ParentLeads(s) && parent_in[t] <= leads[s] && CanGoOn(parent[t], parent[s]))
#define ShipsChild  (ChildLeads(s) && child_in[t] <= leads[s] && state[t] == Live && CanGoOn(child[t], child[s]))

#ifdef PROGRESS
#define HasForked(log, source) ((log) != (source) && !CanGoOn(log, source))
#define MayRejoin (HasForked(parent[t], parent[s]) || (ChildServes(t) && HasForked(child[t], child[s])))
#else
#define MayRejoin true
#endif

/* What passes from site s to site t. A log that has not bound its site's promotion still takes what is in flight. */
proctype Link(byte s; byte t) {
  do
  :: d_step { ShipsParent && (!Has(ParentNext, drops) || MayDrop(t, leads[s])) &&
              (!Has(ParentNext, ends) || MayEnd(t, leads[s])) ->
       claimed[t] = claimed[t] | ParentNext & writes;
       parent[t] = parent[t] | ParentNext; parent_in[t] = leads[s]; Check(t) }
  :: d_step { ShipsChild && (!Has(ChildNext, takes) || MayTake(t, leads[s])) ->
       child[t] = child[t] | ChildNext; child_in[t] = leads[s];
       claimed[t] = claimed[t] | (Counts(t) -> child[t] & writes : 0); Check(t) }

  /* One log asks the other. */
  :: d_step { ShipsChild && Has(ChildNext, takes) && IsGiven(t) && parent_in[t] <= leads[s] && may_take[t] != leads[s] ->
#ifndef ASK_UNBOUND
       parent_in[t] = leads[s];
#endif
       may_take[t] = leads[s] }
  :: d_step { ShipsParent && Has(ParentNext, drops) && ChildServes(t) && child_in[t] <= leads[s] &&
              may_drop[t] != leads[s] ->
       child_in[t] = leads[s]; may_drop[t] = leads[s] }
  /* A child that has take is a fork, and waits for a rejoin. */
  :: d_step { ShipsParent && Has(ParentNext, ends) && !ChildServes(t) && child_in[t] <= leads[s] &&
              may_end[t] != leads[s] ->
       EndChild(t, leads[s]); may_end[t] = leads[s] }
#ifndef NO_REMAKE
  /* A later reign may have kept a child that an earlier one ended. */
  :: d_step { ChildLeads(s) && ChildServes(s) && state[t] == Ended && child_in[t] < leads[s] && !Has(parent[t], ends) ->
       state[t] = Unmade; child_in[t] = leads[s] }
#endif

  :: d_step { leads[s] == reigns && HasSettled(s) && MayRejoin -> /* a rejoin */
       leads[t] = 0; parent_in[t] = reigns; child_in[t] = reigns;
       set = Common(parent[t], parent[s]); cut = Common(child[t], child[s]); GoBack(t, s); Check(t) }
  od
}

init {
  byte a, b;
  atomic {
    leads[0] = 1;
    for (a : 0 .. SITES - 1) {
      run Site(a);
      for (b : 0 .. SITES - 1) { if :: a != b -> run Link(a, b) :: else fi }
    }
    a = 0; b = 0
  }
#ifdef PROGRESS
  timeout;
  for (i : 0 .. SITES - 1) {
    Require(no_stall, parent[i] == parent[0] && Rows(i) == Rows(0) && (ParentServes(i) || ChildServes(i)))
  }
#endif
}
