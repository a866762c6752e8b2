"""The audit catches a planted violation of each promise, and a real pair passes it."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, replace

import pytest
from harness import ROOT, wait_until

sys.path.insert(0, str(ROOT))

from testkit.audit import events as ev  # noqa: E402
from testkit.audit.history import History  # noqa: E402
from testkit.audit.promises import PROMISES, expected, judge  # noqa: E402
from testkit.audit.resp import Client, Site, first_error, parse_address, slot_of  # noqa: E402

AUDIT = [sys.executable, "-m", "testkit.audit"]


def write(site, at, write_id, parent, count, outcome="done", scripted=False):
    return ev.Write(site, at, at + 0.1, write_id[0], write_id, parent, outcome, "", count, parent,
                    scripted)


def read(site, at, position, chain, final=False):
    """A correct read of a lane in which the writes of `chain` have taken effect."""
    chain = chain.split()
    head = chain[-1]
    items = {f"{head[0]}{n}": "" for n in range(1, 8)} | {name: expected(name) for name in chain}
    return ev.Read(site, at, at + 0.1, head[0], position, head, len(chain), head, expected(head),
                   items, [head, head], final)


def page(site, at, ids):
    positions = list(range(1, len(ids) + 1))
    return ev.Page(site, at, at + 0.1, 0, 1, positions, [f"entry {name}" for name in ids], ids)


def story():
    """Two lanes in one log. The link is cut after a2, DR is promoted, and a3 is exported."""
    return {
        "run": ev.Run("primary", 0, 0, ev.VERSION, "run", "dr", {"a": 0, "b": 0}),
        "a1": write("primary", 1, "a1", "", 1),
        "b1": write("primary", 2, "b1", "", 1),
        "b2": write("primary", 3, "b2", "b1", 2, "unknown"),
        "a2": write("primary", 4, "a2", "a1", 2, scripted=True),
        "a7": write("primary", 4, "a7", "a1", 0, "refused"),
        "a6": write("primary", 4, "a6", "a1", 0, "refused", scripted=True),
        "primary read": read("primary", 5, 4, "a1 a2"),
        "wait": ev.Claim("primary", 6, 6.1, "WAIT", "a2"),
        "harbor wait": ev.Claim("primary", 6, 6.1, "HARBOR.WAIT", "a2"),
        "read and wait": ev.Claim("primary", 6, 6.1, ev.WAIT_AFTER_READ, "a2"),
        "mark": ev.Watermark("primary", 6, 6.1, 0, 4, 4),
        "dr read": read("dr", 7, 4, "a1 a2"),
        "dr read of b": read("dr", 8, 4, "b1 b2"),
        "dr page": page("dr", 8, ["a1", "b1", "b2", "a2"]),
        "early lease": ev.Lease("dr", 8, 8.1, "k", 10_000, True, 10_000, False, 7900),
        "late lease": ev.Lease("dr", 11, 11.1, "k", 10_000, False, -2, False, 10_000),
        "lease behind the cut": ev.Lease("dr", 12, 12.1, "j", 10_500, True, 10_500, False, 10_000),
        **{f"stall {at}": ev.Watermark("primary", at, at + 0.1, 0, 5, 4) for at in range(10, 18)},
        "a3": write("primary", 12, "a3", "a2", 3),
        "primary page": page("primary", 13, ["a1", "b1", "b2", "a2", "a3"]),
        "retention": ev.Retention("primary", 14, 14.1, 0, 5, True),
        "increments": ev.Probe("primary", 14, 14.1, [1, 2, 3], ""),
        "slots": ev.SlotMap("dr", 15, 15.1, 16384),
        "scan": ev.Scan("primary", 15, 15.1, "a2", ["a2", "a3", "a1"]),
        "refusal": ev.Probe("dr", 19, 19.1, [], "READONLY"),
        "acceptance": ev.Probe("dr", 20, 20.1, [1, 2, 3], ""),
        "a4": write("dr", 21, "a4", "a2", 3),
        "cut back": ev.Retention("primary", 24, 24.1, 0, 5, False, log_ended=True),
        "rejoined read": read("primary", 25, 4, "a1 a2"),
        "dr end": read("dr", 30, 5, "a1 a2 a4", final=True),
        "dr end of b": read("dr", 30, 5, "b1 b2", final=True),
        "primary end": read("primary", 30, 5, "a1 a2 a4", final=True),
    }


def verdict(promise, record, promoted=True, exported=("a3",)):
    return judge(History(list(record.values()), promoted, list(exported)), promise).word


def items(**changes):
    return {"items": story()["dr read"].items | changes}


STALE = read("dr", 7, 1, "a1")
# The promise, what goes wrong, and the event that is changed, replaced, added or removed.
PLANTED = [
    ("watermark", "DR is behind it", "dr read", {"position": 3}),
    ("watermark", "DR has the position but not the write", "dr read", read("dr", 7, 4, "a1")),
    ("watermark", "DR can no longer be read", "dr end of b", None),
    ("prefix", "a write is missing below the head", "dr read", items(a1="")),
    ("prefix", "DR goes back", "new", read("dr", 9, 1, "a1")),
    ("prefix", "a gap across lanes", "dr read of b", read("dr", 8, 2, "b1")),
    ("log-order", "a skip", "dr page", {"positions": [1, 2, 3, 5]}),
    ("log-order", "a late start", "dr page", {"first": 0}),
    ("log-order", "the sites differ", "dr page", {"digests": list("wxyz")}),
    ("exactly-once", "applied twice", "dr read", {"count": 3}),
    ("exactly-once", "counted twice", "a2", {"count": 3}),
    ("exactly-once", "logged twice", "dr page", {"ids": ["a1", "b1", "a2", "a2"]}),
    ("exact-bytes", "wrong bytes", "dr read", items(a1="0123")),
    ("exact-bytes", "an older value", "dr read", {"blob": expected("a1")}),
    ("exact-bytes", "nil in place of an error", "dr read", items(a1="")),
    ("never-waits", "the write hangs", "a3", {"end": 18.5}),
    ("never-waits", "only a script's race is answered", "a3",
     {"outcome": "refused", "error": "ERR lost the race", "scripted": True}),
    ("no-early-trim", "the entry is gone", "retention", {"found": False}),
    ("no-early-trim", "the log ends early", "retention", {"found": False, "log_ended": True}),
    ("no-early-trim", "trimmed once deposed", "new", ev.Retention("primary", 22, 23, 0, 5, False)),
    ("durable", "a write is lost", "dr end", read("dr", 30, 5, "a1 a2", final=True)),
    ("durable", "a lane was never read back", "dr end of b", None),
    ("linearizable", "a stale read", "primary read", read("primary", 5, 3, "a1")),
    ("linearizable", "a read from the future", "primary read", read("primary", 5, 5, "a1 a2 a3")),
    ("linearizable", "a stale read after promotion", "new", read("dr", 22, 4, "a1 a2")),
    ("linearizable", "undone before promotion", "new", read("primary", 15, 5, "a1 a2")),
    ("transactions", "half of one", "dr read", {"field": "a1"}),
    ("transactions", "one key alone", "dr read", items(a3=expected("a3"))),
    ("transactions", "WATCH missed a change", "a3", {"replaced": "a1"}),
    ("scripts", "a failed one left a write", "dr read", items(a6=expected("a6"))),
    ("scripts", "two won one race", "a6", {"outcome": "done", "count": 2}),
    ("scripts", "a write came between its steps", "a2", {"count": 3}),
    ("deletes", "a deleted key is back", "dr read", {"marked": ["a1", "a2", "a2"]}),
    ("deletes", "a field is gone early", "dr read", {"marked": ["a2"]}),
    ("refusals", "it took effect", "dr read", items(a7=expected("a7"))),
    ("pipeline-order", "swapped", "increments", {"counts": [2, 1, 3]}),
    ("expiry", "early", "early lease", {"present": False}),
    ("expiry", "moved", "early lease", {"reported_ms": 10_040}),
    ("expiry", "late by the log's time", "late lease", {"present": True}),
    ("expiry", "late on a primary", "lease behind the cut", {"writable": True}),
    ("wait", "DR lacks it", "dr read", STALE),
    ("wait-read", "DR lacks it", "dr read", STALE),
    ("harbor-wait", "DR lacks it", "dr read", STALE),
    ("slot-map", "a hole", "slots", {"covered": 16000}),
    ("scan", "a key is skipped", "scan", {"ids": ["a2"]}),
    ("scan", "a key comes twice", "scan", {"ids": ["a1", "a2", "a1"]}),
    ("converged", "the fork stays", "primary end", read("primary", 30, 5, "a1 a2 a3", final=True)),
    ("promotion", "a wait claimed it", "new", ev.Claim("primary", 13, 13.1, "WAIT", "a3")),
    ("promotion", "a reader's wait claimed it", "read and wait", {"id": "a3"}),
    ("promotion", "a watermark claimed it", "stall 17", {"watermark": 5}),
    ("promotion", "a reader saw it", "new", read("dr", 18, 5, "a1 a2 a3")),
]


@pytest.mark.parametrize("promise", PROMISES)
def test_a_correct_history_passes_and_an_empty_one_does_not(promise):
    assert verdict(promise, story()) == "ok"
    assert verdict(promise, {"run": story()["run"]}) == "UNOBSERVED"


@pytest.mark.parametrize("promise, _, name, change", PLANTED,
                         ids=[f"{promise}: {what}" for promise, what, *_ in PLANTED])
def test_a_planted_violation_is_caught(promise, _, name, change):
    record = story()
    record[name] = replace(record[name], **change) if isinstance(change, dict) else change
    assert verdict(promise, {name: event for name, event in record.items() if event}) == "VIOLATED"


@pytest.mark.parametrize("exported", [[], ["a3", "a3"], ["a2", "a3"], ["a3", "a7"]])
def test_a_wrong_export_is_caught(exported):
    assert verdict("export", story(), exported=exported) == "VIOLATED"


@pytest.mark.parametrize("promise", ["read-only", "durable"])
def test_only_a_promotion_excuses_a_write_on_dr_or_a_lost_one(promise):
    assert verdict(promise, story(), promoted=False) == "VIOLATED"


def test_a_switchover_may_drop_no_write():
    def durable(record):
        return judge(History(list(record.values()), switched_over=True), "durable").word

    record = story()
    assert durable(record) == "VIOLATED"
    del record["a3"]
    assert durable(record) == "ok"


def test_a_consistent_promotion_may_drop_claimed_writes_but_keeps_one_moment():
    def words(record, cut_off=("a3",)):
        history = History(list(record.values()), exported=["a3"], cut_off=list(cut_off))
        return {promise: judge(history, promise).word for promise in PROMISES}

    record = story() | {"claim": ev.Claim("primary", 13, 13.1, "WAIT", "a3")}
    record["stall 17"] = replace(record["stall 17"], watermark=5)
    assert set(words(record).values()) == {"ok"}
    # DR's first write takes the position of one that it had shown, and has dropped.
    record["shown"] = read("dr", 18, 5, "a1 a2 a3")
    record["new page"] = page("dr", 22, ["a1", "b1", "b2", "a2", "a4"])
    assert set(words(record).values()) == {"ok"}
    assert words(record | {"new": read("dr", 23, 5, "a1 a2")})["prefix"] == "VIOLATED"
    # This read gets its position before the log goes back, and its values afterwards.
    spanning = replace(read("dr", 19.5, 5, "a1 a2"), end=21.05)
    assert words(record | {"new": spanning})["prefix"] == "ok"
    for wrong_export in ([], ["a3", "a3"], ["a2", "a3"]):
        assert words(record, wrong_export)["promotion"] == "VIOLATED"
    record["b3"] = write("primary", 13, "b3", "b2", 3)
    record["dr end of b"] = read("dr", 30, 6, "b1 b2 b3", final=True)
    assert words(record)["promotion"] == "VIOLATED"


def test_every_promise_has_a_planted_violation():
    assert {promise for promise, *_ in PLANTED} | {"export", "read-only"} == set(PROMISES)


def audit(*arguments):
    return subprocess.run([*AUDIT, *map(str, arguments)], cwd=ROOT, text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def test_no_observations_fail_unless_declared_and_violations_always_do(tmp_path):
    path = tmp_path / "record.jsonl"
    path.write_text("".join(json.dumps({"kind": type(event).__name__, **asdict(event)}) + "\n"
                            for event in story().values()))
    assert audit("check", path, "--promoted").returncode == 1
    assert audit("check", path, "--promoted", "--untested", "export").returncode == 0
    assert audit("check", path, "--untested", *PROMISES).returncode == 1


def addresses(pair, cluster):
    return [process["client"] for process in json.loads((pair.dir / "processes.json").read_text())
            if process["cluster"] == cluster and process["kind"] == "node"]


def test_a_pair_keeps_every_promise_through_faults_promotion_and_rejoin(start_pair, tmp_path):
    pair = start_pair(primary=4, dr=15, link_rtt_ms=2, settings={"log.retention": "0"})
    path, export = tmp_path / "record.jsonl", tmp_path / "lost.jsonl"
    sites = ["--primary", *addresses(pair, "primary"), "--dr", *addresses(pair, "dr")]

    def so_far(promoted=False):
        return History([ev.parse(line) for line in path.read_text().split("\n")[:-1]], promoted)

    def observe(*promises):
        for promise in promises:
            # As in the final check, only what came before DR's last refusal is a stall.
            wait_until(lambda: judge(so_far(promoted=True), promise).observations, promise)

    def await_writes(site):
        since = ev.now()
        wait_until(lambda: len({write.lane for write in so_far().done
                                if write.site == site and write.start > since}) == 3, site)

    command = [*AUDIT, "record", path, "--seconds", "600", "--lanes", "3", *sites]
    with subprocess.Popen(command, cwd=ROOT, stdout=subprocess.PIPE, text=True) as recorder:
        try:
            assert recorder.stdout.readline() == "recording\n"
            observe("wait", "wait-read", "harbor-wait", "expiry", "refusals", "scan", "scripts")
            victims = [pair.status(cluster)["logs"][0]["owner"] for cluster in ("primary", "dr")]
            pair.kill(*victims)
            await_writes("primary")
            pair.start(*victims)
            pair.wait_mirrored()
            pair.link("--cut")
            observe("never-waits", "no-early-trim")
            await_writes("primary")
            pair.run("dr", "promote", "--yes")
            await_writes("dr")
            pair.link("--heal")
            pair.run("primary", "rejoin", "--from", "dr", "--export", export)
        finally:
            recorder.terminate()
    assert recorder.returncode == 0
    pair.wait_mirrored("dr", "primary")
    for arguments in (["read-back", path, *sites],
                      ["check", path, "--promoted", "--export", export]):
        result = audit(*arguments)
        assert result.returncode == 0, result.stdout


def test_a_wait_that_spans_a_rejoin_never_confirms_a_dropped_write(start_pair, tmp_path):
    pair = start_pair(primary=3, dr=14, link_rtt_ms=2)
    site = Site("primary", list(map(parse_address, addresses(pair, "primary"))), None, None, 60)
    waits = [("WAIT", 1, 10_000), ("WAITAOF", 0, 1, 10_000), ("HARBOR.WAIT", "pay", "dr", 10_000)]
    clients = [Client(site) for _ in waits]
    pair.link("--cut")
    for client in clients:
        assert client.ask(slot_of("pay"), ("SET", "pay", 100)) == [b"OK"]

    def confirmed(client, wait):
        try:
            return client.send(slot_of("pay"), wait) in ([1], [[1, 1]])
        except ConnectionError:
            return False

    with ThreadPoolExecutor(len(waits)) as pool:
        answers = pool.map(confirmed, clients, waits)
        pair.run("dr", "promote", "--yes")
        pair.link("--heal")
        pair.run("primary", "rejoin", "--from", "dr", "--export", tmp_path / "lost.jsonl")
        assert len((tmp_path / "lost.jsonl").read_text().splitlines()) == len(waits)
        assert list(answers) == [False] * len(waits)


def test_a_wait_during_the_promotion_back_never_confirms_a_dropped_write(start_pair, tmp_path):
    pair = start_pair(primary=3, dr=14, link_rtt_ms=2)
    site = Site("primary", list(map(parse_address, addresses(pair, "primary"))), None, None, 60)
    client, slot = Client(site), slot_of("pay")
    pair.link("--cut")
    assert client.ask(slot, ("SET", "pay", 100)) == [b"OK"]
    position = client.ask(slot, ("HARBOR.POSITION", "pay"))[0][1]
    pair.run("dr", "promote", "--yes")
    pair.link("--heal")
    pair.run("primary", "rejoin", "--from", "dr", "--export", tmp_path / "lost.jsonl")
    # Other writes take the dropped one's position.
    pair.client("dr").pipeline([("INCR", "{pay}other")] * position)
    pair.wait_mirrored("dr", "primary")
    pair.wait_mirrored("primary", "dr")

    def answer_unless_standby():
        answer = client.send(slot, ("WAIT", 1, 1))
        return None if "replica" in first_error(answer) else answer

    with ThreadPoolExecutor(1) as pool:
        promotion = pool.submit(pair.run, "primary", "promote", "--yes", "--force")
        answer = wait_until(answer_unless_standby, "the promotion", interval=0)
        promotion.result()
    assert first_error(answer).startswith("UNBLOCKED"), answer
