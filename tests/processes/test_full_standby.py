"""A standby whose disks are full gets room back from deletes on the primary."""

import os
import random
import re

from harness import wait_until
from test_monitoring import fetch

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
    wait_until(lambda: re.search(r"^harbor_cluster_short_of_room{.*} 1$",
                                 fetch(pair, nodes[0], "/metrics"), re.M), "the alert's metric")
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


def test_a_standby_with_room_for_the_live_data_catches_up_on_overwrites(start_pair):
    settings = {"primary:storage.disk_limit": "75MiB", "primary:storage.disk_reserve": "8MiB",
                "storage.flush_size": "1MiB", "log.retention": "1s"}
    pair = start_pair(primary=3, dr=14, logs=1, link_rtt_ms=2, settings=settings)
    pair.wait_mirrored()
    pair.run("primary", "switchover", "--to", "dr")  # So that the standby is the small site.
    client = pair.client("dr")
    nodes = pair.names("primary")
    pair.stop(*nodes)
    choose = random.Random(1)
    for _ in range(60):
        client.pipeline([("SET", f"{{last}}{choose.randrange(300)}", os.urandom(50_000))
                         for _ in range(50)])
    client.call("SET", "last", "value")
    pair.start(*nodes)
    wait_until(lambda: client.call("HARBOR.WAIT", "last", "primary", 1000), "it catches up",
               timeout=240)
    pair.assert_holds("primary", {"last": b"value"})
