"""Lists, sets, sorted sets and streams under a stock job queue, tools, and the loss of a site."""

import json
import os
import socket
import subprocess

from harness import Connection, wait_until
from harness.tellers import CLIENTS

TCP_FIN_WAIT1 = 4


def test_bullmq_loses_no_confirmed_job_through_a_promotion(start_pair):
    pair = start_pair(dr=14, logs=2, link_rtt_ms=4)
    login = {"REDIS_PASSWORD": pair.add_confirming_user().read_text().strip()}
    addresses = ",".join(node["client"] for node in pair.processes(kind="node"))
    said = pair.dir / "jobs.out"

    def jobs(verb):
        lines = said.read_text().split("\n")[:-1]
        return {line.split()[1] for line in lines if line.startswith(verb)}

    def await_more_jobs():
        before = len(jobs("added"))
        wait_until(lambda: len(jobs("added")) > before + 100, "more jobs")

    with said.open("w") as out, (pair.dir / "jobs.log").open("w") as errors:
        program = subprocess.Popen(["node", CLIENTS / "jobs.js", addresses], env=os.environ | login,
                                   stdin=subprocess.PIPE, stdout=out, stderr=errors)
    try:
        await_more_jobs()
        pair.link("--cut")
        wait_until(lambda: "UNCONFIRMED" in (pair.dir / "jobs.log").read_text(), "a job in doubt")
        pair.kill(*pair.names("primary"))
        assert jobs("ran") and jobs("added") - jobs("ran")
        pair.run("dr", "promote", "--yes")
        pair.link("--heal")
        pair.start(*pair.names("primary"))
        pair.run("primary", "rejoin", "--from", "dr", "--export", pair.dir / "lost.jsonl")
        await_more_jobs()
        program.stdin.close()
        wait_until(lambda: jobs("stopped"), "the last job to be added")
        site = pair.client("dr")
        added = {job.encode() for job in jobs("added")}
        wait_until(lambda: added <= set(site.call("ZRANGE", "bull:{settle}:completed", 0, -1)),
                   "every confirmed job to be completed")
        assert jobs("added") <= jobs("ran")
    finally:
        program.kill()
        program.wait()


def test_a_blocked_client_that_closes_behind_more_commands_takes_nothing(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    address = pair.process(pair.status("primary")["logs"][0]["owner"])["client"]
    with Connection(address) as other:
        def await_blocked(count):
            wait_until(lambda: b"blocked_clients:%d" % count in other.call("INFO", "clients"))

        with Connection(address) as gone:
            gone.send(("BLPOP", "queue", 0))
            await_blocked(1)
            for _ in range(40):
                gone.send(("APPEND", "text", "x" * 1000))
                other.call("PING")
            gone.socket.shutdown(socket.SHUT_WR)
            wait_until(lambda: gone.socket.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 1)[0]
                       != TCP_FIN_WAIT1, "the close to reach the node's machine")
        other.call("RPUSH", "queue", "job")
        await_blocked(0)
        assert (other.call("LLEN", "queue"), other.call("STRLEN", "text")) == (1, 0)


def test_they_are_filtered_seeded_swept_counted_and_exported(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    old = pair.client("primary")

    def fill(prefix):
        old.pipeline([("RPUSH", f"{prefix}list", "a", "b"), ("SADD", f"{prefix}set", "a", "b"),
                      ("ZADD", f"{prefix}zset", 1, "a"), ("XADD", f"{prefix}stream", 1, "f", "v")])
        return [f"{prefix}{kind}" for kind in ("list", "set", "stream", "zset")]

    def owner(cluster):
        return pair.process(pair.status(cluster)["logs"][0]["owner"])["client"]

    kept = fill("kept:")
    old.pipeline([("EXPIRE", key, 3600) for key in kept])
    old.pipeline([("PEXPIRE", key, 100) for key in fill("brief:")])
    wait_until(lambda: pair.run("primary", "log", "read", "--log", "0").stdout.count(
        '{"op":"delete_collection","key":"brief:') == 4, "the sweep")
    host, port = owner("primary").split(":")
    report = subprocess.run(["redis-cli", "-h", host, "-p", port, "--bigkeys"], check=True,
                            capture_output=True, text=True).stdout
    assert "1 lists with 2 items (25.00% of keys" in report

    pair.wait_mirrored()
    with Connection(owner("dr")) as reader:
        reader.send(("XREAD", "BLOCK", 0, "STREAMS", "kept:stream", 1))
        old.call("XADD", "kept:stream", 2, "g", "w")
        assert reader.read() == [[b"kept:stream", [[b"2-0", [b"g", b"w"]]]]]

    pair.link("--cut")
    old.pipeline([("LPOP", "kept:list"), ("SREM", "kept:set", "a"), ("PERSIST", "kept:zset")])
    pair.run("dr", "promote", "--yes")
    pair.link("--heal")
    export = pair.dir / "lost.jsonl"
    pair.run("primary", "rejoin", "--from", "dr", "--export", export)
    lines = [json.loads(line) for line in export.read_text().splitlines()]
    assert [[tuple(effect.values())[:3] for effect in line["effects"]] for line in lines] == [
        [("delete_element", "kept:list", 0), ("set_list", "kept:list", 1)],
        [("delete_member", "kept:set", "a"), ("set_set", "kept:set", 1)],
        [("set_zset", "kept:zset", 1)],
        [("set_zset", "kept:zset", 1)], [("set_score", "kept:zset", "a")]]

    pair.client("dr").call("SADD", "dropped:set", "a")
    pair.run("dr", "peer", "set", "primary", "--prefix", "kept:")
    pair.run("primary", "rejoin", "--from", "dr", "--reseed", "--export", export)
    pair.wait_mirrored("dr", "primary")
    pair.run("dr", "verify", "--peer", "primary")
    assert pair.client("primary").pipeline([
        ("LRANGE", "kept:list", 0, -1), ("SMEMBERS", "kept:set"), ("ZRANGE", "kept:zset", 0, -1),
        ("XLEN", "kept:stream"), ("SCARD", "dropped:set")]) == [
            [b"a", b"b"], [b"a", b"b"], [b"a"], 2, 0]
