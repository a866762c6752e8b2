# The loser of two `peer add` commands was told that it ships

**Found by** a model testing rebuilt standbys.

**Showed** Two primaries ran `peer add --no-wait` for one empty standby at once. Both printed `ships to dr`, though the standby followed only one.

**Cause** The verb checked the peer only before any node had reached it.

**Fix** It says so only once the peer follows this cluster's history, and fails if it follows another. If it follows none after 3 s, the verb says that.

**Test** `test_of_two_primaries_that_add_an_empty_standby_at_once_only_one_says_it_ships`.

**Wrong guesses** None.

**Cost** `--no-wait` may take 3 s more.
