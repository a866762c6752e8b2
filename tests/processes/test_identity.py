"""Something else in a node's place: at its address, on another disk, or under its name."""

import json
import shutil
import subprocess

from harness import HARBOR, harbor, wait_until


def test_a_twin_stops_its_original_which_says_why_and_does_not_fight(init_site):
    site = init_site("p", "--role", "primary", "--nodes", 4, "--logs", 4, "--domain-per-node")
    site.start_all()
    client = site.client()
    keys = [f"key{i}" for i in range(40)]
    for key in keys:
        client.call("SET", key, key)
    node = site.processes("node")[0]
    site.kill(node["name"])
    shutil.copytree(node["data_dir"], site.dir / "copy")
    site.start(node)
    site.wait_serving()
    entry = f'name = "{node["name"]}"\nhost = "127.0.0.'
    config = site.dir / "twin.toml"
    config.write_text(site.config.read_text().replace(
        entry + '1"', entry + '2"\ndata_dir = "copy"'))
    log = site.dir / f"{node['name']}.log"
    wait_until(lambda: log.read_text().count("serves clients") == 2)

    original = site.running.pop(node["name"])
    try:
        site.start(node, config)
        assert original.wait(timeout=60) == 1
    finally:
        original.kill()
    assert f"another process has joined as {node['name']}, at 127.0.0.2" in log.read_text()
    again = subprocess.run([HARBOR, "node", "-c", site.config, node["name"]], text=True,
                           capture_output=True, timeout=60)
    assert again.returncode == 1 and "stop that one first" in again.stderr
    site.wait_serving()
    client = site.client()
    assert [client.call("GET", key) for key in keys] == [key.encode() for key in keys]


def test_promises_hold_through_swapped_addresses_foreign_disks_and_twins(tmp_path, ports):
    for fault in ("swap", "foreign", "twin"):
        done = harbor("chaos", "--dir", tmp_path / "pair", "--base-port", ports.base, "--seed", 1,
                      "--logs", 4, "--seconds", 2, "--round-seconds", 2, "--users", 4,
                      "--rate", 200, "--faults", fault, "--json", timeout=600)
        report = json.loads(done.stdout)
        assert report["ok"] and report[f"fault_{fault}"] > 0
