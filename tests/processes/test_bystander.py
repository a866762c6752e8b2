"""etcd and a log's first holders are put back, and only a node with no blocks knows better."""

from pathlib import Path

import pytest

from harness import wait_until
from harness.rollback import answer_to, put_back, take_snapshot


@pytest.mark.parametrize("restarts", [False, True])
def test_a_drained_node_keeps_a_rolled_back_log_closed(init_site, restarts):
    site = init_site("east", "--role", "primary", "--nodes", 6, "--logs", 1)
    (etcd,), (bystander, first, *others) = site.processes("etcd"), site.processes("node")
    old, new = others[:2], others[2:]
    site.found_with(etcd, bystander, first, *old)
    wait_until(lambda: site.run("nodes", "drain", bystander["name"], expect=None).returncode == 0,
               "the drain")
    take_snapshot(site, [etcd, first], killing=old)
    for process in new:
        site.start(process)
    answer_to(site, "SET", "key", "value")
    roster = Path(bystander["data_dir"]) / "roster"
    wait_until(lambda: new[0]["name"].encode() in roster.read_bytes(), "the bystander to hear")

    stopped = [bystander] if restarts else []
    for process in (etcd, first, *new, *stopped):
        site.kill(process["name"])
    for process in (etcd, first):
        put_back(site, process)
    for process in (etcd, *stopped, first, *old):
        site.start(process)

    def problem():
        return site.status().get("logs", [{}])[0].get("problem") or ""

    wait_until(lambda: "a node remembers more" in problem(), "the log to stay closed")
    for node in new:
        site.start(node)
    wait_until(lambda: "another history" in problem(), "the true directory")
    wait_until(lambda: site.run("recover", "--force", expect=None).returncode == 0, "all its nodes")
    assert answer_to(site, "GET", "key") == b"value"
