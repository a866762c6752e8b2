"""`harbor recover` while the nodes with a log's newest directory are off."""

from harness import wait_until
from harness.rollback import write_and_roll_back


def test_a_rolled_back_disk_gives_no_nil_while_the_other_holders_are_off(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 5, "--logs", 1)
    off = write_and_roll_back(site, keep_etcd=False)

    def recover(*options):
        done = site.run("recover", *options, expect=None)
        return done if "Rebuilt" in done.stdout else None

    stalled = wait_until(recover, "a recovery")
    assert stalled.returncode == 1
    assert all(node["name"] in stalled.stderr for node in off)
    assert not site.status()["logs"][0]["open"]

    for node in off:
        site.start(node)
    wait_until(lambda: "missed some writes" in (site.status()["logs"][0]["problem"] or ""),
               "the log to hear of its later directory")
    assert wait_until(lambda: recover("--force"), "another recovery").returncode == 0
    assert site.client().call("GET", "key") == b"value"
