"""A primary and its replica, for Harbor and each peer, on the same cores and the same link."""

import os
import re
import shutil
import socket
import subprocess
import time
import tomllib
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from harness import LocalPair, Program, run


@dataclass
class Setup:
    harbor: Path
    peers: Path
    folder: Path
    base_port: int
    round_trip_ms: int
    server_cores: list[int]
    client_cores: list[int]
    settings: list[str]
    primary_nodes: int = 4
    dr_nodes: int = 18
    logs: int = 1
    domains: int | None = None  # On each site. By default each node is one.
    client: Path | None = None  # Another build of `harbor`, for the load and the read-back.
    keep_logs: Path | None = None
    encrypt: bool = False


def pinned(cores: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def await_info(port: int, line: str) -> None:
    """Waits until the server's INFO has this line."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with suppress(OSError), socket.create_connection(("127.0.0.1", port), 5) as server:
            server.sendall(b"INFO replication\r\n")
            if line.encode() in server.recv(65536):
                return
        time.sleep(0.1)
    raise RuntimeError(f"the server on port {port} never reported {line}")


def proc_number(pid: int, file: str, name: str) -> int:
    """0 for a process that has ended."""
    with suppress(OSError):
        if found := re.search(rf"^{name}:\s*(\d+)", Path(f"/proc/{pid}/{file}").read_text(), re.M):
            return int(found[1])
    return 0


def cpu_seconds(pid: int) -> float:
    """User and system time, with the children that it has reaped. 0 for one that has ended."""
    with suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
    return 0


def compaction_seconds(pid: int) -> float:
    """The CPU time of RocksDB's pools, which Harbor uses only to compact."""
    nanoseconds = 0
    with suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                if (thread / "comm").read_text().startswith("rocksdb:"):
                    nanoseconds += int((thread / "schedstat").read_text().split()[0])
    return nanoseconds / 1e9


def sockets(pid: int) -> int:
    count = 0
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            count += os.readlink(descriptor).startswith("socket:")
    return count


def disk_bytes(folder: Path) -> int:
    """What the files take, though a server may be deleting some meanwhile."""
    # A node's `reserve` is free space.
    done = subprocess.run(["du", "-sB1", "--exclude=reserve", folder], capture_output=True,
                          text=True)
    return int(done.stdout.split()[0])


class System:
    """A context manager. Starts on empty disks, and leaves nothing behind."""

    connections = 1  # For each log.

    def __init__(self, setup: Setup) -> None:
        self.setup = setup
        self.folder = setup.folder / "pair"
        # Servers inherit the cores of the verb that starts them.
        self.launcher, self.pair = (
            LocalPair(Program(setup.harbor, partial(pinned, cores)), self.folder)
            for cores in (setup.server_cores, setup.client_cores))
        self.primary: list[str] = []  # What `harbor bench` needs to load it.
        self.replica: list[str] = []  # And to read it back.
        self.pids: list[int] = []
        self.replica_folders: list[Path] = []

    def __enter__(self) -> "System":
        try:
            self.start()
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *error: object) -> None:
        self.stop()

    def start(self) -> None:
        setup = self.setup
        self.launcher.launch(setup.base_port, setup.settings, link_rtt_ms=setup.round_trip_ms,
                             primary=setup.primary_nodes, dr=setup.dr_nodes, logs=setup.logs,
                             **({"domains": setup.domains} if setup.domains else {}),
                             **({"encrypt": True} if setup.encrypt else {}))

    def stop(self) -> None:
        if self.pair.exists():
            self.pair.down()
            if self.setup.keep_logs:
                shutil.copytree(self.folder / "logs", self.setup.keep_logs, dirs_exist_ok=True)
        shutil.rmtree(self.folder, ignore_errors=True)

    def harbor(self, *arguments: object) -> str:
        return self.pair.harbor(*arguments).stdout

    def run_bench(self, *arguments: object) -> str:
        program = self.setup.client or self.setup.harbor
        return run(*pinned(self.setup.client_cores, program, "bench", *arguments))

    def link(self, *arguments: object) -> str:
        return self.pair.link(*arguments)

    def link_bytes(self) -> int:
        return int(self.pair.link_stats()["bytes_to_dr"])

    def replica_bytes(self) -> int:
        return sum(disk_bytes(folder) for folder in self.replica_folders)

    def written_bytes(self) -> int:
        """What all servers have written to disk, with the children that they have reaped."""
        return sum(proc_number(pid, "io", "write_bytes") for pid in self.pids)

    def cpu_seconds(self) -> float:
        return sum(map(cpu_seconds, self.pids))


