# A node that could not call out marked the healthy ones down

**Found by** a model checking a record of requests.

**Showed** It accused all five others again and again, inherited a log, and never opened it.

**Cause** Cause 10: it answered pings, so nobody accused it; and with no witness it only waited longer to accuse.

**Fix** A node that gets no answer from two watchers that still ping it marks itself down instead. It returns once it reaches others.

**Test** `CannotCallOut.*`.

**Wrong guesses** None.

**Cost** A ping names its watcher. A node that has had no answer at all for 1.5 s may take as long again to accuse.
