# A log that goes back stores erased names under the new key (open)

**Found by** a model that followed the manual's erasure beside changes of role, and then decrypted the site's files with the new key alone.

**Showed** Both sites had the deletes, and then DR went off. The primary ran `keys rewrite`, `keys rotate` and `keys rewrite`. DR was promoted, and the primary rejoined it.
Key 1 could then be retired, but key 2 opened 67 and 68 of 103 erased markers, in two runs. They were names of keys, fields and members, in tables, a manifest and a log's stripe. If DR came back as a standby instead, it opened none.
On a standby whose primary was off, the same three commands and `promote --consistent` left 68.

**Cause** A rewrite ends with a checkpoint, but the earlier ones stay until every peer has passed it, or on a standby until all logs have. The rewrite succeeds either way.
A log that then goes back takes the tables from before the deletes, and applies the deletes again. It flushes and compacts those with the key in use, and stores the stripe that it cuts with that key too.

**Left** The first rewrite of an erasure should not count until no checkpoint from before it is left. It could wait or fail. But a rewrite also serves rotation, which must not depend on a peer, so that needs a way to ask for an erasure.
Until then, repeat the erasure from its step 2 after either command. That left no marker under key 3.

**Test** `test_a_rejoin_stores_no_erased_name_under_the_new_key` is expected to fail. It finds 3.6 MB of new tables, and passes if the link is cut only after the rewrites.
