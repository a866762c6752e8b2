"""A host's disk: ext4 on a loop device, which is mounted only among that host's processes."""

import os
import time
from dataclasses import dataclass
from pathlib import Path

from ..launcher.shell import run

THROTTLE = Path("/sys/fs/cgroup/blkio")
# FS_IOC_SHUTDOWN with NOLOGFLUSH: the file system stops at once, and writes nothing more.
CUT_POWER = ("import fcntl, os, struct, sys;"
             "fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack('I', 2))")


@dataclass
class Disk:
    image: Path

    def devices(self) -> list[str]:
        return run("losetup", "--noheadings", "--output=NAME", "--associated", self.image).split()

    def create(self, gib: float) -> None:
        run("truncate", "--size", int(gib * 2**30), self.image)
        run("losetup", "--find", self.image)
        self.format()

    def format(self) -> None:
        run("mkfs.ext4", "-qF", "-m0", "-Elazy_itable_init=0,lazy_journal_init=0", *self.devices())

    def cap(self, iops: int, mib_per_second: float) -> None:
        """Reads and writes each get this much. Zero is no limit."""
        device = os.stat(self.devices()[0]).st_rdev
        for way in ("read", "write"):
            for unit, limit in (("iops", iops), ("bps", int(mib_per_second * 2**20))):
                rule = f"{os.major(device)}:{os.minor(device)} {limit}"
                (THROTTLE / f"blkio.throttle.{way}_{unit}_device").write_text(rule)

    def await_unmounted(self) -> None:
        """Its last process takes the mount along, and the kernel lets go a moment later."""
        deadline = time.monotonic() + 120
        while True:
            try:
                return os.close(os.open(self.devices()[0], os.O_RDONLY | os.O_EXCL))
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.02)

    def remove(self) -> None:
        for device in self.devices():
            self.cap(0, 0)
            run("losetup", "--detach", device)
