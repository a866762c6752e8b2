# Assertions judged a node's reply and a backup's contents

**Found by** a model reviewing the design.

**Showed** A reply that skipped an entry aborted the agent. `prune` and the restore asserted what the manifests should add up to.

**Cause** Outside data was checked as if it were the program's own state.

**Fix** Each is an error that names the log or the object.

**Test** `TakingBackups.AReplyThatSkipsEntriesFailsTheRun`, which aborted before.
