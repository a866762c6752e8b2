"""A standby whose disks are full gets room back from deletes on the primary."""

import os

from harness import wait_until

MIB = 2**20


def fill(start_pair, more_settings):
    settings = {"dr:storage.disk_limit": "96MiB", "dr:storage.disk_reserve": "13MiB"}
    settings.update(more_settings)
    pair = start_pair(primary=3, dr=14, logs=1, link_rtt_ms=2, settings=settings)
    client = pair.client("primary")
    keys = [f"key:{i}" for i in range(100)]
    for key in keys:
        client.call("SET", key, os.urandom(MIB))
    pair.wait_mirrored()
    pair.run("dr", "checkpoint")

    # Each node has 4 MiB of journal and 10 MiB of values, so this leaves less than the reserve.
    nodes = pair.names("dr")
    pair.stop(*nodes)
    config = pair.dir / "dr.toml"
    config.write_text(config.read_text().replace('disk_limit = "96MiB"', 'disk_limit = "26MiB"'))
    pair.start(*nodes)
    wait_until(lambda: all(node["full"] for node in pair.status("dr")["nodes"]), "full disks")
    return pair, client, keys


def test_deletes_free_a_standby_that_is_full_of_live_data(start_pair):
    pair, client, keys = fill(start_pair, {})
    client.pipeline([("DEL", key) for key in keys])
    client.call("SET", "new", "value")
    wait_until(lambda: client.call("HARBOR.WAIT", "new", "dr", 1000), "room", timeout=120)
    pair.assert_holds("dr", {"new": b"value", keys[0]: None, keys[-1]: None})


def test_a_reseed_frees_a_standby_whose_deletes_are_behind_a_value(start_pair):
    pair, client, keys = fill(start_pair, {"primary:log.retention": "1h"})
    client.call("SET", "new", "value")
    client.pipeline([("DEL", key) for key in keys])
    pair.run("dr", "rejoin", "--from", "primary", "--export", pair.dir / "none.jsonl", "--reseed")
    wait_until(lambda: client.call("HARBOR.WAIT", "new", "dr", 1000), "room", timeout=120)
    pair.assert_holds("dr", {"new": b"value", keys[0]: None, keys[-1]: None})
