"""A node for each disk of a machine."""

import collections
import shutil
import subprocess

import pytest

from harness import HARBOR, harbor, harbor_json, wait_until


def nodes_of(config):
    listed = harbor_json("config", "list", "-c", config)
    return [process for process in listed if process["kind"] == "node"]


def init(config, hosts, *more, **options):
    return harbor("init", "-c", config, "--role", "primary", "--hosts", *hosts, *more, **options)


def test_init_and_nodes_add_make_a_node_for_each_disk(tmp_path):
    config = tmp_path / "p.toml"
    disks = [f"/mnt/d{i}" for i in range(12)]
    done = init(config, [f"m{i}.invalid/rack{i % 2}" for i in range(4)], "--disks", *disks)
    assert "48 nodes" in done.stdout and "warning" not in done.stderr
    # Or `nodes add` would look for these hosts, to record itself.
    (tmp_path / "p-tls/admin.crt").unlink()
    harbor("nodes", "add", "-c", config, "--hosts", "m4.invalid", "--disks", *disks)
    harbor("nodes", "add", "-c", config, "--hosts", "m1.invalid", "--disks", "/mnt/d12")
    harbor("nodes", "add", "-c", config, "--hosts", "m1.invalid")

    nodes = nodes_of(config)
    assert collections.Counter((node["machine"], node["domain"]) for node in nodes) == {
        ("m0.invalid", "rack0"): 12, ("m1.invalid", "rack1"): 14, ("m2.invalid", "rack0"): 12,
        ("m3.invalid", "rack1"): 12, ("m4.invalid", "m4.invalid"): 12}
    mine = [node for node in nodes if node["host"] == "m4.invalid"]
    assert [node["data_dir"] for node in mine] == [
        f"{disk}/{node['name']}" for disk, node in zip(disks, mine)]

    before = config.read_text()
    again = harbor("nodes", "add", "-c", config, "--hosts", "m1.invalid", "--disks", "/mnt/d3/",
                   expect=2)
    assert "would have two nodes" in again.stderr and config.read_text() == before
    moved = harbor("nodes", "add", "-c", config, "--hosts", "m1.invalid/rack0", expect=2)
    assert "two failure domains" in moved.stderr and config.read_text() == before


def test_too_few_machines_are_failure_domains_and_no_more(tmp_path):
    config = tmp_path / "p.toml"
    done = init(config, [f"m{i}.invalid" for i in range(3)], "--disks", "/a", "/b")
    assert "too few machines" in done.stderr
    assert all("machine" not in node and node["domain"] == node["host"]
               for node in nodes_of(config))


@pytest.mark.parametrize("arguments, error", [
    (["--disks", "d1", "d2"], "not an absolute path"),
    (["--disks", "/d1", "/d1/"], "would have two nodes"),
    (["--disks", "/d1", "--nodes", 8], "excludes"),
])
def test_bad_disks_are_refused(tmp_path, arguments, error):
    done = init(tmp_path / "p.toml", [f"m{i}.invalid" for i in range(4)], *arguments, expect=2)
    assert error in done.stderr and not list(tmp_path.iterdir())


def test_two_machines_of_five_are_lost_and_no_write(init_site, tmp_path):
    site = init_site("p", "--role", "primary", "--hosts", *(f"127.0.0.{i}" for i in range(1, 6)),
                     "--disks", tmp_path / "d1", tmp_path / "d2", tmp_path / "d3", "--logs", 8)
    site.start_all().wait_all_up()
    client = site.client()
    keys = [f"key{i}" for i in range(100)]
    for key in keys:
        client.call("SET", key, key)
    lost = [node for node in site.processes("node") if node["machine"] >= "127.0.0.4"]
    for node in lost:
        site.kill(node["name"])
    for node in lost:
        shutil.rmtree(node["data_dir"])
    wait_until(lambda: {"127.0.0.4", "127.0.0.5"} == {
        node["machine"] for node in site.status().get("nodes", []) if node["state"] == "down"})
    site.wait_serving()
    client = site.client()
    assert [client.call("GET", key) for key in keys] == [key.encode() for key in keys]
    client.call("SET", "after", "1")

    edited = site.dir / "edited.toml"
    edited.write_text(site.config.read_text().replace('machine = "127.0.0.5"', ""))
    refused = subprocess.run([HARBOR, "node", "-c", edited, lost[-1]["name"]], text=True,
                             capture_output=True, timeout=60)
    assert refused.returncode == 1 and "That cannot change" in refused.stderr
