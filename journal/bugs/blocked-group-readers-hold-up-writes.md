# Blocked readers of a group held up other clients' writes

**Found by** a model testing clients.

**Showed** With 5,000 workers blocked in `XREADGROUP`, another client's `SET` took 280 ms instead of 2.

**Cause** Each message woke every waiter, and each try is a write that takes the log's turn.

**Fix** A change wakes as many sleepers of each group as it adds messages, and each that leaves the line wakes one more. All waiters of a group see the same messages, so one that finds nothing speaks for the rest.

**Test** `BlockingTest.AMessageWakesFewOfEachGroupAndNoneIsLeftUnread`.

**Cost** One vain try for each waiter that leaves.

**What the fix broke** A deletion also woke only one, so most readers missed their `NOGROUP` if the group was made again at once. A model found that. A deletion now wakes all, as `BlockingTest.ADeletionWakesAllOfAGroupAtOnce` checks.
