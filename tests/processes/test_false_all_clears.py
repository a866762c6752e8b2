"""Commands say what a full etcd, a silent node or a filter takes away."""

import json
import signal

from harness import wait_until
from harness.etcd_member import Member


def advice_on(site, topic):
    return [advice for advice in site.status()["advice"] if advice["topic"] == topic]


def test_status_names_etcds_alarm_and_its_silent_member(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1,
                     "--etcd-hosts", "127.0.0.1,127.0.0.1,127.0.0.1").start_all()
    first, _, last = site.processes("etcd")
    wait_until(lambda: site.status()["etcd_answers"] and not advice_on(site, "etcd-members"),
               "all members to answer")
    assert not advice_on(site, "etcd-alarm")

    site.running[last["name"]].send_signal(signal.SIGSTOP)
    wait_until(lambda: any(advice["problem"].endswith(f"does not answer: {last['client']}.")
                           for advice in advice_on(site, "etcd-members")), "the member's name")

    member = Member(site, first)
    wait_until(member.get, "a leader")
    member.fetch("/v3/maintenance/alarm", b'{"action": "ACTIVATE", "alarm": "NOSPACE"}')
    [alarm] = wait_until(lambda: advice_on(site, "etcd-alarm"), "the alarm")
    assert alarm["severity"] == "critical" and "NOSPACE" in alarm["problem"]


def test_a_filtered_copy_is_never_said_to_hold_everything(init_site, tmp_path):
    shape = ("--nodes", 3, "--logs", 1, "--code", "3x")
    west = init_site("west", "--role", "standby", *shape).start_all()
    east = init_site("east", "--role", "primary", *shape).start_all()
    other = ("--peer-config", west.config)
    east.run("peer", "add", "west", *other, "--prefix", "pay:")
    east.client().call("SET", "account:1", "v")
    east.wait_mirrored("west")

    assert "every key that does not start with pay:" in east.run("status").stdout
    assert not east.status()["peers"]["west"]["holds_all_keys"]
    verify = ("verify", "--peer", "west", *other)
    assert '["pay:"]' in east.run(*verify).stdout
    assert json.loads(east.run(*verify, "--json").stdout)["prefixes"] == ["pay:"]
    assert "every key that does not start with pay:" in west.run("status").stdout
    assert '"pay:"' in west.run("export", "--rdb", tmp_path / "dump.rdb").stdout
    west.run("backup", "run", "--to", tmp_path / "backup")
    new = init_site("new", "--role", "standby", *shape).start_all()
    assert '"pay:"' in new.run("backup", "restore", "--from", tmp_path / "backup").stdout

    east.run("peer", "set", "west", "--all-keys")
    wait_until(lambda: "outside its earlier filter" in east.run("status").stdout, "the loss")
    assert not east.status()["peers"]["west"]["holds_all_keys"]
    east.run("status", "--check", expect=1)
    east.run(*verify, expect=1)


def test_accept_loss_does_not_vouch_for_a_log_that_is_not_open(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 3).start_all()
    wait_until(lambda: "No log is waiting" in site.run("accept-loss", expect=None).stdout)
    first, *others = site.processes("node")
    for node in (first, *others):
        site.kill(node["name"])
    site.start(first)

    def answer():
        done = site.run("accept-loss", expect=None)
        return "no node that holds a log answers" not in done.stderr and done

    done = wait_until(answer, "the node to claim a log")
    assert done.returncode == 1 and "have not said whether they lost data" in done.stderr
