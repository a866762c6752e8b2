# No log opens below level 3

**Problem.** 0.4.1 added its guards at level 3, and each had a weaker branch for a site that was not finalized. A model's study counted 28 comparisons with that level, and about twenty caveats in the manual.
Before finalizing, an earlier promotion could win, a standby that was refilling needed no `--force`, a clone confirmed from any address, and readers saw half a restored collection. No patch can mend those, since level 2 has nowhere to store the evidence.

## Options

| Option | Why, or why not |
| --- | --- |
| Keep rolling from 0.4.0 | Keeps every weaker branch, and adds a third set at level 4. |
| Refuse a site below level 3 | Its data would not open. |
| **Raise it at one stop** | Chosen. Sites of 0.3.0 stopped anyway, and a site of 0.4.0 can still avoid the stop by way of 0.4.1. |

A program's *floor* is the level below its ceiling. A node raises a lower site in the transaction with which it joins, so a node that is refused changes nothing. `recover` raises it too, and other commands refuse such a site.

Safety does not rest on finding every earlier node, since a silent one cannot be found. It rests on the old rule that a node exits above its ceiling. `levels.pml` now has three releases, and raises the level beside any of them. Its three new weakenings fail.

A log takes the floor as it opens, and not with the next settings. One that has a grant binds those later, and one that opens for reads never does.
Raising counts the settings' version, which could hide an etcd that is one change behind. So a takeover also refuses equal versions with different levels.

## What level 2 never stored

| Record | Was taken for | Now |
| --- | --- | --- |
| The primary's word on whom it awaits | "Nobody lacks anything" | `promote` needs `--force`, unless the site has only its own writes. |
| Who has caught up, while the primary is below level 3 | "Everybody" | The sink stores a goal that is out of reach. The primary's first stored word replaces it. |
| What a reign knew of when it began | "Every reign of a lower era" | Those whose entries it holds. Beside any other, both stop and the operator chooses. |
| An old copy's filter | "None" | Every reseed notes it, and the export says when it is unknown. |

## Rolling from the real release

The rolling test ran this tree against itself with a lower ceiling, which cannot notice a changed message. It now builds 719d3acb from the repository's history, and rolls forward, back and forward under load, with a failover while mixed.
That build took 15 s with a warm ccache. 0.4.0 took 15 minutes cold on a crowded machine, so only its archives are kept. The unfinalized 0.4.1 in the archives was founded by the real 0.4.0.

## Wrong guesses

- That the floor alone ends the misordered promotions. A switchover that 0.4.0 had made still hid a rival that was promoted after the upgrade, as `NorDoesOneBeforeIt` showed. Hence the third row above.
- That the simulator can stand in for level 2. With the branches gone, its old nodes store what 0.4.0 did not, so `StopAndUpgrade` takes those fields out of the settings. Only the archives are the real thing.
