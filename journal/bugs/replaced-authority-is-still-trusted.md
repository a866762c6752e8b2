# Peers went on admitting a replaced authority

**Found by** a model testing rights and limits.

**Showed** After the manual's four steps for a leaked key, the peer still answered the old certificates.

**Cause** The first step gives peers both authorities, and the last did not take the old one back.

**Fix** The last step runs `certs trust` again.

**Test** None in the project, since only the manual changed. The tester's script follows the page, and now passes.

**Cost** None.
