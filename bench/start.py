#!/usr/bin/python3
"""Times the first start of a pair, and its restart after `harbor down`.

  bench/start.py 400+200                 each start ends once every log has taken a write that DR
                                         confirmed
  bench/start.py 40+20 80+40 160+80      also prints how the counts grow with the size
  bench/start.py 400+200 --logs 4096

Connections are the kernel's count of those accepted, so run nothing else in this network namespace.
"""

import argparse
import binascii
import itertools
import math
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from compare import BUILD
from harness import Json, LocalPair, Program, scrape

SLOTS = 16384
WRITERS = 32
LOG_LINES = {"logs opened": r" open at position ", "marked down": r"marked \S+ down",
             "handed over": r" handed to "}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("sizes", nargs="+", metavar="PRIMARY+DR", type=parse_size, help="nodes in each cluster")
    add("--logs", type=int, help="by default one for each primary node")
    add("--limit", type=float, default=120, help="seconds for one start (%(default)s)")
    add("--calls", action="store_true", help="also print the commonest calls, and their dials")
    add("--etcd-cores", type=int, help="confines all six members of etcd to so many cores")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for Harbor")
    add("--harbor", type=Path, default=BUILD / "harbor", help="the binary (%(default)s)")
    add("--dir", type=Path, help="the disk to use; by default that of temporary files")
    add("--base-port", type=int, default=7000, help="as for harbor up (%(default)s)")
    add("--keep-logs", type=Path, help="a folder for the log files of the last size")
    arguments = parser.parse_args()
    if not arguments.harbor.exists():
        parser.error(f"{arguments.harbor} does not exist; run make first")
    return arguments


def parse_size(text: str) -> tuple[int, int]:
    primary, dr = text.split("+")
    return int(primary), int(dr)


def key_for_each_log(logs: int) -> list[str]:
    keys: dict[int, str] = {}
    for number in itertools.count():
        if len(keys) == logs:
            break
        key = f"start:{number}"
        keys.setdefault(binascii.crc_hqx(key.encode(), 0) % SLOTS * logs // SLOTS, key)
    return list(keys.values())


def exchange(address: str, *commands: list[str]) -> list[str]:
    """Sends commands whose replies are of one line."""
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), timeout=30) as connection:
        for command in commands:
            parts = "".join(f"${len(word)}\r\n{word}\r\n" for word in command)
            connection.sendall(f"*{len(command)}\r\n{parts}".encode())
        with connection.makefile() as replies:
            return [replies.readline().strip() for _ in commands]


def write(address: str, key: str, deadline: float) -> int:
    """Returns how many connections it took."""
    for connections in itertools.count(1):
        [reply] = exchange(address, ["SET", key, "1"])
        if reply == "+OK":
            break
        if time.monotonic() > deadline:
            raise RuntimeError(f"the write of {key} still gets {reply}")
        if reply.startswith("-MOVED"):
            address = reply.split()[-1]
        else:
            time.sleep(0.1)
    return connections


def accepted_connections() -> int:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    return int(values[names.index("PassiveOpens")])


def etcd_calls(pair: LocalPair, member: Json) -> int:
    tls = pair.dir / f"{member['cluster']}-tls"
    context = ssl.create_default_context(cafile=tls / "ca.crt")
    context.load_cert_chain(tls / "admin.crt", tls / "admin.key")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=context))
    with opener.open(f"https://{member['client']}/metrics", timeout=60) as reply:
        counts = re.findall(r"^grpc_server_started_total\S* (\S+)$", reply.read().decode(), re.M)
    return round(sum(map(float, counts)))


def usage(pair: LocalPair) -> Counter[str]:
    """What the pair's processes have used since they started."""
    total: Counter[str] = Counter()
    nodes = len(pair.processes(kind="node"))
    for process in pair.processes():
        fields = Path(f"/proc/{process['pid']}/stat").read_text().rsplit(")", 1)[1].split()
        total[f"{process['kind']} CPU s"] += int(fields[11]) + int(fields[12])
        if process["kind"] == "node":
            total["threads a node"] += int(fields[17])
            total["MiB a node"] += int(fields[21]) * os.sysconf("SC_PAGESIZE") >> 20
    for name in total:
        total[name] //= os.sysconf("SC_CLK_TCK") if "CPU" in name else nodes
    total["etcd calls"] = sum(etcd_calls(pair, member) for member in pair.processes(kind="etcd"))
    return total


