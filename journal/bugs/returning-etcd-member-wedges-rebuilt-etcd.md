# A returning member stopped a rebuilt etcd

**Found by** a model testing the faults that other systems have reported.

**Showed** Two members lost their disks while the third was off, and `recover` succeeded. Once the third returned, etcd committed nothing more.

**Cause** Cause 9: every founding used the same token, and so the same ids. The old member won the election with its higher term, and the logs could never match.

**Fix** Empty members back one founder, which draws a fresh token. The others read it from the names in its list of members. etcd then ignores an old member, even one that was only cut off.
At its next start, a member that a quorum knows by another id sets its data aside, and joins as an empty one.

**Test** `test_a_member_of_an_earlier_etcd_joins_the_new_one_without_its_data`.

**Wrong guesses** The others first joined as newcomers, which need no token. But etcd admits none before a quorum has fixed its version, and two newcomers wait for each other's version for ever.

**Cost** A first start takes about a second longer, and any start 2 s if another member hangs. A member that is left out while it runs must be restarted.
`--new` still founds with the fixed token, and so did 0.2.0: an old member of such an etcd is not told apart from a second one founded that way.
