"""The hosts of one folder, and what can happen to them."""

import json
import shutil
import sys
import zlib
from pathlib import Path

from ..launcher.shell import run
from .disk import CUT_POWER, Disk
from .network import Network, address_of

MOUNT_AND_RUN = 'mount -o discard "$1" "$2" && shift 2 && exec "$@"'


class Testbed:
    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()
        self.data = self.folder / "disk"  # Where every host sees its own disk.
        self.hosts: list[str] = json.loads((self.folder / "hosts.json").read_text())
        # Namespaces are the whole machine's, and two testbeds' folders may have one name.
        name = f"{self.folder.name}-{zlib.crc32(bytes(self.folder)):08x}"
        self.network = Network(name, self.hosts, self.folder)

    @staticmethod
    def create(folder: Path, counts: tuple[int, int], round_trip_ms: float,
               disk_gib: float) -> "Testbed":
        folder.mkdir()
        (folder / "disk").mkdir()
        hosts = [address_of(site, number + 1)
                 for site, count in enumerate(counts, 1) for number in range(count)]
        (folder / "hosts.json").write_text(json.dumps(hosts))
        testbed = Testbed(folder)
        testbed.network.create(round_trip_ms)
        for host in hosts:
            testbed.disk(host).create(disk_gib)
        return testbed

    def disk(self, host: str) -> Disk:
        if host not in self.hosts:
            raise RuntimeError(f"{self.folder} has no host {host}")
        return Disk(self.folder / f"{host}.img")

    def on(self, host: str, *command: object) -> list[str]:
        """The command line that runs this command there."""
        return ["ip", "netns", "exec", self.network.namespace(host), "sh", "-c", MOUNT_AND_RUN,
                "-", *self.disk(host).devices(), str(self.data), *map(str, command)]

    def lose_power(self, hosts: list[str]) -> None:
        """Unsynced writes vanish, and nobody is told. The hosts come back with nothing running."""
        for host in hosts:
            self.network.plug(host, False)
        for host in hosts:
            run(*self.on(host, sys.executable, "-Sc", CUT_POWER, self.data))
            self.network.kill(host)
        for host in hosts:
            self.disk(host).await_unmounted()
            self.network.plug(host, True)

    def replace(self, hosts: list[str]) -> None:
        self.lose_power(hosts)
        for host in hosts:
            self.disk(host).format()

    def remove(self) -> None:
        self.network.remove()
        for host in self.hosts:
            self.disk(host).remove()
        shutil.rmtree(self.folder)
