# Root's edit locked the nodes out of their file

**Found by** a model testing the operator's upkeep.

**Showed** After `harbor user remove` as root, the file belonged to root. Running nodes kept the user, and a restarted one exited. `certs issue` did
the same to keys, and an edit through a symbolic link replaced the link.

**Cause** Cause 12: `WriteWholeFile` renames a new file into place.

**Fix** It follows links, and gives the new file the old one's owner and group.

**Test** `test_roots_edits_keep_the_owner` and `test_an_edit_through_a_link_changes_its_target`.

**Wrong guesses** None.

**Cost** A user outside of the file's group can no longer replace it.