class Harbor(System):
    def start(self) -> None:
        super().start()
        self.primary = ["-c", str(self.folder / "primary.toml")]
        if self.connections > 1:
            self.primary += ["--connections", str(self.connections)]
        self.replica = ["-c", str(self.folder / "dr.toml")]
        for process in self.pair.processes():
            if process["kind"] == "link":
                os.sched_setaffinity(process["pid"], self.setup.client_cores)
                continue
            self.pids.append(process["pid"])
            if process["kind"] == "node" and process["cluster"] == "dr":
                self.replica_folders.append(Path(process["data_dir"]))


class Peer(System):
    """Borrows the link of a stopped `harbor up`: its primary listens on the first node's port."""

    program = ""
    lag_probe = ""

    def __init__(self, setup: Setup) -> None:
        super().__init__(setup)
        self.servers: list[subprocess.Popen[bytes]] = []

    def settings(self, source_port: int | None) -> list[str]:
        """The lines of a configuration file. A replica has a source."""
        raise NotImplementedError

    def start(self) -> None:
        super().start()
        self.pair.down()
        self.pair.start("link")
        node = tomllib.loads((self.folder / "primary.toml").read_text())["nodes"][0]
        port, replica_port = node["port"], node["client_port"]
        link_port = int(node["link_address"].rpartition(":")[2])

        self.launch("source", port, None)
        await_info(port, "role:master")
        self.replica_folders = [self.launch("replica", replica_port, link_port)]
        await_info(replica_port, "master_link_status:up")
        self.primary = ["--server", f"127.0.0.1:{port}", "--lag", self.lag_probe,
                        "--connections", str(self.connections)]
        self.replica = ["--server", f"127.0.0.1:{replica_port}"]

    def launch(self, name: str, port: int, source_port: int | None) -> Path:
        data = self.folder / name
        data.mkdir()
        config = self.folder / f"{name}.conf"
        lines = ["bind 127.0.0.1", f"port {port}", f'dir "{data}"', *self.settings(source_port)]
        config.write_text("\n".join(lines) + "\n")
        with (self.folder / f"{name}.log").open("w") as log:
            command = pinned(self.setup.server_cores, *self.command(config))
            self.servers.append(subprocess.Popen(command, stdout=log, stderr=log))
        self.pids.append(self.servers[-1].pid)
        return data

    def command(self, config: Path) -> list[object]:
        return [self.setup.peers / "bin" / self.program, config]

    def stop(self) -> None:
        for server in self.servers:
            server.kill()
            server.wait()
        super().stop()


class Valkey(Peer):
    program = "valkey-server"
    lag_probe = "waitaof"
    # It reads 16 KiB of a connection between two syncs, so one connection would hold it back.
    connections = 32

    def settings(self, source_port: int | None) -> list[str]:
        lines = ["appendonly yes", "appendfsync always", 'save ""', "repl-backlog-size 1gb",
                 "client-output-buffer-limit replica 0 0 0", "repl-diskless-sync-delay 0",
                 "repl-timeout 3600"]
        return lines + ([f"replicaof 127.0.0.1 {source_port}"] if source_port else [])


class Kvrocks(Peer):
    program = "kvrocks"
    lag_probe = "wait"
    # A worker waits for each write's sync, so syncs are shared only between connections.
    connections = 250
    workers = 128
    primary_syncs = True

    def settings(self, source_port: int | None) -> list[str]:
        sync = "yes" if source_port or self.primary_syncs else "no"
        lines = [f"workers {self.workers}", f"rocksdb.write_options.sync {sync}",
                 "replication-group-sync yes", "log-dir stdout"]
        return lines + ([f"slaveof 127.0.0.1 {source_port}"] if source_port else [])

    def command(self, config: Path) -> list[object]:
        return [self.setup.peers / "bin" / self.program, "-c", config]


class KvrocksNoSync(Kvrocks):
    connections = 32
    workers = 4
    primary_syncs = False


SYSTEMS: dict[str, type[System]] = {
    "harbor": Harbor, "valkey": Valkey, "kvrocks": Kvrocks, "kvrocks-nosync": KvrocksNoSync}


def install_peers(prefix: Path) -> None:
    if all((prefix / "bin" / peer.program).exists() for peer in (Valkey, Kvrocks)):
        return
    action = "install" if (prefix / "conda-meta").exists() else "create"
    subprocess.run(["micromamba", action, "-y", "-p", prefix, "-c", "conda-forge",
                    "valkey-server=9.1", "kvrocks=2.14"], check=True)
