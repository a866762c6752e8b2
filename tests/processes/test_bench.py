"""The bench against Harbor, and against a Redis whose data the tests can spoil."""

import contextlib
import json
import os
import signal
import socketserver
import subprocess
import threading
import time

import pytest

from harness import HARBOR, Connection, harbor, harbor_json, wait_until

WORKLOADS = ["payments", "counters", "setnx", "hashes", "transactions", "blobs"]
SHORT = ["--rate", 2000, "--seconds", 0.3, "--drain-seconds", 60]


def start_bench(*args):
    return subprocess.Popen([str(word) for word in (HARBOR, "bench", "--json", *args)],
                            stdout=subprocess.PIPE, text=True)


def finish(bench):
    output = bench.communicate(timeout=120)[0]
    assert bench.returncode == 0, output
    return json.loads(output)


def await_writes(pair, count):
    """Waits until log 0 has grown by `count`, and returns its owner."""
    def log():
        status = pair.status("primary")["logs"][0]
        return status if status["last"] is not None else None

    goal = wait_until(log)["last"] + count
    wait_until(lambda: wait_until(log)["last"] >= goal, "the bench's writes")
    return wait_until(log)["owner"]


@pytest.mark.parametrize("workload", WORKLOADS)
def test_every_write_is_covered_and_reads_back_from_dr(shared_pair, tmp_path, workload):
    record = tmp_path / "run.rec"
    run = harbor_json("bench", "-c", shared_pair.config("primary"), *SHORT,
                      "--workload", workload, "--record", record, "--read-percent", 50)
    assert run["offered"] == run["acknowledged"] == run["covered"] == 600
    assert run["reads_offered"] == run["reads_answered"] == 300
    assert harbor_json("bench", "--report", record)["read_ms"] == run["read_ms"]
    assert run["lag_ms"]["max"] > 0
    assert run["worst_any_lag_ms"]["max"] <= run["worst_lag_ms"]["max"]

    dr = shared_pair.config("dr")
    assert harbor_json("bench", "-c", dr, "--check", record)["writes_checked"] == 600
    reads = harbor_json("bench", "-c", dr, "--read", record, *SHORT)
    assert (reads["acknowledged"], reads["wrong"]) == (600, 0)


def test_records_of_two_clients_merge(shared_pair, tmp_path):
    records = [tmp_path / "0.rec", tmp_path / "1.rec"]
    start = time.time() + 3
    clients = [start_bench("-c", shared_pair.config("primary"), *SHORT, "--lag", "harbor-wait",
                           "--clients", 2, "--client", index, "--start-at", start,
                           "--record", record) for index, record in enumerate(records)]
    assert [finish(client)["covered"] for client in clients] == [300, 300]
    assert harbor_json("bench", "--report", *records)["covered"] == 600
    check = harbor_json("bench", "-c", shared_pair.config("dr"), "--check", *records)
    assert check["writes_checked"] == 600
    assert "twice" in harbor("bench", "--report", records[0], records[0], expect=2).stderr


def test_lag_grows_behind_a_cut_link(start_pair):
    pair = start_pair(dr=14)
    pair.link("--cut")
    run = harbor_json("bench", "-c", pair.config("primary"), "--rate", 2000, "--seconds", 2,
                      "--drain-seconds", 1, "--series")
    ticks = run["series"]["worst_lag_ms"]
    assert run["covered"] == 0
    assert ticks == sorted(ticks) and ticks[-1] - ticks[-11] == pytest.approx(100, abs=0.1)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_load_follows_a_log_to_its_next_owner(start_pair, tmp_path, fault):
    pair = start_pair(dr=14, logs=1)
    record = tmp_path / "run.rec"
    bench = start_bench("-c", pair.config("primary"), "--rate", 1000, "--seconds", 600,
                        "--timeout-seconds", 600, "--drain-seconds", 60, "--record", record)
    try:
        owner = await_writes(pair, 200)
        getattr(pair, fault)(owner)
        assert await_writes(pair, 500) != owner
    finally:
        bench.send_signal(signal.SIGINT)
    run = finish(bench)
    assert run["covered"] == run["acknowledged"] == run["offered"] - run["unknown"] - run["refused"]
    assert harbor_json("bench", "-c", pair.config("dr"), "--check", record)["ok"]


def test_load_awaits_a_former_owner_that_is_up():
    """Two mock servers. The first hands its slots over, and is silent for a second meanwhile."""
    class Server(socketserver.StreamRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError):
                while header := self.rfile.readline():
                    words = [self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2]
                             for _ in range(int(header[1:]))]
                    self.wfile.write(self.answer(words).encode() + b"\r\n")

        def answer(self, words):
            if words == [b"CLUSTER", b"SLOTS"]:
                return f"*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n+127.0.0.1\r\n:{owners[-1]}"
            if words == [b"CLUSTER", b"NODES"]:
                slots = {owners[-1]: " 0-16383"}
                text = "".join(f"id 127.0.0.1:{port}@0 master - 0{slots.get(port, '')}\n"
                               for port in (former, heir))
                return f"${len(text)}\r\n{text}"
            if words[0] != b"SET":
                return "-ERR unknown command"
            if self.server.server_address[1] == heir:
                return "+OK"
            if owners == [former]:
                owners.append(heir)
                time.sleep(1)
            return f"-MOVED 0 127.0.0.1:{heir}"

    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Server))
                   for _ in range(2)]
        former, heir = (server.server_address[1] for server in servers)
        owners = [former]
        for server in servers:
            threading.Thread(target=server.serve_forever).start()
            stack.callback(server.shutdown)
        run = harbor_json("bench", "--server", f"127.0.0.1:{former}", *SHORT, "--lag", "none")
    assert (run["acknowledged"], run["unknown"]) == (600, 0)


