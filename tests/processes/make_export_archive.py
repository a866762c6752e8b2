"""Has a released build export lost writes, and packs them for test_upgrade.py.

    HARBOR=path/to/released/harbor python3 tests/processes/make_export_archive.py [trimmed]

The archive has the export, and the promoted site that it belongs to, stored as
make_release_archive.py stores a site. `lost` in that site's JSON is what the old primary held.
With `trimmed`, the old primary has trimmed those writes, so the export has rows.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from harness import ROOT, Site, harbor
from make_release_archive import BASE_PORTS, HOST, Contents, add_site, anonymous, kill_nodes

SHAPE = ["--code", "3x", "--nodes", 3, "--logs", 2]
# A promotion puts deadlines off by a message's delay.
PROMOTED = {"late_ms": 200}


def start_nodes(site):
    for node in site.processes("node"):
        site.start(node)
    site.wait_serving()
    site.wait_all_up()


def lose_writes(primary, dr, export, is_trimmed):
    contents = Contents(primary.client())
    contents.change()
    primary.wait_mirrored("dr")
    mirrored = contents.snapshot()
    kill_nodes(dr)
    contents.change()
    lost = contents.snapshot()
    if is_trimmed:
        primary.run("peer", "remove", "dr")
        primary.run("checkpoint")
    kill_nodes(primary)

    start_nodes(dr)
    dr.run("promote", "--yes")
    start_nodes(primary)
    primary.run("rejoin", "--from", "dr", "--export", export, *["--reseed"] * is_trimmed)
    kill_nodes(dr)
    return mirrored | PROMOTED | {"lost": lost | PROMOTED}


def main(form=None):
    version, is_trimmed = harbor("--version").stdout.split()[-1], form == "trimmed"
    file = f"{version}-trimmed.tar.xz" if is_trimmed else f"{version}.tar.xz"
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        dr, primary, export = Site(folder, "dr"), Site(folder, "primary"), folder / "lost.jsonl"
        try:
            for site, role in ((dr, ["standby"]), (primary, ["primary", "--peer", dr.config])):
                site.run("init", "--base-port", BASE_PORTS[site.name], "--hosts", HOST,
                         "--domain-per-node", "--set", "log.retention=0", *SHAPE, "--role", *role)
            for site in (dr, primary):
                site.start_all().wait_all_up()
            held = lose_writes(primary, dr, export, is_trimmed)
            path = ROOT / "tests/processes/releases/exports" / file
            with tarfile.open(path, "w:xz", preset=9) as archive:
                add_site(archive, dr, held)
                archive.add(export, export.name, filter=anonymous)
        finally:
            dr.close()
            primary.close()


if __name__ == "__main__":
    main(*sys.argv[1:])
