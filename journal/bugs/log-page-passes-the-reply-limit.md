# One entry of HARBOR.LOG passed the limit on replies

**Found by** a model testing the clients.

**Showed** An entry of 3 million effects gave a reply of 105 MiB, against a limit of 64, and took the node from 300 to 960 MiB.

**Cause** A page held at least one whole entry, and an effect takes several times more bytes in a reply than in the log.

**Fix** A page is measured first, and ends before the entry that would pass the limit. If that is its first, it is an error, as for any other command.
A fourth argument then reads the entry in parts.

**Test** `LogPageTest.*`. They replace a test on real processes that demanded a page in any case.

**Wrong guesses** Not gathering the effects only halved the memory. A page with some of an entry's effects would pass for the whole entry.

**Cost** A program that reads such an entry must now ask for its parts, or raise `clients.max_reply_size`. Each part reads the whole entry again.
