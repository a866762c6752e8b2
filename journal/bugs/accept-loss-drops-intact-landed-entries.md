# `accept-loss` drops entries that are intact in a landing stream

**Found by** a model testing the operator's tools.

**Showed** One of a standby's two landing streams lost its open extent. A log said that it was lost after position 139, and `accept-loss` then went on
from 77. The 62 entries between were confirmed, and intact in the other stream.

**Cause** The position that was reported counted landed entries, but the log went back to the end of its own extents and ended the grant.

**Fix** The takeover stores the landed entries that follow without a gap, before the directory that ends the grant.

**Test** `Landing.WhatLandedIsKeptWhenALossAfterItIsAccepted`.

**Wrong guesses** None.

**Cost** None.
