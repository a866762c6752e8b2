# A chain that began at the floor hid a loss of 0.4.0

**Found by** a model that read two changes of one day side by side.

**Showed** In the simulator, on a backup whose terms were rewritten as 0.4.0 makes them. A time whose writes had been given up was restored without them, and with no doubt. It was not run with 0.4.0 itself.

**Cause** A restore trusted every chain that began at level 3, because finalizing had needed 0.4.1 at both sites. But 0.5.0 raises DR to level 3 while its primary may still run 0.4.0, and the manual upgrades DR first.

**Fix** An agent that begins a chain at level 3 notes that round in the index, before the manifest. Such a chain is judged by its terms' marks, as is one of level 4. Only chains that 0.4.1 began are trusted for their level.

Doubting all chains of level 3 was one line. But it would have refused the seconds of each takeover in every sound backup of 0.4.1. Nothing in a term tells 0.4.0 from 0.4.1.

**Test** `UnnamedLossAtTheFloor`. Its last step deletes the note, and gets the old answer.

**Cost** One empty object for each such round. A chain that begins under a primary of 0.4.1 needs `--no-loss` for the seconds of a takeover, until it has a term of the upgraded primary.
