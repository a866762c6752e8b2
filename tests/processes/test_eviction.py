"""`nodes evict` gives up no stripe's last blocks unasked."""

from pathlib import Path

from harness import wait_until


def test_evict_refuses_the_last_blocks_without_consent(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 7, "--logs", 1).start_all()
    assert site.client().call("SET", "key", "value") == "OK"
    site.run("checkpoint")
    nodes = {node["name"]: node for node in site.processes("node")}
    tables = {name: {path.name for path in Path(node["data_dir"]).glob("blocks/0/tables/*.table")}
              for name, node in nodes.items()}
    table = max(set.union(*tables.values()))
    holders = [name for name in nodes if table in tables[name]]
    for name in holders:
        site.kill(name)

    def states():
        return {node["state"] for node in site.status().get("nodes", []) if node["name"] in holders}

    wait_until(lambda: states() == {"down"}, "them to be marked down")
    assert "--accept-loss" in site.run("nodes", "evict", *holders, expect=1).stderr
    assert states() == {"down"}
    site.run("nodes", "evict", "--accept-loss", *holders)
    assert states() == {"evicted"}
