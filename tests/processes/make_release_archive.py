"""Stores data with a released build, and packs it for test_upgrade.py.

    HARBOR=path/to/released/harbor python3 tests/processes/make_release_archive.py [FOUNDER]

tools/build-release makes such a build. FOUNDER is the release before it, which then creates the
sites, so that they are not finalized.

The archive has the nodes' folders, etcd's records, and what clients must read. It has no
certificates, and no files of etcd's own, so neither time nor a new etcd spoils it. A second archive
has a backup of DR.
"""

import json
import random
import shutil
import sys
import tarfile
import tempfile
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

from harness import ROOT, Site, harbor, wait_until
from harness.etcd import Etcd

# The codes give table layouts 1, 3 and 2.
SHAPES = {"dr": ("standby", "rs(10,4)", 14), "narrow": ("standby", "rs(2,2)", 4),
          "primary": ("primary", "3x", 4)}
# The data keeps the addresses that it was made on. No test listens on these.
HOST = "127.1.0.1"
BASE_PORTS = {"dr": 2600, "narrow": 2700, "primary": 2750}
FAR_DEADLINE_MS = 32_000_000_000_000
WITHOUT_COLLECTIONS = ("0.1.0", "0.2.0", "0.3.0")


def init_arguments(name, folder):
    role, code, nodes = SHAPES[name]
    peers = ["--peer", folder / "dr.toml", folder / "narrow.toml"] if role == "primary" else []
    return ["--role", role, "--code", code, "--nodes", nodes, "--logs", 2, *peers]


def etcd_of(site):
    return Etcd(site.processes("etcd")[0], site.tls_dir)


def as_text(reply):
    if isinstance(reply, list):
        return [as_text(part) for part in reply]
    return reply.decode() if isinstance(reply, bytes) else reply


def read_collections(client):
    reads = [("LRANGE", "list", 0, -1), ("SMISMEMBER", "set", *range(40)),
             ("ZRANGE", "zset", 0, -1, "WITHSCORES"), ("XRANGE", "stream", "-", "+"),
             ("XPENDING", "stream", "group")]
    return as_text([client.call(*read) for read in reads])


class Contents:
    def __init__(self, client):
        self._client = client
        self._random = random.Random(1)
        self.strings, self.hashes, self.deadlines = {}, {}, {}
        self._has_collections = harbor("--version").stdout.split()[-1] not in WITHOUT_COLLECTIONS
        if self._has_collections:
            client.call("XGROUP", "CREATE", "stream", "group", 0, "MKSTREAM")

    def _text(self):
        return self._random.randbytes(self._random.randrange(1, 50)).hex()

    def change(self):
        """Adds, overwrites and deletes, so that later rounds hide rows of earlier ones."""
        commands = []
        for number in self._random.sample(range(300), 150):
            key = f"string:{number}"
            self.deadlines.pop(key, None)
            self.strings[key] = self._text() if number % 7 else None
            commands.append(("SET", key, self._text()))
            commands.append(("SET", key, self.strings[key]) if number % 7 else ("DEL", key))
        for number in self._random.sample(range(20), 10):
            fields = self.hashes.setdefault(f"hash:{number}", {})
            for field in list(fields)[:2]:
                del fields[field]
                commands.append(("HDEL", f"hash:{number}", field))
            for field in self._random.sample("abcdefghijklmnop", 6):
                fields[field] = self._text()
                commands.append(("HSET", f"hash:{number}", field, fields[field]))
        live = [key for key, value in {**self.strings, **self.hashes}.items() if value]
        for key in self._random.sample(live, 30):
            self.deadlines[key] = FAR_DEADLINE_MS + self._random.randrange(10**6)
            commands.append(("PEXPIREAT", key, self.deadlines[key]))
        self._client.pipeline(commands)
        if self._has_collections:
            self._change_collections()

    def _change_collections(self):
        commands = []
        for number in self._random.sample(range(40), 12):
            commands += [("RPUSH", "list", self._text()), ("SADD", "set", number),
                         ("ZADD", "zset", number / 4, self._text()),
                         ("XADD", "stream", "*", "field", self._text())]
        commands += [("LPOP", "list", 3), ("SPOP", "set", 3), ("ZPOPMIN", "zset", 3)]
        self._client.pipeline(commands)
        self._client.pipeline([("XREADGROUP", "GROUP", "group", "worker", "COUNT", 5,
                                "STREAMS", "stream", ">")], key="stream")

    def snapshot(self):
        held = {"strings": self.strings, "hashes": self.hashes, "deadlines": self.deadlines}
        if self._has_collections:
            held["collections"] = read_collections(self._client)
        return json.loads(json.dumps(held))


