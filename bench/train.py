#!/usr/bin/python3
"""Gives an instrumented build the work that `make optimized` has the compiler learn from.

It leaves out the default workload and the payment transactions, so that the benchmarks, which use
those, measure code that was not tuned to them. The standby is then promoted, with a node down.
"""

import argparse
import os
import signal
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from redis.cluster import RedisCluster

from rig import Rig
from systems import Setup

ACCOUNTS = 400_000
WORKLOADS: list[list[object]] = [
    ["blobs", "--value-bytes", 80], ["blobs", "--value-bytes", 2000, "--requests", 20_000],
    ["counters"], ["setnx"], ["hashes"], ["transactions"], ["expiring-hashes"]]
COMMANDS = [
    "LPUSH {key}:list {value}", "RPOP {key}:list", "LRANGE {key}:list 0 9",
    "ZADD {key}:ranks {number} {value}", "ZRANGE {key}:ranks 0 9", "ZPOPMIN {key}:ranks",
    "SADD {key}:set {value}", "SISMEMBER {key}:set {value}", "XADD {key}:stream * field {value}",
    "HSET {key}:hash {number} {value}", "HGET {key}:hash {number}",
    "SET {key}:text {value} EX 600", "GET {key}:text", "DEL {key}:text"]


def use_collections(rig: Rig, site: str) -> None:
    host, port = rig.nodes(site)[0]["client"].split(":")
    with RedisCluster(host, int(port)) as client:
        for first in range(0, 2000, 50):
            pipeline = client.pipeline()
            for number in range(first, first + 50):
                for command in COMMANDS:
                    words = command.format(key=number % 97, number=number, value=f"{number:040x}")
                    pipeline.execute_command(*words.split())
            pipeline.execute()


def exercise(rig: Rig, site: str, first_account: int) -> None:
    paced: list[object] = ["--rate", 20_000, "--seconds", 3]
    if site == "dr":
        paced += ["--lag", "none"]
    record = rig.folder / "train.rec"
    for number, (workload, *flags) in enumerate(WORKLOADS):
        kept = ["--record", record] if number == 0 else ["--by-node"]
        rig.bench(site, "--workload", workload, *paced, *flags, *kept)
    rig.verb(site, "checkpoint")
    with ThreadPoolExecutor() as pool:
        reads = pool.submit(rig.bench, site, "--read", record, "--rate", 5000, "--seconds", 3)
        rig.bench(site, "--workload", "simple-txns", "--accounts", ACCOUNTS // 2, "--first-account",
                  first_account, *paced)
        reads.result()
    use_collections(rig, site)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("harbor", type=Path, help="the instrumented program")
    parser.add_argument("--base-port", type=int, default=17000, help="as for harbor up")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as folder:
        setup = Setup(options.harbor.resolve(), Path(), Path(folder), options.base_port, 10, cores,
                      cores, ["storage.memory=128MiB"], primary_nodes=6, dr_nodes=16, logs=8)
        # A node writes its counts only if it exits by itself, so none is killed.
        with (rig := Rig(setup)):
            rig.bench("primary", "--workload", "accounts", "--accounts", ACCOUNTS, "--rate", 0,
                      "--profile-bytes", 200, "--seconds", 600)
            exercise(rig, "primary", 0)
            rig.await_mirrored("primary", "dr")
            rig.pair.stop(*rig.pair.names("primary"), rig.pair.names("dr")[-1])
            rig.verb("dr", "promote", "--yes")
            exercise(rig, "dr", ACCOUNTS // 2)


if __name__ == "__main__":
    main()
