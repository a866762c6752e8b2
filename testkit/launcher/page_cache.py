"""Makes a small store read its disks, as one that is far larger than the memory would."""

import os
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path


def files_under(*folders: Path) -> Iterator[Path]:
    """Any of them may be gone by the time that it is used."""
    for folder in folders:
        for parent, _, names in os.walk(folder):
            yield from (Path(parent, name) for name in names)


def bytes_under(folder: Path) -> int:
    size = 0
    for path in files_under(folder):
        with suppress(OSError):
            size += path.stat().st_size
    return size


@contextmanager
def without_page_cache(*folders: Path, every_seconds: float = 0.1) -> Iterator[None]:
    """Drops the folders' files from the page cache, again and again."""
    over = threading.Event()

    def drop() -> None:
        while not over.wait(every_seconds):
            for path in files_under(*folders):
                with suppress(OSError), path.open("rb", buffering=0) as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    with ThreadPoolExecutor() as pool:
        try:
            pool.submit(drop)
            yield
        finally:
            over.set()
