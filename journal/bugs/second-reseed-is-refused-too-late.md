# A second reseed is refused after it has stopped the mirror (open)

**Found by** a model running seeds: 1003894 on 31852918.

**Showed** Before `upgrade finalize`, `rejoin --reseed` ran again just as its first seed ended. It was refused for the old copy's sake, and the site stayed deposed. Nothing was lost, but it took no entries until the operator acted.

**Cause** The command checks the old copy, deposes the site, and checks again. A seed that ends between the first two steps fails only the second check, and no refusal undoes the change of role.

**Attempt** None. It was found too late for a change to roles to be attacked.

**Test** `OpenBug.ASecondReseedBeforeFinalizingIsRefusedAfterItHasStoppedTheMirror`.
