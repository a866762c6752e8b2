# A log forgot its loss once the peer that knew of it was gone

**Found by** a model testing what clients see after disks go back.

**Showed** All of a site's disks lost their last moments, and its peer said so. The log waited. Then the peer died, the log opened by itself, and a confirmed key read as nil.

**Cause** A waiting takeover asked the peers afresh every two seconds, and kept no answer.

**Fix** It raises the log's mark in etcd to what the peer knows. A relay's guess, which its source may yet correct, is not kept.

**Test** `PeersRemember.WhatEtcdNeverHeardOf` now stops the peer and restarts the site. It failed before, on both sites.

**Wrong guesses** None.

**Cost** None.
