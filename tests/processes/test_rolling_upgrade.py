"""The last release, built from its own commit by `make previous-release`, serves beside this."""

import json
import signal
import subprocess
from contextlib import contextmanager, suppress
from dataclasses import replace

import pytest

from harness import HARBOR, ROOT, ReplyError, Writer, harbor, wait_until
from harness.random_keys import RandomKeys

PREVIOUS = replace(harbor, path=HARBOR.with_name("harbor_previous"))
CEILINGS = {PREVIOUS: 3, harbor: 4}
SITES = ("dr", "primary")


@pytest.fixture(autouse=True)
def previous_release():
    if PREVIOUS.path.exists():
        return
    commit = (ROOT / "tests/processes/releases/previous-commit").read_text().strip()
    if subprocess.run(["git", "cat-file", "-e", commit], cwd=ROOT).returncode != 0:
        pytest.skip(f"this checkout lacks {commit}, the commit of the last release")
    pytest.fail("run `make previous-release` first")


def upgrade_status(pair, site):
    return json.loads(harbor("upgrade", "status", "--json", "-c", pair.config(site)).stdout)


def finalize(pair, site, *options, expect=0):
    return harbor("upgrade", "finalize", "-c", pair.config(site), *options, expect=expect)


def start_with(program, pair, name):
    site = pair.process(name)["cluster"]
    program("start", "--dir", pair.dir, name)
    wait_until(lambda: upgrade_status(pair, site)["nodes"][name] == CEILINGS[program])
    wait_until(lambda: all(node["state"] == "up" for node in pair.status(site)["nodes"]))


def roll(program, pair, names, writer, end):
    for name in names:
        end(name)
        start_with(program, pair, name)
        writer.wait_for_more(20)


class Load:
    """Payments, and keys of every type. It remembers all that was acknowledged."""

    def __init__(self, pair, folder):
        self._pair, self._folder = pair, folder
        self._writers, self._records = [], []
        self._groups = [RandomKeys(seed) for seed in range(4)]
        self._held = {}

    @contextmanager
    def on(self, site):
        name = f"phase-{len(self._records)}"
        record, log = self._folder / f"{name}.rec", self._folder / f"{name}.log"
        cluster = self._pair.cluster(site)
        idle = sum(wait_until(cluster.ends))
        bench = harbor.launch(log, "bench", "-c", self._pair.config(site), "--rate", 1000,
                              "--seconds", 3600, "--lag", "none", "--record", record, "--json")
        try:
            wait_until(lambda: sum(cluster.ends() or []) > idle + 200, "the bench's writes")
            with Writer(self._pair.client(site), name) as writer:
                yield writer
        finally:
            bench.send_signal(signal.SIGINT)
            bench.wait()
        assert bench.returncode == 0, log.read_text()
        assert writer.error_replies == []
        self._writers.append(writer)
        self._records.append(record)
        for keys in self._groups:
            keys.write(self._pair.client(site), 100)
        self._held = self._read(site)

    def _read(self, site):
        client = self._pair.client(site)
        return [keys.read(client) for keys in self._groups]

    def assert_held_by(self, site):
        for writer in self._writers:
            self._pair.assert_holds(site, writer.acknowledged)
        for record in self._records:
            harbor("bench", "-c", self._pair.config(site), "--check", record, "--acknowledged")
        assert self._read(site) == self._held

    def assert_mirrored(self, source, peer):
        self._pair.wait_mirrored(source, peer)
        for site in (source, peer):
            self.assert_held_by(site)


