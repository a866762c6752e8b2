"""Encryption at rest, and `harbor keys`."""

import json
import re
import secrets
import shutil
from pathlib import Path

import pytest

from harness import Writer, harbor, harbor_json, wait_until
from harness.imports import SMALL_SITE, Target
from harness.searching import files_with
from harness.sources import call

CARD = b"4929173605828471"
SMALL_PAIR = {"dr": 14, "link_rtt_ms": 2, "settings": {"log.retention": "0"}}


def plant(client, count=2000, batch="a"):
    """Both the keys and the values have the card's number."""
    values = {f"{CARD.decode()}:{batch}{i}": secrets.token_bytes(40) + CARD for i in range(count)}
    assert set(client.pipeline([("SET", *pair) for pair in values.items()])) == {"OK"}
    return values


def keys_in_use(site_run):
    """By name, or None for what is not encrypted."""
    status = json.loads(site_run("keys", "status", "--json").stdout)
    assert status["problems"] == []
    return {row["key"] for row in status["keys"] if row["used_by"]}, status["in_use"]


def rewrite_until_one_key(site_run):
    site_run("keys", "rewrite")

    def has_one_key():
        site_run("checkpoint")
        used, in_use = keys_in_use(site_run)
        return used == {in_use}

    wait_until(has_one_key, "the old keys to go out of use")


@pytest.mark.parametrize("encrypt", [False, True])
def test_a_planted_value_is_found_in_every_kind_of_file_unless_it_is_encrypted(start_pair, encrypt):
    pair = start_pair(encrypt=encrypt, **SMALL_PAIR)
    client = pair.client("primary")
    values = plant(client)
    pair.wait_mirrored()
    found = set(files_with(CARD, pair.dir))
    for site in ("primary", "dr"):
        pair.run(site, "checkpoint")
        pair.assert_holds(site, values)
    pair.run("dr", "backup", "run", "--to", pair.dir / "backup")
    found |= set(files_with(CARD, pair.dir))

    # Below full width, etcd keeps the last entries.
    pair.link("--cut")
    lost = plant(client, 40, "b")
    halted = pair.names("primary")[:2]
    pair.kill(*halted)
    wait_until(lambda: all(log["last"] and log["owner"] not in halted
                           for log in pair.status("primary")["logs"]), "heirs that only read")
    found |= set(files_with(CARD, pair.dir))
    pair.kill(*pair.names("primary")[2:])
    pair.run("dr", "promote", "--yes", "--force")
    pair.link("--heal")
    pair.start(*pair.names("primary"))
    export = pair.dir / "lost.jsonl"
    pair.run("primary", "rejoin", "--from", "dr", "--export", export)
    pair.run("dr", "replay", export, "--yes")
    pair.wait_mirrored("dr", "primary")
    for site in ("primary", "dr"):
        pair.assert_holds(site, values | lost)
    found |= set(files_with(CARD, pair.dir))

    if encrypt:
        assert found == set()
        assert CARD.decode() in pair.run("dr", "keys", "decrypt", export).stdout
        assert "archive key" in harbor("keys", "decrypt", export, expect=1).stderr
        return
    kinds = [rf"{site}-\d+/{file}" for site in ("primary", "dr")
             for file in (r"blocks/journal", r"blocks/.*\.log", r"blocks/.*\.table", "cache/")]
    kinds += ["primary-etcd-", "backup/packs/", "lost.jsonl"]
    assert [kind for kind in kinds if not any(re.match(kind, path) for path in found)] == []


def test_disks_are_rebuilt_and_scrubbed_and_etcd_is_recovered(start_pair):
    pair = start_pair(encrypt=True, dr=16, link_rtt_ms=2, settings={"dr:repair.delay": "1s"})
    values = plant(pair.client("primary"))
    pair.wait_mirrored()
    pair.run("dr", "checkpoint")
    pair.run("dr", "keys", "rotate")
    values |= plant(pair.client("primary"), batch="b")
    pair.wait_mirrored()
    etcd, nodes = pair.names("dr", "etcd"), pair.names("dr")
    pair.kill(*etcd, *nodes)
    pair.wipe(*etcd, *nodes[:4])
    pair.start(*etcd, *nodes)
    master = pair.dir / "dr-keys" / "master.key"
    right = master.read_text()
    master.write_text(secrets.token_hex(32))
    assert "the master key is" in pair.run("dr", "recover", expect=1).stderr
    master.write_text(right)
    pair.run("dr", "recover")
    pair.assert_holds("dr", values)
    wait_until(lambda: pair.run("dr", "scrub", expect=None).returncode == 0, "a clean scrub")
    assert keys_in_use(lambda *args: pair.run("dr", *args))[1].startswith("2-")


