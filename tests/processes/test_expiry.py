"""Expiry follows the log's time on both sites, and costs what it frees."""

import random
from contextlib import suppress
from pathlib import Path

import pytest

from harness import wait_until


def test_a_key_outlives_its_deadline_on_a_standby_only_while_the_link_is_cut(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    primary, dr = pair.client("primary"), pair.client("dr")
    primary.call("SET", "lease", "held", "PX", 5000)
    assert primary.call("HARBOR.WAIT", "lease", "dr", 0) == 1
    pair.link("--cut")
    wait_until(lambda: primary.call("GET", "lease") is None, "expiry on the primary")
    assert dr.call("GET", "lease") == b"held"

    # No client writes, so heartbeats alone must move the standby's time on.
    pair.link("--heal")
    wait_until(lambda: dr.call("GET", "lease") is None, "expiry on the standby")


def effects_in_log(client, first=1):
    effects = []
    while entries := client.call("HARBOR.LOG", 0, first, 1000, "AFTER", 0, key="")[1]:
        effects += [effect for entry in entries for effect in entry[2]]
        first = entries[-1][0] + 1
    return effects


def restart(pair, cluster):
    nodes = pair.names(cluster)
    pair.kill(*nodes)
    pair.start(*nodes)
    pair.wait_mirrored()


def test_changes_to_a_long_string_are_shipped_alone_and_stay_exact(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    primary = pair.client("primary")
    value = bytearray(random.Random(1).randbytes(1 << 20))
    primary.call("SET", "journal", bytes(value), "EX", 500)
    pair.wait_mirrored()
    for cluster in ("primary", "dr"):
        pair.run(cluster, "checkpoint")
    first = pair.status("primary")["logs"][0]["last"] + 1

    for turn in range(50):
        part = b"%100d" % turn
        value += part
        assert primary.call("APPEND", "journal", part) == len(value)
        value[turn * 50:turn * 50 + 100] = part
        primary.call("SETRANGE", "journal", turn * 50, part)
    assert primary.call("PERSIST", "journal") == 1
    assert primary.call("GETEX", "journal", "EX", 600) == value
    assert primary.call("EXPIRE", "journal", 100_000) == 1
    effects = effects_in_log(primary, first)
    assert [effect[0] for effect in effects] == [b"setrange"] * 100 + [b"expire"] * 3
    assert effects[0][:4] == [b"setrange", b"journal", b"%100d" % 0, 1 << 20]

    def assert_exact():
        for cluster in ("primary", "dr"):
            pair.assert_holds(cluster, {"journal": bytes(value)})
            assert pair.client(cluster).call("TTL", "journal") > 90_000
        pair.run("primary", "verify", "--peer", "dr")

    restart(pair, "primary")
    assert_exact()
    for cluster in ("primary", "dr"):
        pair.run(cluster, "checkpoint")
    assert_exact()


def test_a_new_owner_frees_untouched_hashes_on_both_sites(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    primary = pair.client("primary")
    doomed = {b"z:%d" % i for i in range(500)}
    primary.pipeline([("HSET", f"a:{i}", "field", i) for i in range(30_000)])
    primary.pipeline([("HSET", key, "field", 1) for key in doomed])
    primary.pipeline([("PEXPIRE", key, 1500) for key in doomed])
    restart(pair, "primary")
    dr = pair.client("dr")
    wait_until(lambda: {effect[1] for effect in effects_in_log(dr, 30_000)
                        if effect[0] == b"delhash"} == doomed, "the hashes to be deleted")
    pair.run("primary", "verify", "--peer", "dr")


def test_a_page_of_a_scan_counts_expired_and_deleted_keys(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    primary = pair.client("primary")
    primary.pipeline([("SET", f"deleted:{i}", 1) for i in range(25_000)])
    primary.pipeline([("DEL", f"deleted:{i}") for i in range(25_000)])
    primary.pipeline([("SET", f"expired:{i}", 1, "PX", 1) for i in range(25_000)])
    primary.call("SET", "live", 1)
    wait_until(lambda: primary.call("GET", "expired:24999") is None, "expiry")
    cursor, pages = primary.call("HARBOR.SCAN", 0)[0], []
    while cursor != b"0":
        cursor, keys = primary.call("HARBOR.SCAN", cursor)
        pages.append(keys)
    assert len(pages) >= 5 and sum(pages, []) == [b"live"]


def table_bytes(pair, cluster):
    total = 0
    for node in pair.processes(cluster, "node"):
        for file in Path(node["data_dir"]).glob("blocks/*/tables/*.table"):
            with suppress(FileNotFoundError):
                total += file.stat().st_size
    return total


@pytest.mark.parametrize("fields", [0, 2, 1000], ids=["strings", "small hashes", "large hashes"])
def test_an_idle_log_gives_back_the_space_of_expired_keys_on_both_sites(start_pair, fields):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2,
                      settings={"log.flush_interval": "1s", "log.retention": "1s"})
    primary, noise = pair.client("primary"), random.Random(1)
    values, value_bytes = 20_000, 2000
    keys = [f"key:{i}" for i in range(values // max(fields, 1))]
    primary.pipeline([("HSET", key, field, noise.randbytes(value_bytes))
                      for key in keys for field in range(fields)]
                     or [("SET", key, noise.randbytes(value_bytes)) for key in keys])
    pair.wait_mirrored()
    full = {}
    for cluster in ("primary", "dr"):
        pair.run(cluster, "checkpoint")
        full[cluster] = table_bytes(pair, cluster)
        assert full[cluster] > values * value_bytes
    primary.pipeline([("PEXPIRE", key, 3000) for key in keys])
    for cluster, size in full.items():
        wait_until(lambda: table_bytes(pair, cluster) < size / 10, f"space on {cluster}")
