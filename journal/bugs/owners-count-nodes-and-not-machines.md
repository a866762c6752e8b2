# Owners counted nodes where they meant blocks

**Found by** a model that tested commits and takeovers.

**Showed** A `3x` site had four machines with two disks each, and two machines were off. Its logs served reads, but some stopped once a third machine restarted. All stopped if most of etcd's members restarted. One lost rack of two was the same. No data was lost.

**Cause** Two rules compared a number of nodes with k+m. So four live nodes on two machines kept a log from [resting](streams-add-two-waits.md), and four dead ones passed for enough to have taken [an heir's writes](unmarked-restored-etcd-vouches-for-a-former-owner.md).

**Fix** Both ask `MayHoldAStripe`. It rests on the invariant that a stripe has at most one block on a machine, and m in a failure domain.

**Options** The tester suggested resting whenever no new stripe can be placed. But placement leaves out draining nodes, whose extents still take writes, and a rest would stop those.

**Test** `TwoOfFourMachinesOff.*`, which failed before, and `vouching.pml` with `SIBLINGS`. The tester's two scripts pass, the first with racks too.

**Cost** None. The proof assumes that etcd knows each node's domain, as it already assumed that etcd knows the nodes.
