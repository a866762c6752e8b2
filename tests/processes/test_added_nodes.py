"""A node that is added takes nothing that belongs to another."""

from harness import wait_until


def test_it_takes_no_name_that_was_removed(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    assert "east-3" in site.run("nodes", "add").stdout
    site.run("nodes", "remove", "east-3")
    assert "east-4" in site.run("nodes", "add").stdout


def test_it_does_not_join_on_the_port_of_a_branch(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    # Each node has three ports, so the next node's begin there.
    site.run("branch", "create", "drill", "--port-offset", 9)
    site.run("nodes", "add")
    first, *_, added = site.processes("node")
    site.kill(first["name"])
    refused = site.run("node", added["name"], expect=1, timeout=60)
    assert f"the branch drill needs {added['client']}" in refused.stderr

    site.start(first)
    site.wait_serving()
    site.run("branch", "drop", "drill")
    site.start(added)
    wait_until(lambda: [node["state"] for node in site.status()["nodes"]] == ["up"] * 4)
