import re
import shutil
from dataclasses import replace
from pathlib import Path

from harness.client import ClusterClient, Connection, ReplyError
from harness.command import HARBOR, harbor
from harness.ports import PortRange
from harness.waiting import PATIENCE_SECONDS, wait_until
from testkit.launcher.local_pair import LocalPair

_CRASH = re.compile(r".*(Sanitizer|runtime error:|broken invariant|terminate called).*", re.I)


def _admits(address, login):
    try:
        with Connection(address) as connection:
            return connection.call("AUTH", *login)
    except (OSError, ReplyError):
        return False


class Pair(LocalPair):
    """A pair on ports of its own, with clients. The fixture `start_pair` makes them."""

    def __init__(self, folder, binary=HARBOR):
        super().__init__(replace(harbor, path=binary), Path(folder))
        self.ports = PortRange()
        self._clients = []
        self._login = None

    def up(self, settings=None, **flags):
        """`up(dr=14, link_rtt_ms=2, settings={"log.retention": "0", "dr:repair.delay": "1s"})`"""
        pairs = (settings or {}).items()
        self.launch(self.ports.base, [f"{key}={value}" for key, value in pairs], **flags)
        return self

    def config(self, cluster):
        return self.cluster(cluster).file

    def run(self, cluster, *args, **options):
        return self.cluster(cluster).execute(*args, **options)

    def status(self, cluster):
        return self.cluster(cluster).status()

    def client(self, cluster, **options):
        addresses = [p["client"] for p in self.processes(cluster, "node")]
        self._clients.append(ClusterClient(addresses, **{"auth": self._login, **options}))
        return self._clients[-1]

    def add_confirming_user(self):
        """Gives both sites the confirming user "default", and yields the file of its password.

        From then on `client` logs in as another user, who does not confirm.
        """
        file = self.dir / "confirming.password"
        file.write_text("secret\n")
        self._login = "tester", "secret"
        for user in (["default", "--confirm"], ["tester", "--local"]):
            self.run("primary", "user", "add", *user, "--access", "read-write",
                     "--password-file", file)
        for node in self.processes(kind="node"):
            wait_until(lambda: _admits(node["client"], self._login), "the users to be loaded")
        return file

    def disk_bytes(self, cluster):
        """What the nodes' data folders take on disk."""
        total = 0
        for process in self.processes(cluster, "node"):
            for file in Path(process["data_dir"]).rglob("*"):
                try:
                    total += file.stat().st_blocks * 512
                except FileNotFoundError:
                    continue
        return total

    def wait_mirrored(self, source="primary", peer="dr"):
        self.cluster(source).await_mirrored(peer, PATIENCE_SECONDS)

    def assert_holds(self, cluster, values):
        """Asserts that the cluster has these string keys with these values."""
        client = self.client(cluster)
        keys = list(values)
        for first in range(0, len(keys), 500):
            batch = keys[first:first + 500]
            replies = client.pipeline([("GET", key) for key in batch])
            wrong = [key for key, reply in zip(batch, replies) if reply != values[key]]
            assert not wrong, f"{cluster} has wrong or missing values for {wrong[:10]}"

    def log_of(self, name):
        return (self.dir / "logs" / f"{name}.log").read_text(errors="replace")

    def close(self):
        """Stops everything and deletes the data. Keeps the logs, and fails if one shows a crash."""
        for client in self._clients:
            client.close()
        crashes = []
        if self.exists():
            self.down()
            for process in self.processes():
                shutil.rmtree(process["data_dir"], ignore_errors=True)
            for log in (self.dir / "logs").iterdir():
                if crash := _CRASH.search(log.read_text(errors="replace")):
                    crashes.append(f"{log}: {crash.group(0)}")
        self.ports.release()
        assert not crashes, "\n".join(crashes)