def test_a_node_without_the_right_keys_says_so_and_harms_nothing(init_site, tmp_path):
    master = tmp_path / "vault"
    master.write_text(secrets.token_hex(32))
    site = init_site("one", *SMALL_SITE, "--encrypt", "--master-key-command", "cat vault")
    values = plant(site.start_all().client(), 100)
    ring = tmp_path / "one-keys" / "ring"
    old_ring = ring.read_text()
    site.run("keys", "rotate")
    values |= plant(site.client(), 100, "b")
    nodes = site.processes("node")
    for node in nodes:
        site.kill(node["name"])

    def refusal(file, text):
        right = file.read_text()
        file.unlink() if text is None else file.write_text(text)
        said = site.run("node", nodes[0]["name"], expect=1).stderr
        file.write_text(right)
        return said

    assert "`cat vault` failed" in refusal(master, None)
    assert "gives no key" in refusal(master, "a password")
    assert "the master key is" in refusal(master, secrets.token_hex(32))
    assert "a key is missing" in refusal(ring, None)
    assert "damaged" in refusal(ring, old_ring[:-9])
    assert "the ring here lacks it" in refusal(ring, old_ring)
    without_keys = re.sub(r"(?s)\[keys\].*?\n\n", "", site.config.read_text())
    assert "has no [keys]" in refusal(site.config, without_keys)
    site.run("certs", "export", "--host", "127.0.0.1", "--to", tmp_path / "host")
    assert [file.name for file in (tmp_path / "host" / "one-keys").iterdir()] == ["ring"]
    for node in nodes:
        site.start(node)
    site.wait_serving()
    assert site.client().pipeline([("GET", key) for key in values]) == list(values.values())


def test_nodes_ask_the_key_service_only_when_they_start(init_site, tmp_path):
    (tmp_path / "vault").write_text(secrets.token_hex(32))
    site = init_site("one", *SMALL_SITE, "--encrypt", "--master-key-command",
                     "echo >> asked; cat vault").start_all()
    site.wait_all_up()
    (tmp_path / "asked").write_text("")
    site.run("keys", "rotate")
    assert (tmp_path / "asked").read_text() == "\n"


def test_the_master_key_changes_while_nodes_run(init_site, tmp_path):
    site = init_site("one", *SMALL_SITE, "--encrypt").start_all()
    values = plant(site.client(), 100)
    master, old = tmp_path / "one-keys" / "master.key", tmp_path / "old.key"
    shutil.copy(master, old)
    assert "still names" in site.run("keys", "rewrap", "--old-key-file", old, expect=1).stderr
    master.write_text(secrets.token_hex(32))
    site.run("keys", "rewrap", "--old-key-file", old)
    site.wait_all_up()
    site.run("keys", "rotate")
    for node in site.processes("node"):
        site.kill(node["name"])
        site.start(node)
    site.wait_serving()
    assert site.client().pipeline([("GET", key) for key in values]) == list(values.values())


@pytest.mark.parametrize("verb", ["rotate", "retire", "rewrap"])
def test_a_ring_that_lacks_a_key_of_the_nodes_is_not_changed(init_site, tmp_path, verb):
    site = init_site("one", *SMALL_SITE, "--encrypt").start_all()
    site.wait_all_up()
    site.run("keys", "rotate")
    rewrite_until_one_key(site.run)
    for operator in ("a", "b"):
        shutil.copytree(tmp_path / "one-keys", tmp_path / f"{operator}-keys")
        (tmp_path / f"{operator}.toml").write_text(
            site.config.read_text().replace("one-keys", f"{operator}-keys"))
    harbor("keys", "rotate", "-c", tmp_path / "a.toml", expect=1)
    shutil.copy(tmp_path / "a-keys" / "ring", tmp_path / "one-keys")

    if verb == "rewrap":
        (tmp_path / "b-keys" / "master.key").write_text(secrets.token_hex(32))
    more = {"rotate": [], "retire": [1, "--to", tmp_path / "old.key"],
            "rewrap": ["--old-key-file", tmp_path / "one-keys" / "master.key"]}
    ring = tmp_path / "b-keys" / "ring"
    before = ring.read_text()
    said = harbor("keys", verb, *more[verb], "-c", tmp_path / "b.toml", expect=1).stderr
    assert "the ring here lacks key 3-" in said
    assert ring.read_text() == before


