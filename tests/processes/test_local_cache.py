"""Filters and indexes on the owner's own disk, on real processes."""

import os
import shutil
from pathlib import Path

from harness import wait_until


def owner_of(pair, cluster):
    def owner():
        log = pair.status(cluster)["logs"][0]
        return log["open"] and log["owner"]

    wait_until(owner, "an open log")
    return owner()


def cached(pair, name):
    return {file.name for file in Path(pair.process(name)["data_dir"]).glob("cache/*")}


def test_owners_standbys_and_heirs_have_the_cache_and_can_lose_it(start_pair):
    pair = start_pair(logs=1, dr=14)
    values = {f"key:{i}": os.urandom(1000) for i in range(12_000)}
    pair.client("primary").pipeline([("SET", *item) for item in values.items()])
    pair.wait_mirrored()
    for cluster in ("primary", "dr"):
        pair.run(cluster, "checkpoint")
        assert cached(pair, owner_of(pair, cluster))

    # Its heir has every file by the time that it takes the log.
    first = owner_of(pair, "primary")
    files = cached(pair, first)
    pair.stop(first)
    heir = owner_of(pair, "primary")
    assert cached(pair, heir) >= files
    log = pair.log_of(heir)
    assert "log 0 is warmed" in log[:log.rindex("log 0 open")]

    folder = Path(pair.process(heir)["data_dir"], "cache")
    for file in folder.iterdir():
        with file.open("r+b") as damaged:
            damaged.write(os.urandom(file.stat().st_size))
    pair.assert_holds("primary", values)

    # A takeover that nobody planned starts with nothing.
    lost = owner_of(pair, "dr")
    files = cached(pair, lost)
    pair.kill(lost, *[name for name in pair.names("dr") if name != lost][:3])
    shutil.rmtree(Path(pair.process(lost)["data_dir"], "cache"))
    wait_until(lambda: owner_of(pair, "dr") != lost, "a takeover")
    wait_until(lambda: cached(pair, owner_of(pair, "dr")) >= files, "a warm cache")
    pair.assert_holds("dr", values)
