"""A seed whose source is lost, and whose rows are newer than the new primary's log."""

import os
import re

from harness import wait_until
from testkit.launcher.stages import scrape


def test_peer_add_says_that_it_cannot_finish_such_a_seed(start_pair, init_site):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2, settings={"log.retention": "0"})
    third = init_site("third", "--role", "standby", "--code", "3x", "--nodes", 3, "--logs", 1)
    third.start_all()
    old = pair.client("primary")
    old.pipeline([("SET", f"pay:{i}", os.urandom(10_000)) for i in range(2000)])
    pair.wait_mirrored()
    pair.run("primary", "checkpoint")
    add = ("peer", "add", "third", "--peer-config", third.config)
    pair.run("primary", *add, "--rate", "100KiB/s", "--no-wait")

    def start_of_seed():
        log = third.status()["logs"][0]
        return log["seeding"] and log["last"]

    start = wait_until(start_of_seed)
    wait_until(lambda: (pair.status("dr")["logs"][0]["last"] or 0) >= start)
    pair.link("--cut")
    old.call("SET", "late", 1)

    def sent():
        nodes = pair.processes("primary", "node")
        text = "".join(scrape(f"http://{node['http']}") for node in nodes)
        counts = re.findall(r'^harbor_link_sent_bytes_total{.*"third".*} (\S+)', text, re.MULTILINE)
        return sum(map(float, counts))

    # More than was on its way, or read, before that write.
    enough = sent() + 2_000_000
    pair.run("primary", "peer", "set", "third", "--rate", "400KiB/s")
    wait_until(lambda: sent() > enough)
    pair.kill(*pair.names("primary"))
    pair.run("dr", "promote", "--yes")
    assert "--reseed" in pair.run("dr", *add, expect=1, timeout=90).stderr