def test_recover_with_an_old_ring_fences_no_log(init_site, tmp_path):
    site = init_site("one", *SMALL_SITE, "--encrypt").start_all()
    site.wait_all_up()
    ring = tmp_path / "one-keys" / "ring"
    old_ring = ring.read_text()
    site.run("keys", "rotate")
    ring.write_text(old_ring)
    assert "the ring here lacks it" in site.run("recover", "--force", expect=1).stderr
    plant(site.client(), 100)


def test_old_disks_are_recovered_once_their_key_is_unretired(init_site, tmp_path):
    site = init_site("one", *SMALL_SITE, "--encrypt").start_all()
    values = plant(site.client(), 100)
    site.run("checkpoint")
    folders = [node["data_dir"] for node in site.processes("node")]
    for node in site.processes("node"):
        site.kill(node["name"])
    for folder in folders:
        shutil.copytree(folder, f"{folder}-snapshot")
    for node in site.processes("node"):
        site.start(node)
    site.wait_serving()
    site.wait_all_up()
    site.run("keys", "rotate")
    rewrite_until_one_key(site.run)
    site.run("keys", "retire", 1, "--to", tmp_path / "old.key")

    for process in site.processes():
        site.kill(process["name"])
        shutil.rmtree(process["data_dir"])
    for folder in folders:
        shutil.move(f"{folder}-snapshot", folder)
    for process in site.processes():
        site.start(process)
    wait_until(lambda: "has been retired" in site.run("recover", expect=1).stderr, "a refusal")
    site.run("keys", "unretire", "--from", tmp_path / "old.key")
    site.run("recover")
    assert site.client().pipeline([("GET", key) for key in values]) == list(values.values())


def test_status_warns_of_a_stale_ring(init_site, tmp_path):
    site = init_site("one", *SMALL_SITE, "--encrypt").start_all()
    site.wait_all_up()

    def warnings():
        return " ".join(row["problem"] for row in site.status()["advice"] if row["topic"] == "keys")

    ring = tmp_path / "one-keys" / "ring"
    old_ring = ring.read_text()
    site.run("keys", "rotate")
    rewrite_until_one_key(site.run)
    new_ring = ring.read_text()
    assert warnings() == ""
    ring.write_text(old_ring)
    assert "the ring lacks key 2-" in warnings()
    ring.unlink()
    assert "a key is missing" in warnings()
    ring.write_text(new_ring)

    shutil.copytree(tmp_path / "one-keys", tmp_path / "own-keys")
    (tmp_path / "own.toml").write_text(site.config.read_text().replace("one-keys", "own-keys"))
    apart = site.processes("node")[0]
    site.kill(apart["name"])
    site.start(apart, tmp_path / "own.toml")
    site.wait_all_up()
    assert warnings() == ""
    site.run("keys", "rotate", expect=1)
    assert warnings() == f"These have another key ring than other nodes: {apart['name']}."


def test_the_cache_keeps_a_table_under_that_tables_key(init_site):
    site = init_site("one", *SMALL_SITE, "--encrypt").start_all()
    values = plant(site.client())
    site.run("checkpoint")
    nodes = site.processes("node")

    def cached():
        """Pairs of a range's name and its key's."""
        return {tuple(file.name.rsplit(".", 1))
                for node in nodes for file in Path(node["data_dir"]).glob("cache/*")}

    site.wait_all_up()
    earlier = dict(cached())
    site.run("keys", "rotate")
    for node in nodes:
        site.kill(node["name"])
        shutil.rmtree(Path(node["data_dir"]) / "cache", ignore_errors=True)
    for node in nodes:
        site.start(node)
    wait_until(lambda: earlier.keys() & dict(cached()).keys(), "an old table to be cached again")
    assert {key[:2] for name, key in cached() if name in earlier} == {"1-"}
    site.wait_serving()
    assert site.client().pipeline([("GET", key) for key in values]) == list(values.values())


def test_a_manifest_that_grows_across_changes_of_key_is_read_again(init_site):
    site = init_site("one", *SMALL_SITE).start_all()
    values = {}
    for verb in ("enable", "rotate"):
        site.wait_all_up()
        for batch in ("before", "first", "second"):
            if batch == "first":
                site.run("keys", verb)
            values |= plant(site.client(), 100, verb + batch)
            site.run("checkpoint")
        for node in site.processes("node"):
            site.kill(node["name"])
        for node in site.processes("node"):
            site.start(node)
        site.wait_serving()
        assert site.client().pipeline([("GET", key) for key in values]) == list(values.values())


