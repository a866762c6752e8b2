# Failed scripts indexed a whole transaction again

**Found by** a model testing real processes.

**Showed** One transaction set 300,000 fields, and then ran 400 scripts that wrote and failed, each followed by a read. Another client's `SET` waited 25 to 45 s.

**Cause** To undo a script drops the index of all changes that are not yet applied. The next command built it again, and no limit counted that.

**Fix** The undo builds it, and that counts as the script's time.

**Not chosen** Counting it as rows. The index also holds other clients' writes, so the limit on elements would have depended on the load.

**Test** `test_undoing_a_transactions_failed_scripts_counts_as_their_time`.

**Cost** A script that writes and fails pays for the index even if nothing reads after it.
