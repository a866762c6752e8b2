# A backup listed times that a restore refuses

**Found by** a model that tested the operator's tools.

**Showed** `backup restore --at` called a time ambiguous that `backup list` had offered. It wanted `--unfiltered` for another, as the manual says of 0.4.0's runs.

**Cause** When the node that keeps the primary's time is lost, the logs change rulers at different moments. No time between the first and the last of those is surely one moment. `list` reads only the newest manifests, which did not record rulers.

**Fix** From level 4, each chain records the dates through which its log followed each ruler, with a break at each accepted loss. `list` offers a time only if all logs followed the same one.
The time between a disaster and the promotion counts as a ruler of its own, so it is still offered.

Reading every manifest would be exact too, but a week's are tens of thousands. We also thought of one object in the index for each change. That cannot describe a log that goes to its node's own ruler and back while the others stay.

**Test** `ListedTimes.*`, of which the first was expected to fail before, and `CoveredWrites.ATimeThatWasLostIsNotRestored`.

**Cost** About 27 bytes for each change in each chain, before compression. 250 ms more are left out on each side of a change. A chain keeps its last 64 changes, and offers all earlier times, as older chains do.
