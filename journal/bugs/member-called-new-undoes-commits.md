# `harbor etcd --new` on a member that had run undid commits

**Found by** a model reading the code. Another disputed the claim that no fix exists.

**Showed** Two members committed a record that the third missed. One of the two was emptied, and started with `--new` beside the third. They formed a quorum without the record.

**Cause** The flag let a member take an id on the word of one that might have missed that id's whole life. It also founded etcd under a fixed token, so a member of an earlier etcd fitted in.

**Fix** The flag has no effect. It is still accepted, for scripts. An empty member always waits for a quorum's word, or for most members to be empty. Those then found an etcd with a fresh token, which the nodes take for a lost one.

**Test** `test_a_member_that_missed_anothers_whole_life_is_no_witness[called-new]`, which fails on 0.4.0.
It replaces an expected failure that could never pass: that test asked two empty members for a record that only a dead one had.

**Wrong guesses** That the flag had to exist because an emptied member and a new one look alike. Both can wait.

**Cost** The first start of several members under `harbor up` takes about a second longer. If one member has never run and another is down, the first cannot make a quorum with the third until the second returns, or etcd is rebuilt.
