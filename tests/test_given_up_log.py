"""A log that the operator has given up does not keep the others from being promoted."""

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
