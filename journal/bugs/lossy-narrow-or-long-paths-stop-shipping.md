# Loss, a small MTU or a long round trip stopped shipping

**Found by** a model on real TCP, and the last by reading.

**Showed** Lag without bound, on a link that was nearly empty.

**Cause** Harbor left congestion control to the host, redialled at full packet size, and gave each dial one second.

**Fix** See [TCP on a real link](../real-links.md).

**Test** `test_real_link.py`. Its tests of large packets and of 700 ms did not end in 280 s before.
