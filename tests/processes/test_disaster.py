"""The operator's cycle on real processes: promote, rejoin, switch over, verify and recover."""

import contextlib
import json
import time

import pytest

from harness import Connection, ReplyError, Writer, wait_until

QUICK = {"log.retention": "0"}


def write(pair, cluster, prefix, count=300):
    values = {f"{prefix}:{i}": f"{prefix} value {i}".encode() for i in range(count)}
    replies = pair.client(cluster).pipeline([("SET", key, value) for key, value in values.items()])
    assert replies == ["OK"] * count
    return values


def exported_keys(path):
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    return sorted(effect["key"] for line in lines for effect in line["effects"])


def refuses_writes(pair, cluster):
    try:
        pair.client(cluster).call("SET", "probe", "1")
    except ReplyError as error:
        return str(error).startswith("READONLY")
    return False


def test_promotion_needs_consent_and_a_dry_run_changes_nothing(pair):
    write(pair, "primary", "pay")
    pair.wait_mirrored()
    assert "--yes" in pair.run("dr", "promote", expect=2).stderr
    report = json.loads(pair.run("dr", "promote", "--dry-run", "--json").stdout)
    assert sum(log["last"] for log in report["logs"]) >= 300
    assert pair.status("dr")["role"] == "standby"
    assert refuses_writes(pair, "dr")


def test_promotion_with_the_primary_cut_off_and_four_nodes_dead_then_rejoin(pair):
    mirrored = write(pair, "primary", "mirrored")
    pair.wait_mirrored()
    pair.link("--cut")
    stranded = write(pair, "primary", "stranded", 50)
    owners = sorted({log["owner"] for log in pair.status("dr")["logs"]})
    pair.kill(*owners)

    pair.run("dr", "promote", "--yes")
    assert "already" in pair.run("dr", "promote", "--yes").stdout
    pair.assert_holds("dr", {**mirrored, **dict.fromkeys(stranded)})
    after = write(pair, "dr", "after")

    pair.link("--heal")
    wait_until(lambda: pair.status("primary")["role"] == "deposed", "the old primary to yield")
    wait_until(lambda: refuses_writes(pair, "primary"))
    export = pair.dir / "lost.jsonl"
    for _ in range(2):
        pair.run("primary", "rejoin", "--from", "dr", "--export", export)
        assert [key for key in exported_keys(export) if key != "probe"] == sorted(stranded)
    pair.wait_mirrored("dr", "primary")
    pair.assert_holds("primary", {**mirrored, **after, **dict.fromkeys(stranded)})
    pair.run("dr", "verify", "--peer", "primary")


def test_a_deposed_primary_does_not_count_its_loss_from_its_first_entry(pair):
    write(pair, "primary", "pay")
    pair.wait_mirrored()
    pair.link("--cut")
    write(pair, "primary", "stranded")
    pair.run("dr", "promote", "--yes")
    pair.link("--heal")
    wait_until(lambda: pair.status("primary")["role"] == "deposed", "the old primary to yield")
    # A log gives a new peer two seconds before it reports any lag.
    time.sleep(4)
    for log in pair.status("primary")["logs"]:
        shipped = log["peers"]["dr"]
        assert shipped["lag_ms"] is None or shipped["watermark"] is not None


def test_rejoin_the_wrong_way_round_is_refused(pair):
    values = write(pair, "primary", "pay")
    pair.wait_mirrored()
    export = pair.dir / "lost.jsonl"
    refusal = pair.run("primary", "rejoin", "--from", "dr", "--export", export, expect=1)
    assert "not a primary" in refusal.stderr
    pair.link("--cut")
    pair.run("dr", "promote", "--yes")
    refusal = pair.run("dr", "rejoin", "--from", "primary", "--export", export, expect=1)
    assert "later promotion" in refusal.stderr
    pair.assert_holds("dr", values)


