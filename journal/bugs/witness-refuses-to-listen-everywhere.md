# The witness refused to listen on every address

**Found by** a model, at the start of [a run on separate machines](../full-size-0.5.0.md). The rehearsal on one machine had named an address.

**Showed** `harbor witness --listen 0.0.0.0:PORT` exited, though its help gives that address as the default.

**Cause** The option was read as an address that others connect to.

**Fix** It is read as a cluster's `listen` is.

**Test** `test_a_witness_is_added_to_running_sites`
