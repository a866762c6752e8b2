"""Takes backups with a released build, and packs them for test_old_backups.py.

    HARBOR=path/to/released/harbor python3 tests/processes/make_backup_archive.py

Each folder of the archive is one backup. `restores.json` says what they must give back.
"""

import json
import shutil
import tarfile
import tempfile
import time
from pathlib import Path

from harness import ROOT, Pair, harbor
from harness.waiting import mark
from make_release_archive import anonymous


def take_backups(pair, folder):
    primary, dr = pair.client("primary"), pair.client("dr")

    def write(client, value):
        client.pipeline([("SET", key, value) for key in ("a", "b")])

    def run(cluster, backup, *options):
        pair.run(cluster, "backup", "run", "--to", folder / backup, *options)

    def copy(source, backup):
        shutil.copytree(folder / source, folder / backup, dirs_exist_ok=True)

    write(primary, "first")
    run("dr", "pruned")
    run("dr", "pruned", "--new-base-after", 0)
    first = mark()
    write(primary, "second")
    pair.wait_mirrored()
    run("dr", "pruned")
    harbor("backup", "prune", folder / "pruned", "--keep", 0, "--yes")

    # The standby stops, and after its promotion only one log is stored.
    write(primary, "confirmed")
    pair.wait_mirrored()
    pair.link("--cut")
    time.sleep(3)
    run("dr", "stopped")
    pair.run("dr", "promote", "--yes", "--force")
    agent = harbor.launch(folder / "agent.log", "backup", "run", "-c", pair.config("dr"), "--to",
                          folder / "stopped", "--logs", 0, "--follow", "--every", "1s")
    time.sleep(3)
    agent.kill()
    agent.wait()

    # The deposed primary's agent does not know of the promoted site's, and stores its round last.
    write(primary, "given up")
    run("primary", "forked")
    copy("forked", "unaware")
    write(dr, "promoted")
    run("dr", "forked")
    run("primary", "unaware")
    copy("unaware", "forked")
    return [["pruned", ["--at", first], "first"], ["pruned", [], "second"],
            ["stopped", [], "confirmed"], ["forked", [], "promoted"]]


def main():
    version = harbor("--version").stdout.split()[-1]
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        pair = Pair(folder / "pair")
        try:
            restores = take_backups(pair.up(dr=14, logs=2, link_rtt_ms=2), folder)
        finally:
            pair.close()
        for reserve in folder.glob("*/reserve"):  # It is large, and only random bytes.
            reserve.unlink()
        (folder / "restores.json").write_text(json.dumps(restores))
        path = ROOT / "tests/processes/backups" / f"{version}.tar.xz"
        with tarfile.open(path, "w:xz") as archive:
            for name in sorted({"restores.json", *(backup for backup, *_ in restores)}):
                archive.add(folder / name, name, filter=anonymous)


if __name__ == "__main__":
    main()
