"""What the operator's verbs say of disks and nodes that do not do their job."""

import json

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
