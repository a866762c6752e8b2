"""The command line. See README.md."""

import argparse
import os
import signal
import sys
import time
from pathlib import Path

from ..launcher.slowing import capped, stuttering
from .testbed import Testbed

HOST_FAULTS = {
    "pause": "SIGSTOP to all their processes",
    "resume": "SIGCONT",
    "lose-power": "end all their processes silently, and drop their unsynced writes",
    "replace": "the same, and give them empty disks",
}


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="testbed")
    parser.add_argument("folder", type=Path, help="a new one, for the disks")
    verbs = parser.add_subparsers(dest="verb", required=True)

    up = verbs.add_parser("up", help="create hosts 10.99.1.1... and 10.99.2.1...")
    up.add_argument("counts", type=int, nargs=2, help="hosts at each site")
    up.add_argument("--round-trip-ms", type=float, default=40)
    up.add_argument("--disk-gib", type=float, default=4)
    verbs.add_parser("down", help="end the hosts' processes, and delete the folder")

    command = verbs.add_parser("run", help="run a command on a host, whose disk is at FOLDER/disk")
    command.add_argument("host")
    command.add_argument("command", nargs=argparse.REMAINDER)

    verbs.add_parser("cap-link", help="limit the link, each way").add_argument("mbit", type=float)
    cards = verbs.add_parser("cap-cards", help="limit each host's traffic, each way")
    cards.add_argument("hosts", nargs="+")
    cards.add_argument("--mbit", type=float, required=True)
    disks = verbs.add_parser("cap-disks", help="limit reads, and writes; 0 is no limit")
    disks.add_argument("hosts", nargs="+")
    disks.add_argument("--iops", type=int, default=0)
    disks.add_argument("--mib-per-second", type=float, default=0)
    verbs.add_parser("delay-link", help="change its round trip").add_argument("ms", type=float)
    paths = verbs.add_parser("slow-paths", help="add to each host's round trips; 0 mends them")
    paths.add_argument("hosts", nargs="+")
    paths.add_argument("--ms", type=float, required=True)
    for verb, effect in (("stutter", "stop and run each host in turns of 20 to 150 ms"),
                         ("cap-cpu", "run them at half speed")):
        spell = verbs.add_parser(verb, help=f"{effect}, and return when that ends")
        spell.add_argument("hosts", nargs="+")
        spell.add_argument("--seconds", type=float, default=10)

    partition = verbs.add_parser("partition", help="lose the packets between two sides")
    partition.add_argument("hosts", nargs="+")
    partition.add_argument("--from", dest="others", nargs="+", required=True)
    partition.add_argument("--one-way", action="store_true", help="only what the first side sends")
    verbs.add_parser("heal", help="end the partition")
    for verb, effect in HOST_FAULTS.items():
        verbs.add_parser(verb, help=effect).add_argument("hosts", nargs="+")
    return parser.parse_args()


def act(testbed: Testbed, options: argparse.Namespace) -> None:
    match options.verb:
        case "down":
            testbed.remove()
        case "run":
            os.execvp("ip", testbed.on(options.host, *options.command))
        case "cap-link":
            testbed.network.cap_link(options.mbit)
        case "cap-cards":
            for host in options.hosts:
                testbed.network.cap_card(host, options.mbit)
        case "cap-disks":
            for host in options.hosts:
                testbed.disk(host).cap(options.iops, options.mib_per_second)
        case "delay-link":
            testbed.network.delay_link(options.ms)
        case "slow-paths":
            for host in options.hosts:
                testbed.network.slow_path(host, options.ms)
        case "stutter" | "cap-cpu":
            signal.signal(signal.SIGTERM, signal.default_int_handler)
            with testbed.network.slowed(options.hosts, stuttering if options.verb == "stutter"
                                        else lambda host: capped(0.5)):
                time.sleep(options.seconds)
        case "partition":
            testbed.network.partition(options.hosts, options.others, options.one_way)
        case "heal":
            testbed.network.partition([], [])
        case "pause" | "resume":
            number = signal.SIGSTOP if options.verb == "pause" else signal.SIGCONT
            for host in options.hosts:
                testbed.network.signal(host, number)
        case "lose-power":
            testbed.lose_power(options.hosts)
        case "replace":
            testbed.replace(options.hosts)


def main() -> None:
    options = parse()
    try:
        if options.verb == "up":
            Testbed.create(options.folder, options.counts, options.round_trip_ms, options.disk_gib)
        else:
            act(Testbed(options.folder), options)
    except (OSError, RuntimeError) as error:
        sys.exit(f"testbed: {error}")


main()
