import json
import ssl
from base64 import b64decode, b64encode
from pathlib import Path
from urllib.request import urlopen


def _varint(number):
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + _varint(number // 128)


class Etcd:
    """One member of a cluster's etcd, with its records as they are stored."""

    def __init__(self, process, tls_dir):
        self._process = process
        self._tls = ssl.create_default_context(cafile=tls_dir / "ca.crt")
        self._tls.load_cert_chain(tls_dir / "admin.crt", tls_dir / "admin.key")

    def _post(self, path, **request):
        body = json.dumps(request, default=lambda word: b64encode(word).decode())
        url = f"https://{self._process['client']}/v3/kv/{path}"
        with urlopen(url, body.encode(), 60, context=self._tls) as reply:
            return json.load(reply)

    def answers(self):
        try:
            return bool(self._post("range", key=b"?"))
        except OSError:
            return False

    def records(self):
        found = self._post("range", key=b"harbor/", range_end=b"harbor0").get("kvs", [])
        return {b64decode(pair["key"]).decode(): b64decode(pair.get("value", "")) for pair in found}

    def revisions(self):
        """The revision at which each record last changed."""
        found = self._post("range", key=b"harbor/", range_end=b"harbor0")["kvs"]
        return {b64decode(pair["key"]).decode(): int(pair["mod_revision"]) for pair in found}

    def load(self, records, revisions):
        """Fills a new etcd as if it had compacted its past, with each record at its revision."""
        for revision in range(2, max(revisions.values()) + 1):
            puts = [{"key": key.encode(), "value": value} for key, value in records.items()
                    if revisions[key] == revision] or [{"key": b"filler"}]
            reply = self._post("txn", success=[{"request_put": put} for put in puts])
            assert int(reply["header"]["revision"]) == revision
        self._post("deleterange", key=b"filler")
        self._post("compaction", revision=revision)

    def head_of(self, key):
        """How the database begins this record, and the offset of its revision in that."""
        (pair,) = self._post("range", key=key.encode())["kvs"]
        head = bytes([0x0A, len(key)]) + key.encode()
        head += b"\x10" + _varint(int(pair["create_revision"])) + b"\x18"
        return head + _varint(int(pair["mod_revision"])), len(head)

    def put(self, key, value):
        self._post("put", key=key.encode(), value=value)

    def delete(self, key):
        self._post("deleterange", key=key.encode())

    def flip_bit(self, value, offset, bit):
        """Damages `value` wherever this member's database has it. Returns how often that is."""
        path = Path(self._process["data_dir"]) / "member/snap/db"
        stored = path.read_bytes()
        count = 0
        with path.open("r+b") as file:
            place = -1
            while (place := stored.find(value, place + 1)) >= 0:
                file.seek(place + offset)
                file.write(bytes([value[offset] ^ 1 << bit]))
                count += 1
        return count
