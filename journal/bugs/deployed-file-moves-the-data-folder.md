# A deployed file put its data in another folder than `--data-dir` named

**Found by** a model testing the operator's tools.

**Showed** `harbor init` was given an absolute `--data-dir` below the folder of the new file. On the machines, data went beside the deployed copy of that file, and so perhaps to another disk.

**Cause** Every path below the file was written as a relative one, so that a local cluster's folder can move.

**Fix** A data folder is written as it was given, unless all nodes are on loopback.

**Test** `test_a_deployed_file_keeps_the_data_folder_that_was_named`, which failed before.

**Wrong guesses** The first fix made every such path absolute. A tester showed that a relative one then named the operator's own folder.

**Cost** None. Files that exist are read as before.
