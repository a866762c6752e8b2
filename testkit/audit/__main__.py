"""The command line. See README.md."""

import argparse
import json
import signal
import ssl
import sys
from collections import Counter
from pathlib import Path

from . import events
from .history import History
from .lanes import Refused
from .promises import PROMISES, judge
from .readback import read_back
from .recorder import Recorder
from .resp import LoginRefused, Site, parse_address

ROLES = ("primary", "dr")


def positive(text: str) -> int:
    if int(text) <= 0:
        raise ValueError(text)
    return int(text)


def add_sites(parser: argparse.ArgumentParser, required: bool) -> None:
    for role in ROLES:
        parser.add_argument(f"--{role}", nargs="+", type=parse_address, metavar="HOST:PORT",
                            required=required, help="client addresses of several nodes")
        parser.add_argument(f"--{role}-name", default=role, help="the cluster's name")
        parser.add_argument(f"--{role}-ca", metavar="FILE", help="its ca.crt; turns TLS on")
        parser.add_argument(f"--{role}-password-file", type=Path, metavar="FILE")
    parser.add_argument("--user", default="admin", help="needs admin access, to read the logs")
    parser.add_argument("--timeout", type=positive, default=15, help="seconds, for each reply")


def sites_from(args: argparse.Namespace) -> list[Site]:
    sites = []
    for role in ROLES:
        if seeds := getattr(args, role):
            ca, password = getattr(args, f"{role}_ca"), getattr(args, f"{role}_password_file")
            tls = ssl.create_default_context(cafile=ca) if ca else None
            login = (args.user, password.read_text().rstrip("\r\n")) if password else None
            sites.append(Site(getattr(args, f"{role}_name"), seeds, tls, login, args.timeout))
    return sites


def record(args: argparse.Namespace) -> int:
    recorder = Recorder(sites_from(args), args.file, args.lanes, args.rate)
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: recorder.stop())
    print("recording", flush=True)
    recorder.run(args.seconds)
    return 0


def finish(args: argparse.Namespace) -> int:
    sites = sites_from(args)
    if not sites:
        raise ValueError("give --primary, --dr or both")
    for site in sites:
        read_back(site, args.file, args.patience)
    return 0


def exported_writes(path: Path) -> list[str]:
    with path.open() as lines:
        return [effect.get("value", "") for line in lines for effect in json.loads(line)["effects"]
                if effect["op"] == "set" and effect.get("key", "").endswith("}head")]


def check(args: argparse.Namespace) -> int:
    exported = exported_writes(args.export) if args.export else None
    cut_off = exported_writes(args.consistent) if args.consistent else None
    history = History(events.load(args.file), args.promoted, exported, args.clock_skew,
                      args.switched_over, cut_off)
    passed = True
    for promise in PROMISES:
        verdict = judge(history, promise)
        word = verdict.word
        if word == "UNOBSERVED" and promise in args.untested:
            word = "untested"
        passed &= word in ("ok", "untested")
        print(f"{promise:15} {word:10} {verdict.observations:9,} observations "
              f"{len(verdict.violations):7,} violations")
        for evidence in verdict.violations[:3]:
            print(f"    {evidence}"[:1000])
    outcomes = Counter(write.outcome for write in history.writes.values())
    dropped = sum(history.dropped(write.id) for write in history.done)
    print(f"writes: {outcomes['done']:,} done, {outcomes['refused']:,} refused, "
          f"{outcomes['unknown']:,} unknown, {dropped:,} dropped by promotion")
    print("PASS" if passed else "FAIL")
    return 0 if passed else 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="audit", description="Checks Harbor's promises.")
    verbs = parser.add_subparsers(required=True)

    verb = verbs.add_parser("record", help="run clients against both sites")
    verb.set_defaults(run=record)
    verb.add_argument("file", type=Path, help="the record to create")
    verb.add_argument("--seconds", type=positive, default=60, help="SIGTERM ends it sooner")
    verb.add_argument("--lanes", type=positive, default=8, help="hash tags to write to")
    verb.add_argument("--rate", type=positive, default=10, help="writes a second for each lane")
    add_sites(verb, required=True)

    verb = verbs.add_parser("read-back", help="add the sites' final state to a record")
    verb.set_defaults(run=finish)
    verb.add_argument("file", type=Path)
    verb.add_argument("--patience", type=positive, default=60, help="seconds, for each read")
    add_sites(verb, required=False)

    verb = verbs.add_parser("check", help="judge a record, offline")
    verb.set_defaults(run=check)
    verb.add_argument("file", type=Path)
    change = verb.add_mutually_exclusive_group()
    change.add_argument("--promoted", action="store_true", help="DR was promoted during the run")
    change.add_argument("--consistent", type=Path, metavar="FILE",
                        help="it was, with that option, and exported this file")
    change.add_argument("--switched-over", action="store_true",
                        help="DR became the primary by a switchover, which may drop nothing")
    verb.add_argument("--export", type=Path, metavar="FILE", help="what rejoin exported")
    verb.add_argument("--clock-skew", type=float, default=0.25, help="of the servers, in seconds")
    verb.add_argument("--untested", nargs="+", default=[], choices=PROMISES, metavar="PROMISE",
                      help="promises that this run did not try, and that may have no observations")
    return parser.parse_args()


def main() -> int:
    args = parse_arguments()
    try:
        return int(args.run(args))
    except (OSError, ValueError, Refused, LoginRefused) as error:
        print(f"audit: {error}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
