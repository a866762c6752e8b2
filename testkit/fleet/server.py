"""The part that a host of either site plays in each phase."""

import math
import signal
import time
from contextlib import ExitStack
from dataclasses import asdict, dataclass

from ..launcher.page_cache import without_page_cache
from ..launcher.slowing import capped, slowed, stuttering
from .host import Host, sleep_until
from .plan import FLOW_SECONDS, PROMOTED_LOAD_AT, Fault
from .rebuilds import Rebuilds
from .watch import metrics, served, total, watching

DATA_BLOCKS, STRIPE_BLOCKS = 10, 14
LOOK_AHEAD_SECONDS = 3
# A disk of 125 MB/s fills 0.6 GB of the page cache in this time.
CACHED_SECONDS = 5
EVICTION_SECONDS = 60


@dataclass
class Server:
    host: Host
    number: int

    def start(self) -> None:
        self.host.start(self.host.etcd + self.host.nodes)

    def fill(self) -> None:
        """Only the clients have a part."""

    check = fill

    def stop(self) -> None:
        self.host.kill(self.host.nodes + self.host.etcd)

    def run(self, at: float, disaster: bool) -> None:
        """After a loss of power, run it again: it goes on with the schedule."""
        host, plan = self.host, self.host.plan
        self.start()
        with ExitStack() as during:
            during.enter_context(watching(host, f"run{self.number}", at))
            before = metrics(host) if time.time() < at else None
            sleep_until(at)
            self.slow_down(during)
            if plan.depth:
                during.enter_context(without_page_cache(*map(host.blocks_of, host.nodes),
                                                        every_seconds=CACHED_SECONDS))
            if before is not None:
                self.require_flow(at, before)
            for fault in plan.faults():
                if fault.host == host.name and time.time() < at + fault.second:
                    self.suffer(fault, at)
            if plan.depth:
                self.lose_disks_in_turn(at)
            sleep_until(at + plan.seconds)
            if disaster and host.site == "primary":
                self.stop()

    def restart(self, at: float) -> None:
        self.stop()
        sleep_until(at)
        self.start()

    def promote(self, at: float) -> None:
        host, plan = self.host, self.host.plan
        sleep_until(at)
        if host.site == "primary":
            return self.stop()
        if host.name == plan.victim("dr", 0):
            return host.kill(host.nodes)
        with ExitStack() as during:
            during.enter_context(watching(host, f"promoted{self.number}", at + PROMOTED_LOAD_AT))
            self.slow_down(during)
            sleep_until(at + PROMOTED_LOAD_AT + plan.promoted_seconds)

    def slow_down(self, during: ExitStack) -> None:
        host = self.host
        if host.name in host.plan.slow_hosts(str(host.site)):
            turns = stuttering(host.name) if host.plan.stutter else capped(0.5)
            during.enter_context(slowed(host.pids(host.nodes), turns))

    def require_flow(self, at: float, before: dict[str, str]) -> None:
        """A host sees only its own logs, and may be slow, so a trickle will do."""
        plan = self.host.plan
        sleep_until(at + min(FLOW_SECONDS, plan.calm - LOOK_AHEAD_SECONDS))
        after = metrics(self.host)
        logs = sum(log < plan.logs for log in served(before) & served(after))
        due = logs * plan.rate / plan.logs * (time.time() - at)
        taken = total(after, "harbor_entries_total") - total(before, "harbor_entries_total")
        if taken < due / 20:
            raise RuntimeError(f"the load is not flowing: {taken:.0f} writes here, of {due:.0f}")

    def can_bear_loss(self) -> bool:
        """Whether every stripe would stay readable, though earlier rebuilds may be unfinished."""
        most_here = math.ceil(STRIPE_BLOCKS / (len(self.host.plan.node_hosts("dr")) - 1))
        left = self.host.status("dr").get("stripes", {}).get("by_blocks_remaining", {0: 1})
        fewest = min(map(int, left), default=STRIPE_BLOCKS)
        return fewest - min(most_here, len(self.host.nodes)) >= DATA_BLOCKS

    def suffer(self, fault: Fault, at: float) -> None:
        host = self.host
        sleep_until(at + fault.second - LOOK_AHEAD_SECONDS)
        if fault.kind == "lose" and not self.can_bear_loss():
            fault.kind = "kill"
        sleep_until(at + fault.second)
        host.note(f"run{self.number}-faults", **asdict(fault))
        try:
            if fault.kind == "silence":
                host.signal(fault.nodes, signal.SIGSTOP)
            else:
                host.kill(fault.nodes)
            if fault.kind == "lose":
                host.wipe(fault.nodes)
                self.evict(fault.nodes, at + fault.ends)
            sleep_until(at + fault.ends)
        finally:
            host.note(f"run{self.number}-faults", **asdict(fault) | {"kind": "return"})
            host.start(fault.nodes)

    def lose_disks_in_turn(self, at: float) -> None:
        host = self.host
        rebuilds = Rebuilds(host, f"run{self.number}", at)
        for node in rebuilds.turns():
            with rebuilds.timing(node):
                host.kill([node])
                host.wipe([node])
                self.evict([node], time.time() + EVICTION_SECONDS)
                host.start([node])

    def evict(self, nodes: list[str], deadline: float) -> None:
        """It is refused until the cluster has seen that they are down."""
        while time.time() < deadline - 1:
            time.sleep(1)
            try:
                self.host.verb("dr", "nodes", "evict", *nodes)
                return
            except RuntimeError as refusal:
                print(refusal)
