# Telling a restored etcd from the real one

0.3.0 noticed a restored etcd only when some node remembered more. It recorded two cases as having no fix, since etcd, the disks and the answers could be byte for byte those of a harmless fault.
That proof left out two things that a restore does change: copied files are born anew, and etcd's processes start again.

## The seal

**Invariant:** a member runs on its data only if that data has not been copied since the member last ran, or the operator vouches for it.

`member/seal` holds its own time of birth, which no copying tool can keep. Times are only compared for equality, so a wrong clock does no harm.

| Choice | Options | Taken, and why |
| --- | --- | --- |
| When to make it | Once at each start, or every second | Every second. `cp` over the folder keeps each file's birth, and `rsync` skips a file that has not changed, so a backup from the same run would keep a seal that holds. |
| Who renews it | A parent that supervises etcd, or a forked child | A child, of 7 MB. etcd keeps the process id, the signals and the exit code. |
| A broken seal | Refuse to start, or count the data as lost | Count it as lost. One restored member of three then rejoins by itself, and the old advice, to restore and run `recover`, still works. The data stays in `member.old`. |
| A missing seal | Refuse, or believe | Believe. A refusal would need a step at the upgrade, and a site that skipped it would lose etcd at its next power cut. |
| A move | A flag, or removing the seal | Removing it. A flag that is left in a unit file would turn the check off for good. |

`etcdctl snapshot restore` leaves no seal. It does leave a snapshot of term 1, which a real member never takes, so that counts as a copy too. This was checked with etcdctl 3.4.23.

The seal misses a snapshot of the whole disk, a backup from before 0.4.0, a restore that leaves the seal out, and a copy from the member's last second that is written over its folder.
On a file system with no times of birth it shows nothing.

## etcd's word for an owner

**Invariant:** an owner answers a read on etcd's word only if no heir can have acknowledged a write that etcd has forgotten.

0.3.0 demanded one other holder's answer. That was too little, since [that holder may have missed the heir too](bugs/unmarked-restored-etcd-vouches-for-a-former-owner.md), and too much, since [the last of four holders has none](bugs/last-of-four-holders-answers-no-reads.md).
Now either of two facts is enough. Most of etcd's members have run on since the owner's last proof, or the nodes that were not heard are fewer than a stripe needs.

| Evidence that a member has run on | Verdict |
| --- | --- |
| Raft's term | No. A backup from term 5 elects term 6, which the owner may have seen in the lost time. |
| An unbroken connection | No. A pause or a cut of the owner breaks it, and those are the cases that matter. |
| The process's start time in `/metrics` | No. It is computed from the wall clock. |
| A key that `harbor etcd` writes after the start | No. The member serves before the key is there. |
| A random mark in the member's client URL | **Taken.** A member publishes its URLs before it serves, and one small call reads them. |

Each node asks the members at its start and once a minute. When a run has changed, each log proves itself once more, while its holders can still vouch. Without that, an idle log would go by runs from its takeover for ever.

`testkit/model/vouching.pml` holds in 8.4 million states. Six weakenings fail, among them 0.3.0's rule, and asking for the runs before asking for the owner. 1,000 seeds pass with restarts of members as a new fault.

**Cost.** If most members restart, and too many holders to vouch fall silent before the next proof, reads fail on a site whose unheard nodes could hold a stripe.
A large site [now asks its other nodes](bugs/reads-fail-when-etcd-restarts-as-holders-die.md). What is left is past the tolerance, and lasts until a node returns. 0.3.0 answered those reads.

**Wrong guess.** That the evidence would also close the takeover's side. A node that starts has no earlier runs to compare, so [a past on restored disks](bugs/a-past-with-no-trace-in-reach-is-served.md) stays.
Nor does the evidence guard a move of the pointer. A former owner can still go on in new extents if k+m nodes missed the lost time with it, and none that saw that time is in reach.
