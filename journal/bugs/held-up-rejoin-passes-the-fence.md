# A suspended `rejoin` took a log back after a later disaster

**Found by** a model testing the operator's verbs.

**Showed** It dropped and exported 20 writes that the new primary had, so reconciling would have doubled them.

**Cause** Cause 1: it fenced with the latest version of the settings, which any retry refreshed.

**Fix** [Each step is signed](held-up-rejoin-empties-the-primary.md). The version is one that was read beside the command's own signature, and each page of
entries or rows is exported only after another look at it.

**Test** `HeldUpRejoin.DropsNothingAfterALaterDisaster`.

**Wrong guesses** The test first restarted the owner of a log that had answered, and passed without the fix.

**Cost** One read of etcd for each MiB exported.
