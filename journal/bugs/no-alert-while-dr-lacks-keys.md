# No alert fired while DR lacked keys

**Found by** a model that tested the operator's tools on real processes.

**Showed** A filter was widened, and the reseed forgotten. `status` was critical, but the lag stayed 0 and no rule fired.

**Cause** No rule looked at the value of `harbor_peer_stalled`.

**Fix** `HarborPeerStalled`.

**Test** A case in `monitoring/alerts_test.yml`. Only the tester's script was seen to fail.

**Cost** A paused peer raises one more alert.