def test_consistent_promotion_goes_back_to_the_stuck_log(pair):
    before = write(pair, "primary", "before")
    written_by = max(log["last_time_ms"] for log in pair.status("primary")["logs"])
    wait_until(lambda: min(log["last_time_ms"] for log in pair.status("dr")["logs"]) > written_by)

    # With etcd stopped nobody adopts the dead server's log, while the others go on.
    logs = pair.status("primary")["logs"]
    addresses = {p["name"]: p["client"] for p in pair.processes("primary", "node")}
    client = pair.client("primary")
    keys = [f"late:{i}" for i in range(40)]
    on_log = {key: client.call("HARBOR.POSITION", key)[0] for key in keys}
    late = [key for key in keys if on_log[key] != 0]
    assert len(addresses) == len(logs)
    pair.kill(*pair.names("primary", "etcd"))
    pair.kill(logs[0]["owner"])
    running = [key for key in late if wrote_through(addresses[logs[on_log[key]]["owner"]], key)]
    assert running
    pair.link("--cut")

    export = pair.dir / "dropped.jsonl"
    pair.run("dr", "promote", "--consistent", "--export", export, "--yes")
    assert exported_keys(export) == sorted(running)
    assert '"certain":false' not in export.read_text()
    pair.assert_holds("dr", {**before, **dict.fromkeys(running)})
    write(pair, "dr", "after")
    pair.run("dr", "replay", export, "--yes")
    pair.assert_holds("dr", dict.fromkeys(running, b"1"))


def wrote_through(address, key):
    """Whether the key reached DR. A log whose directory was on the dead node may be paused."""
    with Connection(address, timeout=3) as connection:
        try:
            connection.call("SET", key, "1")
            return connection.call("HARBOR.WAIT", key, "dr", 0) == 1
        except TimeoutError:
            return False


def test_switchover_there_and_back_loses_nothing(pair):
    values = write(pair, "primary", "first")
    pair.run("primary", "switchover", "--to", "dr")
    pair.run("primary", "switchover", "--to", "dr")
    assert refuses_writes(pair, "primary")
    values |= write(pair, "dr", "second")
    pair.run("dr", "switchover", "--to", "primary")
    values |= write(pair, "primary", "third")
    pair.wait_mirrored()
    pair.assert_holds("primary", values)
    pair.assert_holds("dr", values)


def test_verify_while_writes_go_on(pair):
    write(pair, "primary", "pay", 5000)
    with Writer(pair.client("primary")) as writer:
        writer.wait_for_more()
        report = json.loads(pair.run("primary", "verify", "--peer", "dr", "--json").stdout)
    assert report["same"] and report["rows"] >= 5000


def recover(pair, may_evict):
    """Recovers DR, evicting the nodes that it names, as the runbook says. Gives its report."""
    done = pair.run("dr", "recover", "--json", expect=None)
    report = json.loads(done.stdout)
    awaited = report["nodes_awaited"]
    assert set(awaited) <= may_evict
    assert done.returncode == (1 if awaited else 0), done.stderr
    if awaited:
        assert " ".join(awaited) in done.stderr and "nodes evict" in done.stderr
        pair.run("dr", "nodes", "evict", "--accept-loss", *awaited)
        assert not recover(pair, may_evict - set(awaited))["needed"]
    return report


@pytest.mark.parametrize("restart_nodes, busy", [(False, False), (True, False), (True, True)])
def test_recover_after_losing_etcd_and_four_nodes(start_pair, restart_nodes, busy):
    pair = start_pair(settings=QUICK)
    values = write(pair, "primary", "flushed")
    pair.wait_mirrored()
    pair.run("dr", "checkpoint")
    values |= write(pair, "primary", "logged")
    pair.wait_mirrored()

    etcd, nodes = pair.names("dr", "etcd"), pair.names("dr")
    lost = sorted({log["owner"] for log in pair.status("dr")["logs"]})
    with contextlib.ExitStack() as load:
        if busy:
            writer = load.enter_context(Writer(pair.client("primary")))
            writer.wait_for_more()
        pair.kill(*etcd, *(nodes if restart_nodes else lost))
    values |= writer.acknowledged if busy else {}
    pair.wipe(*etcd, *lost)
    values |= write(pair, "primary", "meanwhile")
    pair.start(*etcd, *(set(nodes) - set(lost) if restart_nodes else []))

    # A kill can tear a stripe so that holders which restarted cannot tell if it was committed.
    assert recover(pair, may_evict=set(lost) if restart_nodes else set())["needed"]
    assert not json.loads(pair.run("dr", "recover", "--json").stdout)["needed"]
    pair.wait_mirrored()
    pair.assert_holds("dr", values)
    pair.run("primary", "verify", "--peer", "dr")


def test_a_site_that_is_gone_does_not_flood_the_logs(pair):
    pair.kill(*pair.names("dr"))
    problems = set()

    def tried_many_nodes():
        problems.add(pair.status("primary")["logs"][0]["peers"]["dr"]["problem"])
        return len(problems) > 5

    wait_until(tried_many_nodes)
    lines = sum(pair.log_of(name).count("log 0 to dr:") for name in pair.names("primary"))
    # One a minute, and the wait lasts two at most.
    assert 1 <= lines <= 3
