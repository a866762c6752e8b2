#!/usr/bin/python3
"""Measures the bytes read and the CPU for each byte rebuilt, beside SeaweedFS."""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
import urllib.request
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from harness import Json, wait_for
from systems import Harbor, Setup, System, pinned

MB = 1_000_000
BLOB_BYTES = 16384
QUIET_CORES = 0.4


def wait_until_quiet(system: System) -> None:
    """So that no compaction or other work of the filling is counted with a rebuild."""
    def quiet() -> bool:
        cpu = system.cpu_seconds()
        time.sleep(1)
        return system.cpu_seconds() - cpu < QUIET_CORES

    wait_for(quiet, "the servers to be quiet")


class Mirror(Harbor):
    def status(self) -> Json:
        return self.pair.cluster("dr").status()

    def nodes_down(self) -> int:
        return sum(node["state"] != "up" for node in self.status()["nodes"])

    def promote(self) -> None:
        """From now on the coded cluster takes the writes, and no three copies take up the disk."""
        self.pair.kill(*self.pair.names("primary"))
        self.harbor("promote", *self.replica, "--yes")
        self.harbor("peer", "remove", *self.replica, "primary")
        self.primary = self.replica

    def fill(self, megabytes: int, megabytes_a_second: int) -> None:
        lag = ["--lag", "none"] if self.primary == self.replica else []
        self.harbor("bench", *self.primary, *lag, "--workload", "blobs", "--hot-percent", 0,
                    "--value-bytes", BLOB_BYTES, "--rate", megabytes_a_second * MB / BLOB_BYTES,
                    "--seconds", megabytes / megabytes_a_second, "--drain-seconds", 120)
        self.harbor("checkpoint", *self.primary)
        self.harbor("checkpoint", *self.replica)
        wait_until_quiet(self)

    def lose_disks(self, count: int, turn: int, evict: bool = False) -> Json:
        """Restarts nodes empty, or evicts them, and gives the repair's counts once all is whole.

        The nodes own no log, so that no takeover is measured with the rebuild.
        """
        owners = {log["owner"] for log in self.status()["logs"]}
        idle = [p for p in self.pair.processes("dr", "node") if p["name"] not in owners]
        watched = [p["http"] for p in self.pair.processes("dr") if p["name"] in owners]
        victims = [idle[(turn * count + i) % len(idle)] for i in range(count)]
        names = [victim["name"] for victim in victims]
        self.pair.kill(*names)
        for victim in victims:
            shutil.rmtree(Path(victim["data_dir"]) / "blocks")
        self.pids = [p["pid"] for p in self.pair.processes("dr") if p not in victims]
        if evict:
            wait_for(lambda: self.nodes_down() == count, "the nodes to be marked down")
        before = self.status()
        cpu = self.cpu_seconds()

        start = time.monotonic()
        if evict:
            for name in names:
                self.harbor("nodes", "evict", *self.replica, name)
        else:
            self.launcher.start(*names)
            self.pids = [p["pid"] for p in self.pair.processes("dr")]
        time.sleep(0.2)  # For the owners to hear of it.
        wait_for(lambda: all(map(is_whole, watched)), "the rebuild")
        seconds = time.monotonic() - start
        cpu = self.cpu_seconds() - cpu
        wait_for(lambda: self.status()["stripes"]["degraded"] == 0, "every stripe")
        after = self.status()["repair"]
        return {"seconds": seconds, "cpu_seconds": cpu,
                "read": after["bytes_read"] - before["repair"]["bytes_read"],
                "rebuilt": after["bytes_rebuilt"] - before["repair"]["bytes_rebuilt"]}


def is_whole(owner: str) -> bool:
    """Asks one node's metrics, which costs the cluster far less CPU than `harbor status`."""
    with urllib.request.urlopen(f"http://{owner}/metrics", timeout=30) as reply:
        lines = reply.read().decode().splitlines()
    names = ("harbor_logs_unsurveyed{", "harbor_repair_pending_bytes{")
    return all(float(line.split()[-1]) == 0 for line in lines if line.startswith(names))


