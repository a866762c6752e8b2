#!/usr/bin/python3
"""Measures lists, sorted sets and streams on one log, beside Kvrocks, and checks the replies.

  bench/queues.py --systems harbor kvrocks --loads zadd lpush+rpop xadd
  bench/queues.py --keys 1 --sizes 10 10000000     whether a collection's size matters

Each line gives commands a second: over the whole run, and in its first and last fifth.
"""

import argparse
import itertools
import multiprocessing
import os
import signal
import socket
import sys
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from threading import Barrier

from queue_loads import LOADS, Load, Step
from systems import SYSTEMS, Peer, Setup, System, install_peers

BUILD = Path(__file__).resolve().parents[1] / "build"
FILL_ELEMENTS = 1000  # In one command.
LEAST_CONNECTIONS = 32


class Caller:
    """One connection, with one batch of requests in flight."""

    def __init__(self, port: int, loads: list[Load]) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), 120)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.loads = loads
        self.turns = itertools.cycle(loads)
        self.expected = b""

    def send(self, steps: Iterable[Step]) -> None:
        """First takes the replies to the last batch."""
        requests, replies = map(b"".join, zip(*steps, (b"", b"")))
        parts, lines = [], self.expected.count(b"\n")
        while lines > 0:
            parts.append(self.socket.recv(1 << 20))
            if not parts[-1] or b"\n-" in parts[-1] or parts[0].startswith(b"-"):
                raise RuntimeError(f"the server answered {parts[-1][-200:]!r}")
            lines -= parts[-1].count(b"\n")
        if self.loads[0].exact and b"".join(parts) != self.expected:
            raise RuntimeError(f"got {parts[0][:200]!r}, and not {self.expected[:200]!r}")
        self.socket.sendall(requests)
        self.expected = replies


def drive(port: int, keys: list[range], load: str, size: int, batch: int, seconds: float,
          filled: Barrier) -> list[int]:
    """Runs a connection for each range of keys, and counts the commands of each fifth."""
    callers = [Caller(port, list(map(LOADS[load], own))) for own in keys]
    try:
        for done, index in itertools.product(range(0, size, FILL_ELEMENTS), range(len(keys[0]))):
            for caller in callers:
                count = min(FILL_ELEMENTS, size - done)
                caller.send(one.fill(count) for one in caller.loads[index:index + 1])
        for caller in callers:
            caller.send([])
    finally:
        filled.wait()
    steps = max(1, batch // LOADS[load].commands)
    counts = [0] * 5
    began = time.monotonic()
    for caller in itertools.cycle(callers):
        answered = steps * LOADS[load].commands if caller.expected else 0
        caller.send(one.step() for one in itertools.islice(caller.turns, steps))
        fifth = int(5 * (time.monotonic() - began) / seconds)
        if fifth >= 5:
            break
        counts[fifth] += answered
    return counts


def port_of(system: System) -> int:
    if isinstance(system, Peer):
        address = system.primary[1]
    else:
        owner = system.pair.cluster("primary").status()["logs"][0]["owner"]
        address = system.pair.process(owner)["client"]
    return int(address.rpartition(":")[2])


def measure(system: System, load: str, size: int, arguments: argparse.Namespace) -> str:
    connections = min(arguments.keys, max(LEAST_CONNECTIONS, system.connections))
    keys = [range(first, arguments.keys, connections) for first in range(connections)]
    clients = min(connections, arguments.clients)
    with multiprocessing.Manager() as manager, ProcessPoolExecutor(clients) as pool:
        rest = (load, size, arguments.in_flight // connections, arguments.seconds,
                manager.Barrier(clients))  # type: ignore[attr-defined]
        port = port_of(system)
        runs = [pool.submit(drive, port, keys[first::clients], *rest) for first in range(clients)]
        rates = [5 * sum(counts) / arguments.seconds
                 for counts in zip(*(run.result() for run in runs))]
    return f"{sum(rates) / 5:,.0f} ({rates[0]:,.0f} to {rates[-1]:,.0f})"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--systems", nargs="+", choices=SYSTEMS, default=["harbor"])
    add("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    add("--keys", type=int, default=1000, help="(%(default)s)")
    add("--sizes", nargs="+", type=int, default=[5000], metavar="ELEMENTS",
        help="of each key at the start; at least 5 (%(default)s)")
    add("--seconds", type=float, default=20, help="of each run (%(default)s)")
    add("--in-flight", type=int, default=4000, help="commands (%(default)s)")
    add("--clients", type=int, default=16, help="processes (%(default)s)")
    add("--cores", type=int, default=12,
        help="for the servers of both sites; load and link get the rest (%(default)s)")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for Harbor")
    add("--harbor", type=Path, default=BUILD / "harbor", help="the binary (%(default)s)")
    add("--peers", type=Path, default=BUILD / "peers", help="as for compare.py (%(default)s)")
    add("--dir", type=Path, help="the disk to use; by default that of temporary files")
    add("--base-port", type=int, default=7000, help="as for harbor up (%(default)s)")
    arguments = parser.parse_args()
    if min(arguments.sizes) < 5 or min(arguments.keys, arguments.clients, arguments.seconds) <= 0:
        parser.error("sizes are at least 5, and keys, clients and seconds above 0")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if arguments.systems != ["harbor"]:
        install_peers(arguments.peers.resolve())
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory(prefix="harbor-bench-", dir=arguments.dir) as folder:
        setup = Setup(arguments.harbor.resolve(), arguments.peers.resolve(), Path(folder),
                      arguments.base_port, 40, server_cores=cores[:arguments.cores],
                      client_cores=cores[arguments.cores:] or cores, settings=arguments.set)
        os.sched_setaffinity(0, setup.client_cores)
        for load, size, name in itertools.product(arguments.loads, arguments.sizes,
                                                  arguments.systems):
            with SYSTEMS[name](setup) as system:
                print(f"{load} {size} {name}: {measure(system, load, size, arguments)}", flush=True)


if __name__ == "__main__":
    try:
        main()
    except RuntimeError as error:
        sys.exit(str(error))
