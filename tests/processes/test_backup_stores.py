"""Backups to an S3 store that has rules of its own, or that fails for a while."""

import base64
import hashlib
import http.client
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from harness import harbor
from harness.ports import PortRange


class Gate(BaseHTTPRequestHandler):
    """Passes each request on to the real store, unless the server's `refuse` yields an error."""

    def answer(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if refusal := self.server.refuse(self, body):
            status, reply = refusal[0], f"<Error><Code>{refusal[1]}</Code></Error>".encode()
        else:
            store = http.client.HTTPConnection(self.server.store)
            store.request(self.command, self.path, body, dict(self.headers))
            response = store.getresponse()
            status, reply = response.status, response.read()
            store.close()
        self.send_response(status)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_PUT = answer


@pytest.fixture
def round_trip(s3, init_site, tmp_path):
    """Yields a function that backs a key up and restores it, through a gate with this `refuse`."""
    def run(refuse):
        gate.store, gate.refuse = s3.endpoint.removeprefix("http://"), refuse
        file = s3.write_credentials(tmp_path / "s3.toml", endpoint=f"http://127.0.0.1:{ports.base}")
        url = [f"s3://vault/{tmp_path.name}", "--credentials", file]
        old, new = (
            init_site(name, "--role", role, "--code", "3x", "--nodes", 3, "--logs", 1).start_all()
            for name, role in (("old", "primary"), ("new", "standby")))
        old.client().call("SET", "pay:1", "10")
        old.run("backup", "run", "--to", *url)
        new.run("backup", "restore", "--from", *url)
        assert new.client().call("GET", "pay:1") == b"10"

    ports = PortRange()
    with ThreadingHTTPServer(("127.0.0.1", ports.base), Gate) as gate:
        threading.Thread(target=gate.serve_forever, daemon=True).start()
        yield run
        gate.shutdown()
    ports.release()


def test_a_bucket_that_locks_its_objects_takes_a_backup(round_trip):
    def demand_a_sum(request, body):
        right = base64.b64encode(hashlib.md5(body).digest()).decode()
        is_bad = request.command == "PUT" and request.headers["Content-MD5"] != right
        return (400, "InvalidRequest") if is_bad else None

    round_trip(demand_a_sum)


def test_errors_that_pass_end_no_backup_or_restore(round_trip):
    timeouts, slowdowns = [(400, "RequestTimeout")], [(503, "SlowDown")] * 6
    first = []

    def fail_for_a_while(request, _):
        if request.command == "PUT" and timeouts:
            return timeouts.pop()
        # Only a restore reads a range.
        if request.headers["Range"] and not first:
            first.append((request.path, request.headers["Range"]))
        is_first = (request.path, request.headers["Range"]) in first
        return slowdowns.pop() if is_first and slowdowns else None

    round_trip(fail_for_a_while)
    assert not timeouts and not slowdowns


def test_a_bucket_that_keeps_versions_shows_that_the_newest_round_was_deleted(
        s3, init_site, tmp_path):
    def objects():
        return set(re.findall("<Key>(.*?)</Key>", s3.call("GET", "kept?list-type=2").stdout))

    assert s3.put("kept")
    enable = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    s3.call("PUT", "kept?versioning=", enable).check_returncode()
    url = ["s3://kept/dr", "--credentials", s3.write_credentials(tmp_path / "s3.toml")]
    old, new = (
        init_site(name, "--role", role, "--code", "3x", "--nodes", 3, "--logs", 1).start_all()
        for name, role in (("old", "primary"), ("new", "standby")))
    old.run("backup", "run", "--to", *url)
    before = objects()
    old.client().call("SET", "pay:1", "10")
    old.run("backup", "run", "--to", *url)
    for name in objects() - before:
        s3.call("DELETE", f"kept/{name}").check_returncode()
    assert objects() == before

    assert "newest round was deleted" in new.run(
        "backup", "restore", "--from", *url, expect=1).stderr
    assert "newest round was deleted" in harbor("backup", "verify", *url, expect=1).stderr
    old.run("backup", "run", "--to", *url)
    harbor("backup", "verify", *url)
    new.run("backup", "restore", "--from", *url)
    assert new.client().call("GET", "pay:1") == b"10"
