# A lull among noisy disks shunned a sound one

**Found by** a model, when a change of timing elsewhere failed `NoisyDisks.OnlyTheSlowOneIsMarked`.

**Showed** On one of 24 seeds, a disk like all the others was shunned.

**Cause** It had four slow periods in eight while four of its seven fellows happened to have at most one.

**Fix** A fellow is also judged by the same share of twice as many periods. Drawing periods independently from that run's samples, false alarms fall from 2 in a million checks to 8 in a hundred million.

**Test** `Symptoms.ALullAmongNoisyFellowsMakesNoNodeStandOut`, which failed before.

**Cost** Just after all nodes were late, a slow one is shunned up to 2 s later.
