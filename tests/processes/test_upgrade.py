"""Data that a released build stored opens whole. make_release_archive.py says what it is."""

import json
import tarfile
import time

import pytest

from harness import ROOT, ReplyError, harbor, wait_until
from make_export_archive import SHAPE
from make_release_archive import SHAPES, etcd_of, init_arguments, kill_nodes, read_collections

ARCHIVES = sorted((ROOT / "tests/processes/releases").glob("*.tar.xz"))
BACKUPS = sorted((ROOT / "tests/processes/releases/backups").glob("*.tar.xz"))
EXPORTS = sorted((ROOT / "tests/processes/releases/exports").glob("*.tar.xz"))
# Only a site at the floor serves beside this release.
BELOW_FLOOR = [path for path in ARCHIVES if path.name != "0.4.1.tar.xz"]
SEAL = b"\x02\xc1"
# In 2100. The nodes boot then, after every archive was made, whatever this machine's date is.
BOOT_DATE_MS = 4_102_444_800_000


def start_etcd_with(site, stored):
    for member in site.processes("etcd"):
        site.start(member)
    etcd = etcd_of(site)
    wait_until(etcd.answers, f"the etcd of {site.name}")
    records = {key: bytes.fromhex(value) for key, value in stored["etcd"].items()}
    etcd.load(records, stored.get("revisions", {key: n for n, key in enumerate(records, 2)}))


def start_nodes(site, held, skew_ms):
    skew = site.dir / "skew"
    skew.write_text(str(skew_ms))
    for node in site.processes("node"):
        # It would count on the machine that made the archive, and on no other.
        (site.dir / node["data_dir"] / "clock").unlink(missing_ok=True)
        # The archive was made on other ports.
        site.start(node, options=["--moved", "--clock-skew-file", skew])
    site.wait_serving()
    # A busy machine's last node may start late. Until then a read may be refused, but not wrong.
    try:
        assert_holds(site, held)
    except ReplyError as error:
        assert str(error).startswith("CLUSTERDOWN")
    site.wait_all_up()


def assert_holds(site, held):
    client = site.client()
    strings = client.pipeline([("GET", key) for key in held["strings"]])
    assert [value and value.decode() for value in strings] == list(held["strings"].values())
    for key, fields in held["hashes"].items():
        words = [word.decode() for word in client.call("HGETALL", key)]
        assert dict(zip(words[::2], words[1::2])) == fields
    live = [key for key, value in {**held["strings"], **held["hashes"]}.items() if value]
    deadlines = client.pipeline([("PEXPIRETIME", key) for key in live])
    for key, deadline in zip(live, deadlines):
        assert 0 <= deadline - held["deadlines"].get(key, -1) <= held.get("late_ms", 0), key
    if "collections" in held:
        assert read_collections(client) == held["collections"]


def level_of(site):
    return json.loads(site.run("upgrade", "status", "--json").stdout)["level"]


def is_sealed(site):
    records = etcd_of(site).records()
    return all(value.startswith(SEAL) for key, value in records.items() if "/lineage/" not in key)


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_a_released_builds_data_opens_whole(archive, init_site, tmp_path):
    sites = {name: init_site(name, *init_arguments(name, tmp_path)) for name in SHAPES}
    with tarfile.open(archive) as packed:
        packed.extractall(tmp_path)
    held = {name: json.loads((tmp_path / f"{name}.json").read_text()) for name in sites}
    assert held["dr"]["strings"] != held["primary"]["strings"], "there is a backlog"
    skew_ms = BOOT_DATE_MS - int(1000 * time.time())
    for name, site in sites.items():
        start_etcd_with(site, held[name])
        start_nodes(site, held[name], skew_ms)
        assert_holds(site, held[name])
        assert level_of(site) == 3

    # The standbys have other ports now, which has kept the backlog waiting.
    primary = sites["primary"]
    for name in ("dr", "narrow"):
        links = [word for node in sites[name].processes("node")
                 for word in ("--address", node["link"])]
        primary.run("peer", "set", name, *links)
        primary.wait_mirrored(name)
        assert_holds(sites[name], held["primary"])
        primary.run("verify", "--peer", name)

    dr = sites["dr"]
    for site in sites.values():
        wait_until(lambda: is_sealed(site), f"checksums on the records of {site.name}")
        wait_until(lambda: site.status()["stripes"]["degraded"] == 0, f"{site.name} to be whole")
        assert json.loads(site.run("scrub", "--json").stdout)["ok"]
    for site in sites.values():
        site.run("upgrade", "finalize", "--force")
        assert level_of(site) == 4
    kill_nodes(primary)
    dr.run("promote", "--yes")
    assert dr.client().call("SET", "after", "the upgrade") == "OK"

    # The copies that were lost before the upgrade are needed now.
    for node in dr.processes("node")[-4:]:
        dr.kill(node["name"])
    dr.wait_serving()
    assert_holds(dr, held["primary"])


@pytest.mark.parametrize("archive", BELOW_FLOOR, ids=lambda path: path.name)
def test_the_command_changes_no_cluster_that_an_earlier_release_last_ran(archive, init_site,
                                                                         tmp_path):
    site = init_site("dr", *init_arguments("dr", tmp_path))
    with tarfile.open(archive) as packed:
        start_etcd_with(site, json.load(packed.extractfile("dr.json")))
    before = etcd_of(site).records()
    node = site.processes("node")[0]["name"]
    for verb in (["nodes", "drain", node], ["nodes", "drain", node, "--cancel"],
                 ["peer", "remove", "primary"]):
        assert site.run(*verb, expect=1).stderr
        assert before == {key: value for key, value in etcd_of(site).records().items()
                          if not key.startswith("harbor/audit/")}
    assert "earlier release" in site.run("peer", "pause", "primary", expect=1).stderr


@pytest.mark.parametrize("archive", BACKUPS, ids=lambda path: path.name)
def test_a_released_builds_backup_restores_whole(archive, init_site, tmp_path):
    with tarfile.open(archive) as packed:
        packed.extractall(tmp_path)
    harbor("backup", "verify", tmp_path / "backup")
    new = init_site("new", "--role", "standby", "--code", "3x", "--nodes", 3, "--logs", 2)
    new.start_all().run("backup", "restore", "--from", tmp_path / "backup")
    assert_holds(new, json.loads((tmp_path / "held.json").read_text()))


@pytest.mark.parametrize("archive", EXPORTS, ids=lambda path: path.name)
def test_a_released_builds_export_is_replayed_or_listed_whole(archive, init_site, tmp_path):
    dr, export = init_site("dr", "--role", "standby", *SHAPE), tmp_path / "lost.jsonl"
    with tarfile.open(archive) as packed:
        packed.extractall(tmp_path)
    held = json.loads((tmp_path / "dr.json").read_text())
    assert held["strings"] != held["lost"]["strings"], "writes were lost"
    start_etcd_with(dr, held)
    start_nodes(dr, held, BOOT_DATE_MS - int(1000 * time.time()))

    lines = [json.loads(line) for line in export.read_text().splitlines()]
    report = json.loads(dr.run("replay", export, "--yes", "--json").stdout)
    if "fork" in lines[0]:
        assert report["left_out"] == []
        assert_holds(dr, held["lost"])
    else:  # Before 0.4.0. Without the fork, conflicts cannot be found.
        assert [each["reason"] for each in report["left_out"]] == ["unchecked"] * len(lines)
        assert_holds(dr, held)
