"""Troubles that must be survived, or else be told: each one once stopped work without a word."""

import resource

import pytest

from harness import HARBOR, Connection, ReplyError, wait_until


def advice_on(pair, cluster, topic):
    return [one["problem"] for one in pair.status(cluster)["advice"] if one["topic"] == topic]


def test_idle_clients_cannot_take_the_descriptors_that_writes_need(start_pair, tmp_path):
    limited = tmp_path / "limited-harbor"
    limited.write_text(f'#!/bin/sh\nulimit -n 1024\nexec "{HARBOR}" "$@"\n')
    limited.chmod(0o755)
    pair = start_pair(binary=limited, logs=1, dr=14)
    owner = pair.status("primary")["logs"][0]["owner"]
    address = pair.process(owner)["client"]
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    writer = Connection(address, timeout=30)
    idle = [Connection(address, timeout=30) for _ in range(1100)]
    try:
        with pytest.raises(ReplyError, match="max number of clients"):
            Connection(address, timeout=10).call("PING")
        # The log needs new connections and new files to get past this.
        pair.kill(next(name for name in pair.names("primary") if name != owner))
        for i in range(200):
            assert writer.call("SET", f"key{i}", "x" * 50_000) == "OK"
        assert writer.call("HARBOR.WAIT", "key0", "dr", 30_000) == 1
        assert "leaves room for" in pair.log_of(owner)
    finally:
        for connection in [writer, *idle]:
            connection.close()


def test_status_tells_of_unwritable_disks_and_of_the_logs_that_they_stop(start_pair):
    pair = start_pair(logs=1, dr=14)
    owner = pair.status("primary")["logs"][0]["owner"]
    victims = [name for name in pair.names("primary") if name != owner][:2]
    for name in victims:
        resource.prlimit(pair.process(name)["pid"], resource.RLIMIT_FSIZE, (0, 0))

    def unwritable():
        return [node["name"] for node in pair.status("primary")["nodes"] if node["unwritable"]]

    wait_until(lambda: unwritable() == victims, "both disks to be named")
    assert "File too large" in advice_on(pair, "primary", "unwritable")[0]
    wait_until(lambda: advice_on(pair, "primary", "stalled"), "the log to be named")
    wait_until(lambda: "cannot commit" in pair.log_of(owner), "an error in the owner's log")

    pair.kill(*victims)
    pair.start(*victims)
    wait_until(lambda: not advice_on(pair, "primary", "stalled"), "the log to commit")
    assert unwritable() == []


def test_status_warns_of_a_certificate_that_is_about_to_expire(start_pair):
    pair = start_pair(logs=1, dr=14)
    assert advice_on(pair, "primary", "certificate") == []
    pair.run("primary", "certs", "issue", "--days", 3, "primary-1")
    problems = wait_until(lambda: advice_on(pair, "primary", "certificate"), "a warning")
    assert problems[0].endswith(": primary-1.")