def commonest_calls(pair: LocalPair) -> Json:
    """The methods with the most calls, and those that began the most connections."""
    nodes = pair.processes(kind="node")
    with ThreadPoolExecutor(WRITERS) as pool:
        pages = list(pool.map(lambda node: scrape(f"http://{node['http']}"), nodes))
    found = {}
    for kind in ("calls", "dials"):
        counts: Counter[str] = Counter()
        for node, page in zip(nodes, pages):
            for method, count in re.findall(rf'harbor_{kind}_total.*method="(.+?)".* (\S+)', page):
                counts[f"{node['cluster'][0]}:{method}"] += round(float(count))
        found[kind] = " ".join(f"{method}={count}" for method, count in counts.most_common(12))
    return found


def logged(pair: LocalPair) -> Counter[str]:
    text = "".join(path.read_text(errors="replace") for path in (pair.dir / "logs").glob("*.log"))
    return Counter({name: len(re.findall(line, text)) for name, line in LOG_LINES.items()})


def time_start(pair: LocalPair, size: tuple[int, int], arguments: argparse.Namespace) -> Json:
    logs = arguments.logs or size[0]
    keys = key_for_each_log(logs)
    lines, connections, began = logged(pair), accepted_connections(), time.monotonic()
    deadline = began + arguments.limit
    pair.launch(arguments.base_port, arguments.set, primary=size[0], dr=size[1], logs=logs)
    returned = time.monotonic()
    door = pair.process("primary-0")["client"]
    with ThreadPoolExecutor(WRITERS) as writers:
        connections += sum(writers.map(lambda key: write(door, key, deadline), keys))
    pair.cluster("primary").await_mirrored("dr", deadline - time.monotonic())
    return {"seconds": round(time.monotonic() - began, 1),
            "of that in `up`": round(returned - began, 1),
            "connections": accepted_connections() - connections, **usage(pair),
            **(logged(pair) - lines), **(commonest_calls(pair) if arguments.calls else {})}


def measure(size: tuple[int, int], arguments: argparse.Namespace) -> Iterator[tuple[str, Json]]:
    with tempfile.TemporaryDirectory(prefix="harbor-start-", dir=arguments.dir) as folder:
        program = Program(arguments.harbor.resolve(), timeout_seconds=arguments.limit)
        pair = LocalPair(program, Path(folder))
        try:
            yield "start", time_start(pair, size, arguments)
            pair.down()
            yield "restart", time_start(pair, size, arguments)
        finally:
            if pair.exists():
                pair.down()
                if arguments.keep_logs:
                    shutil.copytree(pair.dir / "logs", arguments.keep_logs, dirs_exist_ok=True)


def confine_etcd(cores: int, folder: Path) -> None:
    """Puts a wrapper first on the PATH."""
    allowed = ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores]))
    wrapper = folder / "etcd"
    wrapper.write_text(f'#!/bin/sh\nexec taskset -c {allowed} {shutil.which("etcd")} "$@"\n')
    wrapper.chmod(0o755)
    os.environ["PATH"] = f"{folder}:{os.environ['PATH']}"


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    rows: dict[str, list[tuple[int, Json]]] = {}
    try:
        with tempfile.TemporaryDirectory(prefix="harbor-start-") as wrappers:
            if arguments.etcd_cores:
                confine_etcd(arguments.etcd_cores, Path(wrappers))
            for size in arguments.sizes:
                for event, row in measure(size, arguments):
                    rows.setdefault(event, []).append((sum(size), row))
                    figures = ", ".join(f"{name} {value}" for name, value in row.items())
                    print(f"{size[0]}+{size[1]} {event}: {figures}", flush=True)
    except (RuntimeError, OSError, subprocess.TimeoutExpired) as error:
        sys.exit(f"did not come up: {error}")
    for event, sizes in rows.items():
        (few, small), (many, large) = sizes[0], sizes[-1]
        for name in ("connections", "etcd calls") if many > few else ():
            power = math.log(large[name] / small[name]) / math.log(many / few)
            print(f"{event}: {name} grow as N^{power:.2f}")


if __name__ == "__main__":
    main()
