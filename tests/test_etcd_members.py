"""`harbor etcd` alone: its limits, and members that start with no data."""

import json
import re
import shutil
import ssl
from base64 import b64decode, b64encode
from urllib.error import HTTPError
from urllib.request import urlopen

import pytest

from harness import wait_until

MIB = 2**20


class Member:
    def __init__(self, site, process):
        self._site = site
        self._process = process
        self._tls = ssl.create_default_context(cafile=site.tls_dir / "ca.crt")
        self._tls.load_cert_chain(site.tls_dir / "admin.crt", site.tls_dir / "admin.key")
        self._log = site.dir / f"{process['name']}.log"
        self._earlier_text = ""

    def start(self, *options):
        self._earlier_text = self._log.read_text() if self._log.exists() else ""
        self._site.start(self._process, options=options)

    def kill(self):
        self._site.running[self._process["name"]].kill()
        self._site.running[self._process["name"]].wait()

    def wipe(self):
        shutil.rmtree(self._process["data_dir"])

    def running(self):
        return self._site.running[self._process["name"]].poll() is None

    def said(self, words):
        """Since its last start."""
        return words in self._log.read_text().removeprefix(self._earlier_text)

    def has_data(self):
        return (self._site.dir / self._process["data_dir"] / "member/wal").exists()

    def fetch(self, path, body=None, timeout=60):
        url = f"https://{self._process['client']}{path}"
        with urlopen(url, body, timeout, context=self._tls) as reply:
            return reply.read()

    def put(self, value):
        request = {"key": b64encode(b"key").decode(), "value": b64encode(value).decode()}
        self.fetch("/v3/kv/put", json.dumps(request).encode())

    def get(self):
        """A list of the key's one value, or of None if it has none. Empty without a quorum."""
        request = json.dumps({"key": b64encode(b"key").decode()}).encode()
        try:
            reply = json.loads(self.fetch("/v3/kv/range", request, timeout=2))
        except OSError:
            return []
        return [b64decode(reply["kvs"][0]["value"]) if "kvs" in reply else None]


@pytest.fixture
def members(init_site):
    site = init_site("alone", "--role", "primary", "--nodes", 3,
                     "--etcd-hosts", "127.0.0.1,127.0.0.1,127.0.0.1")
    return [Member(site, process) for process in site.processes("etcd")]


def start_all(members):
    for member in members:
        member.start()
    for member in members:
        wait_until(member.get, "a quorum")


def test_members_may_start_one_by_one(members):
    first, second, third = members
    first.start()
    wait_until(lambda: first.said("waits until most members answer"), "the first to wait")
    second.start()
    wait_until(first.get, "a quorum of two")
    first.put(b"before the third")
    third.start()
    assert wait_until(third.get, "the third to join") == [b"before the third"]


def check_that_emptying_undoes_no_commit(emptied, behind, current):
    current.put(b"committed")
    emptied.kill()
    current.kill()
    emptied.wipe()

    emptied.start()
    wait_until(lambda: emptied.has_data() or emptied.said("has no data"), "it to decide")
    behind.start()
    verdicts = ("has lost its data", "has no quorum")
    wait_until(lambda: behind.get() or any(map(emptied.said, verdicts)), "them to meet")
    assert behind.get() == []

    current.start()
    assert wait_until(behind.get, "a quorum") == [b"committed"]

    def rejoined():
        if not emptied.running():  # As systemd would, if the others took over 30 s.
            emptied.start()
        return emptied.get()

    assert wait_until(rejoined, "the emptied member to rejoin") == [b"committed"]


def test_an_emptied_member_that_starts_first_undoes_no_commit(members):
    _, behind, current = members
    start_all(members)
    behind.kill()
    wait_until(current.get, "a leader")
    check_that_emptying_undoes_no_commit(*members)


def test_a_member_that_missed_anothers_whole_life_is_no_witness(members):
    emptied, behind, current = members
    start_all([behind, current])
    behind.kill()
    emptied.start("--new")  # True, though no quorum is there to say so.
    wait_until(emptied.get, "a quorum")
    wait_until(current.get, "a leader")
    check_that_emptying_undoes_no_commit(*members)


def test_etcd_takes_no_request_that_it_cannot_read_back_at_start(members):
    start_all(members)
    largest = bytes(9 * MIB - 1024)
    members[0].put(largest)
    with pytest.raises(HTTPError) as refusal:
        members[0].put(bytes(10 * MIB))
    assert re.search(b"too large|larger than max", refusal.value.read())
    for member in members:
        member.kill()
    start_all(members)
    assert wait_until(members[1].get, "the value") == [largest]


def test_etcd_has_room_for_every_logs_tail(members):
    start_all(members)
    metrics = members[0].fetch("/metrics")
    quota = re.search(rb"^etcd_server_quota_backend_bytes (.*)", metrics, re.MULTILINE)
    assert float(quota[1]) == 8 * 2**30