def kill_nodes(site):
    for node in site.processes("node"):
        if node["name"] in site.running:
            site.kill(node["name"])


def store(sites):
    """Returns what each site holds."""
    primary, dr, narrow = sites["primary"], sites["dr"], sites["narrow"]
    contents = Contents(primary.client())
    for into_tables in (True, True, False):
        contents.change()
        for standby in (dr, narrow):
            primary.wait_mirrored(standby.name)
        dr.run("backup", "run", "--to", dr.dir / "backup")
        for site in sites.values() if into_tables else []:
            site.run("checkpoint")
    shipped = contents.snapshot()

    # A takeover below full width leaves the log's end, and its last stripe, in etcd.
    lost = narrow.status()["logs"][0]["owner"]
    narrow.kill(lost)
    wait_until(lambda: narrow.status()["logs"][0]["owner"] not in (None, lost), "an heir")
    narrow.wait_serving()
    kill_nodes(narrow)
    kill_nodes(dr)
    for node in dr.processes("node")[:3]:
        shutil.rmtree(node["data_dir"])

    contents.change()
    primary.run("checkpoint")
    contents.change()
    written = contents.snapshot()
    kill_nodes(primary)
    return {"primary": written, "dr": shipped, "narrow": shipped}


def anonymous(entry):
    entry.uid = entry.gid = entry.mtime = 0
    entry.uname = entry.gname = ""
    return entry


def add_site(archive, site, held):
    records = {key: value.hex() for key, value in etcd_of(site).records().items()}
    stored = site.dir / f"{site.name}.json"
    stored.write_text(json.dumps({"etcd": records, "revisions": etcd_of(site).revisions(), **held}))
    archive.add(stored, stored.name, filter=anonymous)
    for node in site.processes("node"):
        if Path(node["data_dir"]).exists():
            archive.add(node["data_dir"], node["name"], filter=anonymous)


def pack(sites, held, folder, file):
    path = ROOT / "tests/processes/releases" / file
    with tarfile.open(path, "w:xz", preset=9) as archive:
        for name, site in sites.items():
            add_site(archive, site, held[name])
    with tarfile.open(path.parent / "backups" / file, "w:xz", preset=9) as archive:
        (folder / "held.json").write_text(json.dumps(held["dr"]))
        for name in ("backup", "held.json"):
            archive.add(folder / name, name, filter=anonymous)


def found_with(founder, sites):
    with patch("harness.site.harbor", replace(harbor, path=Path(founder).resolve())):
        for site in sites.values():
            site.start_all()
    for site in sites.values():
        kill_nodes(site)
        for node in site.processes("node"):
            site.start(node)
    for site in sites.values():
        site.wait_serving()
        site.wait_all_up()


def main(founder=None):
    version = harbor("--version").stdout.split()[-1]
    file = f"{version}-unfinalized.tar.xz" if founder else f"{version}.tar.xz"
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        sites = {name: Site(folder, name) for name in SHAPES}
        try:
            for name, site in sites.items():
                site.run("init", "--base-port", BASE_PORTS[name], "--hosts", HOST,
                         "--domain-per-node", *init_arguments(name, folder))
            if founder:
                found_with(founder, sites)
            else:
                for site in sites.values():
                    site.start_all()
            pack(sites, store(sites), folder, file)
        finally:
            for site in sites.values():
                site.close()


if __name__ == "__main__":
    main(*sys.argv[1:])
