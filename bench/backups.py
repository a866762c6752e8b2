"""Agents of `harbor backup`, for the rows of targets.py."""

import json
import shutil
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from harness import Cluster
from rig import Rig, require, timed, wait_until
from table import Figures

BLOB_BYTES = 4096


@contextmanager
def running_agent(rig: Rig, follows: bool) -> Iterator[None]:
    """One that follows DR's logs, or else takes one whole base after another."""
    folder, stop = rig.folder / "backup", threading.Event()
    command = ("backup", "run", "-c", rig.pair.cluster("dr").file, "--to", folder)

    def take_bases() -> None:
        while not stop.is_set():
            rig.pair.harbor(*command)
            shutil.rmtree(folder)

    def follow() -> None:
        with rig.pair.harbor.launch(rig.folder / "agent.log", *command, "--follow") as agent:
            stop.wait()
            require(agent.poll() is None, "the agent runs on")
            agent.kill()
        shutil.rmtree(folder)

    if follows:
        rig.pair.harbor(*command)
    with ThreadPoolExecutor() as pool:
        running = pool.submit(follow if follows else take_bases)
        try:
            yield
        finally:
            stop.set()
    running.result()


@contextmanager
def new_cluster(rig: Rig) -> Iterator[Cluster]:
    folder = rig.folder / "new"
    folder.mkdir()
    new = Cluster(rig.pair.harbor, folder / "new.toml")
    new.run("init", "--role", "standby", "--nodes", rig.setup.dr_nodes, "--logs", rig.setup.logs,
            "--base-port", rig.setup.base_port + 500)
    servers = [rig.launcher.harbor.launch(folder / "log", one["kind"], "-c", new.file, one["name"])
               for one in json.loads(new.run("config", "list", "--json"))]
    try:
        wait_until(new.ends, "the new cluster serves")
        yield new
    finally:
        for server in servers:
            server.kill()
            server.wait()
        shutil.rmtree(folder)


def backup_rates(rig: Rig, data_bytes: int, checks: bool) -> Figures:
    """Of values that do not compress, from the start of the commands to their end."""
    folder, logs = rig.folder / "backup", rig.setup.logs

    def rate(agents: int, cluster: Cluster, *verb: object) -> float:
        shares = [f"{logs * i // agents}-{logs * (i + 1) // agents - 1}" for i in range(agents)]
        with ThreadPoolExecutor(agents) as pool:
            return data_bytes / 1e6 / timed(lambda: list(pool.map(
                lambda share: cluster.run("backup", *verb, folder, "--logs", share), shares)))

    _, record = rig.write("--rate", 0, "--workload", "blobs", "--value-bytes", BLOB_BYTES,
                          "--hot-percent", 0, "--requests", data_bytes // BLOB_BYTES)
    rig.await_mirrored("primary", "dr")
    rig.verb("dr", "checkpoint")
    for agents in (1, 2, 4):
        yield f"{agents} backing up, MB/s", rate(agents, rig.pair.cluster("dr"), "run", "--to")
        with new_cluster(rig) as new:
            yield f"{agents} restoring, MB/s", rate(agents, new, "restore", "--from")
            if checks:
                new.run("bench", "--check", record, "--acknowledged", "--timeout-seconds", 120)
        shutil.rmtree(folder)
