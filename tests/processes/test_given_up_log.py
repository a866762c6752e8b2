"""A log that the operator has given up does not keep the others from being promoted."""

import os
import shutil
from pathlib import Path

import pytest

from harness import wait_until


@pytest.mark.parametrize("more", [[], ["--consistent"]])
def test_a_standby_is_promoted_after_one_of_its_logs_was_given_up(start_pair, more):
    pair = start_pair(dr=14, logs=2, link_rtt_ms=2)
    old = pair.client("primary")
    keys = {old.call("HARBOR.POSITION", key)[0]: key for key in map(str, range(20))}
    old.pipeline([("SET", key, "paid") for key in keys.values()])
    pair.wait_mirrored()
    # So that no other log needs what the nodes' journals hold.
    pair.run("dr", "checkpoint")
    names = pair.names("dr")
    pair.kill(*pair.names("primary"))
    pair.stop(*names)
    for name in names:
        blocks = Path(pair.process(name)["data_dir"], "blocks")
        shutil.rmtree(blocks / "0")
        for journal in blocks.glob("journal*"):
            journal.unlink()
    pair.start(*names)

    def emptied():
        pair.run("dr", "accept-loss", "--empty", "--yes", "--log", "0", expect=None)
        return pair.status("dr")["logs"][0]["last"] == 0

    wait_until(emptied)
    done = pair.run("dr", "promote", "--yes", *more)
    assert "holds nothing" in done.stdout and "kept for primary" in done.stdout
    new = pair.client("dr")
    assert new.call("GET", keys[1]) == b"paid"
    assert [new.call("SET", key, "again") for key in keys.values()] == ["OK", "OK"]


def test_a_log_that_is_half_seeded_can_be_given_up_and_blocks_no_promotion(start_pair, init_site):
    pair = start_pair(primary=3, dr=14, logs=2, link_rtt_ms=2, settings={"log.retention": "0"})
    third = init_site("third", "--role", "standby", "--code", "3x", "--nodes", 3, "--logs", 2)
    third.start_all()
    old = pair.client("primary")
    keys = {old.call("HARBOR.POSITION", key)[0]: key for key in map(str, range(20))}
    old.call("SET", keys[1], "paid")
    old.pipeline([("SET", f"{{{keys[0]}}}{i}", os.urandom(10_000)) for i in range(2000)])
    pair.wait_mirrored()
    pair.run("primary", "checkpoint")
    pair.run("primary", "peer", "add", "third", "--peer-config", third.config,
             "--rate", "50KiB/s", "--no-wait")

    def only_log_0_is_seeding():
        logs = third.status()["logs"]
        return [log["seeding"] for log in logs] == [True, False] and logs[1]["last"]

    wait_until(only_log_0_is_seeding)
    pair.kill(*pair.names("primary"))
    give_up = ("accept-loss", "--empty", "--log", 0, "--yes")
    assert "accept-loss --empty --log 0" in third.run("promote", "--yes", expect=1).stderr
    third.run(*give_up)
    assert "log 0: " in third.run("promote", "--yes", expect=1).stderr
    new = third.client()
    assert new.call("GET", keys[1]) == b"paid" and new.call("SET", keys[1], "again") == "OK"

    wait_until(lambda: third.status()["logs"][0]["has_lost"])
    third.run(*give_up, "--force")
    assert new.call("SET", keys[0], "again") == "OK"
    assert new.call("GET", f"{{{keys[0]}}}0") is None


@pytest.mark.parametrize("logs", [1, 2])
def test_a_standby_is_promoted_though_every_log_is_half_seeded(start_pair, init_site, logs):
    pair = start_pair(primary=3, dr=14, logs=logs, link_rtt_ms=2, settings={"log.retention": "0"})
    third = init_site("third", "--role", "standby", "--code", "3x", "--nodes", 3, "--logs", logs)
    third.start_all()
    keys = [f"pay:{i}" for i in range(2000 * logs)]
    pair.client("primary").pipeline([("SET", key, os.urandom(10_000)) for key in keys])
    pair.wait_mirrored()
    pair.run("primary", "checkpoint")
    pair.run("primary", "peer", "add", "third", "--peer-config", third.config,
             "--rate", "50KiB/s", "--no-wait")
    wait_until(lambda: all(log["seeding"] for log in third.status()["logs"]))
    for log in range(logs):
        third.run("accept-loss", "--empty", "--log", log, "--yes")
    wait_until(lambda: "healthy primary" in third.run("promote", "--dry-run", expect=1).stdout)
    pair.kill(*pair.names("primary"))
    assert "without --consistent" in third.run("promote", "--yes", "--consistent", expect=1).stderr
    done = third.run("promote", "--yes", expect=1)
    assert "third is now the primary" in done.stdout and "complete through" not in done.stdout

    wait_until(lambda: all(log["has_lost"] for log in third.status()["logs"]))
    third.run("accept-loss", "--empty", "--yes", "--force")
    new = third.client()
    assert new.call("SET", "again", "paid") == "OK"
    assert new.call("GET", keys[0]) is None
