# Nothing could settle a branch's outage

**Found by** a model that listed the manual's caveats.

**Showed** After a power cut, a branch's keys gave `CLUSTERDOWN` from their deadlines on, for as long as the outage had lasted.

**Cause** A branch has no peer, and `settle-outage` knew only the cluster's own logs.

**Fix** `settle-outage --branch NAME`. A branch's time stands still from its moment until it opens, so that stretch is taken out of what the dates show for the gaps that it inherits.
An attacking model showed that this froze a wrong date, by which keys then expired an hour early. So an inherited gap is settled only with `--outage`.

**Test** `test_a_branchs_outage_is_settled_by_its_name`.

**Left** It takes an operator even if a peer has measured the cluster's own outage. [`status` names it](status-hides-a-branchs-outage.md).
