import re
import shutil

from harness.client import ClusterClient
from harness.command import harbor, harbor_json
from harness.ports import PortRange
from harness.waiting import PATIENCE_SECONDS, wait_until
from testkit.launcher.cluster import Cluster


class Site:
    """One more cluster, made by `harbor init` and run with `harbor etcd` and `harbor node`."""

    def __init__(self, folder, name):
        self.name = name
        self.dir = folder
        self.config = folder / f"{name}.toml"
        self.tls_dir = folder / f"{name}-tls"
        self.ports = PortRange()
        self.running = {}
        self._cluster = Cluster(harbor, self.config)

    def init(self, *args):
        self.run("init", "--base-port", self.ports.base, *args)

    def run(self, *args, **options):
        return self._cluster.execute(*args, **options)

    def processes(self, kind=None):
        listed = harbor_json("config", "list", "-c", self.config)
        return [process for process in listed if kind in (None, process["kind"])]

    def start(self, process, config=None, options=()):
        name = process["name"]
        self.running[name] = harbor.launch(self.dir / f"{name}.log", process["kind"], "-c",
                                           config or self.config, name, *options)

    def start_all(self):
        for process in self.processes():
            self.start(process)
        self.wait_serving()
        return self

    def found_with(self, *processes):
        """Starts these with a file that lists no other node, since a new cluster waits for all."""
        absent = [f'name = "{node["name"]}"' for node in self.processes("node")
                  if node not in processes]
        tables = re.split(r"^(?=\[)", self.config.read_text(), flags=re.MULTILINE)
        shorter = self.dir / f"{self.name}-founders.toml"
        shorter.write_text("".join(
            table for table in tables if not any(line in table for line in absent)))
        for process in processes:
            self.start(process, shorter if process["kind"] == "node" else None)
        self.wait_serving()

    def wait_serving(self):
        def serving():
            assert all(child.poll() is None for child in self.running.values()), self.dir
            return self._cluster.ends()

        wait_until(serving, f"{self.config} to serve")

    def wait_all_up(self):
        """A site serves before its last nodes have joined."""
        all_up = ["up"] * len(self.processes("node"))
        wait_until(lambda: [node["state"] for node in self.status().get("nodes", [])] == all_up,
                   f"all nodes of {self.name}")

    def kill(self, name):
        child = self.running.pop(name)
        child.kill()
        child.wait()

    def status(self):
        return self._cluster.status()

    def wait_mirrored(self, peer):
        self._cluster.await_mirrored(peer, PATIENCE_SECONDS)

    def client(self, **options):
        return ClusterClient([node["client"] for node in self.processes("node")], **options)

    def close(self):
        for child in self.running.values():
            child.kill()
            child.wait()
        for process in self.processes() if self.running else []:
            shutil.rmtree(process["data_dir"], ignore_errors=True)
        self.ports.release()
