# A proxy variable kept etcd from forming

**Found by** a model testing everyday set-ups.

**Showed** With `HTTPS_PROXY` set on three machines, the site never came up, and the proxy was asked 5,000 times in 40 s. A proxy that allowed it would have carried all traffic between the members.

**Cause** `harbor etcd` handed its whole environment to etcd. etcd also reads `ETCD_*` variables as flags, so one could clash with Harbor's, or turn syncs off.

**Fix** Both kinds are removed first, and an ignored `ETCD_*` is named in the log. `ETCD_UNSUPPORTED_ARCH` stays, since etcd 3.4 needs it on ARM.

**Test** `test_etcd_gets_no_proxy_and_no_flags_from_the_environment`, which failed before.

**Wrong guesses** None.

**Cost** etcd can no longer be tuned through its variables.
