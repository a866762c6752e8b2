# Five verbs exited with 1 for a missing `--yes`

**Found by** comparing the manual with the program, for two verbs. The [trial of the manual](../manual-trial.md) found the other three.

**Showed** `accept-loss`, `settle-outage`, `backup prune`, `history set` and `rejoin --reseed` exited with 1, which tells a script that the verb may have done part of its work. The manual, `promote`, `restore` and `replay` use 2.

**Cause** They raised `kRefused` instead of `kInvalid`.

**Fix** All raise `kInvalid`.

**Test** `test_lost_tail.py`, `test_expiry_after_boot.py`, `test_backups.py` and `test_history.py` expect 2. Each failed before the fix.