def test_a_pair_rolls_forward_back_and_forward_under_load(start_pair, init_site, tmp_path):
    pair = start_pair(PREVIOUS.path, dr=15, logs=4)
    nodes = pair.names("dr") + pair.names("primary")
    load, backup, export = Load(pair, tmp_path), tmp_path / "backup", tmp_path / "lost.jsonl"
    with load.on("primary"):
        PREVIOUS("backup", "run", "--to", backup, "-c", pair.config("dr"))

    with load.on("primary") as writer:
        roll(harbor, pair, nodes, writer, pair.stop)
    assert writer.broken_connections <= len(pair.names("primary"))
    for site in SITES:
        harbor("checkpoint", "-c", pair.config(site))

    with load.on("primary") as writer:
        roll(PREVIOUS, pair, nodes, writer, pair.kill)
    load.assert_mirrored("primary", "dr")
    PREVIOUS("backup", "run", "--to", backup, "-c", pair.config("dr"))
    with load.on("primary") as writer:
        roll(harbor, pair, nodes[::2], writer, pair.kill)
    load.assert_mirrored("primary", "dr")
    assert "dr-1, " in finalize(pair, "dr", "--force", expect=1).stderr

    # Both sites are mixed. The earlier command fails over, and this one replays its export.
    pair.link("--cut")
    pair.client("primary").call("SET", "stranded", "1")
    PREVIOUS("promote", "--yes", "-c", pair.config("dr"))
    pair.link("--heal")
    with load.on("dr") as writer:
        PREVIOUS("rejoin", "--from", "dr", "--export", export, "-c", pair.config("primary"))
        harbor("replay", export, "--yes", "-c", pair.config("dr"))
        roll(harbor, pair, nodes[1::2], writer, pair.stop)
        assert "finalize it first" in finalize(pair, "dr", expect=1).stderr
        assert finalize(pair, "primary").stdout == "primary is now at level 4.\nFinalize dr next.\n"
        finalize(pair, "dr")
        writer.wait_for_more()
    assert writer.broken_connections <= len(pair.names("dr")) // 2
    load.assert_mirrored("dr", "primary")
    pair.assert_holds("primary", {"stranded": b"1"})
    assert "already at level 4" in finalize(pair, "dr").stdout

    # This release goes on with the earlier one's backup.
    harbor("backup", "run", "--to", backup, "--no-drill", "-c", pair.config("dr"))
    new = init_site("new", "--role", "standby", "--code", "3x", "--nodes", 3, "--logs", 4)
    new.start_all().run("backup", "restore", "--from", backup)
    for record in tmp_path.glob("*.rec"):
        new.run("bench", "--check", record, "--acknowledged")

    pair.stop("dr-0")
    for verb in (["node", "dr-0"], ["checkpoint"]):
        refusal = PREVIOUS(*verb, "-c", pair.config("dr"), expect=1).stderr
        # It may meet a field of the new level before it sees the level.
        assert "install a later release" in refusal or "this build does not know" in refusal


def test_a_standby_that_restarted_behind_a_cut_link_can_go_back(start_pair):
    pair = start_pair(PREVIOUS.path, dr=14, logs=1)
    pair.client("primary").call("SET", "paid", "100")
    pair.wait_mirrored()
    nodes = pair.names("dr")

    def is_read():
        with suppress(ReplyError):
            return pair.client("dr").call("GET", "paid") == b"100"
        return False

    pair.link("--cut")
    pair.kill(*nodes)
    harbor("start", "--dir", pair.dir, *nodes)
    wait_until(is_read, "this release to answer")
    harbor("checkpoint", "-c", pair.config("dr"))
    pair.stop(*nodes)
    pair.link("--heal")
    pair.start(*nodes)
    wait_until(is_read, "the earlier release to answer")


def test_status_says_why_a_peer_at_a_lower_level_gets_nothing(start_pair):
    pair = start_pair(PREVIOUS.path, dr=14, logs=2)

    def upgrade(site):
        pair.kill(*pair.names(site))
        harbor("start", "--dir", pair.dir, *pair.names(site))
        wait_until(lambda: set(upgrade_status(pair, site)["nodes"].values()) == {4})

    assert "upgrade finalize" in harbor("outage", "--at-most", 0, "-c", pair.config("primary"),
                                        expect=1).stderr
    upgrade("primary")
    assert upgrade_status(pair, "primary")["peers"] == {"dr": {"level": 3, "ceiling": 3}}
    assert "--force" in finalize(pair, "primary", expect=1).stderr
    assert "later release than this command" in PREVIOUS(
        "upgrade", "finalize", "-c", pair.config("primary"), expect=1).stderr
    finalize(pair, "primary", "--force")
    pair.client("primary").call("SADD", "set", "a")
    wait_until(lambda: "dr is at level 3" in harbor("status", "-c", pair.config("primary")).stdout)
    assert pair.client("dr").call("EXISTS", "set") == 0

    upgrade("dr")
    finalize(pair, "dr")
    wait_until(lambda: pair.client("dr").call("SMEMBERS", "set") == [b"a"])
