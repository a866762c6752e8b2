# A second reseed is refused after it has stopped the mirror

**Found by** a model running seeds: 1003894 on 31852918.

**Showed** Before `upgrade finalize`, `rejoin --reseed` ran again just as its first seed ended. It was refused for the old copy's sake, and the site stayed deposed. Nothing was lost, but it took no entries until the operator acted.

**Cause** The command checks the old copy, deposes the site, and checks again. A seed that ends between the first two steps fails only the second check, and no refusal undoes the change of role.

**Fix** It needed level 2, which had no note of the reign that the old copy was exported against. [No log opens there now](../floor.md).

**Test** `SecondReseed.IsNotRefusedTooLateOnASiteThatCameFromBelowTheFloor`, which was an expected failure.
