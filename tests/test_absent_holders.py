"""`harbor recover` while the nodes with a log's newest directory are off."""

from harness import wait_until
from harness.rollback import answer_to, write_and_roll_back


def test_a_rolled_back_disk_gives_no_nil_while_the_other_holders_are_off(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 5, "--logs", 1)
    off = write_and_roll_back(site, keep_etcd=False)

    def log():
        return wait_until(lambda: site.status().get("logs"), "a status")[0]

    def recover():
        done = site.run("recover", expect=None)
        return done if "Rebuilt" in done.stdout else None

    stalled = wait_until(recover, "a recovery")
    assert stalled.returncode == 1
    assert all(node["name"] in stalled.stderr for node in off)
    assert not log()["open"]

    for node in off:
        site.start(node)
    wait_until(lambda: "missed some writes" in (log()["problem"] or ""), "a later directory")
    wait_until(lambda: site.run("recover", "--force", expect=None).returncode == 0, "all its nodes")
    assert answer_to(site, "GET", "key") == b"value"
