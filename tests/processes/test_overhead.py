import collections
import os
import re
from pathlib import Path

from harness import wait_until

DATA_BYTES = int(float(os.environ.get("HARBOR_OVERHEAD_BYTES", "2e9")))
VALUE_BYTES = 50_000
BATCH = 200
RESERVE_FILE_BYTES = 384 * 2**20


def checkpoint_and_trim(pair):
    """A standby trims only once its source's next heartbeat has come, which a busy disk delays."""
    ends = [log["last"] for log in pair.status("dr")["logs"]]
    pair.run("dr", "checkpoint")
    wait_until(lambda: all(log["first"] is not None and log["first"] > end
                           for log, end in zip(pair.status("dr")["logs"], ends)), "the trim")
    # This waits for the deletions, which follow a trim in the background.
    pair.run("dr", "checkpoint")


def reserve_bytes(pair):
    """A node that stores over 512 MiB, as history may make it, holds free space in a file."""
    files = [Path(node["data_dir"], "reserve") for node in pair.processes("dr", "node")]
    sizes = [file.stat().st_size for file in files if file.exists()]
    assert max(sizes, default=0) <= RESERVE_FILE_BYTES
    return sum(sizes)


def test_dr_holds_incompressible_data_once_at_no_more_than_one_and_a_half_times(start_pair):
    pair = start_pair(link_mbit=0, settings={"log.retention": "0"})
    client = pair.client("primary")
    # On both sides of a number, or one cut short by a cell's checksum could read as another.
    mark = os.urandom(4).hex().encode()
    count = DATA_BYTES // VALUE_BYTES
    samples = {}
    for first in range(0, count, BATCH):
        values = {f"key:{i}": mark + b"%08d" % i + mark + os.urandom(VALUE_BYTES - 24)
                  for i in range(first, min(first + BATCH, count))}
        client.pipeline([("SET", *item) for item in values.items()])
        samples.update([values.popitem()])
    pair.wait_mirrored()
    checkpoint_and_trim(pair)
    for_history = pair.status("dr")["history"]["disk_bytes"] + reserve_bytes(pair)
    assert 1.4 <= (pair.disk_bytes("dr") - for_history) / DATA_BYTES <= 1.5
    pair.run("dr", "history", "set", "--keep", "0")
    wait_until(lambda: pair.status("dr")["history"]["disk_bytes"] == 0, "the history to go")
    wait_until(lambda: reserve_bytes(pair) == 0, "the reserve's files to go with it")
    pair.run("dr", "checkpoint")

    ratio = pair.disk_bytes("dr") / DATA_BYTES
    print(f"DR holds {ratio:.3f} times the data")
    assert 1.4 <= ratio <= 1.5
    pair.assert_holds("dr", samples)

    # Data blocks hold plain bytes, so a second copy of a value would show its mark again. The two
    # small journals are left out, since they keep stale bytes until they are overwritten.
    copies = collections.Counter()
    for node in pair.processes("dr", "node"):
        pair.pause(node["name"])
        files = [file for file in Path(node["data_dir"], "blocks").rglob("*") if file.is_file()]
        assert sum(file.stat().st_size for file in files) < 0.2 * DATA_BYTES
        for file in files:
            if "journal" not in file.name:
                copies.update(re.findall(mark + rb"(\d{8})" + mark, file.read_bytes()))
    assert len(copies) > 0.99 * count
    assert max(copies.values()) == 1
