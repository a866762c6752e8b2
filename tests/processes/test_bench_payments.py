"""The bench's payment transactions, against Harbor and a Redis whose data the tests can spoil."""

import time

import pytest

from harness import Connection, harbor, harbor_json

PATIENT = ["--rate", 0, "--drain-seconds", 60]
ACCOUNTS = 12_800


@pytest.mark.parametrize("load", [["--workload", "payment-txns"], ["--workload", "simple-txns"],
                                  ["--workload", "expiring-hashes"], ["--txn-percent", 30]])
def test_each_is_covered_and_reads_back_from_dr(shared_pair, tmp_path, load):
    record = tmp_path / "run.rec"
    run = harbor_json("bench", "-c", shared_pair.config("primary"), *PATIENT, "--requests", 2000,
                      *load, "--record", record)
    assert run["covered"] == run["offered"] == 2000
    check = harbor_json("bench", "-c", shared_pair.config("dr"), "--check", record)
    assert check["ok"] and check["writes_checked"] == 2000


def open_accounts(server, record):
    harbor("bench", "--server", server, *PATIENT, "--workload", "accounts", "--accounts", ACCOUNTS,
           "--profile-bytes", 20, "--connections", 3, "--record", record)


def pay(server, *flags, **options):
    return harbor("bench", "--server", server, *PATIENT, "--workload", "payment-txns", *flags,
                  **options)


def test_runs_pay_from_their_own_parts_of_the_opened_accounts(start_redis, tmp_path):
    server = start_redis()
    half = ["--accounts", ACCOUNTS // 2, "--requests", 10_000]
    assert "wrong: request 0" in pay(server, *half, expect=1).stdout
    Connection(server).call("FLUSHALL")

    open_accounts(server, tmp_path / "open.rec")
    assert Connection(server).call("DBSIZE") == 2 * ACCOUNTS
    assert harbor_json("bench", "--server", server, "--check", tmp_path / "open.rec")["ok"]
    pay(server, *half, "--record", tmp_path / "1.rec")
    pay(server, *half, "--first-account", ACCOUNTS // 2, "--connections", 2)
    assert harbor_json("bench", "--server", server, "--check", tmp_path / "1.rec")["ok"]
    assert "wrong: request 0" in pay(server, *half, expect=1).stdout


def test_the_check_finds_damage_to_each_part_of_a_payment(start_redis, tmp_path):
    server, record = start_redis(), tmp_path / "run.rec"
    client = Connection(server)
    pay(server, "--requests", 6000, "--record", record)

    def keys(kind):
        return client.call("KEYS", f"txn:{'?' * 16}{kind}???")

    def order(state):
        return next(key for key in keys("4") if client.call("HGET", key, "state") == state)

    assert 0 < client.call("TTL", keys(":")[0]) <= 86_400
    journal = keys("5")[0]
    lines = client.call("GET", journal)
    for verdict, command in [
            ("missing", ("DEL", keys(":")[0])),
            ("missing", ("INCR", keys("$")[0])), ("wrong", ("DECR", keys("$")[0])),
            ("missing", ("DECR", keys("3")[0])), ("wrong", ("INCR", keys("3")[0])),
            ("missing", ("DEL", order(b"open"))),
            ("missing", ("HSET", order(b"settled"), "state", "open")),
            ("wrong", ("HSET", order(b"open"), "state", "settled")),
            ("missing", ("SET", journal, lines[:-32])), ("wrong", ("APPEND", journal, lines[:32])),
            ("wrong", ("SET", journal, lines[32:] + lines[:32]))]:
        saved = client.call("DUMP", command[1])
        client.call(*command)
        found = harbor_json("bench", "--server", server, "--check", record, expect=1)
        assert found[verdict] == found["missing"] + found["wrong"] == 1, command
        client.call("RESTORE", command[1], 0, saved, "REPLACE")
    assert harbor_json("bench", "--server", server, "--check", record)["ok"]


def test_keys_that_may_have_expired_are_not_demanded(start_redis, tmp_path):
    server, record = start_redis(), tmp_path / "run.rec"
    pay(server, "--requests", 10, "--ttl-seconds", 1, "--record", record)
    time.sleep(1)
    assert "TTL of 1 s" in harbor("bench", "--server", server, "--check", record, expect=2).stderr
