"""A primary cannot tell a clone of its standby from one that has moved, so it asks the operator."""

import re

import pytest

from harness import wait_until


@pytest.mark.parametrize("size", [3, 20])
def test_a_standbys_nodes_at_other_addresses_get_nothing_until_they_are_named(
        init_site, ports, size):
    east, west = (
        init_site(name, "--role", role, "--code", "3x", "--nodes", nodes, "--logs", 1).start_all()
        for name, role, nodes in (("east", "primary", 3), ("west", "standby", size)))
    east.run("peer", "add", "west")
    wait_until(lambda: any("recorded the nodes of peer west" in log.read_text()
                           for log in east.dir.glob("east-*.log")))

    text = west.config.read_text()
    for number, node in enumerate(west.processes("node")):
        west.kill(node["name"])
        text = re.sub(rf'(name = "{node["name"]}"\n.*?\bport = )\d+',
                      rf"\g<1>{ports.base + number}", text, count=1, flags=re.DOTALL)
    west.config.write_text(text)
    for node in west.processes("node"):
        west.start(node)
    west.wait_serving()

    client = east.client()
    client.call("SET", "payment", "made")
    for _ in range(4):
        assert client.call("HARBOR.WAIT", "payment", 2000) == 0
    east.run("peer", "add", "west")
    wait_until(lambda: client.call("HARBOR.WAIT", "payment", 2000) == 1)
