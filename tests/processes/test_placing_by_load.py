"""A standby places its logs for its machines, and for the load that its primary has."""

import json
import os
from collections import Counter
from contextlib import suppress

import pytest

from harness import wait_until

CORES = sorted(os.sched_getaffinity(0))


def pin(pair, names, cores):
    for name in names:
        for thread in os.listdir(f"/proc/{pair.process(name)['pid']}/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores)


@pytest.mark.skipif(len(CORES) < 4, reason="it needs two machines of two cores")
def test_a_machine_with_few_nodes_gets_logs_for_its_cores(start_pair):
    pair = start_pair(logs=14, dr=14)
    values = {f"key:{i}": b"%d" % i for i in range(200)}
    pair.client("primary").pipeline([("SET", key, value) for key, value in values.items()])
    few, many = pair.names("dr")[:3], pair.names("dr")[3:]
    pin(pair, few, CORES[:2])
    pin(pair, many, CORES[2:4])

    def logs_of_the_few():
        owners = Counter(log["owner"] for log in pair.status("dr")["logs"] if log["open"])
        return sum(owners[name] for name in few)

    wait_until(lambda: logs_of_the_few() >= 6, "half of the logs on the three nodes")
    pair.wait_mirrored()
    pair.assert_holds("dr", values)


def test_a_standby_says_whether_it_has_the_cores_even_once_the_primary_is_gone(start_pair):
    pair = start_pair(dr=14)
    cores = wait_until(lambda: pair.status("dr")["cores"], "news of the primary's load")
    assert 0 < cores["needed"] and 0 < cores["usable"] <= len(CORES)
    assert pair.status("primary")["cores"] is None

    pair.kill(*pair.names("primary"))
    assert "This cluster's cores are " in pair.run("dr", "promote", "--dry-run").stdout
    assert "has_cores" in json.loads(pair.run("dr", "promote", "--dry-run", "--json").stdout)
