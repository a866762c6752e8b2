"""The part that a load client plays in each phase. The first one is the operator too."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from ..launcher.shell import run, wait_for
from . import witness
from .host import Host, sleep_until
from .plan import FLOW_SECONDS, PROMOTE_AT, PROMOTED_LOAD_AT, RUNS, SITES
from .watch import watching

PATIENT = ["--timeout-seconds", "600", "--drain-seconds", "600"]
FILL_SEED = 1


@dataclass
class Client:
    host: Host
    number: int

    @property
    def index(self) -> int:
        return self.host.plan.clients.index(self.host.name)

    @property
    def has_witness(self) -> bool:
        return self.index == 0 and self.host.plan.witness_port is not None

    def record(self, load: str) -> Path:
        return self.host.out / f"{load}-{self.index}.rec"

    def bench(self, site: str, *flags: object) -> list[str]:
        plan = self.host.plan
        return [str(word) for word in (
            plan.client, "bench", "-c", plan.file(site), "--user", "admin", "--password-file",
            self.password_file(site), *flags)]

    def password_file(self, site: str) -> Path:
        return self.host.plan.folder / f"{site}-tls" / "admin.password"

    def share(self, at: float) -> list[object]:
        return ["--clients", len(self.host.plan.clients), "--client", self.index,
                "--start-at", f"{at:.3f}"]

    def full_load(self, site: str, load: str, part: int, at: float, *flags: object) -> list[str]:
        plan = self.host.plan
        accounts = plan.accounts * plan.logs // (2 * RUNS)
        payments = ["--txn-percent", plan.txn_percent, "--accounts", accounts,
                    "--first-account", part * accounts] if plan.txn_percent else []
        return self.bench(site, *self.share(at), "--rate", plan.rate, "--burst-ms", plan.burst_ms,
                          "--read-percent", plan.read_percent, "--by-node", "--record",
                          self.record(load), *payments, *flags)

    def start(self) -> None:
        wait_for(lambda: all(self.host.status(site).get("current") for site in SITES),
                 "DR to be current", poll_seconds=2)
        if self.has_witness:
            witness.start_witness(self.host)
        print("DR is current")

    def fill(self) -> None:
        plan = self.host.plan
        for size, flags in (
                (plan.accounts, ["--workload", "accounts", "--profile-bytes", plan.profile_bytes,
                                 "--pipeline", 20, "--accounts"]),
                (plan.fill_writes, ["--record", self.record("fill"), "--requests"])):
            if size == 0:
                continue
            filled = json.loads(run(*self.bench(
                "primary", *self.share(time.time() + 5), "--seed", FILL_SEED, "--rate", 0, "--json",
                *PATIENT, *flags, size * plan.logs)))
            print({name: filled[name] for name in ("seconds", "offered", "covered", "write_ms")})
            if filled["covered"] != filled["offered"]:
                raise RuntimeError("the fill is not whole; run it again")

    def run(self, at: float, disaster: bool) -> None:
        plan, load = self.host.plan, f"run{self.number}"
        self.host.note(f"{load}-plan", seconds=plan.seconds, calm=plan.calm, rate=plan.rate,
                       slow=[host for site in SITES for host in plan.slow_hosts(site)],
                       faults=len(plan.faults()), depth=plan.depth)
        # The primary is to die with writes in flight.
        ending = [plan.seconds + 1, "--drain-seconds", 1] if disaster else [plan.seconds]
        exposure = ["--exposure", plan.file("dr"), "--exposure-password-file",
                    self.password_file("dr")] if plan.exposure else []
        command = self.full_load("primary", load, self.number, at, *exposure, "--seconds", *ending)
        with watching(self.host, load, at), ThreadPoolExecutor() as pool:
            fails_over = disaster and self.has_witness
            failover = pool.submit(self.time_failover, at + plan.seconds) if fails_over else None
            self.offer(command, "primary", at + min(FLOW_SECONDS, plan.calm))
        if failover:
            failover.result()

    def time_failover(self, disaster_at: float) -> None:
        self.host.note(f"promoted{self.number}-failover",
                       seconds=witness.seconds_until_dr_writes(self.host, disaster_at))

    def restart(self, at: float) -> None:
        if self.index != 0:
            return
        plan, seconds = self.host.plan, {}
        sleep_until(at)
        for site in SITES:
            wait_for(self.host.cluster(site).ends, f"every log of {site}", poll_seconds=0.5)
            seconds[site] = round(time.time() - at, 1)
        written = json.loads(run(*self.bench("primary", "--by-node", "--rate", 0, "--requests",
                                             plan.logs, "--json", *PATIENT)))
        if written["covered"] != plan.logs:
            raise RuntimeError(f"DR confirmed a write in {written['covered']} of {plan.logs} logs")
        seconds["confirmed"] = round(time.time() - at, 1)
        self.host.note(f"restart{self.number}-seconds", **seconds)
        print(seconds)

    def promote(self, at: float) -> None:
        plan, load = self.host.plan, f"promoted{self.number}"
        if self.has_witness:
            if not self.host.notes(f"{load}-failover"):
                self.time_failover(at)
        elif self.index == 0:
            sleep_until(at + PROMOTE_AT)
            began = time.monotonic()
            print(self.host.verb("dr", "promote", "--yes")[-300:])
            self.host.note(f"{load}-promotion", seconds=time.monotonic() - began)
        start = at + PROMOTED_LOAD_AT
        sleep_until(start - 3)
        command = self.full_load("dr", load, RUNS + self.number, start, "--lag", "none",
                                 "--seconds", plan.promoted_seconds, "--drain-seconds", 60)
        with watching(self.host, load, start):
            self.offer(command, "dr", start + min(FLOW_SECONDS, plan.promoted_seconds / 2))

    def offer(self, command: list[str], site: str, check_at: float) -> None:
        # It must end with this process even if a signal comes while it starts.
        with subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *command]) as bench:
            try:
                try:
                    bench.wait(check_at - time.time())
                except subprocess.TimeoutExpired:
                    self.require_flow(site)
                if bench.wait() != 0:
                    raise RuntimeError("the bench failed")
            finally:
                bench.terminate()

    def require_flow(self, site: str) -> None:
        rate = self.host.status(site).get("entries_per_second") or 0
        if rate < self.host.plan.rate / 10:
            raise RuntimeError(f"the load is not flowing: {site} takes {rate:.0f} writes a second")

    def check(self) -> None:
        passed = True
        for record in sorted(self.host.out.glob(f"*-{self.index}.rec")):
            command = self.bench("dr", "--check", record, "--json", "--timeout-seconds", 60)
            found = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout or "{}")
            self.host.note("checks", record=record.name, **found)
            print(record.name, found)
            passed = passed and found.get("ok", False)
        if not passed:
            raise RuntimeError("DR does not hold all that it must")

    def stop(self) -> None:
        self.host.kill([witness.NAME])
