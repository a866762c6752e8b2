"""Sources that can fail over. After `prepare`, `promote` has `replica` take over from `leader`."""

import contextlib

from harness.client import ReplyError
from harness.sources import call, wait_replicating
from harness.waiting import wait_until


def succeeds(address, *command):
    with contextlib.suppress(ReplyError, OSError):
        return call(address, *command)


class Watched:
    """A primary and a replica under Sentinel."""

    def __init__(self, servers):
        self.leader, self.replica = servers.start_with_replica("redis")
        self.others = []
        self.sentinel = servers.start_sentinel(self.leader)

    def _ask(self, subject):
        return call(self.sentinel, "SENTINEL", subject, "main")

    def prepare(self):
        """Sentinel would take a while to demote a former primary, and to trust it again."""
        call(self.sentinel, "SENTINEL", "DEBUG", "INFO-PERIOD", 1000)
        wait_until(lambda: succeeds(self.replica, "REPLICAOF", *self.leader.split(":")))
        wait_replicating(self.replica, of=self.leader)
        wait_until(lambda: any(b"ok" in replica for replica in self._ask("REPLICAS")))

    def promote(self):
        def has_switched():
            master = self._ask("MASTER")
            if master[master.index(b"port") + 1].decode() == self.replica.split(":")[1]:
                return True
            if b"failover" not in master[master.index(b"flags") + 1]:
                succeeds(self.sentinel, "SENTINEL", "FAILOVER", "main")

        wait_until(has_switched, "Sentinel's failover")


class Sharded:
    """A cluster, whose first shard has a replica."""

    def __init__(self, servers):
        self.leader, *self.others, self.replica = servers.start_cluster()

    def prepare(self):
        wait_replicating(self.replica, of=self.leader)

    def promote(self):
        call(self.replica, "CLUSTER", "FAILOVER", "TAKEOVER")
        port = int(self.replica.split(":")[1])
        wait_until(lambda: all(min(call(node, "CLUSTER", "SLOTS"))[2][1] == port
                               for node in self.others), "the cluster's failover")
