# A site that booted before its name servers stayed down

**Found by** a model testing the reports and hosts.

**Showed** Every node and etcd member exited 2, which the units never restart.

**Cause** Cause 12: a failed lookup counted as a mistake in the file. So did a certificate that was not yet valid, on a machine whose clock was not
yet set.

**Fix** Both exit 1.

**Test** `test_a_name_that_does_not_resolve_yet_is_no_mistake_in_the_file` and `TlsCredentials.ThatAreNotYetValidAreAPassingFault`.

**Wrong guesses** None.

**Cost** A misspelt host is retried every 2 s, with its error in the log.
