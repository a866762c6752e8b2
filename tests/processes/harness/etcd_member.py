import json
import os
import shutil
import ssl
import tomllib
from base64 import b64decode, b64encode
from urllib.request import urlopen

import pytest

from harness.waiting import wait_until

# Stands in for etcd, and holds its start back until told to go on.
SLOW_ETCD = """#!/bin/sh
case "$*" in *--data-dir*)
    touch {folder}/reached
    until [ -e {folder}/go ]; do sleep 0.1; done
esac
exec {etcd} "$@"
"""


class Member:
    """One `harbor etcd` of a Site, with one key."""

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
        return any((self._site.dir / self._process["data_dir"]).glob("member/wal/*.wal"))

    def fetch(self, path, body=None, timeout=60):
        url = f"https://{self._process['client']}{path}"
        with urlopen(url, body, timeout, context=self._tls) as reply:
            return reply.read()

    def lists_members(self):
        """Its peer port does so even without a quorum."""
        listed = tomllib.loads(self._site.config.read_text())["etcd"]
        (own,) = (one for one in listed if one["name"] == self._process["name"])
        url = f"https://{own['host']}:{own['peer_port']}/members"
        try:
            with urlopen(url, None, 2, context=self._tls) as reply:
                # It says null until it has replayed its log.
                return len(json.load(reply) or []) == len(listed)
        except OSError:
            return False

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

    def revive_and_get(self):
        """Restarts it first if it has ended, as systemd would."""
        if not self.running():
            self.start()
        return self.get()


def start_behind_gate(member, gate):
    gate.mkdir()
    (gate / "etcd").write_text(SLOW_ETCD.format(folder=gate, etcd=shutil.which("etcd")))
    (gate / "etcd").chmod(0o755)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATH", str(gate), prepend=os.pathsep)
        member.start()


def start_all(members):
    for member in members:
        member.start()
    for member in members:
        wait_until(member.get, "a quorum")
