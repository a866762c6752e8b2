# A log serves its old state while its true holders are off (open)

**Found by** a model fixing the opening of logs after a loss.

**Showed** A node came back with a rolled-back disk, etcd was lost, and the other holders were off. After `recover`, a confirmed key read as nil.

**Cause** Nothing in reach knows of the later directory. The log stops once a node that has it starts.

**Fix** None yet. Start every node before `recover`.

**Test** `test_a_rolled_back_disk_gives_no_nil_while_the_other_holders_are_off`, which is expected to fail.

**Wrong guesses** None.

**Cost** A wrong answer until then, and two histories that cannot be merged.