def test_it_is_turned_on_and_rotated_under_load_and_a_customer_is_erased(start_pair, tmp_path):
    pair = start_pair(**SMALL_PAIR)
    client = pair.client("primary")
    values = plant(client)
    runs = {site: lambda *args, site=site, **options: pair.run(site, *args, **options)
            for site in ("primary", "dr")}
    pair.run("dr", "checkpoint")
    with Writer(pair.client("primary")) as writer:
        pair.run("dr", "history", "set", "--keep", "0", "--yes")
        for run in runs.values():
            assert "Keep copies of these" in run("keys", "enable").stdout
            assert None in keys_in_use(run)[0]
            rewrite_until_one_key(run)
        writer.wait_for_more()
        wait_until(lambda: not any(re.search(r"\.(log|dir|table)$", path)
                                   for path in files_with(CARD, pair.dir)), "plain blocks to go")

        pair.run("dr", "history", "set", "--keep", "1d")
        pair.run("dr", "branch", "create", "drill")
        erased = next(iter(values))
        client.call("DEL", erased)
        pair.wait_mirrored()
        for run in runs.values():
            run("keys", "rewrite")
            run("keys", "rotate")
            assert "key 1-" in run("keys", "retire", 1, "--to", tmp_path / "no", expect=1).stderr
        runs["dr"]("keys", "rewrite")
        said = runs["dr"]("keys", "retire", 1, "--to", tmp_path / "no", expect=1).stderr
        assert "history" in said and "of branches" in said
        assert not (tmp_path / "no").exists()
        pair.run("dr", "branch", "drop", "drill")
        pair.run("dr", "history", "set", "--keep", "0", "--yes")
        for site, run in runs.items():
            rewrite_until_one_key(run)
            run("keys", "retire", 1, "--to", tmp_path / site)
        writer.wait_for_more()
    assert writer.error_replies == []

    pair.wait_mirrored()
    nodes = pair.names("primary") + pair.names("dr")
    pair.kill(*nodes)
    pair.start(*nodes)
    for site, run in runs.items():
        wait_until(pair.cluster(site).ends, "every log")
        pair.assert_holds(site, values | writer.acknowledged | {erased: None})
    assert "no retired key" in runs["dr"]("keys", "unretire", "--from", tmp_path / "primary",
                                          expect=1).stderr
    runs["dr"]("keys", "unretire", "--from", tmp_path / "dr")
    assert re.search(r"1-\w+ +unused", runs["dr"]("keys", "status").stdout)


def test_a_backup_restores_with_the_archive_key_alone(init_site, tmp_path):
    site = init_site("one", *SMALL_SITE, "--encrypt").start_all()
    values = plant(site.client())
    backup, archive_key = tmp_path / "backup", tmp_path / "kept.key"
    site.run("backup", "run", "--to", backup)
    values |= plant(site.client(), batch="b")
    site.run("backup", "run", "--to", backup, "--new-base-after", 0)
    assert "is encrypted with" in site.run("backup", "run", "--to", backup, "--plain",
                                           expect=1).stderr
    site.run("backup", "run", "--to", tmp_path / "plain", "--plain")
    assert "is not encrypted" in site.run("backup", "run", "--to", tmp_path / "plain",
                                          expect=1).stderr
    assert "--plain" in site.run("export", "--rdb", tmp_path / "dump.rdb", expect=1).stderr
    site.run("export", "--rdb", tmp_path / "dump.rdb", "--plain")
    site.config.write_text(re.sub("archive_file.*", "", site.config.read_text()))
    assert "no archive key" in site.run("backup", "run", "--to", tmp_path / "x", expect=1).stderr
    shutil.copy(tmp_path / "one-keys" / "archive.key", archive_key)
    shutil.rmtree(tmp_path / "one-keys")

    named = ["--archive-key-file", archive_key]
    objects = sorted(backup.rglob("*"))
    for wrong in ([], ["--archive-key-command", f"echo {secrets.token_hex(32)}"]):
        said = harbor("backup", "prune", backup, "--keep", 0, "--yes", *wrong, expect=1).stderr
        assert "is encrypted with the archive key" in said
    assert sorted(backup.rglob("*")) == objects
    assert harbor_json("backup", "prune", backup, "--keep", 0, "--yes", *named)["pruned"]
    shutil.rmtree(backup / "keys")
    harbor("backup", "verify", backup, *named)

    new = init_site("new", "--role", "standby", "--code", "3x", "--nodes", 4, "--domain-per-node",
                    "--logs", 4, "--encrypt").start_all()
    new.run("backup", "restore", "--from", backup, *named)
    assert new.client().pipeline([("GET", key) for key in values]) == list(values.values())