def test_check_finds_lost_and_changed_values(start_redis, tmp_path):
    server, record = start_redis(), tmp_path / "run.rec"
    harbor("bench", "--server", server, *SHORT, "--record", record)
    assert harbor_json("bench", "--server", server, "--check", record)["ok"]

    redis = Connection(server)
    lost, changed, *_ = redis.call("KEYS", "txn:*")
    redis.call("DEL", lost)
    redis.call("SETRANGE", changed, 100, "#")
    check = harbor_json("bench", "--server", server, "--check", record, expect=1)
    assert (check["missing"], check["wrong"]) == (1, 1)


def test_wrong_answers_fail_the_run(start_redis):
    again = ["bench", "--server", start_redis(), *SHORT, "--workload", "setnx", "--seed", 1]
    harbor(*again)
    assert harbor_json(*again, expect=1)["wrong"] == 600


def test_unpaced_reads_keep_their_ratio(start_redis):
    run = harbor_json("bench", "--server", start_redis(), "--rate", 0, "--pipeline", 10,
                      "--requests", 2000, "--read-percent", 1000)
    assert run["acknowledged"] == 2000
    assert run["reads_answered"] == pytest.approx(20_000, abs=110)


@pytest.mark.parametrize("hot_percent", [0, 100])
def test_a_read_that_lacks_an_acknowledged_write_fails_the_run(hot_percent):
    """A mock server shows each write only once the next has come."""
    shown, held = {}, {}

    class Server(socketserver.StreamRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError):
                while header := self.rfile.readline():
                    words = [self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2]
                             for _ in range(int(header[1:]))]
                    self.wfile.write(self.answer(*words) + b"\r\n")

        def answer(self, command, key=None, value=None):
            if command == b"GET":
                found = shown.get(key)
                return b"$-1" if found is None else b"$%d\r\n%s" % (len(found), found)
            if command != b"SET":
                return b"-ERR unknown command"
            shown.update(held)
            held.clear()
            held[key] = value
            return b"+OK"

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Server) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            run = harbor_json("bench", "--server", f"127.0.0.1:{server.server_address[1]}",
                              "--rate", 50, "--seconds", 1, "--read-percent", 1000,
                              "--hot-percent", hot_percent, "--hot-keys", 1, expect=1)
        finally:
            server.shutdown()
    assert run["wrong"] > 0
    assert all(example.startswith("read ") for example in run["wrong_examples"])


def test_password_and_tls(start_redis, ports, tmp_path):
    key, certificate = tmp_path / "key.pem", tmp_path / "certificate.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=test",
                    "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate],
                   check=True, capture_output=True)
    port = str(ports.base + 100)
    start_redis("--requirepass", "secret", "--tls-port", port, "--tls-auth-clients", "no",
                "--tls-cert-file", certificate, "--tls-key-file", key)
    bench = ["bench", "--server", f"127.0.0.1:{port}", "--tls-ca", certificate, *SHORT]

    assert "password" in harbor(*bench, expect=1).stderr
    wrong = harbor(*bench, expect=1, env=os.environ | {"HARBOR_PASSWORD": "guess"})
    assert "WRONGPASS" in wrong.stderr
    (tmp_path / "password").write_text("secret\n")
    assert harbor_json(*bench, "--password-file", tmp_path / "password")["acknowledged"] == 600


def test_bad_input_names_its_cause(shared_pair, start_redis, tmp_path):
    primary, record = shared_pair.config("primary"), tmp_path / "run.rec"
    assert "READONLY" in shared_pair.run("dr", "bench", "--lag", "none", expect=1).stderr
    assert "nowhere" in harbor("bench", "-c", primary, "--peer", "nowhere", expect=1).stderr
    assert "--server" in harbor("bench", expect=2).stderr
    assert "not a bench record" in harbor("bench", "--report", primary, expect=2).stderr

    harbor("bench", "--server", start_redis(), *SHORT, "--record", record)
    record.write_bytes(record.read_bytes()[:-20])
    assert "damaged" in harbor("bench", "--report", record, expect=2).stderr


def test_the_writes_that_end_exposed_are_those_that_dr_lacks(start_pair, tmp_path):
    pair = start_pair(dr=14)
    record, dr = tmp_path / "run.rec", pair.config("dr")
    bench = start_bench("-c", pair.config("primary"), "--exposure", dr, "--rate", 2000, "--seconds",
                        600, "--drain-seconds", 5, "--hot-percent", 0, "--record", record)
    await_writes(pair, 500)
    pair.link("--cut")
    await_writes(pair, 100)
    bench.send_signal(signal.SIGINT)
    run = finish(bench)
    found = json.loads(harbor("bench", "-c", dr, "--check", record, "--acknowledged", "--json",
                              expect=1).stdout)
    assert 0 < found["missing"] == run["exposed_at_end"] <= run["acknowledged"] - run["covered"]
