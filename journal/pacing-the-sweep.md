# Clients wait for a sweep that they outrun

**Problem.** The sweep of expired collections [fell behind](bugs/expired-hashes-pile-up.md) under overload, was given half of the log's batches, and [fell behind again](bugs/sweep-falls-behind-again.md) once writes got quicker.
A delete costs about what the write did, and the sweep used its half only while it had found and fetched keys. Any fixed share fails again at some speed.

| Option | Verdict |
| --- | --- |
| Delete one lot of keys while the next is found | Built. It shortens the pauses, but bounds nothing: with only this, the simulation below left 86,164 collections stored. |
| Stop all heavy clients while the sweep is late | Not built. When millions of keys expire at midnight, a modest load would stop for minutes. |
| Hold back the connections that filed deadlines lately | Not built. Thousands of connections could each stay under any limit. |
| **While it is late, the sweep must delete two collections for each that clients add** | The number that is stored then falls, whatever the speeds. A load under half of the sweep's speed never waits. |

The log counts deadline rows as entries add and remove them, so every type of collection counts, and renewing a deadline costs nothing.
Jobs wait before their rows are fetched, since fetched rows would take the room that the sweep's need.

Two things pass all the same. Connections that store little have 256 KiB between them for each wait. And all that waits goes on after a second in which nothing was swept,
so a table that is out of reach does not stop writes.

| | Before | After |
| --- | --- | --- |
| Simulated: 5,000 collections a second of all five types for 30 s, and a sweep that finds half as many. Stored at the end | Not run | Under 40,000 |
| 45 s of unpaced hashes that live 1 s, on a busy machine. Stored at the end, in seconds of the load | 18, 25 | 3, 5 |
| Hashes made a second in those runs | 85,000 to 100,000 | 53,000, 52,000 |

The two builds ran at different times, beside other work. The lower rate is about what the sweep deleted before.