class Seaweed(System):
    """A master and 14 volume servers, with one coded volume."""

    def start(self) -> None:
        self.servers: dict[int, subprocess.Popen[bytes]] = {}
        port = self.setup.base_port
        self.master = f"127.0.0.1:{port}"
        self.launch("master", port, "-mdir", "-telemetry=false", "-peers=none")
        for number in range(1, 15):
            self.launch_volume_server(port + number)
        wait_for(lambda: self.volume_servers() == 14, "SeaweedFS")

    def volume_servers(self) -> int:
        return self.get("/dir/status").count('"Url"')

    def launch_volume_server(self, port: int) -> None:
        self.launch("volume", port, "-dir", f"-master={self.master}", "-max=10")

    def launch(self, role: str, port: int, folder_option: str, *options: str) -> None:
        data = self.folder / str(port)
        data.mkdir(parents=True, exist_ok=True)
        command = pinned(self.setup.server_cores, self.setup.peers / "bin" / "weed", role,
                         "-ip=127.0.0.1", "-ip.bind=127.0.0.1", f"-port={port}",
                         f"{folder_option}={data}", *options)
        with (self.folder / f"{port}.log").open("w") as log:
            self.servers[port] = subprocess.Popen(command, stdout=log, stderr=log)
        self.pids = [server.pid for server in self.servers.values()]

    def stop(self) -> None:
        for server in self.servers.values():
            server.kill()
            server.wait()
        super().stop()

    def get(self, path: str) -> str:
        url = f"http://127.0.0.1:{self.setup.base_port}{path}"
        with suppress(OSError), urllib.request.urlopen(url, timeout=30) as reply:
            return str(reply.read().decode())
        return ""

    def shell(self, command: str) -> None:
        weed = pinned(self.setup.client_cores, self.setup.peers / "bin" / "weed", "shell",
                      f"-master={self.master}")
        subprocess.run(weed, input=f"lock\n{command}\nunlock\n", text=True, check=True,
                       capture_output=True)

    def fill(self, megabytes: int) -> None:
        self.get("/vol/grow?count=1")
        wait_for(lambda: self.get("/dir/assign"), "the master to warm up")
        slots = json.loads(self.get(f"/dir/assign?count={megabytes}"))
        self.volume = slots["fid"].split(",")[0]
        for number in range(megabytes):
            url = f"http://{slots['url']}/{slots['fid']}_{number}"
            headers = {"Content-Type": "application/octet-stream"}
            urllib.request.urlopen(
                urllib.request.Request(url, os.urandom(MB), headers, method="PUT")).close()
        self.shell(f"ec.encode -volumeId={self.volume}")
        wait_until_quiet(self)

    def rebuild(self, shard: int) -> Json:
        """Loses one shard, and rebuilds it."""
        pattern = f"*/{self.volume}.ec{shard:02}"
        lost = next(self.folder.glob(pattern))
        port = int(lost.parent.name)
        self.servers[port].kill()
        self.servers[port].wait()
        wait_for(lambda: self.volume_servers() == 13, "the master to miss a server")
        lost.unlink()
        self.launch_volume_server(port)
        wait_for(lambda: self.volume_servers() == 14, "a server to return")
        cpu, start = self.cpu_seconds(), time.monotonic()
        self.shell("ec.rebuild -apply")
        return {"seconds": time.monotonic() - start, "cpu_seconds": self.cpu_seconds() - cpu,
                "rebuilt": next(self.folder.glob(pattern)).stat().st_size}


def print_cost(name: str, cost: Json) -> None:
    ratio = f"{cost['read'] / cost['rebuilt']:.2f}" if "read" in cost else "-"
    megabytes = cost["rebuilt"] / MB
    print(f"| {name} | {megabytes:.0f} | {ratio} | {megabytes / cost['seconds']:.0f} "
          f"| {megabytes / cost['cpu_seconds']:.1f} |", flush=True)


def measure_cost(setup: Setup, options: argparse.Namespace) -> None:
    print("| System | MB rebuilt | Bytes read per byte | MB/s | MB per CPU-second |")
    print("| --- | --- | --- | --- | --- |")
    # The long delay keeps the balancer's plain copies out of the counts.
    with Mirror(replace(setup, settings=[*setup.settings, "repair.delay=1000h"])) as mirror:
        assert isinstance(mirror, Mirror)
        if not options.history:
            mirror.harbor("history", "set", "--keep", "0", *mirror.replica)
        mirror.promote()
        mirror.fill(options.megabytes, options.fill_rate)
        for turn in range(options.runs):
            print_cost("Harbor", mirror.lose_disks(1, turn))
        print_cost("Harbor, 4 nodes", mirror.lose_disks(4, 1))
        print_cost("Harbor, evicted", mirror.lose_disks(1, 0, evict=True))
    if options.peers is None:
        return
    with Seaweed(replace(setup, base_port=options.seaweed_port)) as seaweed:
        assert isinstance(seaweed, Seaweed)
        seaweed.fill(options.megabytes)
        for turn in range(options.runs):
            print_cost("SeaweedFS", seaweed.rebuild(turn))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--harbor", type=Path, default=Path(__file__).parents[1] / "build/harbor")
    parser.add_argument("--peers", type=Path, help="a conda prefix that has seaweedfs")
    parser.add_argument("--dir", type=Path, help="where to keep the data meanwhile")
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--seaweed-port", type=int, default=7600,
                        help="SeaweedFS takes 15 ports from here, and 15 from 10,000 higher")
    parser.add_argument("--cores", type=int, default=12, help="for all servers together")
    parser.add_argument("--megabytes", type=int, default=1000, help="of incompressible data")
    parser.add_argument("--fill-rate", type=int, default=40, help="MB a second")
    parser.add_argument("--history", action="store_true",
                        help="also keep every entry, as a site does on its first day")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], help="as for `harbor up`")
    options = parser.parse_args()

    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        setup = Setup(options.harbor, options.peers or Path(), Path(folder), options.base_port, 40,
                      cores[-options.cores:], cores[:-options.cores] or cores,
                      ["log.retention=0s", *options.set], primary_nodes=3, logs=4)
        measure_cost(setup, options)


if __name__ == "__main__":
    main()
