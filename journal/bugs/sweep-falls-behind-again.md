# Under overload, expired hashes pile up again (open)

**Found by** rerunning the earlier bug's reproduction on 8cf284dd. It passed on 88abfbe.

**Showed** One log took 85,000 to 100,000 hashes a second for 45 s, each to live 1 s. At the end, 18 and 25 s of them were still stored, in two runs on a busy machine. The limit is 15.

**Cause** Not traced. A guess: writes became quicker, and the sweep, which finds, fetches and deletes in turn, did not.

**Fix** None yet.

**Test** None, since it depends on speed. Load one log with `harbor bench --workload expiring-hashes --ttl-seconds 1 --rate 0 --connections 4 --pipeline 4000`, and count the deletes that follow in `HARBOR.LOG`.
