# Each promotion makes keys late by a message's delay (open)

**Found by** a model checking a record of requests.

**Showed** After a switchover and its return over a link of 40 ms, keys were 45 ms late. That adds up for older keys. For new keys that are given a date it stays under 100 ms. A deadline that moved 551 ms in a run of many switchovers fits this, but was not traced.

**Cause** A standby knows the log's time only within a round trip, since nothing tells how that divides between the two ways. It takes the lower bound, so that no key expires early. The log then keeps its distance from the date, so that `PEXPIRETIME` stays what the client gave.

**Tried** These were reasoned through, and none was built.

| Option | Against |
| --- | --- |
| Let the date choose within the bounds | A wall clock that is a little ahead expires keys early. |
| Take the upper bound, and hold a reply that hides a key until the lower has passed | It is neither early nor late. But a deadline does not tell how many promotions it has seen, so all keys wait for the sum of all, and so do the writes behind them. That grows without end. |
| Count a promotion as a gap of almost no length | Deadlines would then tell. But `replay`, backups and past reads take every gap for an outage, and each older key would give errors around its deadline. |
| Let the log's date follow the site's | It mends new dated keys. But a promotion then changes every key's `PEXPIRETIME`, which the audit's `expiry` forbids. |

So a fix needs a count of spells in each deadline, and a way for a write to wait for one key.

**Test** `OpenBug.SwitchoversMakeOldAndDatedKeysLate` is an expected failure.
