import json
import shutil
import subprocess

from harness.client import ClusterClient
from harness.command import HARBOR, harbor, harbor_json
from harness.ports import PortRange
from harness.waiting import wait_mirrored, wait_until


class Site:
    """One more cluster, made by `harbor init` and run with `harbor etcd` and `harbor node`."""

    def __init__(self, folder, name):
        self.name = name
        self.dir = folder
        self.config = folder / f"{name}.toml"
        self.tls_dir = folder / f"{name}-tls"
        self.ports = PortRange()
        self.running = {}

    def init(self, *args):
        self.run("init", "--base-port", self.ports.base, *args)

    def run(self, *args, **options):
        return harbor(*args, "-c", self.config, **options)

    def processes(self, kind=None):
        listed = harbor_json("config", "list", "-c", self.config)
        return [process for process in listed if kind in (None, process["kind"])]

    def start(self, process, config=None, options=()):
        with open(self.dir / f"{process['name']}.log", "ab") as log:
            command = [HARBOR, process["kind"], "-c", config or self.config, process["name"]]
            command += options
            self.running[process["name"]] = subprocess.Popen(command, stdout=log, stderr=log)

    def start_all(self):
        for process in self.processes():
            self.start(process)
        self.wait_serving()
        return self

    def wait_serving(self):
        def serving():
            assert all(child.poll() is None for child in self.running.values()), self.dir
            report = self.run("status", "--json", expect=None).stdout
            logs = json.loads(report)["logs"] if report else None
            return logs and all(log["last"] is not None for log in logs)

        wait_until(serving, f"{self.config} to serve")

    def kill(self, name):
        child = self.running.pop(name)
        child.kill()
        child.wait()

    def status(self):
        return json.loads(self.run("status", "--json", expect=None).stdout)

    def wait_mirrored(self, peer):
        wait_mirrored(self.status, peer)

    def client(self, **options):
        return ClusterClient([node["client"] for node in self.processes("node")], **options)

    def close(self):
        for child in self.running.values():
            child.kill()
            child.wait()
        for process in self.processes() if self.running else []:
            shutil.rmtree(process["data_dir"], ignore_errors=True)
        self.ports.release()
