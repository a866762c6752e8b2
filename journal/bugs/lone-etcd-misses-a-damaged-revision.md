# A lone etcd member missed damage to its revisions

**Found by** a model fixing [the same damage among three members](a-damaged-revision-splits-etcd.md). Another disputed the claim that no fix exists.

**Showed** A bit was flipped in a record's revision, and nothing noticed. With the revision turned into that of the record before, a conditional write that had missed the change succeeded.

**Cause** No seal can cover a revision, and there was no second member to ask.

**Fix** etcd stores each revision twice: in the record, and in the index by which it reads its past. A client of a lone member reads the key at the revision that the record states, and just before it. The last change must lie between the two.
It does so for each record that is new to it, and for each condition before a write. A record that fails is damaged, like one that fails its seal.

**Second fix** The index cannot tell two compacted revisions apart. That was called harmless, since the value is right, but a writer that once had another value at the false revision still won its condition. A client now compares an old record with the value that it remembers at that revision.
Writing every record again at each start was proposed. It would break the owners' conditions, and miss damage that comes later.

**etcd 3.7** answers `keys_only` from its index, so the check would have compared the index with itself. The request now sorts by value, for which 3.7 reads the record. That was read in its `txn/range.go`, and run only on 3.4.

**Test** `LoneMember.*`, and `test_a_damaged_revision_on_a_lone_member_is_noticed`, which was an expected failure.

**Options** A counter inside the sealed value would need a new format, and etcd's conditions could not see it. Refusing a lone member would stop clusters that follow the manual.

**Cost** Only with one member: a small read before each conditional write, and one after each answer that has new records. Neither waits for a disk. That [doubled etcd's work](lone-etcd-slows-recover.md), so most of the reads have gone again.
