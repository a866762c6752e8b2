# A node that lost only the link kept its logs from DR

**Found by** two models, with firewall rules on real TCP.

**Showed** The lag of that node's logs rose by a second each second, on either site. `status` blamed a healthy node.

**Cause** A shipper tried the same path for ever, and logs move only for faults that are seen within a site.

**Fix** Calls [go through another node](../detours.md), and `status` names the one that is cut off.

**Test** `PartialCut` and `Detours`, in `detours_test.cc`.
