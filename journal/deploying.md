# Following the deployment guide

The units and the `tc` commands had never run. `docs/operating/deploy.md` was followed on two emulated Debian 12 machines (QEMU,
systemd 252, Linux 6.1), each with one cluster of four nodes and one etcd member: the primary from the package, and DR, as
`rs(2,1)`, from the bundle. Emulation is slow, so no timing was kept.

These worked as written: both installs, the ssh steps, a 41 ms link and its cut, restarts in turn, a restart after SIGKILL,
new certificates and a new user, a reinstall, a reboot, and after killing the primary's machine: promote, rejoin, switchover
and verify.

| Found | Fix |
| --- | --- |
| At a reboot, etcd stopped with the nodes, and all four logged "stopping without a handover". | The etcd unit is ordered before the nodes' slice. |
| A purge left the units enabled. | `prerm` disables them. |
| By reading: a second `deploy` unpacked keys under another owner, until its `chown`. | It unpacks as `harbor`. |
| By reading: the bundle kept its builder's user id, which `sudo tar -x` restores. | Its files belong to root. |
| By reading: Debian's installer maps a machine's name to 127.0.1.1, so a node would bind loopback. | It refuses, and names the two remedies. |
