# `init` let every local user read the hashes of passwords

**Found by** a model testing the runbooks.

**Showed** Under the usual umask, the cluster's file had the mode 0644.

**Cause** `SaveConfig` gave a new file the default mode, though `certs export` already gave its copy 0640.

**Fix** A new file gets 0640. An existing file keeps its mode, because a node may depend on it to read the file. The other files with secrets or data were checked by reading: keys, passwords, backups, exports, notes and blocks are private.

**Test** `test_cli.py` checks the mode of the file that `init` writes.

**Cost** None.