@pytest.mark.parametrize("encrypt", [False, True])
def test_an_imports_notes_name_no_key_if_they_are_encrypted(init_site, start_redis, encrypt):
    target = Target(init_site("target", *SMALL_SITE, *["--encrypt"] * encrypt).start_all())
    source = start_redis()
    call(source, "MSET", CARD + b":kept", 1, CARD + b":deleted", 2)
    target.launch(source, "--follow")
    target.wait_for("Following")
    target.running.kill()
    target.running.wait()
    assert bool(files_with(CARD, target.site.dir / "target-imports")) != encrypt
    call(source, "DEL", CARD + b":deleted")
    if encrypt:
        assert "encrypted with the archive key" in target.run(source, "--plain", expect=1)
    target.run(source)
    target.assert_same_as(source)


def test_a_rewrite_drops_deleted_rows_that_a_verify_has_seen(start_pair):
    pair = start_pair(encrypt=True, logs=1, **SMALL_PAIR)
    client = pair.client("primary")
    keys = [f"card:{i}" for i in range(100)]
    client.pipeline([("SET", key, secrets.token_bytes(10_000)) for key in keys])
    pair.wait_mirrored()
    pair.run("primary", "checkpoint")

    def tables():
        return set(pair.dir.glob("primary-[0-9]*/blocks/**/*.table"))

    earlier = tables()
    pair.run("primary", "verify", "--peer", "dr")
    client.pipeline([("DEL", key) for key in keys])
    pair.run("primary", "keys", "rewrite")
    wait_until(lambda: not tables() & earlier, "the replaced tables to go")
    assert sum(table.stat().st_size for table in tables()) < 500_000


def test_a_rejoin_stores_no_erased_name_under_the_new_key(start_pair):
    pair = start_pair(encrypt=True, logs=1, **SMALL_PAIR)
    client = pair.client("primary")
    keys = [secrets.token_bytes(10_000) for _ in range(100)]
    client.pipeline([("SET", key, 1) for key in keys])
    pair.run("primary", "checkpoint")
    client.pipeline([("DEL", key) for key in keys])
    pair.wait_mirrored()

    def tables():
        return set(pair.dir.glob("primary-[0-9]*/blocks/**/*.table"))

    pair.link("--cut")
    client.call("SET", "late", 1)
    assert "with dr is behind" in pair.run("primary", "keys", "rewrite", expect=1).stderr
    pair.link("--heal")
    pair.wait_mirrored()
    pair.run("primary", "keys", "rewrite")

    pair.link("--cut")
    client.call("SET", "unshipped", 1)
    pair.run("primary", "keys", "rotate")
    pair.run("primary", "keys", "rewrite", expect=1)
    earlier = tables()
    pair.run("dr", "promote", "--yes", "--force")
    pair.link("--heal")
    pair.run("primary", "rejoin", "--from", "dr", "--export", pair.dir / "lost.jsonl")
    pair.wait_mirrored("dr", "primary")
    # Its snapshot keeps compaction from replacing the new table before that is measured.
    pair.run("dr", "verify", "--peer", "primary")
    pair.run("primary", "checkpoint")
    assert sum(table.stat().st_size for table in tables() - earlier) < 500_000


def test_a_standbys_rewrite_fails_while_a_promotion_could_undo_it(start_pair):
    pair = start_pair(encrypt=True, **SMALL_PAIR)
    client = pair.client("primary")
    keys = plant(client, 100)
    pair.wait_mirrored()
    pair.run("dr", "checkpoint")
    client.pipeline([("DEL", key) for key in keys])
    pair.wait_mirrored()
    pair.link("--cut")
    assert "with primary is behind" in pair.run("dr", "keys", "rewrite", expect=1).stderr
    pair.run("dr", "promote", "--yes", "--force")
    pair.run("dr", "peer", "remove", "primary")
    pair.run("dr", "keys", "rewrite")
