"""The command line of a round's own clients: a verb, their ledger, and both sites."""

import argparse
from collections.abc import Callable
from pathlib import Path

from ..audit.__main__ import add_sites, sites_from
from ..audit.resp import Site


def run_verb(description: str, **verbs: Callable[[list[Site], Path], str]) -> None:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("verb", choices=verbs)
    parser.add_argument("ledger", type=Path)
    add_sites(parser, required=True)
    options = parser.parse_args()
    print(verbs[options.verb](sites_from(options), options.ledger))
