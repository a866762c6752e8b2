#!/usr/bin/python3
"""The main job: mirror payments, drill, undo a bad deploy, lose a site, and fail over."""

import argparse
import json
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from datetime import datetime, timezone
from pathlib import Path

from redis.cluster import RedisCluster

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from testkit.launcher.cluster import Json, Program
from testkit.launcher.local_pair import LocalPair

BALANCES = 200
LOST_DR_NODES = 4
REQUIRED_RATE = 20_000
PATIENCE_SECONDS = 60


def free_base_port() -> int:
    """A base for `harbor up` that leaves its default ports to the user."""
    for base in range(5000, 6000, 200):
        try:
            for port in [*range(base, base + 200), *range(base + 1000, base + 1200)]:
                socket.create_server(("127.0.0.1", port)).close()
            return base
        except OSError:
            continue
    raise RuntimeError("no 200 free ports between 5000 and 7000; give --base-port")


def step(title: str) -> None:
    print(f"\n{title}", flush=True)


def note(text: str) -> None:
    print(f"   {text}", flush=True)


class Demo:
    def __init__(self, program: Path, folder: Path, rate: int, seconds: float) -> None:
        self.pair = LocalPair(Program(program), folder)
        self.folder = folder
        self.rate = rate
        self.seconds = seconds
        self.primary = folder / "primary.toml"
        self.dr = folder / "dr.toml"
        self.records = [folder / "steady.record", folder / "disaster.record"]

    def report(self, *args: object) -> Json:
        return dict(json.loads(self.pair.harbor(*args, "--json").stdout))

    def load(self, config: Path, seconds: float) -> list[object]:
        return ["bench", "-c", config, "--rate", self.rate, "--seconds", seconds]

    def start(self, base_port: int) -> None:
        step("1. Starting 4 primary nodes (3x) and 18 DR nodes (rs(10,4)), 40 ms apart, "
             "and a witness")
        self.pair.launch(base_port, witness=True)
        self.pair.harbor("witness", "set", "-c", self.primary, "--automatic", "--max-loss", "30s")

    def await_dr(self, what: str, holds: Callable[[Json], object]) -> None:
        give_up = time.monotonic() + PATIENCE_SECONDS
        while not holds(status := self.pair.cluster("dr").status()):
            if time.monotonic() > give_up:
                raise RuntimeError(f"gave up waiting for {what}: {status['witness']}")
            time.sleep(0.2)

    def mirror(self) -> int:
        step(f"2. Offering {self.rate:,} payments a second for {self.seconds:g} s")
        empty = self.report("status", "-c", self.dr)["storage"]["disk_bytes"]
        run = self.report(*self.load(self.primary, self.seconds), "--record", self.records[0])
        note(f"acknowledged     {run['acknowledged']:,} of {run['offered']:,}, "
             f"{run['acknowledged_per_second']:,} a second")
        for label, key in (("write latency", "write_ms"), ("worst log's lag", "worst_lag_ms")):
            note(f"{label:<16} p50 {run[key]['p50']:.0f} ms, p99 {run[key]['p99']:.0f} ms, "
                 f"max {run[key]['max']:.0f} ms")

        self.pair.harbor("checkpoint", "-c", self.dr)
        status = self.report("status", "-c", self.dr)
        storage, history = status["storage"], status["history"]["disk_bytes"]
        data, stripes = storage["data_bytes"], storage["disk_bytes"] - empty - history
        note(f"DR overhead      {stripes / data:.2f}x: {data / 1e6:.1f} MB of compressed data in "
             f"{stripes / 1e6:.1f} MB of stripes, beside {empty / 1e6:.0f} MB of fixed journals "
             f"and {history / 1e6:.1f} MB of history")
        return int(run["acknowledged_per_second"])

    def drill(self) -> None:
        step("3. Drilling on a branch of DR, while the mirror goes on")
        began = time.monotonic()
        branch = self.report("branch", "create", "-c", self.dr, "drill")
        note(f"created          in {time.monotonic() - began:.1f} s, at {branch['addresses'][0]}")
        bench = ["bench", "--server", branch["addresses"][0]]
        record = self.folder / "drill.record"
        self.pair.harbor(*bench, "--rate", self.rate // 10, "--seconds", self.seconds / 5,
                         "--lag", "none", "--record", record)
        old = self.report(*bench, "--check", self.records[0])
        new = self.report(*bench, "--check", record, "--acknowledged")
        note(f"checked          {old['writes_checked']:,} mirrored writes on it, and "
             f"{new['writes_checked']:,} of its own")
        self.pair.harbor("branch", "drop", "-c", self.dr, "drill")
        self.pair.harbor("verify", "-c", self.primary, "--peer", "dr")
        note("dropped          and DR still equals the primary")

    def undo(self) -> None:
        step(f"4. Undoing a bad deploy, which zeroes {BALANCES} balances")
        balances = {f"balance:{number}": b"%d" % (100 + number) for number in range(BALANCES)}
        host, port = self.pair.processes("primary", "node")[0]["client"].split(":")
        client: RedisCluster[bytes] = RedisCluster(host, int(port))
        client.mset_nonatomic(balances)
        # A date is good to a tenth of a second.
        time.sleep(0.3)
        good = datetime.now(timezone.utc).isoformat()
        time.sleep(0.3)
        client.mset_nonatomic(dict.fromkeys(balances, 0))

        began = time.monotonic()
        report = self.report("restore", "-c", self.primary, "--from", "dr", "--at", good,
                             "--prefix", "balance:", "--yes")
        note(f"restored         {report['restored']} keys from DR's history "
             f"in {time.monotonic() - began:.1f} s")
        if {key: client.get(key) for key in balances} != balances:
            raise RuntimeError("a balance was not restored")
        client.close()
        note("checked          every balance is as it was")

    def disaster(self) -> float:
        """Yields when it struck."""
        step(f"5. Under the same load, losing the whole primary and {LOST_DR_NODES} DR disks")
        self.await_dr("DR to be ready", lambda status: status["witness"]["failover"]["ready"])
        owners = {log["owner"] for log in self.report("status", "-c", self.dr)["logs"]}
        # The nodes that own the logs are the worst ones to lose.
        lost = sorted(self.pair.names("dr"), key=lambda name: name not in owners)[:LOST_DR_NODES]

        load = self.pair.harbor.command(*self.load(self.primary, 3600), "--record", self.records[1],
                                        "--drain-seconds", 1, "--json")
        with subprocess.Popen(load, stdout=subprocess.PIPE, text=True) as bench:
            try:
                time.sleep(self.seconds / 2)
                self.pair.kill(*self.pair.names("primary", None), *lost)
                struck = time.monotonic()
            finally:
                bench.send_signal(signal.SIGINT)
            output = bench.communicate()[0]
        if bench.returncode != 0:
            raise RuntimeError(f"harbor bench exited with {bench.returncode}\n{output}")
        self.pair.wipe(*lost)

        run = json.loads(output)
        note(f"deleted          {', '.join(lost)}")
        note(f"acknowledged     {run['acknowledged']:,} more; no watermark had covered the last "
             f"{run['acknowledged'] - run['covered']:,}")
        return struck

    def fail_over(self, struck: float) -> None:
        step("6. Running no command, while DR takes over by itself")
        self.await_dr("the failover", lambda status: status["role"] == "primary")
        note(f"promoted         {time.monotonic() - struck:.1f} s after the disaster")

    def writes_in_dr(self) -> int:
        """Fails if one is missing or wrong."""
        checks = [self.report("bench", "-c", self.dr, "--check", file) for file in self.records]
        return sum(check["writes_checked"] for check in checks)

    def check(self) -> int:
        step("7. Reading back from DR every write at or below a watermark")
        writes = self.writes_in_dr()
        note(f"checked          {writes:,} writes: none missing, none wrong")
        return writes

    def write(self) -> None:
        step("8. Writing to DR")
        record = self.folder / "promoted.record"
        self.pair.harbor(*self.load(self.dr, self.seconds / 5), "--lag", "none", "--record", record)
        new = self.report("bench", "-c", self.dr, "--check", record, "--acknowledged")
        note(f"checked          {new['writes_checked']:,} new writes, and the "
             f"{self.writes_in_dr():,} old ones again")

    def run(self, base_port: int) -> None:
        self.start(base_port)
        rate = self.mirror()
        self.drill()
        self.undo()
        self.fail_over(self.disaster())
        writes = self.check()
        self.write()
        print(f"\nPASS: DR held all {writes:,} writes that it claimed, and took over by itself.")
        if rate < min(REQUIRED_RATE, self.rate * 0.95):
            print(f"This machine took only {rate:,} writes a second, so the lag above is overload.")

    def stop(self) -> None:
        if self.pair.exists():
            self.pair.down()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("harbor", type=Path, help="the harbor program")
    parser.add_argument("--rate", type=int, default=25_000, help="payments a second")
    parser.add_argument("--seconds", type=float, default=15, help="of steady load")
    parser.add_argument("--base-port", type=int, help="by default a free one")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    with tempfile.TemporaryDirectory(prefix="harbor-demo-") as folder:
        demo = Demo(options.harbor.resolve(), Path(folder), options.rate, options.seconds)
        try:
            demo.run(options.base_port or free_base_port())
            return 0
        except RuntimeError as failure:
            print(f"\nFAIL: {failure}")
            return 1
        except KeyboardInterrupt:
            return 130
        finally:
            demo.stop()


if __name__ == "__main__":
    sys.exit(main())
