"""Shipping over real TCP, on a link that is faulty or long."""

import json
import os
import subprocess
import urllib.request
from contextlib import contextmanager

from harness import wait_until
from harness.client import ClusterClient
from harness.command import HARBOR
from harness.namespaces import in_namespaces
from testkit.testbed.wan import Wan


@contextmanager
def running_pair(folder, **conditions):
    wan = Wan(HARBOR, folder)
    vars(wan.link).update(conditions)
    try:
        wan.start()
        wan.primary.await_mirrored("dr")
        yield wan
    finally:
        wan.stop()


def nodes_of(cluster):
    listed = json.loads(cluster.run("config", "list", "--json"))
    return [process for process in listed if process["kind"] == "node"]


def write_and_await_dr(wan):
    client = ClusterClient([node["client"] for node in nodes_of(wan.primary)])
    for key in range(40):
        assert client.call("SET", f"key:{key}", os.urandom(20_000)) == "OK"
    wan.primary.await_mirrored("dr")


def advice_on(wan, topic):
    return [one["problem"] for one in wan.primary.status()["advice"] if one["topic"] == topic]


def total_of(wan, metric):
    pages = [urllib.request.urlopen(f"http://{node['http']}/metrics").read().decode()
             for node in nodes_of(wan.primary)]
    return sum(float(line.split()[-1]) for page in pages for line in page.splitlines()
               if line.startswith(metric))


@in_namespaces
def test_shipping_gets_through_a_path_that_drops_large_packets(tmp_path):
    with running_pair(tmp_path) as wan:
        assert advice_on(wan, "small-packets") == []
        wan.link.largest_packet = 1400
        write_and_await_dr(wan)
        assert advice_on(wan, "small-packets")


@in_namespaces
def test_a_lossy_link_gets_bbr_or_a_warning_and_its_losses_are_counted(tmp_path):
    with running_pair(tmp_path) as wan:
        wan.link.loss = 0.03
        write_and_await_dr(wan)
        wait_until(lambda: total_of(wan, "harbor_link_retransmitted_packets_total") > 0, "a count")
        sockets = subprocess.check_output(["ss", "-tin", "dst", "127.0.2.0/24"])
        assert (b" bbr " in sockets) != bool(advice_on(wan, "bbr"))


@in_namespaces
def test_a_pair_is_founded_and_ships_at_700_ms_each_way(tmp_path):
    with running_pair(tmp_path, round_trip_ms=1400) as wan:
        write_and_await_dr(wan)
        assert advice_on(wan, "detour") == []


@in_namespaces
def test_a_pair_is_founded_and_ships_at_a_round_trip_of_over_two_seconds(tmp_path):
    with running_pair(tmp_path, round_trip_ms=2200) as wan:
        write_and_await_dr(wan)


@in_namespaces
def test_a_node_that_the_primary_cannot_reach_is_gone_around_and_named(tmp_path):
    with running_pair(tmp_path) as wan:
        node = wan.dr.status()["logs"][0]["owner"]
        wan.link.unreachable.add(wan.host_of(node))
        named = f"{node} of dr cannot be reached"
        wait_until(lambda: any(named in one for one in advice_on(wan, "detour")), "a warning")
        write_and_await_dr(wan)
        wan.link.unreachable.clear()
        wait_until(lambda: advice_on(wan, "detour") == [], "the detour to end")
