"""The command line. See README.md."""

import argparse
import signal
import sys
import time
from dataclasses import fields, replace
from pathlib import Path

from .client import Client
from .host import Host
from .meeting import common_start
from .plan import RUNS, Plan
from .server import Server
from .witness import create_witness

PHASES = {
    "start": "start what does not run; clients wait until DR is current",
    "fill": "open the accounts, and fill the logs",
    "run": "the load, with slow machines and the schedule of faults",
    "restart": "kill both sites, start them at one moment, and time their return",
    "promote": "kill the primary and a DR machine, promote DR, and load it",
    "check": "read every covered write back from DR",
    "stop": "kill this host's processes",
}
# What one run may set otherwise than the plan does.
RUN_SETTINGS = ("rate", "seconds", "read_percent", "calm", "tail")


def declare_plan(parser: argparse.ArgumentParser) -> None:
    def program(path: str) -> str:
        if not Path(path).is_file():
            raise argparse.ArgumentTypeError(f"{path} does not exist")
        return str(Path(path).absolute())

    add = parser.add_argument
    add("--harbor", type=program, required=True, help="the servers' program, at one path on all")
    add("--client", type=program, help="this release's program, if the servers' is older")
    for group in ("primary", "dr", "clients"):
        add(f"--{group}", nargs="+", required=True, metavar="HOST")
    add("--primary-nodes", type=int, default=400, help="in all")
    add("--dr-nodes", type=int, default=200, help="in all")
    add("--etcd-alone", action="store_true", help="each site's first three hosts get no nodes")
    add("--logs", type=int, help="by default one for each of the primary's nodes")
    add("--rate", type=int, help="requests a second; by default 5,000 for each of those nodes")
    add("--txn-percent", type=int, default=10, help="those that are payment transactions")
    add("--read-percent", type=int, default=10, help="reads beside them, as for harbor bench")
    add("--exposure", action=argparse.BooleanOptionalAction, default=True,
        help="measure it; 0.4.1 needs a patch for that")
    add("--burst-ms", type=float, default=5, help="as for harbor bench")
    add("--accounts", type=int, default=1_000_000, help="opened in each log")
    add("--profile-bytes", type=int, default=0, help="of noise beside each account")
    add("--fill-writes", type=int, default=1_000_000, help="that each log takes beforehand")
    add("--seconds", type=int, default=360, help="of the run")
    add("--calm", type=int, default=60, help="seconds before the first fault")
    add("--tail", type=int, default=60, help="seconds after the last, for faults from outside")
    add("--period", type=float, default=30, help="seconds between losses of a DR machine")
    add("--slow-share", type=float, default=0.1, help="of each site's hosts, at half speed")
    add("--stutter", action="store_true", help="stop those in turns of 20 to 150 ms, not of 5")
    add("--depth", action="store_true",
        help="rebuild one DR node after another, and kill a primary server in each period")
    add("--promoted-seconds", type=int, default=40, help="of load on the promoted DR")
    add("--base-port", type=int, default=7400, help="as for harbor init")
    add("--listen", default="0.0.0.0", help="the address to bind; empty for each host's own")
    add("--encrypt", action="store_true", help="both sites, at rest")
    add("--witness", action="store_true", help="at the first client; DR then promotes itself")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for both sites")


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="fleet")
    parser.add_argument("folder", type=Path, help="the plan's; every host needs a copy")
    verbs = parser.add_subparsers(dest="verb", required=True)
    declare_plan(verbs.add_parser("plan", help="create the folder, and print the schedule",
                                  formatter_class=argparse.ArgumentDefaultsHelpFormatter))
    for phase, effect in PHASES.items():
        add = verbs.add_parser(phase, help=effect).add_argument
        add("--me", required=True,
            help="this host's name, or its place from 0 among the primary's, DR's and the clients")
        add("--data", type=Path, required=True, help="for the nodes' disks")
        add("--out", type=Path, required=True, help="for records and logs")
        add("--number", type=int, default=0, choices=range(RUNS), help="of this run on one fill")
        if phase in ("run", "restart", "promote"):
            add("--wait", type=float, default=120, help="seconds to wait for the other hosts")
        if phase == "run":
            add("--disaster", action="store_true", help="end by killing the primary under load")
        if phase in ("run", "promote"):
            for setting in RUN_SETTINGS:
                add(f"--{setting.replace('_', '-')}", type=int, help="in place of the plan's")
    return parser.parse_args()


def make_plan(options: argparse.Namespace) -> None:
    options.folder = options.folder.absolute()
    options.client = options.client or options.harbor
    options.logs = options.logs or options.primary_nodes
    options.rate = options.rate or 5000 * options.primary_nodes
    options.meeting_port = options.base_port + 999
    options.witness_port = options.base_port + 998 if options.witness else None
    plan = Plan(**{field.name: getattr(options, field.name) for field in fields(Plan)})
    if len(set(plan.hosts)) < len(plan.hosts):
        raise RuntimeError("a host is named twice")
    if plan.calm < 6 or not 0 <= plan.slow_share <= 0.5 or plan.period <= 0:
        raise RuntimeError("--calm must be 6 or more, --slow-share 0 to 0.5, and --period above 0")
    if plan.txn_percent and plan.accounts < 1024:
        raise RuntimeError("payments need --accounts of 1024 or more")
    listen = ["--listen", options.listen] if options.listen else []
    plan.create({"primary": options.primary_nodes, "dr": options.dr_nodes},
                [f"--base-port={options.base_port}", *listen,
                 *(["--encrypt"] if options.encrypt else []),
                 *(f"--set={setting}" for setting in options.set)])
    if options.witness:
        create_witness(plan)
    print("slow:", *plan.slow_hosts("primary"), *plan.slow_hosts("dr"))
    for fault in plan.faults():
        print(f"{fault.second:4.0f} to {fault.ends:4.0f} s: {fault.kind} on {fault.host}:",
              *fault.nodes)
    print("down during the promotion:", plan.victim("dr", 0))


def play(options: argparse.Namespace) -> None:
    plan = Plan.read(options.folder / "plan.json")
    name = dict(enumerate(plan.hosts)).get(int(options.me)) if options.me.isdigit() else options.me
    if name not in plan.hosts:
        raise RuntimeError(f"the plan has no host {options.me}")
    plan = replace(plan, **{key: value for key, value in vars(options).items()
                            if key in RUN_SETTINGS and value is not None})
    host = Host(plan, name, options.data, options.out)
    timing = {key: value for key, value in vars(options).items() if key == "disaster"}
    try:
        if "wait" in options:
            timing["at"] = common_start(host, f"{options.verb}{options.number}", options.wait)
            if time.time() > timing["at"] + plan.seconds:
                raise RuntimeError("that run is over; give another --number")
        getattr((Server if host.site else Client)(host, options.number), options.verb)(**timing)
    except RuntimeError as error:
        host.note("failures", phase=options.verb, number=options.number, error=str(error)[-300:])
        raise


def main() -> None:
    options = parse()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        (make_plan if options.verb == "plan" else play)(options)
    except (OSError, RuntimeError) as error:
        sys.exit(f"fleet: {error}")


main()
