"""A primary cannot tell a clone of its standby from one that has moved, so it asks the operator."""

import re

import pytest

from harness import wait_until


def node_id(node):
    """The CRC32C of its name."""
    crc = 0xFFFFFFFF
    for byte in node["name"].encode():
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def addresses_told_last(site):
    """A site tells of its first log's owner, and of the nodes with the next five ids."""
    nodes = sorted(site.processes("node"), key=node_id)
    first = [node["name"] for node in nodes].index(site.status()["logs"][0]["owner"])
    return [f"--address={node['link']}" for node in (nodes[first:] + nodes[:first])[-6:]]


def start_peers(init_site, size):
    east, west = (
        init_site(name, "--role", role, "--code", "3x", "--nodes", nodes, "--logs", 1).start_all()
        for name, role, nodes in (("east", "primary", 3), ("west", "standby", size)))
    west.wait_all_up()
    east.run("certs", "trust", "west", west.dir / "west-tls/ca.crt")
    west.run("certs", "trust", "east", east.dir / "east-tls/ca.crt")
    east.run("peer", "add", "west", *addresses_told_last(west))
    return east, west


def move_nodes(west, ports):
    text = west.config.read_text()
    for number, node in enumerate(west.processes("node")):
        west.kill(node["name"])
        text = re.sub(rf'(name = "{node["name"]}"\n.*?\bport = )\d+',
                      rf"\g<1>{ports.base + number}", text, count=1, flags=re.DOTALL)
    west.config.write_text(text)
    for node in west.processes("node"):
        west.start(node)
    west.wait_serving()


@pytest.mark.parametrize("size", [3, 12])
def test_a_standbys_nodes_at_other_addresses_get_nothing_until_they_are_named(
        init_site, ports, size):
    east, west = start_peers(init_site, size)
    wait_until(lambda: any("recorded the nodes of peer west" in log.read_text()
                           for log in east.dir.glob("east-*.log")))
    move_nodes(west, ports)
    client = east.client()
    client.call("SET", "payment", "made")
    for _ in range(4):
        assert client.call("HARBOR.WAIT", "payment", 2000) == 0
    east.run("peer", "add", "west")
    wait_until(lambda: client.call("HARBOR.WAIT", "payment", 2000) == 1)
