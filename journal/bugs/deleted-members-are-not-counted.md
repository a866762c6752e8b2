# Deleted members did not count against a turn

**Found by** a model testing real processes.

**Showed** A hash had 300 fields left of 300,000. A transaction that listed it 1,000 times stopped its log for 20 to 55 s.

**Cause** Only the commands that scan by cursor counted the deleted rows that they passed.

**Fix** Every scan of members counts a sixteenth of them when it ends, and looks at a script's time. One scan counts as 65,536 rows at most. A user cannot avoid deleted rows, so a plain pop must never fail for them.

**Test** `test_a_transaction_counts_the_deleted_fields_that_it_passes`.

**Cost** Such a transaction now gets an error. Sixteen scans may still each pass any number of deleted rows.
