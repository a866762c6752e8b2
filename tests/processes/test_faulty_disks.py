"""What the operator's verbs say of disks and nodes that do not do their job."""

import json
import resource
from pathlib import Path

from harness import wait_until


def test_scrub_fails_while_it_cannot_check_every_copy(start_pair):
    pair = start_pair(dr=15)
    pair.client("primary").pipeline([("SET", f"key{i}", "value") for i in range(100)])
    pair.wait_mirrored()
    pair.run("dr", "checkpoint")
    pair.kill("dr-0", "dr-1")
    wait_until(lambda: all(log["open"] for log in pair.status("dr")["logs"]), "the logs to open")
    report = json.loads(pair.run("dr", "scrub", "--json", expect=1).stdout)
    assert report["copies_unchecked"] > 0 and not report["errors"] and not report["ok"]


def test_a_drain_ends_though_the_disk_can_delete_nothing(start_pair):
    pair = start_pair(logs=1, dr=15)
    values = {f"key{i}": b"value" for i in range(100)}
    pair.client("primary").pipeline([("SET", key, value) for key, value in values.items()])
    pair.wait_mirrored()
    pair.run("dr", "checkpoint")
    victim, *others = pair.names("dr")
    # A folder with a copy's name cannot be removed, even by root.
    (Path(pair.process(victim)["data_dir"]) / "blocks/0/1-1.log/stuck").mkdir(parents=True)
    resource.prlimit(pair.process(victim)["pid"], resource.RLIMIT_FSIZE, (0, 0))

    assert "needs nothing on it" in pair.run("dr", "nodes", "drain", victim).stdout
    pair.kill(victim, *others[:4])
    wait_until(lambda: pair.status("dr")["logs"][0]["open"], "the log to open")
    pair.assert_holds("dr", values)
