# A new pair had two passwords for `admin`

**Found by** a model that deployed a pair as the manual says. `status` at once had a note about `admin`, and a client with the primary's password could not log in after a promotion.

**Cause** Each `init` made a random password, also with `--peer`.

**Fix** With `--peer`, `init` takes that peer's password and its hash, as it takes its archive key. The hash is copied because sites compare hashes, which are salted.
It makes a new password if no peer's `admin.password` is at hand and matches that peer's file. The note is then true.

| Option | Why not |
| --- | --- |
| Leave `admin` out of the note. | The client would still fail after a promotion. |
| Record the primary's `admin` at the first start. | The standby's `admin.password` would silently stop working, also where the sites have different operators. |

**The cost** Whoever has the standby's `admin.password` can log in at the primary. A peer that may lead can already change every user. Change the password if that peer is later trusted only to receive.

**Tests** `test_a_new_pair_has_one_admin_who_logs_in_after_a_disaster` failed before the fix. `test_init_makes_a_new_password_if_the_peers_is_not_at_hand` covers the rest.
