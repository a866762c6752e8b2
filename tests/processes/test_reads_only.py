"""What a log shows when it is taken over below full width."""

import time
from pathlib import Path

from harness import wait_until
from harness.client import Connection


def is_paused(pid):
    try:
        threads = Path(f"/proc/{pid}/task").iterdir()
        return all("(stopped)" in (thread / "status").read_text() for thread in threads)
    except (FileNotFoundError, ProcessLookupError):  # A thread has just ended.
        return False


def test_a_primary_shows_no_write_that_two_disks_and_etcd_could_take_along(start_pair):
    pair = start_pair(primary=3, logs=1, settings={"log.heartbeat_interval": "1h"})
    pair.kill(*pair.names("dr"))
    client = pair.client("primary")
    client.call("SET", "first", "1")
    owner = pair.status("primary")["logs"][0]["owner"]
    stalled, last = [name for name in pair.names("primary") if name != owner]
    pair.pause(stalled)
    # A thread that ran on could still store the write, which would then rightly be shown.
    wait_until(lambda: is_paused(pair.process(stalled)["pid"]), "the pause")
    with Connection(pair.process(owner)["client"]) as connection:
        connection.send(("SET", "second", "1"))
        time.sleep(0.5)  # If it reaches no disk, nothing is shown and the test passes.
        pair.kill(owner, stalled)
    wait_until(lambda: pair.status("primary")["logs"][0]["open"], "a takeover for reads")
    with Connection(pair.process(last)["client"]) as connection:
        connection.send(("GET", "second"))
        shown = connection.read()
    assert shown != b"1"

    etcd = pair.names("primary", "etcd")
    pair.kill(last, *etcd)
    pair.wipe(owner, last, *etcd)
    pair.start(owner, stalled, last, *etcd)
    wait_until(lambda: pair.run("primary", "recover", expect=None).returncode == 0, "a recovery")
    assert pair.client("primary").call("GET", "first") == b"1"
